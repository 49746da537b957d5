package term

import (
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// Admits says whether the term of a verified record held its slot. Until a replaced term's successor has certified
// a start, its keys alone show nothing: this host, or an honest voter of the newest term, must know it to be in force.
func (t *Terms) Admits(record *tally.Record) error {
	number, term := record.Slot.Number, record.Slot.Term
	err := t.certified.Judge(t.env.Chain, record)
	if !errors.Is(err, tally.ErrNoBoundary) || t.At(number) != term {
		return err
	}
	if !t.Uncertified() { // The authority is retired, or nobody kept the first release's handover.
		return nil
	}
	p := t.part
	if p != nil && p.slots.Witnessed(record) {
		return nil
	}
	word, ok := t.certified.GoesOn(t.env.Chain, record, t.certified.Last().Term)
	if ok && (word.Backed(t.env.Chain) || (p != nil && p.TakesPartIn(word.Slot))) {
		return nil
	}
	t.noteUnjudged(record)
	return err
}

// TakesPartIn reports whether this host votes or opens in a slot's term, and would still follow a round there.
func (p *Part) TakesPartIn(slot tally.Slot) bool {
	electorate, err := tally.Of(p.env.Chain, slot)
	return err == nil && p.env.CatchUp.Complete() && !p.HasStopped(slot) && !p.mayHaveStopped(slot.Term) &&
		(slices.Contains(electorate.Openers, p.env.Self) || electorate.Manifest.VotesIn(p.env.Self, p.id))
}

// Confirmed reports whether an actuator may act on a record that this host holds.
func (b *Book) Confirmed(record *tally.Record) bool {
	return b.Of(record.Slot.Authority).certified.Confirms(b.env.Chain, record)
}

// Evidence returns a record as programs get it: with all that a verifier needs besides the manifests.
func (b *Book) Evidence(record *tally.Record) []byte {
	return tally.EvidenceOf(b.env.Chain, record, b.Of(record.Slot.Authority).certified)
}

// Boundaries returns the certificates that this host holds of where terms begin. It asks the voters for those that it lacks, for the next caller.
func (b *Book) Boundaries() (all [][]byte) {
	for i := range b.env.Manifest().Authorities {
		id := manifest.AuthorityID(i)
		if b := b.env.Disk.Get(boundaryTable, core.RowKey(id, 0)); b != nil {
			all = append(all, b)
		}
		b.Of(id).askFromOutside()
	}
	return all
}

// HandoverWaits reports whether this host has yet to see an authority's newest term begin. It asks the voters, for the next caller.
func (b *Book) HandoverWaits(id manifest.AuthorityID) bool {
	t := b.Of(id)
	t.askFromOutside()
	return t.Uncertified()
}

// OldVoters returns the electorate whose quorum a waiting handover needs, as far as this host knows, or nil. A forced one needs none once it is due.
func (b *Book) OldVoters(id manifest.AuthorityID) *tally.Agreement {
	t := b.Of(id)
	term := max(t.First(), t.certified.Last().Term)
	if !b.HandoverWaits(id) { // A forced start is certified long before it is due.
		term = t.InForce()
	}
	if t.Next(term) == 0 {
		return nil
	}
	for later := t.Next(term); later != 0; later = t.Next(later) {
		m, err := b.env.Chain.Term(id, later)
		if err != nil {
			return nil
		}
		if spec := &m.Authorities[id]; spec.ForcedFrom != 0 && spec.ForcedFrom <= spec.SlotAt(b.env.Wall()) {
			return nil
		}
	}
	outgoing, err := tally.Of(b.env.Chain, tally.Slot{Authority: id, Term: term})
	if err != nil { // One that cannot be read shows nothing.
		return nil
	}
	return &outgoing
}

// askFromOutside is askForTerms for a host that takes no part in the authority's rounds, and so asks only when it is asked.
func (t *Terms) askFromOutside() {
	if t.part != nil || !t.Uncertified() || t.env.Now() < t.mayAskAt {
		return
	}
	if newest, err := t.book.History.Log(t.id).Newest(); err == nil {
		t.mayAskAt = t.env.Now() + quorum.Pace(newest)/2
		t.desk.Notify(newest.Members[t.env.Rand.IntN(len(newest.Members))].Host, t.News(quorum.CallAskTerms, 0))
	}
}
