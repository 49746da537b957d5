package tally

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxBoundaries is how many of an authority's newest terms a certificate lists, at about four bytes each.
const MaxBoundaries = 1024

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
// handovers or the manifests give. For a forced term that is the earliest that it may have. It checks that they fit together, but no signature.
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
		case a.ForcedFrom != 0 && (terms[i] == term || a.Manifest.FirstLayout):
			longer.Starts = append(longer.Starts, Boundary{terms[i], a.ForcedFrom})
		case at < 0 || a.ForcedFrom != 0:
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
