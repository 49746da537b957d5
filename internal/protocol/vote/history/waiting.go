package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// While a handover waits, the term in force answers for its slots without the newest. A quorum that has not stopped in a slot
// shows that no later term has begun there, and one that has pledged the slot will never stop before it.

// waitingTerm returns a slot in the newest term that has begun, if that holds it and has been replaced.
func (l *Log) waitingTerm(number uint64) (slot tally.Slot, waits bool) {
	term := l.judge.TermAt(l.id, number)
	return tally.Slot{Authority: l.id, Term: term, Number: number}, term == l.judge.TermAt(l.id, endOfTime) && l.successor(term) != 0
}

func (l *Log) unstopped(s survey) (offsets wire.Bits) {
	begun, passed := l.judge.TermAt(l.id, endOfTime), l.stoppedForNone()
	if begun == s.Term && !passed {
		return nil
	}
	for i := range s.Count {
		slot, waits := l.waitingTerm(s.From + uint64(i))
		if (waits && begun != s.Term && l.rounds != nil && l.rounds.GoesOn(slot)) || (passed && slot.Term < begun) {
			offsets.Add(i)
		}
	}
	return offsets
}

// goesOn returns the waiting term that holds a slot by the word of its quorum. As with its records, a thief of a former
// quorum could say the same, so this host or an honest voter of the newest term must be among those who know.
func (k *lookup) goesOn(i int) (a tally.Agreement, holds bool) {
	if len(k.electorates) == 1 {
		return a, false
	}
	slot, waits := k.waitingTerm(k.from + uint64(i))
	at := slices.IndexFunc(k.electorates, func(a tally.Agreement) bool { return a.Slot.Term == slot.Term })
	if !waits || at < 0 {
		return a, false
	}
	says := func(host core.HostID) bool {
		report := k.reports[host]
		return report != nil && report.Unstopped.Has(i) && report.since(slot.Term, i) && !report.since(slot.Term+1, i)
	}
	a, newest := k.electorates[at], k.electorates[0]
	return a, a.IsQuorum(membersWhere(a, says)) && ((k.rounds != nil && k.rounds.GoesOn(slot)) || newest.IncludesHonest(membersWhere(newest, says)))
}
