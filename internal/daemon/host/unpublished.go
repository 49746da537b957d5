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
	for noted := h.byHand.Load(); noted > number; noted = h.byHand.Load() {
		if h.byHand.CompareAndSwap(noted, number) {
			_, _ = disk.Within(saveWait, func() (any, error) { return nil, h.Folder.NoteByHand(h.byHand.Load()) }) // A note that stays is lowered after the next start.
		}
	}
}

// forgetByHandAmongMost ends the note once most hosts run on this one's manifests. They are then the mesh, and a host that lags has nobody left to ask.
func (h *incarnation) forgetByHandAmongMost(ctx context.Context, server *api.Server) {
	if h.ByHand() != 0 && server.AwaitMost(ctx) == nil {
		h.PublishedAfter(0)
	}
}

// Check implements link.Unpublished. It asks the mesh about one manifest at a time.
func (h *incarnation) Check(ctx context.Context, file []byte) error {
	server := h.checker.Load()
	if server == nil || !h.checking.TryLock() {
		return errCannotCheck
	}
	defer h.checking.Unlock()
	chain := h.Chain()
	longer, err := chain.Extend(file)
	if errors.Is(err, manifest.ErrHeld) {
		return nil
	} else if err != nil {
		return err
	}
	return server.LosesNothing(ctx, chain, longer.Latest())
}
