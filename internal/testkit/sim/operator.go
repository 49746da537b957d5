package sim

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// verdictLimit is far more than a judge's questions can take.
const verdictLimit = 10 * time.Minute

// Clear is `qmesh manifest clear` at this host. It runs the mesh until the verdict.
func (h *Host) Clear(draft *manifest.Draft) error {
	return h.await(func(n *node.Node, done func(error)) { n.Changes.Clear(n.Env.Chain, draft, done) })
}

// Publish is `qmesh manifest publish` at this host, of the manifest that a chain has more than its own. It runs the mesh until the verdict.
func (h *Host) Publish(longer *manifest.Chain) error {
	err := h.Judge(longer)
	if err == nil {
		h.Install(longer)
	}
	return err
}

// Judge is Publish, but leaves it to the caller to install the chain.
func (h *Host) Judge(longer *manifest.Chain) error {
	return h.await(func(n *node.Node, done func(error)) { n.Changes.Publish(n.Env.Chain, longer.Latest(), done) })
}

func (h *Host) await(ask func(*node.Node, func(error))) error {
	asked, verdict, answered := h.life, ErrNotRunning, false
	h.Do(func(n *node.Node) { ask(n, func(err error) { verdict, answered = err, true }) })
	h.mesh.RunUntil(verdictLimit, func() bool { return answered || asked == nil || h.life != asked })
	return verdict
}

// Sign is the office's `draft`, `clear` and `sign`, for a draft that follows a chain. If that needs a clearance, it runs the mesh until
// the given host has answered, which may be nil. It returns the longer chain, of which no host has heard.
func (m *Mesh) Sign(chain *manifest.Chain, draft *manifest.Draft, clearer *Host) (*manifest.Chain, error) {
	draft.SetTerms(chain.Latest())
	if err := draft.Check(chain.Latest()); err != nil {
		return nil, err
	}
	if err := change.CheckDraft(chain, &draft.Body); err != nil {
		return nil, err
	}
	if change.CheckClearance(chain, &draft.Body) != nil && clearer != nil {
		if err := clearer.Clear(draft); err != nil {
			return nil, err
		}
	}
	if err := change.CheckClearance(chain, &draft.Body); err != nil {
		return nil, err
	}
	draft.Sign(m.options.Suite.NewSigner(m.Operator.Signing))
	return chain.Extend(draft.Encode())
}

// InstallByHand is `qmesh manifest install` on a member of the mesh that is stopped. It reports whether that left nothing out.
func (h *Host) InstallByHand(longer *manifest.Chain) bool {
	through, err := change.Installable(longer, h.Chain.Latest().Number, h.ID)
	given := longer
	if err == nil && through < longer.Latest().Number {
		given, err = longer.UpTo(through)
	}
	if err != nil {
		panic(err)
	}
	h.Install(given)
	return given == longer
}
