package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestMain(m *testing.M) { hosttest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// amend signs the next manifest, and puts it in the folder of host a, which is stopped.
func amend(t *testing.T, m *hosttest.Mesh, change func(*manifest.Draft)) *manifest.Chain {
	draft := m.Chain.Latest().Next(time.Now(), "a change")
	change(draft)
	draft.SetTerms(m.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	chain, err := m.Chain.Extend(draft.Encode())
	must(t, err)
	must(t, m.Folder("a").SaveChain(chain))
	return chain
}

func awaitManifest(t *testing.T, m *hosttest.Mesh, name string, number uint64) {
	hosttest.Eventually(t, "the manifest on "+name, func() (held bool) {
		m.Do(name, func(n *node.Node) { held = n.Env.Manifest().Number == number })
		return held
	})
}

// awaitStored is awaitManifest, and then waits until the store has its copy. A start then reads only the files that it needs.
func awaitStored(t *testing.T, m *hosttest.Mesh, name string, number uint64) {
	awaitManifest(t, m, name, number)
	synced := make(chan error)
	m.Do(name, func(n *node.Node) { n.Env.Disk.Sync(func(err error) { synced <- err }) })
	must(t, <-synced)
}

func TestADamagedManifestFileIsReplacedFromTheStoreOrByANeighbour(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		want := amend(t, m, func(d *manifest.Draft) { d.Authorities[0].Deadline *= 2 }).Latest().File()
		m.Start("a")
		m.Start("b")
		awaitStored(t, m, "b", 2)
		m.Stop("a")

		path := m.Folder("b").ManifestFile(2)
		for _, source := range []string{"the store", "a neighbour"} {
			m.Stop("b")
			must(t, os.WriteFile(path, want[:len(want)/2], 0o600))
			if source == "a neighbour" {
				m.Wipe("b")
				m.Start("a")
			}
			m.Start("b")
			awaitManifest(t, m, "b", 2)
			if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
				t.Fatalf("%s has not replaced the file: %v", source, err)
			}
		}
	})
}

func TestACutVertexThatWasDownWhileItsKeyWasReplacedJoinsItsSidesAgain(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b b-c"))
		next := keys.NewSecret()
		must(t, config.SaveKey(m.Folder("b").NextKeyFile(), next))
		amend(t, m, func(d *manifest.Draft) {
			d.Hosts[1] = setup.Enrol("b", d.Hosts[1].Address, keys.Standard.NewSigner(next.Signing), len(d.Hosts[1].Seats))
		})
		m.Start("a")
		m.Start("b")
		hosttest.Eventually(t, "the link to b's new key", func() (up bool) {
			m.Do("a", func(n *node.Node) { up = n.Relay.Up(1) })
			return up
		})
		m.Start("c")
		awaitManifest(t, m, "c", 2)
		m.AwaitReady("a", "b", "c")
	})
}

func TestAnOldManifestThatIsFoundDamagedLaterIsReplacedToo(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		for range 3 {
			m.Chain = amend(t, m, func(*manifest.Draft) {})
		}
		m.Start("a")
		m.Start("b")
		awaitStored(t, m, "b", 4)
		m.Stop("b")
		path := m.Folder("b").ManifestFile(2)
		want, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, want[:len(want)-1], 0o600))
		m.Start("b")
		m.Do("b", func(n *node.Node) { _, err = n.Env.Chain.At(2) })
		if !errors.Is(err, manifest.ErrCannotJudge) || errors.Is(err, manifest.ErrUnknownManifest) {
			t.Fatalf("got %v", err)
		}
		hosttest.Eventually(t, "the file to be replaced", func() bool {
			got, _ := os.ReadFile(path)
			return bytes.Equal(got, want)
		})
	})
}

func TestAHostWithOnlyTheFirstManifestGetsManyLargeOnesAsDifferences(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b")
		for i := range 1000 {
			body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("an agent that only sends messages ", i)})
		}
		m := hosttest.New(t, body)
		for i := range 40 {
			m.Chain = amend(t, m, func(d *manifest.Draft) { d.Agents = append(d.Agents, manifest.Agent{Name: fmt.Sprint(i)}) })
		}
		m.Start("a")
		m.Start("b")
		awaitManifest(t, m, "b", 41)
		chain, err := m.Folder("b").Chain()
		must(t, err)
		if first, kept := len(chain.Files()[0]), len(bytes.Join(chain.Files(), nil)); chain.Latest().Hash != m.Chain.Latest().Hash || kept > 2*first {
			t.Fatalf("41 manifests of %d bytes take %d", first, kept)
		}
	})
}

func TestHostSendsNothingThatItMadeAfterItFailedToReadAManifest(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		for range 3 {
			m.Chain = amend(t, m, func(*manifest.Draft) {})
		}
		m.Start("a")
		m.Start("b")
		awaitStored(t, m, "b", 4)
		m.Stop("b")
		path := m.Folder("b").ManifestFile(2)
		must(t, os.WriteFile(path, []byte("damaged"), 0o600))
		m.Start("b")
		m.AwaitReady("b")
		var got atomic.Bool
		var first core.Incarnation
		m.Do("a", func(n *node.Node) { n.Env.Ports[core.PortRelay] = func(core.Packet) { got.Store(true) } })
		m.Do("b", func(n *node.Node) {
			first = n.Env.Incarnation
			if _, err := n.Env.Chain.At(2); err == nil || !n.Env.Net.Send(core.Path{1, 0}, core.PortRelay, core.ClassRound, nil) {
				t.Errorf("the damaged file gave %v, or the link is down", err)
			}
		})
		hosttest.Eventually(t, "b's next incarnation", func() (next bool) {
			m.Do("a", func(n *node.Node) {
				newest, _ := n.Presence.Newest(1)
				next = newest.Compare(first) > 0
			})
			return next
		})
		if _, err := os.Stat(path + ".damaged"); err != nil || got.Load() {
			t.Errorf("the file: %v; the packet arrived: %v", err, got.Load())
		}
	})
}
