package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/manifest"
)

// handOnTime lets a manifest that ends this host's key reach its neighbours first.
const handOnTime = 500 * time.Millisecond

// manifests is the newest chain, which the loop's copy follows.
type manifests struct {
	installing sync.Mutex
	chain      atomic.Pointer[manifest.Chain]
}

// Chain implements link.Manifests.
func (m *manifests) Chain() *manifest.Chain { return m.chain.Load() }

// Install implements link.Manifests. The operator's API uses it too.
func (h *incarnation) Install(file []byte) error {
	h.installing.Lock()
	defer h.installing.Unlock()
	draft, err := manifest.Decode(file)
	if err != nil {
		return err
	}
	if h.Chain().Holds(&draft.Body) {
		return nil
	}
	chain, err := h.Chain().Extend(file)
	if err != nil {
		return err
	}
	if err := h.FS.Commit(func() error { return h.Folder.SaveChain(chain) }); err != nil {
		h.Log.Error("cannot save a manifest; neighbours will bring it again after a restart", "error", err)
	}
	h.loop.Post(func() { h.adopt(chain) })
	h.chain.Store(chain)
	return nil
}

func (h *incarnation) adopt(chain *manifest.Chain) {
	m := chain.Latest()
	h.env.Chain = chain
	h.env.Log.Info("new manifest", "number", m.Number, "note", m.Note)
	h.env.ManifestChanged.Fire()
	if !m.Active(h.env.Self) || m.Hosts[h.env.Self].Key != h.env.Signer.Public() {
		h.env.After(handOnTime, func() { h.loop.Restart("the manifest has ended this host's key") })
	}
}
