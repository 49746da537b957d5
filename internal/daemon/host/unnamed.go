package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// askFor is how long a host with an unnamed key waits. Then it ends with a message and no halt, so systemd has it ask again.
const askFor = time.Minute

// askNeighbours is the life of a host whose key none of its manifests has ever named, as when they are restored from before
// its rotation. Its store, or else its key file, says which host it is. It runs only its links, whose greetings bring newer manifests.
// It returns the refusal of any other key, and of this one if a neighbour has nothing newer.
func (h *incarnation) askNeighbours(ctx context.Context, kept *store.Store, refusal error) (err error) {
	if !errors.Is(refusal, config.ErrNotEnrolled) {
		return refusal
	}
	secret, err := keys.LoadSecret(h.Folder.KeyFile())
	if err != nil {
		return err
	}
	if _, named := h.Chain().HolderOf(keys.Standard.NewSigner(secret.Signing).Public()); named {
		return refusal
	}
	refusal = fmt.Errorf("%w; if a newer manifest names it, copy that here with `qmesh manifest install`", refusal)
	self, known := ownerOf(kept, h.Chain())
	if named, has := h.Chain().Latest().HostByName(secret.Host); has && !known {
		self, known = named, h.Chain().Latest().Active(named)
	}
	if !known {
		return refusal
	}
	h.identity = config.Identity{Host: self, Secret: secret}
	closeLinks, err := h.connect(kept)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeLinks()) }()
	h.env.Standing, h.env.ReceiveFrame = noProofs{}, func(core.HostID, []byte, bool) {}
	h.env.ManifestChanged.Watch(func() { h.loop.Restart("a manifest names this host's key") })
	h.env.LinkUp.Watch(func(core.HostID) { h.loop.Halt(refusal) })
	h.env.Log.Warn("no manifest here names this host's key; asking its neighbours for newer ones", "manifest", h.env.Manifest().Number)
	h.loop.Post(h.env.Started.Fire)
	h.loop.After(askFor, func() {
		h.loop.Halt(fmt.Errorf("no neighbour has brought a manifest in %v: %s", askFor, refusal.Error()))
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go h.notifySystemd(ctx)
	return h.loop.Run(ctx, func() { h.endsForDamage() })
}

// noProofs is all that links ask about standing.
type noProofs struct{ core.Standing }

func (noProofs) Carriage(core.HostID) core.Carriage { return core.Carries }
