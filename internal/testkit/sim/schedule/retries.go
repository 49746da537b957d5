package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// retry asks a host of a calm mesh about a change that was refused among faults.
// Nobody adopts it, so that each retry follows the same manifest.
func retry(m *sim.Mesh, chain *manifest.Chain, draft *manifest.Draft, at *sim.Host) error {
	longer, err := m.Sign(chain, draft, at)
	if err == nil {
		err = at.Judge(longer)
	}
	return err
}

// retryKeys is retry for each new key that was withdrawn in the storm. It asks for a rotation, since a new machine may rightly wait for a dead receiver.
func (w *world) retryKeys() {
	if w.overrun || len(w.keysWithdrawn) == 0 {
		return
	}
	for _, h := range w.Hosts {
		if w.colludes(h.ID) {
			h.Crash()
		}
	}
	for _, host := range w.healthy() {
		w.Hosts[host].Install(w.chain)
	}
	w.Run(settleTime)
	for _, h := range w.keysWithdrawn {
		healthy, draft := w.healthy(), w.draft()
		unheard := func(host core.HostID) bool { return !slices.Contains(healthy, host) }
		if unheard(h.ID) || slices.ContainsFunc(w.chain.Latest().Neighbours(h.ID), unheard) || 3*len(healthy) <= 2*len(draft.Hosts) {
			continue // The judge may have missed a proof against the old key.
		}
		draft.Trial = true
		w.enrolAgain(draft, h)
		draft.SetRotations(w.chain.Latest())
		if err := retry(w.Mesh, w.chain, draft, w.Hosts[pick(w.Rand, healthy...)]); err != nil {
			w.tell("the key of host %d is refused in the calm too: %v", h.ID, err)
			w.count("withdrawn keys refused in the calm")
			continue
		}
		w.count("withdrawn keys taken in the calm")
	}
}

// retryAll is retry for a mesh of messages alone, once that has settled. Each change must be let in.
func (w *world) retryAll(m *sim.Mesh, refused []func(*manifest.Draft)) {
	for _, change := range refused {
		draft := m.Chain.Latest().Next(sim.Epoch, "")
		change(draft)
		if err := retry(m, m.Chain, draft, pick(m.Rand, m.Hosts...)); err != nil {
			w.broke("L1", "a manifest is refused in the calm too: %v", err)
		}
		w.count("refused manifests taken in the calm")
	}
}
