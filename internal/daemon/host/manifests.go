package host

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/longlock"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

const (
	// handOnTime lets a manifest that ends this host's key reach its neighbours first.
	handOnTime = 500 * time.Millisecond
	// saveWait is the longest that a new manifest waits for its file. The link that brought it relays nothing meanwhile.
	saveWait = time.Second
)

// manifestTable holds a copy of each manifest but the first. The store keeps its writes in order, so
// whatever becomes of the manifests' files, cores never read a row that rests on a manifest which is lost.
const manifestTable core.Table = "manifests"

func manifestKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// manifests is the newest chain, which the loop's copy follows.
type manifests struct {
	installing longlock.Mutex
	chain      atomic.Pointer[manifest.Chain]
	// toAdopt is for the loop, which skips to the newest if manifests come faster than it takes them.
	toAdopt atomic.Pointer[manifest.Chain]
	// toSave waits for saving, which a disk that hangs may keep for long.
	toSave atomic.Pointer[manifest.Chain]
	saving longlock.Mutex
	// unsaved is set while that fails. saving guards it.
	unsaved bool
	// damage is why the incarnation must end, once a file has failed it.
	damage atomic.Pointer[error]
}

// Chain implements link.Manifests.
func (m *manifests) Chain() *manifest.Chain { return m.chain.Load() }

// Install implements link.Manifests.
func (h *incarnation) Install(file []byte) error {
	h.installing.Lock()
	defer h.installing.Unlock()
	chain, err := h.Chain().Extend(file)
	if errors.Is(err, manifest.ErrHeld) {
		return nil
	} else if err != nil {
		if errors.Is(err, manifest.ErrUnknownVersion) {
			releases{h}.learnFrom(file)
		}
		return err
	}
	m := chain.Latest()
	h.env.Log.Info("new manifest", siem.Manifest.By(strings.Join(m.SignedBy(h.Chain().Latest()), ", ")), "number", m.Number, "hash", m.Hash, "note", m.Note)
	h.succession.set(change.Succession(h.Chain().Latest(), m, h.env.Self, h.env.Signer))
	h.save(chain)
	h.toAdopt.Store(chain)
	h.loop.Post(h.adopt)
	h.chain.Store(chain)
	runtime.GC() // Rebuilding leaves many times a manifest's size behind, and the next may follow at once.
	return nil
}

// vet asks the judge about a newcomer's manifests. A host that runs only its links has none, and needs them to find its own key.
func (h *incarnation) vet(ctx context.Context, longer *manifest.Chain, held uint64) error {
	offer, err := change.NewOffer(longer, held)
	if err != nil {
		return err
	}
	verdict := make(chan error, 1)
	h.Do(func(n *node.Node) {
		if n != nil {
			verdict <- n.Changes.FromNewcomer(offer)
		}
		close(verdict)
	})
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// save writes the files that the folder lacks, and waits for that only briefly.
func (h *incarnation) save(chain *manifest.Chain) {
	h.toSave.Store(chain)
	_, _ = disk.Within(saveWait, func() (any, error) { // It reports for itself, however late.
		h.saveWaiting()
		return nil, nil
	})
}

// saveWaiting tries again and again, for as long as the incarnation lasts.
func (h *incarnation) saveWaiting() {
	h.saving.Lock()
	defer h.saving.Unlock()
	chain := h.toSave.Swap(nil)
	if chain == nil {
		return
	}
	err := h.FS.Commit(func() error { return errors.Join(h.saveSuccession(), h.Folder.SaveChain(chain)) })
	if err != nil {
		if !h.unsaved {
			h.Log.Error("cannot save a manifest's file; trying again", "error", err)
		}
		h.toSave.CompareAndSwap(nil, chain)
		h.loop.Post(func() { h.loop.After(reopenEvery, func() { go h.saveWaiting() }) })
	}
	h.unsaved = err != nil
}

// restoreManifests gives the store and the folder each the newest manifests, which only the other has.
func (h *incarnation) restoreManifests(kept core.Disk) {
	chain := h.Chain()
	chain.OnDamage(func(err error) {
		h.damage.CompareAndSwap(nil, &err)
		h.loop.Post(func() {})
	})
	inStore := chain.Latest().Number
	for inStore > 1 && kept.Get(manifestTable, manifestKey(inStore)) == nil {
		inStore--
	}
	storeManifests(kept, chain, inStore)
	for {
		longer, err := chain.Extend(kept.Get(manifestTable, manifestKey(chain.Latest().Number+1)))
		if err != nil {
			break
		}
		chain = longer
	}
	if chain.Latest().Number > 1 {
		h.chain.Store(chain)
		h.save(chain)
	}
}

// endsForDamage ends the incarnation if it has failed to read a manifest. Cores may have taken
// that for an answer, so nothing that they have made since may be sent.
func (h *incarnation) endsForDamage() bool {
	why := h.damage.Load()
	if why != nil {
		h.loop.Restart("a manifest's file cannot be used")
	}
	return why != nil
}

// storeManifests stores those after a given one. It leaves out one whose file cannot be read, which a neighbour has.
func storeManifests(kept core.Disk, chain *manifest.Chain, after uint64) {
	for number := after + 1; number <= chain.Latest().Number; number++ {
		if file, err := chain.Kept(number); err == nil {
			kept.Put(manifestTable, manifestKey(number), file)
		}
	}
}

func (h *incarnation) adopt() {
	chain := h.toAdopt.Swap(nil)
	if chain == nil {
		return
	}
	m := chain.Latest()
	storeManifests(h.env.Disk, chain, h.env.Manifest().Number)
	h.env.Chain = chain
	if !m.Trusts(h.env.Self, h.env.Signer.Public()) {
		h.env.KeyEnded.Fire()
		h.keyEnded = true
		// No core runs again: whatever it signed under this manifest would be void.
		h.loop.Restart("the manifest has ended this host's key")
		h.links.HandOn()
		time.Sleep(handOnTime)
		return
	}
	h.env.ManifestChanged.Fire()
	h.move()
}
