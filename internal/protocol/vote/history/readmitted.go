package history

import (
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A readmitted machine has a voter's name and none of its memory. So its word that a slot has no round counts for that voter only where
// a quorum has handed the history over. None has across an override, while a term that has lost its own waits for one, or after a retirement.

// witnesses returns the members of a term whose reports pass a test, and count for it.
func (k *lookup) witnesses(a tally.Agreement, says func(*Report) bool) wire.Bits {
	cutOff := k.cutOff(a)
	return membersWhere(a, func(host core.HostID) bool {
		report := k.reports[host]
		return report != nil && says(report) && (!cutOff || k.env.Chain.Continues(host, a.Manifest.Hosts[host].Key))
	})
}

// cutOff reports whether the manifests show that a term's tallies may have reached no later machine.
func (l *Log) cutOff(a tally.Agreement) bool {
	if l.spec().Retired && l.successor(a.Slot.Term) == 0 {
		return a.IsQuorum(without(a, l.survivors(a)))
	}
	return tally.Overridden(l.env.Chain, tally.Slot{Authority: l.id, Term: a.Slot.Term, Number: endOfTime})
}

// replacesLostQuorum reports whether this machine has taken a voter's place in a term that nothing but an override can end.
// It must then keep silent by itself, since a reader with no part may not know which term is in force.
func (l *Log) replacesLostQuorum() bool {
	term := l.judge.TermAt(l.id, endOfTime)
	if l.successor(term) == 0 {
		return false
	}
	a, err := l.term(term)
	if err != nil {
		return false
	}
	self, votes := a.Member(l.env.Self)
	left := l.survivors(a)
	return votes && !left.Has(self) && !a.IsQuorum(left)
}
