package sim

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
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
