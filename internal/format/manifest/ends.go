package manifest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const maxEnds = 1 << 16

// End is the operators' word on the slots of a term that no successor has ended: one whose authority
// was retired, or one of a branch that was left. It is about the past, and every later manifest repeats it.
type End struct {
	Authority AuthorityID
	Term      uint64
	// Manifest is the hash of the one that began the term. A left term's is not in the chain.
	Manifest keys.Hash
	// Its rounds lie in the slots from From up to, and without, Below. A left term that has voted on gets a further end.
	From, Below uint64
	// Seal is for the hash of a certificate of all its rounds. It is zero if there is none.
	Seal keys.Hash
}

// Holds reports whether a slot is among the term's.
func (e End) Holds(slot uint64) bool { return e.From <= slot && slot < e.Below }

func putEnds(w *wire.Writer, ends []End) {
	wire.PutList(w, ends, func(w *wire.Writer, e End) {
		wire.PutID(w, e.Authority)
		w.Uint(e.Term)
		w.Raw(e.Manifest[:])
		w.Uint(e.From)
		w.Uint(e.Below)
		w.Raw(e.Seal[:])
	})
}

func readEnds(r *wire.Reader) []End {
	return wire.List(r, maxEnds, func(r *wire.Reader) End {
		return End{wire.ID[AuthorityID](r), r.Uint(), readHash(r), r.Uint(), r.Uint(), readHash(r)}
	})
}

// EndOf returns the end of an authority's term that the manifest with some hash began, on whichever branch.
func (b *Body) EndOf(id AuthorityID, began keys.Hash) (End, bool) {
	at := slices.IndexFunc(b.Ends, func(e End) bool { return e.Authority == id && e.Manifest == began })
	if at < 0 {
		return End{}, false
	}
	return b.Ends[at], true
}

// EndOf returns the end of one of the chain's own terms, if the newest manifest names it.
func (c *Chain) EndOf(id AuthorityID, term uint64) (End, bool) {
	if c.knows(term) != nil {
		return End{}, false
	}
	return c.latest.EndOf(id, c.hashOf(term))
}

// LeftEnds returns the ends of an authority's terms on branches that were left. What those have saved is only in archives.
func (m *Manifest) LeftEnds(id AuthorityID) (left []End) {
	for _, e := range m.Ends {
		if e.Authority == id && !m.history.began(e) {
			left = append(left, e)
		}
	}
	return left
}

// began reports whether an earlier manifest of this history began an end's term.
func (h history) began(e End) bool {
	return e.Term-1 < uint64(len(h.hashes)) && h.hashes[e.Term-1] == e.Manifest
}

func (b *Body) validateEnds() error {
	if len(b.Ends) > maxEnds {
		return fmt.Errorf("%d ends are over the limit of %d", len(b.Ends), maxEnds)
	}
	seen := make(map[End]bool, len(b.Ends))
	for i, e := range b.Ends {
		if int(e.Authority) >= len(b.Authorities) || e.Term == 0 || e.From > e.Below || seen[e] {
			return fmt.Errorf("end %d names an unknown authority, no term or no slots, or is repeated", i+1)
		}
		seen[e] = true
	}
	return nil
}

// checkEnds sees that the last manifest's ends stay, and that each new one is a fact from the past. last is nil for the first.
func (b *Body) checkEnds(last *Manifest, h history) error {
	var known []End
	if last != nil {
		known = last.Ends
	}
	if len(b.Ends) < len(known) || !slices.Equal(b.Ends[:len(known)], known) {
		return errors.New("the end of a term may not be changed or deleted")
	}
	for _, e := range b.Ends[len(known):] {
		a := &b.Authorities[e.Authority]
		if e.Below > a.SlotAt(b.Issued)+1 {
			return fmt.Errorf("authority %q: the end of term %d names a slot that is still to come", a.Name, e.Term)
		}
		if h.began(e) && !h.upTo(b.Number-1).retiredAfter(e.Authority, e.Term) {
			return fmt.Errorf("authority %q: no earlier manifest has retired term %d, so it has no end yet", a.Name, e.Term)
		}
	}
	return nil
}

// retiredAfter reports whether a manifest began a term, and a later one retired its authority.
func (h history) retiredAfter(id AuthorityID, term uint64) bool {
	terms := h.terms.bySubject()()[uint32(id)]
	began := terms.at(term)
	return began.from == term && began.active && slices.ContainsFunc(terms[len(terms.upTo(term)):], func(c change) bool { return !c.active })
}
