package round

import (
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// judgedTerms shows history the terms. It implements history.Terms.
type judgedTerms struct{ *Service }

func (s judgedTerms) Boundaries(id manifest.AuthorityID) []byte {
	return s.termsOf(id).news(CallTerms, 0).Encode()
}

func (s judgedTerms) TakeBoundaries(id manifest.AuthorityID, from core.HostID, evidence []byte, done func()) {
	c, err := DecodeCall(evidence)
	if err != nil || c.Kind != CallTerms || c.Slot.Authority != id {
		done()
		return
	}
	s.termsOf(id).take(from, c, func(bool) { done() })
}

func (s judgedTerms) Admits(record *tally.Record) error {
	return s.termsOf(record.Slot.Authority).admits(record)
}

// admits says whether the term of a verified record held its slot. Until a replaced term's successor has certified
// a start, its keys alone show nothing: this host, or an honest voter of the newest term, must know it to be in force.
func (t *terms) admits(record *tally.Record) error {
	number, term := record.Slot.Number, record.Slot.Term
	err := t.certified.Judge(t.env.Chain, record)
	if !errors.Is(err, tally.ErrNoBoundary) || t.at(number) != term {
		return err
	}
	if !t.uncertified() { // The authority is retired, or nobody kept the first release's handover.
		return nil
	}
	a := t.authorities[t.id]
	if a != nil && a.slots[number] != nil && a.slots[number].witnessed(record) {
		return nil
	}
	word, ok := t.certified.GoesOn(t.env.Chain, record, t.certified.Last().Term)
	if ok && (word.Stands(t.env.Chain) || (a != nil && a.takesPartIn(word.Slot))) {
		return nil
	}
	t.unjudged = t.unjudged.Overstated(history.Span{From: number, Below: number + 1})
	return err
}

// takesPartIn reports whether this host votes or opens in a slot's term, and would still follow a round there.
func (a *authority) takesPartIn(slot tally.Slot) bool {
	electorate, err := tally.Of(a.env.Chain, slot)
	return err == nil && a.env.CatchUp.Complete() && !a.hasStopped(slot) && !a.mayHaveStopped(slot.Term) &&
		(slices.Contains(electorate.Openers, a.env.Self) || electorate.Manifest.VotesIn(a.env.Self, a.id))
}

// Confirmed reports whether an actuator may act on a record that this host holds.
func (s *Service) Confirmed(record *tally.Record) bool {
	return s.termsOf(record.Slot.Authority).certified.Confirms(s.env.Chain, record)
}

// Evidence returns a record as programs get it: with all that a verifier needs besides the manifests.
func (s *Service) Evidence(record *tally.Record) []byte {
	return tally.EvidenceOf(s.env.Chain, record, s.termsOf(record.Slot.Authority).certified)
}

// Boundaries returns the certificates that this host holds of where terms begin. It asks the voters for those that it lacks, for the next caller.
func (s *Service) Boundaries() (all [][]byte) {
	for i := range s.env.Manifest().Authorities {
		id := manifest.AuthorityID(i)
		if b := s.env.Disk.Get(boundaryTable, core.RowKey(id, 0)); b != nil {
			all = append(all, b)
		}
		s.termsOf(id).askFromOutside()
	}
	return all
}

// HandoverWaits reports whether this host has yet to see an authority's newest term begin. It asks the voters, for the next caller.
func (s *Service) HandoverWaits(id manifest.AuthorityID) bool {
	t := s.termsOf(id)
	t.askFromOutside()
	return t.uncertified()
}

// OldVoters returns the electorate whose quorum a waiting handover needs, as far as this host knows, or nil. A forced one needs none once it is due.
func (s *Service) OldVoters(id manifest.AuthorityID) *tally.Agreement {
	t := s.termsOf(id)
	term := max(t.first(), t.certified.Last().Term)
	if !s.HandoverWaits(id) { // A forced start is certified long before it is due.
		term = t.inForce()
	}
	if t.next(term) == 0 {
		return nil
	}
	for later := t.next(term); later != 0; later = t.next(later) {
		m, err := s.env.Chain.Term(id, later)
		if err != nil {
			return nil
		}
		if a := &m.Authorities[id]; a.ForcedFrom != 0 && a.ForcedFrom <= a.SlotAt(s.env.Wall()) {
			return nil
		}
	}
	outgoing, err := tally.Of(s.env.Chain, tally.Slot{Authority: id, Term: term})
	if err != nil { // One that cannot be read shows nothing.
		return nil
	}
	return &outgoing
}

// askFromOutside is askForTerms for a host that takes no part in the authority's rounds, and so asks only when it is asked.
func (t *terms) askFromOutside() {
	if t.authorities[t.id] != nil || !t.uncertified() || t.env.Now() < t.mayAskAt {
		return
	}
	if newest, err := t.Log(t.id).Newest(); err == nil {
		t.mayAskAt = t.env.Now() + pace(newest)/2
		t.notify(newest.Members[t.env.Rand.IntN(len(newest.Members))].Host, t.news(CallAskTerms, 0))
	}
}
