package host

import (
	"context"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	// handBackWait is how long a publisher waits for a neighbour to take a manifest that ends this machine's part. It outlasts a link's short outage.
	handBackWait = 8 * time.Second
	handBackLook = 50 * time.Millisecond
)

// Publish implements api.Host. A machine that halts on a manifest could never pass it on later, so it takes that one only from a neighbour.
func (h *incarnation) Publish(ctx context.Context, file []byte) error {
	longer, err := h.Chain().Extend(file)
	if err != nil || !h.haltsOn(longer.Latest()) {
		return h.Install(file)
	}
	ctx, cancel := context.WithTimeout(ctx, handBackWait)
	defer cancel()
	look := time.NewTicker(handBackLook)
	defer look.Stop()
	for h.Chain().Latest().Number < longer.Latest().Number {
		h.loop.Post(func() {
			if err := h.links.Precede(longer); err != nil {
				h.Log.Error("cannot pass a manifest on", "error", err)
			}
		})
		select {
		case <-look.C:
		case <-ctx.Done():
			return fmt.Errorf("manifest %d ends this machine's part in the mesh, and %w: publish it at a host that stays", longer.Latest().Number, api.ErrNotTaken)
		}
	}
	return h.Install(file) // It fails if what came is another manifest of that number.
}

// haltsOn reports whether the next manifest names no key that this machine has, while it has a neighbour to hand that to.
func (h *incarnation) haltsOn(next *manifest.Manifest) bool {
	self := h.env.Self
	if next.Trusts(self, h.env.Signer.Public()) || len(h.Chain().Latest().Neighbours(self)) == 0 {
		return false
	}
	key, err := h.Folder.NextKey()
	return err != nil || !next.Trusts(self, key)
}
