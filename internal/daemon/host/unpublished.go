package host

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

var errCannotCheck = errors.New("it was installed there by hand, and this host cannot check it now")

// unpublished is an incarnation's part in link.Unpublished.
type unpublished struct {
	// byHand is shared by the incarnations of a process.
	byHand   *atomic.Uint64
	checker  atomic.Pointer[api.Server]
	checking sync.Mutex
	noting   sync.Mutex
}

func loadByHand(folder config.Folder) *atomic.Uint64 {
	number, err := disk.Within(fileWait, func() (uint64, error) { return folder.ByHand(), nil })
	if err != nil {
		number = math.MaxUint64
	}
	byHand := new(atomic.Uint64)
	byHand.Store(number)
	return byHand
}

// ByHand implements link.Unpublished.
func (h *incarnation) ByHand() uint64 { return h.byHand.Load() }

// PublishedAfter implements link.Unpublished.
func (h *incarnation) PublishedAfter(number uint64) {
	_ = h.changeByHand(func(noted uint64) uint64 { return min(noted, number) }) // A note that stays is lowered after the next start.
}

func (h *incarnation) changeByHand(change func(uint64) uint64) error {
	h.noting.Lock()
	defer h.noting.Unlock()
	noted := h.byHand.Load()
	number := change(noted)
	if number == noted {
		return nil
	}
	_, err := disk.Within(saveWait, func() (any, error) { return nil, h.Folder.NoteByHand(number) })
	if err == nil || number < noted { // A note is raised only once it would outlast a restart.
		h.byHand.Store(number)
	}
	return err
}

// Check implements link.Unpublished. It asks the mesh about one manifest at a time. A host that
// the mesh has left behind has nobody to ask, so it takes the manifest as if it had been installed here by hand, unless its own proofs forbid that.
func (h *incarnation) Check(ctx context.Context, chain *manifest.Chain, next *manifest.Manifest) error {
	server := h.checker.Load()
	if server == nil || !h.checking.TryLock() {
		return errCannotCheck
	}
	defer h.checking.Unlock()
	refusal := server.CheckManifest(ctx, chain, next)
	if refusal == nil {
		return nil
	}
	if behind, err := server.LeftBehind(ctx, next); err != nil || !behind || server.CheckCulprits(ctx, next) != nil {
		return refusal
	}
	return h.changeByHand(func(noted uint64) uint64 { return max(noted, next.Number) })
}
