package tally

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// ErrNoBoundary marks a record that only a later term's Boundaries could tell from one made with stolen keys.
var ErrNoBoundary = fmt.Errorf("%w: no certificate shows which slots its term held", manifest.ErrCannotJudge)

// Judge says whether a verified record's term had a say in its slot. b must be nil or verified.
//
// The newest term has it everywhere, since its quorum is trusted. An ended term has it between its
// boundaries. Without those, the manifests' dates show slots that were surely its own, and the rest cannot be judged.
// An ended term's boundaries are trusted only as far as its records are, and never to refuse a record.
// No successor says where a retired term ended, but a later manifest may.
func (b *Boundaries) Judge(chain *manifest.Chain, r *Record) error {
	id, term, number := r.Slot.Authority, r.Slot.Term, r.Slot.Number
	if InOffice(chain, id, term) {
		return nil
	}
	if _, err := Of(chain, r.Slot); err != nil {
		return err
	}
	if r.mayBeAThiefs(chain) {
		return ErrNoBoundary
	}
	if signers := b.Last().Term; signers > term && unreplaced(chain, Slot{id, signers, number}) && !afterRetirement(chain, Slot{id, signers, number}) {
		switch {
		case b.excludes(r) && NextTerm(chain, id, signers) == 0:
			return invalid("term %d had no say in slot %d, as term %d has certified: the record was made with keys that were not in office", term, number, signers)
		case b.includes(chain, r):
			return nil
		}
	}
	// A term that was voting on when its authority was retired has no successor's boundaries either.
	end, _ := chain.EndOf(id, term)
	votedOn := end.Holds(number) && !b.excludes(r) && !Overridden(chain, r.Slot)
	if r.dated(chain) && (votedOn || unreplaced(chain, r.Slot)) {
		return nil
	}
	return ErrNoBoundary
}

// dated reports whether a record's slot is not from before its term's manifest.
func (r *Record) dated(chain *manifest.Chain) bool {
	own, err := Of(chain, r.Slot)
	return err == nil && (r.Slot.Term == NextTerm(chain, r.Slot.Authority, 0) || own.MayFail())
}

// excludes reports whether b gives a record's slot to another term. A term also fails those earlier slots that the term before has ceded to it.
func (b *Boundaries) excludes(r *Record) bool {
	_, hasStart := b.Start(r.Slot.Term)
	holder := b.TermAt(r.Slot.Number)
	return holder > r.Slot.Term || (hasStart && holder < r.Slot.Term && r.Saved())
}

// includes reports whether b shows that a record's term held its slot.
func (b *Boundaries) includes(chain *manifest.Chain, r *Record) bool {
	return !b.excludes(r) && b.ends(chain, r.Slot.Term) && (b.TermAt(r.Slot.Number) == r.Slot.Term || r.dated(chain))
}

// after returns the first listed term after the given one, or 0.
func (b *Boundaries) after(term uint64) uint64 {
	for i := 0; b != nil && i < len(b.Starts); i++ {
		if b.Starts[i].Term > term {
			return b.Starts[i].Term
		}
	}
	return 0
}

// ends reports whether b shows where a term ended: it lists the next, or one that was forced past those between.
func (b *Boundaries) ends(chain *manifest.Chain, term uint64) bool {
	listed := b.after(term)
	if listed == NextTerm(chain, b.Authority, term) {
		return true
	}
	later, err := Of(chain, Slot{Authority: b.Authority, Term: listed})
	return err == nil && later.ForcedFrom != 0
}

// Overridden reports whether a later term may have been forced to begin by a slot.
func Overridden(chain *manifest.Chain, slot Slot) bool {
	for _, term := range chain.Terms(slot.Authority) {
		if term <= slot.Term {
			continue
		}
		if later, err := Of(chain, Slot{Authority: slot.Authority, Term: term}); err != nil || (later.ForcedFrom != 0 && later.ForcedFrom <= slot.Number) {
			return true
		}
	}
	return false
}

// Word is what some members of a term have signed about a slot.
type Word struct {
	Slot    Slot
	Members wire.Bits
}

// GoesOn reports whether a term that votes on while its handover waits vouches for a verified record: as its own, or by its boundaries, if b is
// those. It returns that word, which is ground to act only if it Stands. begun is the newest term that the caller has ever seen begin. A caller that could forget that must not ask:
// a former quorum's thief would have a say again.
func (b *Boundaries) GoesOn(chain *manifest.Chain, r *Record, begun uint64) (Word, bool) {
	word := Word{r.Slot, r.Committed.Members}
	if b.Last().Term > r.Slot.Term && b.includes(chain, r) {
		word = Word{Slot{r.Slot.Authority, b.Last().Term, r.Slot.Number}, b.Signed.Members}
	}
	vouched := !Overridden(chain, word.Slot) && word.Slot.Term >= begun && !chain.Latest().Authorities[r.Slot.Authority].Retired && word.Trusted(chain)
	return word, vouched && !r.mayBeAThiefs(chain)
}

// Confirms reports whether an actuator may act on a verified record, if b is the newest certificate that it has seen. b may be nil.
func (b *Boundaries) Confirms(chain *manifest.Chain, r *Record) bool {
	return b.vouches(chain, r) && !b.Doubts(chain, r)
}

// vouches reports whether b shows an actuator that a record's term held its slot.
func (b *Boundaries) vouches(chain *manifest.Chain, r *Record) bool {
	if err := b.Judge(chain, r); !errors.Is(err, ErrNoBoundary) {
		return err == nil
	}
	word, goesOn := b.GoesOn(chain, r, b.Last().Term)
	return goesOn && word.Stands(chain)
}

// mayBeAThiefs reports whether a record is from after its authority's retirement, and rests neither on its term's end nor on keys that are still trusted.
func (r *Record) mayBeAThiefs(chain *manifest.Chain) bool {
	if !whileRetired(chain, r.Slot) {
		return false
	}
	end, _ := chain.EndOf(r.Slot.Authority, r.Slot.Term)
	return !end.Holds(r.Slot.Number) && !Word{r.Slot, r.Committed.Members}.Trusted(chain)
}

// Trusted reports whether a quorum gave the word with keys that no manifest has replaced or revoked.
func (w Word) Trusted(chain *manifest.Chain) bool {
	a, err := Of(chain, w.Slot)
	return err == nil && a.IsQuorum(a.Trusted(chain, w.Members))
}

// Stands reports whether a replaced term's word shows that no later term had begun, whoever holds its keys. A quorum gave it with keys that
// are still trusted, and they are a quorum of each later term too. So an honest one of them would have signed that term's start, and then kept silent.
func (w Word) Stands(chain *manifest.Chain) bool {
	for later := NextTerm(chain, w.Slot.Authority, w.Slot.Term); later != 0; later = NextTerm(chain, w.Slot.Authority, later) {
		if !w.holds(chain, later, Agreement.knowsOfAnyStart) {
			return false
		}
	}
	return w.Trusted(chain)
}

// Orders reports whether an actuator may act on a replaced term's word while the handover waits. No forced term begins before its slot.
func (w Word) Orders(chain *manifest.Chain) bool {
	return w.Stands(chain) || (w.Trusted(chain) && unreplaced(chain, w.Slot))
}

// knowsOfAnyStart reports whether some members are sure to include an honest signer of the term's start. Of under four voters, all sign it.
func (a Agreement) knowsOfAnyStart(members wire.Bits) bool {
	return a.IsQuorum(members) || (len(a.Members) < 4 && a.holdsThird(members))
}

// Backed reports whether a replaced term's word is more than a thief of its keys could give alone: an honest voter of the newest
// term shares in it. That voter may have been cut off from the handover, so it is ground to show a tally, and none to act.
func (w Word) Backed(chain *manifest.Chain) bool {
	return w.Trusted(chain) && w.holds(chain, chain.Latest().Authorities[w.Slot.Authority].Term, Agreement.holdsThird)
}

// holds reports whether those who gave the word with trusted keys are enough of another term's voters.
func (w Word) holds(chain *manifest.Chain, term uint64, enough func(Agreement, wire.Bits) bool) bool {
	own, err := Of(chain, w.Slot)
	other, otherErr := Of(chain, Slot{Authority: w.Slot.Authority, Term: term})
	if err != nil || otherErr != nil {
		return false
	}
	var staying wire.Bits
	for at := range own.Trusted(chain, w.Members).All() {
		if member, votes := other.Member(own.Members[at].Host); votes {
			staying.Add(member)
		}
	}
	return enough(other, staying)
}

// Trusted returns those of some members whose keys in this term the newest manifest still trusts.
func (a Agreement) Trusted(chain *manifest.Chain, members wire.Bits) wire.Bits {
	return a.trustedIn(chain, chain.Latest().Number, members)
}

func (a Agreement) trustedIn(chain *manifest.Chain, number uint64, members wire.Bits) (trusted wire.Bits) {
	for at, member := range a.Members {
		if key, active, _ := chain.KeyAt(number, member.Host); members.Has(at) && active && key == a.Manifest.Hosts[member.Host].Key {
			trusted.Add(at)
		}
	}
	return trusted
}

// MayFail reports whether the slot is late enough to be ceded to this term: it does not end before the term's date.
func (a Agreement) MayFail() bool {
	return a.End().After(a.Manifest.Issued) || (a.ForcedFrom != 0 && a.Slot.Number >= a.ForcedFrom)
}

// InOffice reports whether no manifest has replaced a term, or retired its authority.
func InOffice(chain *manifest.Chain, id manifest.AuthorityID, term uint64) bool {
	return NextTerm(chain, id, term) == 0 && !chain.Latest().Authorities[id].Retired
}

// afterRetirement reports whether a slot's term ended in a retirement, which the manifests do not show to be dated later than the slot.
func afterRetirement(chain *manifest.Chain, slot Slot) bool {
	date, retired, err := chain.Retirement(slot.Authority, slot.Term)
	return retired && (err != nil || chain.Latest().Authorities[slot.Authority].SlotStart(slot.Number).After(date))
}

// whileRetired reports whether a slot began after its term's retirement, and before any manifest that brought the authority back.
func whileRetired(chain *manifest.Chain, slot Slot) bool {
	return afterRetirement(chain, slot) && unreplaced(chain, slot)
}

// unreplaced reports whether the manifests alone show that no later term can have begun by a slot.
// An override names a slot that may be far ahead, and a later override can overtake it.
func unreplaced(chain *manifest.Chain, slot Slot) bool {
	forced := false
	for slot.Term = NextTerm(chain, slot.Authority, slot.Term); slot.Term != 0; slot.Term = NextTerm(chain, slot.Authority, slot.Term) {
		later, err := Of(chain, slot)
		switch {
		case err != nil || (later.ForcedFrom != 0 && slot.Number >= later.ForcedFrom):
			return false
		case !later.Start().After(later.Manifest.Issued):
			return true
		case later.ForcedFrom == 0 && !forced:
			return false
		}
		forced = true
	}
	return true
}

// Expires returns when the round's result must no longer be acted on. The motion must have passed Verify.
//
// Whoever steals an ended term's keys could date a tally within that term, and give it a validity of years, so the
// later caps hold for those. A round that was opened while its authority was retired is never in force.
func (m *Motion) Expires(chain *manifest.Chain) time.Time {
	id := m.Slot.Authority
	if InOffice(chain, id, m.Slot.Term) {
		return m.Deadline(chain).Add(m.ValidFor)
	}
	if whileRetired(chain, m.Slot) {
		return m.Opened
	}
	validity, _, _ := m.capped(chain)
	return m.Deadline(chain).Add(validity)
}

// capped returns the validity of an ended term's motion under the lowest cap of the later terms, so a cap that is raised again
// revives nothing. It sorts the terms whose caps matter into those that the chain shows, and those that it lacks.
func (m *Motion) capped(chain *manifest.Chain) (validity time.Duration, shown, lacking []uint64) {
	id := m.Slot.Authority
	terms := chain.Terms(id)
	validity = chain.Latest().Authorities[id].MaxValidity
	if validity == 0 { // An excerpt has it only in the sheet.
		if newest, err := Of(chain, Slot{Authority: id, Term: slices.Max(terms)}); err == nil {
			validity = newest.MaxValidity
		}
	}
	validity = min(validity, m.ValidFor)
	if !m.Deadline(chain).Add(validity).After(chain.Latest().Issued) { // It has expired either way, and old manifests are slow to read.
		return validity, nil, nil
	}
	for _, term := range terms {
		if term <= m.Slot.Term {
			continue
		}
		if later, err := Of(chain, Slot{Authority: id, Term: term}); err != nil {
			lacking = append(lacking, term)
		} else {
			validity, shown = min(validity, later.MaxValidity), append(shown, term)
		}
	}
	if !m.Deadline(chain).Add(validity).After(chain.Latest().Issued) {
		lacking = nil
	}
	return validity, shown, lacking
}

// CapsLacking returns the later terms that may have ended a motion's tally before Expires, and whose manifests the chain lacks.
func (m *Motion) CapsLacking(chain *manifest.Chain) []uint64 {
	_, _, lacking := m.capped(chain)
	return lacking
}

// Evidence is a record as programs get it. Boundaries follows it only where the manifests' dates do not vouch for its term.
type Evidence struct {
	Record     *Record
	Boundaries *Boundaries
}

// Terms returns those whose manifests a verifier needs to judge the evidence.
func (e Evidence) Terms() []uint64 {
	m := e.Record.Motion
	return []uint64{m.Slot.Term, m.Statement.Manifest, e.Record.Slot.Term, e.Boundaries.after(e.Record.Slot.Term), e.Boundaries.Last().Term}
}

// Needs returns the terms whose manifests a verifier needs to judge the evidence, and to tell when it expires.
func (e Evidence) Needs(chain *manifest.Chain) []uint64 {
	_, capping, _ := e.Record.Motion.capped(chain)
	return append(e.Terms(), capping...)
}

// Excerpt returns those manifests.
func (e Evidence) Excerpt(chain *manifest.Chain) ([][]byte, error) {
	return chain.Excerpt(e.Record.Slot.Authority, e.Needs(chain)...)
}

// EvidenceOf returns the bytes from which a verifier can judge a record. b may be nil.
func EvidenceOf(chain *manifest.Chain, record *Record, b *Boundaries) []byte {
	w := wire.Writer(record.Encode())
	if b.Last().Term > record.Slot.Term && (*Boundaries)(nil).Judge(chain, record) != nil && b.vouches(chain, record) {
		b.Put(&w)
	}
	return w
}

// DecodeEvidence reads what EvidenceOf wrote. It checks no signature.
func DecodeEvidence(data []byte) (Evidence, error) {
	return Decode(data, func(r *wire.Reader) (e Evidence) {
		e.Record = ReadRecord(r)
		if r.Left() > 0 {
			e.Boundaries = ReadBoundaries(r)
			if e.Boundaries.Authority != e.Record.Slot.Authority {
				r.Fail("the boundaries are those of another authority")
			}
		}
		return e
	})
}
