package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// awaitsProofs reports whether a message's receiver may rightly hold it back: it has lost its whole disk, has handed over no other host's
// message since, and the healthy hosts are too few to rule out that the sender is a culprit. A host that says it knows is not excused.
func (p *post) awaitsProofs(l *letter, healthy []core.HostID) bool {
	held := l.from != l.to && !p.w.Hosts[l.to].Node.Quarantine.Informed()
	return held && p.lostWholeDiskSince(l.to, p.disksAtDelivery[l.to]) && !p.w.enoughWitnesses(l.to, healthy)
}

// enoughWitnesses reports whether the other healthy hosts are over a third of those not known to be culprits, or make a quorum with this one.
func (w *world) enoughWitnesses(host core.HostID, healthy []core.HostID) bool {
	const fewest = 2
	m, others, witnesses := w.chain.Latest(), 0, len(healthy)-1
	for _, h := range w.originals() {
		holdsProof := func(holder core.HostID) bool { return w.Hosts[holder].Node.Quarantine.Quarantined(h.ID) }
		if h.ID != host && m.Active(h.ID) && !slices.ContainsFunc(healthy, holdsProof) {
			others++
		}
	}
	completesQuorum := func(a authority) bool {
		b := w.ledger.book(tally.Slot{Authority: a.id, Term: a.spec().Term})
		return m.VotesIn(host, a.id) && b.share(func(h core.HostID) bool { return slices.Contains(healthy, h) }).quorum()
	}
	return witnesses >= min(others, max(fewest, others/3+1)) || witnesses >= fewest && slices.ContainsFunc(w.authorities(), completesQuorum)
}
