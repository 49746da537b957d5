package verify

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// Remember is for a caller that stores what Begun returns before it acts, and gives that back here each time that it opens the network.
// Outcome then also takes the tallies of a term that votes on while its handover waits, if their quorum's keys have not been
// replaced or revoked, and it is a quorum of each later electorate too. Such a caller must keep asking for manifests and boundaries, and should raise an alarm while Waiting lasts.
func (n *Network) Remember(authority string, begun uint64) {
	if id, ok := n.chain.Latest().AuthorityByName(authority); ok {
		n.noteBegun(id, begun)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.remembered[id] = true
	}
}

// Begun returns the newest of an authority's terms that is known to have begun: from Remember, from boundaries, or from an outcome.
func (n *Network) Begun(authority string) uint64 {
	id, ok := n.chain.Latest().AuthorityByName(authority)
	if !ok {
		return 0
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return max(n.begun[id], tally.NextTerm(n.chain, id, 0))
}

// Waiting reports whether an authority has a newer term than Begun.
func (n *Network) Waiting(authority string) bool {
	id, ok := n.chain.Latest().AuthorityByName(authority)
	return ok && !n.chain.Latest().Authorities[id].Retired && tally.NextTerm(n.chain, id, n.Begun(authority)) != 0
}

// TermIn returns an authority's newest term as of a manifest, or 0 if it had none.
func (n *Network) TermIn(authority string, number uint64) (term uint64) {
	if id, ok := n.chain.Latest().AuthorityByName(authority); ok {
		for _, later := range n.chain.Terms(id) {
			if later <= number {
				term = later
			}
		}
	}
	return term
}

func (n *Network) noteBegun(id manifest.AuthorityID, term uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.begun[id] = max(n.begun[id], term)
}

// Provisional is Outcome, but also returns a tally of a waiting handover that too few of the later voters have signed with trusted keys, marked as unconfirmed.
// A thief of the former voters' keys could have made that. It needs Remember.
func (n *Network) Provisional(evidence []byte) (*Outcome, error) {
	return n.outcome(n.checkSignatures([][]byte{evidence})[0], func(e tally.Evidence) bool {
		slot := e.Record.Slot
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.remembered[slot.Authority] && slot.Term >= n.begun[slot.Authority]
	})
}

func (n *Network) goesOn(record *tally.Record) bool {
	n.mu.Lock()
	begun, remembered := n.begun[record.Slot.Authority], n.remembered[record.Slot.Authority]
	n.mu.Unlock()
	if !remembered {
		return false
	}
	var b *tally.Boundaries
	if learned, ok := n.learned.Load(record.Slot.Authority); ok {
		b = learned.(*tally.Boundaries)
	}
	word, goesOn := b.GoesOn(n.chain, record, begun)
	return goesOn && word.Stands(n.chain)
}
