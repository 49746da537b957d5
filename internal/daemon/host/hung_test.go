package host_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// hanging is a disk on which no write ends once it is frozen. When the test has ended, they fail.
type hanging struct {
	disk.OS
	frozen atomic.Bool
	ended  chan struct{}
}

func (h *hanging) unlessFrozen(write func() error) error {
	if h.frozen.Load() {
		<-h.ended
		return syscall.EIO
	}
	return write()
}

func (h *hanging) Commit(write func() error) error { return h.unlessFrozen(write) }

func (h *hanging) Open(path string) (disk.File, error) {
	file, err := h.OS.Open(path)
	return hangingFile{file, h}, err
}

type hangingFile struct {
	disk.File
	disk *hanging
}

func (f hangingFile) Sync() error { return f.disk.unlessFrozen(f.File.Sync) }

// rotateOnAHungDisk returns how long the host then has no link.
func rotateOnAHungDisk(t *testing.T) time.Duration {
	files := &hanging{ended: make(chan struct{})}
	t.Cleanup(func() { close(files.ended) })
	m := hosttest.New(t, sim.Layout("a-b"))
	next, options := keys.NewSecret(), m.Options("b")
	must(t, config.SaveKey(m.Folder("b").NextKeyFile(), next))
	options.FS = files
	m.Start("a")
	run(t, options)
	awaitLink(t, m, "a", 1)
	m.Stop("a")
	amend(t, m, func(d *manifest.Draft) {
		d.Hosts[1] = setup.Enrol("b", d.Hosts[1].Address, keys.Standard.NewSigner(next.Signing), len(d.Hosts[1].Seats))
	})
	files.frozen.Store(true)
	began := time.Now()
	m.Start("a")
	awaitLink(t, m, "a", 1)
	return time.Since(began)
}

func TestHostOnAHungDiskRelaysAgainSoonAfterARotation(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		if cutOff := rotateOnAHungDisk(t); cutOff > 7*time.Second {
			t.Errorf("it had no link for %v", cutOff)
		}
	})
}
