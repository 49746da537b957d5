//go:build open_bugs

package host_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestQuarantineOutlastsALostDiskWithNoNeighbourToBringTheProof(t *testing.T) {
	if !remembersCulprit(t, true) {
		t.Error("bug: the culprit is free")
	}
}

func TestHostWithNoStoreAndAKeyNewerThanItsManifestsAsksItsNeighbours(t *testing.T) {
	m := hosttest.New(t, sim.Layout("a-b"))
	next := keys.NewSecret()
	must(t, os.WriteFile(m.Folder("b").KeyFile(), next.Encode(), 0o600))
	amend(t, m, func(d *manifest.Draft) {
		d.Hosts[1] = setup.Enrol("b", d.Hosts[1].Address, keys.Standard.NewSigner(next.Signing), len(d.Hosts[1].Seats))
	})
	m.Start("a")
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := host.Run(ctx, m.Options("b")); errors.Is(err, host.ErrHalted) {
		t.Errorf("bug: it halts: %v", err)
	}
}

// hanging is a disk on which no write ends while its lock is held.
type hanging struct {
	disk.OS
	frozen sync.RWMutex
}

func (h *hanging) wait() {
	h.frozen.RLock()
	defer h.frozen.RUnlock()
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

func TestHostOnAHungDiskRelaysAgainSoonAfterARotation(t *testing.T) {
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
	files.frozen.Lock()
	defer files.frozen.Unlock()
	began := time.Now()
	m.Start("a")
	awaitLink(t, m, "a", 1)
	if cutOff := time.Since(began); cutOff > 10*time.Second {
		t.Errorf("bug: it had no link for %v", cutOff)
	}
}
