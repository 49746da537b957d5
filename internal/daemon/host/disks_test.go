package host_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// run runs a host with options of the test's own, and fails the test if it ends by itself.
func run(t *testing.T, options host.Options) {
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := host.Run(ctx, options); err != nil {
			t.Errorf("the host has ended: %v", err)
		}
	}()
	t.Cleanup(func() {
		stop()
		<-ended
	})
}

func awaitLink(t *testing.T, m *hosttest.Mesh, from string, to core.HostID) {
	hosttest.Eventually(t, "a link from "+from, func() (up bool) {
		m.Do(from, func(n *node.Node) { up = n.Relay.Up(to) })
		return up || t.Failed()
	})
}

func largeNetwork(t *testing.T, links string) *hosttest.Mesh {
	body := sim.Layout(links)
	for i := range 1000 {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("an agent that only sends messages ", i)})
	}
	return hosttest.New(t, body)
}

func TestARunningHostNeedsNoManifestFileToReadOldRoundsOrTakeTheNextManifest(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := largeNetwork(t, "a-b")
		for range 3 {
			m.Chain = amend(t, m, func(*manifest.Draft) {})
		}
		must(t, m.Folder("b").SaveChain(m.Chain))
		m.Start("b")
		awaitStored(t, m, "b", 4)
		must(t, os.RemoveAll(filepath.Dir(m.Folder("b").ManifestFile(1))))
		m.Do("b", func(n *node.Node) {
			if _, err := n.Env.Chain.At(2); err != nil {
				t.Error(err)
			}
		})
		amend(t, m, func(*manifest.Draft) {})
		m.Start("a")
		awaitManifest(t, m, "b", 5)
	})
}

func TestAHostPassesOnNoDamagedManifestAndMendsIt(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		for range 2 {
			m.Chain = amend(t, m, func(*manifest.Draft) {})
		}
		m.Start("a")
		awaitStored(t, m, "a", 3)
		m.Stop("a")
		path := m.Folder("a").ManifestFile(2)
		sound, err := os.ReadFile(path)
		must(t, err)
		for at := 0; at < len(sound); at += 13 { // Its signatures too, which its hash does not cover.
			damaged := bytes.Clone(sound)
			damaged[at] ^= 1
			must(t, os.WriteFile(path, damaged, 0o600))
			chain, err := m.Folder("a").Chain()
			must(t, err)
			if _, err := chain.Change(2); err == nil || len(chain.Files()) != 2 {
				t.Fatalf("with byte %d damaged, the file is passed on", at)
			}
		}
		m.Start("a")
		m.Start("b")
		awaitManifest(t, m, "b", 3)
	})
}

// unwritable refuses whole files while it is set.
type unwritable struct {
	disk.OS
	set atomic.Bool
}

func (u *unwritable) Commit(write func() error) error {
	if u.set.Load() {
		return syscall.EROFS
	}
	return write()
}

func TestAHostThatCannotWriteUsesItsNextKeyAndRenamesTheFilesLater(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		next, folder := keys.NewSecret(), m.Folder("b")
		must(t, config.SaveKey(folder.NextKeyFile(), next))
		must(t, folder.SaveChain(amend(t, m, func(d *manifest.Draft) {
			d.Hosts[1] = setup.Enrol("b", d.Hosts[1].Address, keys.Standard.NewSigner(next.Signing), len(d.Hosts[1].Seats))
		})))
		files, options := &unwritable{}, m.Options("b")
		files.set.Store(true)
		options.FS = files
		m.Start("a")
		run(t, options)
		awaitLink(t, m, "a", 1)
		if _, err := os.Stat(folder.NextKeyFile()); err != nil {
			t.Fatalf("the disk has been written: %v", err)
		}
		files.set.Store(false)
		hosttest.Eventually(t, "the next key to take its place", func() bool {
			secret, _ := keys.LoadSecret(folder.KeyFile())
			return secret == next
		})
	})
}

func TestManifestThatMetAFailingDiskGetsItsFileLater(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		amend(t, m, func(*manifest.Draft) {})
		files, options := &unwritable{}, m.Options("b")
		files.set.Store(true)
		options.FS = files
		m.Start("a")
		run(t, options)
		awaitLink(t, m, "b", 0)
		saved := func() bool {
			_, err := os.Stat(m.Folder("b").ManifestFile(2))
			return err == nil
		}
		if saved() {
			t.Fatal("the disk has been written")
		}
		files.set.Store(false)
		hosttest.Eventually(t, "the manifest's file", saved)
	})
}

func TestAnEventEndsAtAReadThatFails(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		m.Start("a")
		var lost atomic.Bool
		lives, options := make(chan func(func(*core.Env)), 2), m.Options("b")
		build := options.Build
		options.Build = func(env *core.Env, post func(func())) *node.Node {
			env.RowsLost.Watch(func(table core.Table) { lost.Store(table == core.AnyTable) })
			lives <- func(event func(*core.Env)) { post(func() { event(env) }) }
			return build(env, post)
		}
		run(t, options)
		do, synced := <-lives, make(chan error)
		do(func(env *core.Env) {
			for i := range 1000 { // Enough for a checkpoint.
				env.Disk.Put("t", fmt.Append(nil, i), make([]byte, 3000))
			}
			env.Disk.Sync(func(err error) { synced <- err })
		})
		must(t, <-synced)
		do(func(env *core.Env) {
			if err := os.Truncate(filepath.Join(m.Folder("b").Data(), "store.db"), 0); err != nil {
				t.Error(err)
			}
			t.Errorf("a core has read %d bytes of a row that it saved", len(env.Disk.Get("t", []byte("500"))))
		})
		<-lives
		hosttest.Eventually(t, "the cores to hear of the loss", lost.Load)
		awaitLink(t, m, "a", 1)
	})
}

func TestAHostWhoseKeyIsNewerThanItsManifestsAsksItsNeighbours(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		for _, named := range []bool{true, false} {
			m := hosttest.New(t, sim.Layout("a-b"))
			m.Start("b")
			awaitStored(t, m, "b", 1)
			m.Stop("b")
			next := keys.NewSecret()
			must(t, os.WriteFile(m.Folder("b").KeyFile(), next.Encode(), 0o600))
			if named {
				m.Chain = amend(t, m, func(*manifest.Draft) {})
				amend(t, m, func(d *manifest.Draft) {
					d.Hosts[1] = setup.Enrol("b", d.Hosts[1].Address, keys.Standard.NewSigner(next.Signing), len(d.Hosts[1].Seats))
				})
			}
			m.Start("a")
			if named {
				run(t, m.Options("b"))
				awaitLink(t, m, "a", 1)
				hosttest.Eventually(t, "b to run its cores", func() bool {
					status, _ := hosttest.HTTP(m.Socket("b"), "GET", "/", "", "")
					return status != 0 || t.Failed()
				})
			} else if err := host.Run(hosttest.Context(t), m.Options("b")); !errors.Is(err, host.ErrHalted) {
				t.Errorf("a key that no manifest names gives %v", err)
			}
		}
	})
}
