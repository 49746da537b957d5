package host_test

import (
	"sync/atomic"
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

// hanging is a disk on which no write ends once it is frozen. It never thaws, since late writes would race with the removal of the test's folder.
type hanging struct {
	disk.OS
	frozen atomic.Bool
}

func (h *hanging) wait() {
	if h.frozen.Load() {
		select {}
	}
}

func (h *hanging) Commit(write func() error) error {
	h.wait()
	return write()
}

func (h *hanging) Open(path string) (disk.File, error) {
	file, err := h.OS.Open(path)
	return hangingFile{file, h}, err
}

type hangingFile struct {
	disk.File
	disk *hanging
}

func (f hangingFile) Sync() error {
	f.disk.wait()
	return f.File.Sync()
}

// rotateOnAHungDisk returns how long the host then has no link.
func rotateOnAHungDisk(t *testing.T) time.Duration {
	m := hosttest.New(t, sim.Layout("a-b"))
	next, files, options := keys.NewSecret(), &hanging{}, m.Options("b")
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

// The limit is 10 s. One such wait and the short ones take 15 s, and two take 24 s.
func TestRotationWaitsOutTheLimitForAHungDiskOnlyOnce(t *testing.T) {
	t.Parallel()
	if cutOff := rotateOnAHungDisk(t); cutOff > 23*time.Second {
		t.Errorf("it had no link for %v", cutOff)
	}
}
