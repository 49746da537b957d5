package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A forced term passes those that its boundaries do not list, and its signers may only have missed their starts. But such a term cannot
// have begun unless the one before it stopped, so that one's voters can answer for it. That is how a mistaken move is undone.

// stoppedForNone reports whether this host has lost nothing, knows of a term that was passed, and has signed no stop in favour of one.
func (l *Log) stoppedForNone() bool {
	return l.debt.intact && l.judge.StoppedForNonePassed(l.id, l.debt.lostBy)
}

// passedAfter returns the listed term without whose stop a passed one cannot have begun, or 0.
func (l *Log) passedAfter(term uint64) (listed uint64) {
	for ; l.passedOver(term); term = listed {
		if a, err := l.term(term); err != nil || a.ForcedFrom != 0 || a.Manifest.FirstLayout {
			return 0
		}
		listed = l.predecessor(term)
	}
	return listed
}

// neverBegan reports whether the answers show that a term was passed without having begun. It takes a whole quorum, since a voter cannot tell that its disk is an old one.
func (h hearing) neverBegan(term holding) bool {
	before := h.passedAfter(term.Slot.Term)
	unstopped := func(s standing, _ holding) bool { return s.stoppedForNone && s.intactIn > term.Slot.Term }
	return slices.ContainsFunc(h.held, func(earlier holding) bool {
		return earlier.Slot.Term == before && earlier.IsQuorum(h.members(earlier, unstopped)) && h.speakFor(earlier, unstopped)
	})
}

// neverBegan is the same for a read, by the reports on one of its slots.
func (k *lookup) neverBegan(a tally.Agreement, i int) bool {
	before := k.passedAfter(a.Slot.Term)
	return slices.ContainsFunc(k.electorates, func(earlier tally.Agreement) bool {
		return earlier.Slot.Term == before && earlier.IsQuorum(membersWhere(earlier, func(host core.HostID) bool {
			return k.reports[host] != nil && k.reports[host].Unstopped.Has(i)
		}))
	})
}
