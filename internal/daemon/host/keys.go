package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// identify reads the host's key. If the disk fails, the key of the incarnation before will do.
func (h *incarnation) identify() error {
	m := h.Chain().Latest()
	found, err := disk.Within(fileWait, func() (config.Identity, error) { return h.Folder.Identity(m) })
	switch {
	case err == nil:
		h.identity = found
	case disk.Fault(err) && h.replaces != 0 && m.Trusts(h.identity.Host, keys.Standard.NewSigner(h.identity.Secret.Signing).Public()):
		return nil
	case errors.Is(err, config.ErrNotEnrolled) && m.Number >= h.newestManifest: // Or one that is lost for now may name it.
		return fmt.Errorf("%w: %w", ErrHalted, err)
	}
	return err
}

// keepOldKeys gives the cores the keys that this host has rotated out, until they are done with them.
// A rotation's files may have to wait for the disk, and the host does not. It returns the function that stops the attempts.
func (h *incarnation) keepOldKeys(ctx context.Context, patience time.Duration) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	replaced := h.identity.Replaced
	if replaced != nil {
		tried := make(chan struct{})
		go h.rotate(ctx, replaced, tried)
		disk.Await(patience, tried)
	}
	signers, err := disk.Within(patience, h.Folder.OldSigners)
	if err != nil {
		h.env.Log.Error("cannot read an old key; this host cannot help to end the terms that name it", "error", err)
	}
	if replaced != nil && !slices.ContainsFunc(signers, func(s keys.Signer) bool { return s.Public() == replaced.Public() }) {
		signers = append(signers, replaced)
	}
	h.env.OldSigners = signers
	h.env.OldKeysDone.Watch(func() {
		if _, err := disk.Within(saveWait, func() (any, error) { return nil, h.Folder.DeleteOldKeys() }); err != nil {
			h.env.Log.Error("cannot delete an old key; the next start tries again", "error", err)
		}
	})
	return stop
}

func (h *incarnation) rotate(ctx context.Context, replaced keys.Signer, tried chan<- struct{}) {
	err := h.FS.Commit(func() error { return h.Folder.Rotate(replaced) })
	close(tried)
	if err == nil {
		return
	}
	h.setTrouble("key", fmt.Sprintf("this host uses next.key, and keeps trying to put it in the place of host.key: %v", err))
	for err != nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reopenEvery):
			err = h.FS.Commit(func() error { return h.Folder.Rotate(replaced) })
		}
	}
	h.setTrouble("key", "")
}
