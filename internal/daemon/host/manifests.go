package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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
	installing sync.Mutex
	chain      atomic.Pointer[manifest.Chain]
	// toAdopt is for the loop, which skips to the newest if manifests come faster than it takes them.
	toAdopt atomic.Pointer[manifest.Chain]
	// toSave waits for saving, which a disk that hangs may keep for long.
	toSave atomic.Pointer[manifest.Chain]
	saving sync.Mutex
	// damage is why the incarnation must end, once a file has failed it.
	damage atomic.Pointer[error]
}

// Chain implements link.Manifests.
func (m *manifests) Chain() *manifest.Chain { return m.chain.Load() }

// Install implements link.Manifests. The operator's API uses it too.
func (h *incarnation) Install(file []byte) error {
	h.installing.Lock()
	defer h.installing.Unlock()
	chain, err := h.Chain().Extend(file)
	if errors.Is(err, manifest.ErrHeld) {
		return nil
	} else if err != nil {
		return err
	}
	h.toSave.Store(chain)
	saved := make(chan struct{})
	go h.saveNewest(saved)
	select {
	case <-saved:
	case <-time.After(saveWait):
	}
	h.toAdopt.Store(chain)
	h.loop.Post(h.adopt)
	h.chain.Store(chain)
	runtime.GC() // Rebuilding leaves many times a manifest's size behind, and the next may follow at once.
	return nil
}

func (h *incarnation) saveNewest(done chan<- struct{}) {
	defer close(done)
	h.saving.Lock()
	defer h.saving.Unlock()
	chain := h.toSave.Swap(nil)
	if chain != nil {
		h.saveChain(chain)
	}
}

func (h *incarnation) saveChain(chain *manifest.Chain) {
	if err := h.FS.Commit(func() error { return h.Folder.SaveChain(chain) }); err != nil {
		h.Log.Error("cannot save a manifest's file; the next start tries again", "error", err)
	}
}

// restoreManifests gives the store and the folder each the newest manifests, which only the other has.
func (h *incarnation) restoreManifests(kept core.Disk) {
	chain := h.Chain()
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
		h.saveChain(chain)
	}
	chain.OnDamage(func(err error) {
		if h.Folder.SetAside(h.Log, err) {
			err = fmt.Errorf("%w: a manifest's file is damaged", loop.ErrRestart)
		} else if bad, ok := errors.AsType[*manifest.FileError](err); ok {
			err = fmt.Errorf("%w; copy %s from another host", err, h.Folder.ManifestFile(bad.Number))
		}
		h.damage.CompareAndSwap(nil, &err)
		h.loop.Post(func() {})
	})
}

// endsForDamage ends the incarnation if it has failed to read a manifest. Cores may have taken
// that for an answer, so nothing that they have made since may be sent.
func (h *incarnation) endsForDamage() bool {
	why := h.damage.Load()
	if why != nil {
		h.loop.Halt(*why)
	}
	return why != nil
}

// nextChain returns the chain that the next incarnation starts with.
func (h *incarnation) nextChain() (*manifest.Chain, error) {
	if h.damage.Load() != nil {
		return h.Folder.MendChain(h.Log)
	}
	return h.Chain(), nil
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
	m, address := chain.Latest(), h.env.Manifest().Hosts[h.env.Self].ListenAddress()
	storeManifests(h.env.Disk, chain, h.env.Manifest().Number)
	h.env.Chain = chain
	h.env.Log.Info("new manifest", "number", m.Number, "note", m.Note)
	if !m.Trusts(h.env.Self, h.env.Signer.Public()) {
		// No core runs again: whatever it signed under this manifest would be void.
		h.loop.Restart("the manifest has ended this host's key")
		h.links.HandOn()
		time.Sleep(handOnTime)
		return
	}
	h.env.ManifestChanged.Fire()
	if moved := m.Hosts[h.env.Self].ListenAddress(); moved != address && h.settings.Listen == "" {
		h.move(moved)
	}
}

// move listens at a new address. A host that cannot is still reached over the links that it dials.
func (h *incarnation) move(address string) {
	listener, err := h.listenAt(address)
	if err == nil {
		err = h.links.Move(listener)
	}
	if err != nil {
		h.env.Log.Error("cannot move to this host's new address; restart it once the machine has that address", "address", address, "error", err)
	}
}
