package term

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// maxUnjudged bounds the tallies that are kept in memory, though they cannot be judged.
const maxUnjudged = 16

// unjudged notes the verified records that only the end of a handover can show to be true.
type unjudged struct {
	slots history.Spans
	// tallies holds the newest whose time has come, in order of slot.
	tallies []*tally.Record
}

func (t *Terms) noteUnjudged(record *tally.Record) {
	u, number := &t.unjudged, record.Slot.Number
	u.slots = u.slots.Overstated(history.Span{From: number, Below: number + 1})
	at, known := slices.BinarySearchFunc(u.tallies, number, func(r *tally.Record, number uint64) int { return cmp.Compare(r.Slot.Number, number) })
	if !known && record.Saved() && !t.env.Wall().Before(record.Motion.InForceFrom()) {
		u.tallies = slices.Insert(u.tallies, at, record)
		u.tallies = u.tallies[max(0, len(u.tallies)-maxUnjudged):]
	}
}

// CannotJudgeYet reports whether this host has been shown a slot's outcome that only the end of a handover can show to be true.
func (t *Terms) CannotJudgeYet(slot uint64) bool {
	return t.unjudged.slots.Has(slot) && t.Uncertified()
}

// Unjudged returns the evidence of such tallies that have not expired. A thief of former voters' keys could have made them.
func (t *Terms) Unjudged() (evidence [][]byte) {
	for _, record := range t.unjudged.tallies {
		if t.Uncertified() && t.At(record.Slot.Number) == record.Slot.Term && t.env.Wall().Before(record.Motion.Expires(t.env.Chain)) {
			evidence = append(evidence, t.book.Evidence(record))
		}
	}
	return evidence
}
