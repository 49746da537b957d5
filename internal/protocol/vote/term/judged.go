package term

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// judgedTerms shows history the terms. It implements history.Terms.
type judgedTerms struct{ *Book }

func (j judgedTerms) Boundaries(id manifest.AuthorityID) []byte {
	return j.Of(id).News(quorum.CallTerms, 0).Encode()
}

func (j judgedTerms) TakeBoundaries(id manifest.AuthorityID, from core.HostID, evidence []byte, done func()) {
	c, err := quorum.DecodeCall(evidence)
	if err != nil || c.Kind != quorum.CallTerms || c.Slot.Authority != id {
		done()
		return
	}
	j.Of(id).Take(from, c, func(bool) { done() })
}

func (j judgedTerms) Admits(record *tally.Record) error {
	return j.Of(record.Slot.Authority).Admits(record)
}

// TermAt goes by the starts alone. Were a ceded slot to count, the next term's voters would wait for its ids before they began it.
func (j judgedTerms) TermAt(id manifest.AuthorityID, number uint64) uint64 {
	return j.Of(id).From(number)
}

func (j judgedTerms) End(id manifest.AuthorityID, term uint64) (slot uint64, known bool) {
	t := j.Of(id)
	for term = t.Next(term); term != 0 && !known; term = t.Next(term) {
		slot, known = t.certified.Start(term)
	}
	return slot, known
}

func (j judgedTerms) Start(id manifest.AuthorityID, term uint64) (slot uint64, known bool) {
	return j.Of(id).starts.Start(term)
}

func (j judgedTerms) StoppedForNonePassed(id manifest.AuthorityID, since uint64) (gap bool) {
	t := j.Of(id)
	if t.certified == nil {
		return false
	}
	last := t.First()
	for _, listed := range t.certified.Starts {
		if t.Next(last) != listed.Term {
			passed, err := tally.Of(j.env.Chain, tally.Slot{Authority: id, Term: t.Next(last), Number: since})
			if _, stopped := j.env.GetNumber(stopTable, core.RowKey(id, last)); stopped || err != nil || passed.Start().After(passed.Manifest.Issued) {
				return false
			}
			gap = true
		}
		last = listed.Term
	}
	return gap
}

func (j judgedTerms) TakeUp(id manifest.AuthorityID, number uint64) {
	j.takeUp(tally.Slot{Authority: id, Term: j.TermAt(id, number)})
}
