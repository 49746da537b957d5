package tally

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxBoundaries is how many of an authority's newest terms a certificate lists, at about four bytes each.
const MaxBoundaries = 1024

// ErrNoBoundary marks a record that only a later term's Boundaries could tell from one made with stolen keys.
var ErrNoBoundary = fmt.Errorf("%w: no certificate shows which slots its term held", manifest.ErrCannotJudge)

// Boundary is the first slot of a term.
type Boundary struct{ Term, Start uint64 }

// Boundaries is a quorum's word on where its term begins, and where the earlier ones did.
// It is what ends a term: the old quorum's own stop cannot, since old keys get stolen.
// A nil *Boundaries lists nothing.
type Boundaries struct {
	Authority manifest.AuthorityID
	// Starts is in rising order of term, and ends with that of the signers.
	Starts []Boundary
	Signed Certificate
}

// Last returns the signers' own boundary.
func (b *Boundaries) Last() Boundary {
	if b == nil {
		return Boundary{}
	}
	return b.Starts[len(b.Starts)-1]
}

// Slot returns the first slot of the signers' term.
func (b *Boundaries) Slot() Slot { return Slot{b.Authority, b.Last().Term, b.Last().Start} }

// Start returns where a term begins, if it is listed.
func (b *Boundaries) Start(term uint64) (uint64, bool) {
	for i := 0; b != nil && i < len(b.Starts); i++ {
		if b.Starts[i].Term == term {
			return b.Starts[i].Start, true
		}
	}
	return 0, false
}

// TermAt returns the newest listed term that has begun by a slot, or 0.
func (b *Boundaries) TermAt(number uint64) uint64 {
	if b != nil {
		for _, boundary := range slices.Backward(b.Starts) {
			if boundary.Start <= number {
				return boundary.Term
			}
		}
	}
	return 0
}

func (b *Boundaries) putStarts(w *wire.Writer) {
	var last Boundary
	wire.PutList(w, b.Starts, func(w *wire.Writer, next Boundary) {
		w.Uint(next.Term - last.Term)
		w.Int(int64(next.Start - last.Start))
		last = next
	})
}

// Put appends the certificate.
func (b *Boundaries) Put(w *wire.Writer) {
	wire.PutID(w, b.Authority)
	b.putStarts(w)
	b.Signed.Put(w)
}

// ReadBoundaries reads what Put wrote.
func ReadBoundaries(r *wire.Reader) *Boundaries {
	b := &Boundaries{Authority: wire.ID[manifest.AuthorityID](r)}
	var last Boundary
	b.Starts = wire.List(r, MaxBoundaries, func(r *wire.Reader) Boundary {
		next := Boundary{last.Term + r.Uint(), last.Start + uint64(r.Int())}
		if next.Term <= last.Term {
			r.Fail("the terms are out of order")
		}
		last = next
		return next
	})
	if len(b.Starts) == 0 {
		r.Fail("a certificate of boundaries lists none")
	}
	b.Signed = ReadCertificate(r)
	return b
}

// BoundariesDigest is what a host of the newest listed term signs.
func (a Agreement) BoundariesDigest(b *Boundaries) keys.Hash {
	return a.digest("boundaries", b.putStarts)
}

// Verify checks that a quorum of the last term in the list signed it.
func (b *Boundaries) Verify(chain *manifest.Chain) error {
	a, err := Of(chain, b.Slot())
	if err != nil {
		return err
	}
	claim, err := a.quorumClaim("boundary", b.Signed, a.BoundariesDigest(b))
	return check(chain, []keys.Claim{claim}, err)
}

// Extend returns the unsigned boundaries of a later term: those of b, and then the starts that
// handovers or the manifests give. It checks that they fit together, but no signature.
//
// A term that the first release began has no certificate of its own to build on, and its handover may be missing.
func (b *Boundaries) Extend(chain *manifest.Chain, id manifest.AuthorityID, term uint64, handovers []*Handover) (*Boundaries, error) {
	longer, terms := &Boundaries{Authority: id}, chain.Terms(id)
	if b != nil {
		longer.Starts = slices.Clone(b.Starts)
	}
	for i := 1; i < len(terms) && terms[i] <= term; i++ {
		if terms[i] <= b.Last().Term {
			continue
		}
		a, err := Of(chain, Slot{Authority: id, Term: terms[i]})
		if err != nil {
			return nil, err
		}
		at := slices.IndexFunc(handovers, func(h *Handover) bool { return h.Slot.Authority == id && h.Successor == terms[i] && h.Only == nil })
		switch {
		case a.ForcedFrom != 0:
			longer.Starts = append(longer.Starts, Boundary{terms[i], a.ForcedFrom})
		case at < 0:
		case handovers[at].FirstRelease || (terms[i] == term && (i == 1 || terms[i-1] == b.Last().Term)):
			longer.Starts = append(longer.Starts, Boundary{terms[i], handovers[at].Slot.Number})
		}
	}
	if term <= b.Last().Term || len(longer.Starts) == 0 || longer.Last().Term != term {
		return nil, invalid("nothing shows where term %d may begin", term)
	}
	longer.Starts = longer.Starts[max(0, len(longer.Starts)-MaxBoundaries):]
	return longer, nil
}

// Judge says whether a record's term had a say in its slot. b must be nil or verified.
//
// The newest term has it everywhere, since its quorum is trusted. An ended term has it between its
// boundaries. Without those, the manifests' dates show slots that were surely its own, and the rest cannot be judged.
// An ended term's boundaries are trusted only as far as its records are, and never to refuse a record.
func (b *Boundaries) Judge(chain *manifest.Chain, v *Value) error {
	id, term, number := v.Slot.Authority, v.Slot.Term, v.Slot.Number
	if InOffice(chain, id, term) {
		return nil
	}
	own, err := Of(chain, v.Slot)
	if err != nil {
		return err
	}
	dated := term == NextTerm(chain, id, 0) || own.MayFail()
	if signers := b.Last().Term; signers > term && unreplaced(chain, Slot{id, signers, number}) {
		_, hasStart := b.Start(term)
		_, hasEnd := b.Start(NextTerm(chain, id, term))
		holder := b.TermAt(number)
		// A term also fails those earlier slots that the term before has ceded to it.
		outside := holder > term || (hasStart && holder < term && v.Saved())
		switch {
		case outside && NextTerm(chain, id, signers) == 0:
			return invalid("term %d had no say in slot %d, as term %d has certified: the record was made with keys that were not in office", term, number, signers)
		case !outside && hasEnd && (holder == term || dated):
			return nil
		}
	}
	if dated && unreplaced(chain, v.Slot) {
		return nil
	}
	return ErrNoBoundary
}

// MayFail reports whether the slot is late enough to be ceded to this term: it does not end before the term's date.
func (a Agreement) MayFail() bool {
	return a.End().After(a.Manifest.Issued) || (a.ForcedFrom != 0 && a.Slot.Number >= a.ForcedFrom)
}

// InOffice reports whether no manifest has replaced a term, or retired its authority.
func InOffice(chain *manifest.Chain, id manifest.AuthorityID, term uint64) bool {
	return NextTerm(chain, id, term) == 0 && !chain.Latest().Authorities[id].Retired
}

// unreplaced reports whether the manifests alone show that no later term can have begun by a slot.
func unreplaced(chain *manifest.Chain, slot Slot) bool {
	if InOffice(chain, slot.Authority, slot.Term) {
		return true
	}
	next := NextTerm(chain, slot.Authority, slot.Term)
	if next == 0 { // The authority is retired.
		own, err := Of(chain, slot)
		return err == nil && !own.Start().After(chain.Latest().Issued)
	}
	successor, err := Of(chain, Slot{slot.Authority, next, slot.Number})
	switch {
	case err != nil:
		return false
	case successor.ForcedFrom != 0:
		return slot.Number < successor.ForcedFrom
	}
	return !successor.Start().After(successor.Manifest.Issued)
}

// Evidence is a record as programs get it. Boundaries follows it only where the manifests' dates do not vouch for its term.
type Evidence struct {
	Record     *Record
	Boundaries *Boundaries
}

// EvidenceOf returns the bytes from which a verifier can judge a record. b may be nil.
func EvidenceOf(chain *manifest.Chain, record *Record, b *Boundaries) []byte {
	w := wire.Writer(record.Encode())
	if b.Last().Term > record.Slot.Term && (*Boundaries)(nil).Judge(chain, &record.Value) != nil && b.Judge(chain, &record.Value) == nil {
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
