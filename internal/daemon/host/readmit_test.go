package host_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// rotateB makes the next key of host b, and returns the manifest that names it.
func rotateB(t *testing.T, m *hosttest.Mesh) []byte {
	next := keys.NewSecret()
	next.Credentials = m.Secrets[1].Credentials
	must(t, config.SaveKey(m.Folder("b").NextKeyFile(), next))
	draft := m.Chain.Latest().Next(time.Now(), "a new key for b")
	draft.Hosts[1] = setup.Enrol("b", draft.Hosts[1].Address, keys.Standard.NewSigner(next.Signing), len(draft.Hosts[1].Seats))
	draft.SetTerms(m.Chain.Latest())
	draft.SetRotations(m.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	return draft.Encode()
}

func publish(t *testing.T, m *hosttest.Mesh, at string, file []byte) error {
	return install(t, m, at, &qmeshv1.InstallManifestRequest{File: file})
}

func install(t *testing.T, m *hosttest.Mesh, at string, request *qmeshv1.InstallManifestRequest) error {
	id, _ := m.Chain.Latest().HostByName(at)
	conn, _ := m.Dial(at)
	admin := client.Service(conn, m.Secrets[id].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
	_, err := admin.InstallManifest(hosttest.Context(t), connect.NewRequest(request))
	return err
}

func TestRotationEndsNoQuarantineUnlessTheOperatorAsks(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.Start(t, sim.Layout("a-b b-c c-a"))
		m.Convict("b", "a")
		quarantined := func(at string) (is bool) {
			m.Do(at, func(n *node.Node) { is = n.Quarantine.Quarantined(1) })
			return is
		}
		hosttest.Eventually(t, "the quarantine", func() bool { return quarantined("a") && quarantined("c") })
		file := rotateB(t, m)
		if err := publish(t, m, "a", file); connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "--readmit b") {
			t.Errorf("publishing a rotation of the convicted key: %v", err)
		}
		rotation := &tooltest.Must(manifest.Decode(file)).Body
		hosttest.Eventually(t, "the proofs in c's folder to refuse it too", func() bool {
			return enrol.CheckProofs(m.Chain, rotation, m.Folder("c").Proofs(), func(string) {}) != nil
		})
		if !quarantined("a") || !quarantined("c") {
			t.Error("the quarantine has ended")
		}

		draft := tooltest.Must(manifest.Decode(file))
		draft.Rotations, draft.Signatures = nil, nil
		draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		must(t, publish(t, m, "a", draft.Encode()))
		awaitManifest(t, m, "c", 2)
		if quarantined("a") || quarantined("c") {
			t.Error("the readmission has not ended the quarantine")
		}
	})
}

func TestProofThatComesAfterARotationStandsUntilTheReadmission(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.Start(t, sim.Layout("a-b b-c c-a"))
		check := func(unsettled int) {
			hosttest.Eventually(t, "c's metrics to count the unsettled hosts", func() bool {
				_, page := hosttest.HTTP(m.Socket("c"), "GET", "/metrics", m.Secrets[2].OperatorCredential(), "")
				return strings.Contains(string(page), fmt.Sprintf("\nqmesh_hosts_unsettled %d\n", unsettled))
			})
			for events, err := range m.Agent("c").Follow(hosttest.Context(t), &client.Interest{Alarms: true}) {
				must(t, err)
				if alarms := events.GetAlarms(); len(alarms) != 1 || alarms[0].GetPast() != (unsettled == 0) {
					t.Errorf("with %d unsettled, an agent that starts is told %v", unsettled, alarms)
				}
				break
			}
		}
		m.AwaitReady("a")
		file := rotateB(t, m)
		must(t, publish(t, m, "a", file))
		m.Convict("b", "a")
		check(1)

		rotated := tooltest.Must(m.Chain.Extend(file)).Latest()
		draft := rotated.Next(time.Now(), "b was cleaned")
		draft.Hosts[1] = setup.Enrol("b", draft.Hosts[1].Address, keys.Standard.NewSigner(keys.Seed{7}), len(draft.Hosts[1].Seats))
		draft.SetTerms(rotated)
		draft.SetRotations(rotated, 1)
		draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		m.Stop("b")
		must(t, publish(t, m, "a", draft.Encode()))
		check(0)
	})
}

func TestRotationLeavesABusyHostsLogSound(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.Start(t, sim.Layout("a-b b-c"))
		m.AwaitReady("a", "b", "c") // A host with no link yet signs no block.
		m.Do("b", func(n *node.Node) {
			var chatter func()
			chatter = func() {
				n.Env.Net.Send(core.Path{1, 0}, core.PortRelay, core.ClassRound, nil)
				n.Env.After(5*time.Millisecond, chatter)
			}
			chatter()
		})
		file := takeNewKeyAtB(t, m)
		awaitManifest(t, m, "c", 2)
		wantSoundLogAtB(t, m, file)
	})
}

func TestRotationBeforeAHostsFirstBlockLeavesItsLogSound(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b b-c"))
		m.Start("b")
		tooltest.Must(m.Agent("b").Describe(hosttest.Context(t)))
		file := rotateB(t, m)
		must(t, m.Folder("a").SaveChain(tooltest.Must(m.Chain.Extend(file))))
		m.Start("a") // It takes no frame under the old key, and hands the manifest over.
		awaitNewKeyAtB(t, m)
		m.Start("c")
		awaitManifest(t, m, "c", 2)
		m.AwaitReady("a", "b", "c")
		wantSoundLogAtB(t, m, file)
	})
}

func takeNewKeyAtB(t *testing.T, m *hosttest.Mesh) (file []byte) {
	file = rotateB(t, m)
	must(t, publish(t, m, "b", file))
	awaitNewKeyAtB(t, m)
	return file
}

func awaitNewKeyAtB(t *testing.T, m *hosttest.Mesh) {
	hosttest.Eventually(t, "b to take up its key", func() bool {
		_, err := os.Stat(m.Folder("b").NextKeyFile())
		return err != nil
	})
}

func wantSoundLogAtB(t *testing.T, m *hosttest.Mesh, file []byte) {
	m.Stop("b")
	replay := hostlog.Replay{Chain: tooltest.Must(m.Chain.Extend(file)), Host: 1}
	must(t, replay.Run(func(from block.LogPosition) (block.Page, error) {
		return hostlog.In(m.Folder("b").Data()).Page(from, 1<<20)
	}))
	if replay.Blocks == 0 || replay.Damaged > 0 || replay.Proof != nil {
		t.Errorf("%d blocks, %d damaged: %q", replay.Blocks, replay.Damaged, replay.Notes)
	}
}

// afterLosingTheStore has a host behind a culprit lose its store, and perhaps its copy of the proof.
func afterLosingTheStore(t *testing.T, losesCopy bool, look func(*node.Node)) {
	m := hosttest.Start(t, sim.Layout("a-b b-c"))
	m.Stop("b")
	m.Convict("b", "a")
	hosttest.Eventually(t, "the copy of the proof", func() bool {
		_, err := os.Stat(m.Folder("a").HeldProofs())
		return err == nil
	})
	m.Stop("a")
	must(t, os.RemoveAll(m.Folder("a").Data()))
	if losesCopy {
		must(t, os.RemoveAll(m.Folder("a").Proofs()))
	}
	m.Start("a")
	m.Do("a", look)
}

func TestHostThatHasLostEveryCopyOfAProofTakesNobodyForHonest(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		afterLosingTheStore(t, true, func(n *node.Node) {
			if n.Quarantine.Informed() {
				t.Error("the culprit is free")
			}
		})
	})
}

func TestQuarantineOutlastsALostStoreWithNoNeighbourToBringTheProof(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		afterLosingTheStore(t, false, func(n *node.Node) {
			if !n.Quarantine.Quarantined(1) {
				t.Error("the culprit is free")
			}
		})
	})
}
