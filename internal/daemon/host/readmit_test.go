package host_test

import (
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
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
	id, _ := m.Chain.Latest().HostByName(at)
	conn, _ := m.Dial(at)
	admin := client.Service(conn, m.Secrets[id].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
	_, err := admin.InstallManifest(hosttest.Context(t), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: file}))
	return err
}

func TestRotationEndsNoQuarantineUnlessTheOperatorAsks(t *testing.T) {
	t.Parallel()
	m := hosttest.Start(t, sim.Layout("a-b b-c c-a"))
	m.Convict("b", "a")
	quarantined := func(at string) (is bool) {
		m.Do(at, func(n *node.Node) { is = n.Quarantine.Quarantined(1) })
		return is
	}
	hosttest.Eventually(t, "the quarantine", func() bool { return quarantined("a") && quarantined("c") })
	check := func(number uint64, readmitted bool) {
		for _, at := range []string{"a", "c"} {
			awaitManifest(t, m, at, number)
			if quarantined(at) == readmitted {
				t.Errorf("under manifest %d, %s holds b in quarantine: %v", number, at, readmitted)
			}
		}
		for events, err := range m.Agent("a").Follow(hosttest.Context(t), &client.Interest{Alarms: true}) {
			must(t, err)
			if alarms := events.GetAlarms(); len(alarms) != 1 || alarms[0].GetPast() != readmitted {
				t.Errorf("under manifest %d, an agent that starts is told %v", number, alarms)
			}
			break
		}
	}
	file := rotateB(t, m)
	must(t, publish(t, m, "b", file)) // The culprit spreads it.
	check(2, false)

	rotated := tooltest.Must(m.Chain.Extend(file)).Latest()
	draft := rotated.Next(time.Now(), "b was cleaned")
	draft.SetRotations(rotated, 1)
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	must(t, publish(t, m, "a", draft.Encode()))
	check(3, true)
}

func TestRotationLeavesABusyHostsLogSound(t *testing.T) {
	t.Parallel()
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
	file := rotateB(t, m)
	must(t, publish(t, m, "b", file))
	awaitManifest(t, m, "c", 2)
	hosttest.Eventually(t, "b to take up its key", func() bool {
		_, err := os.Stat(m.Folder("b").NextKeyFile())
		return err != nil
	})
	m.Stop("b")
	replay := hostlog.Replay{Chain: tooltest.Must(m.Chain.Extend(file)), Host: 1}
	must(t, replay.Run(func(from block.LogPosition) (block.Page, error) {
		return hostlog.In(m.Folder("b").Data()).Page(from, 1<<20)
	}))
	if replay.Blocks == 0 || replay.Damaged > 0 || replay.Proof != nil {
		t.Errorf("%d blocks, %d damaged: %q", replay.Blocks, replay.Damaged, replay.Notes)
	}
}
