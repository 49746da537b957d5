package witness

import (
	"slices"
	"sort"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Span is a signed header with the steps that lead to it from an earlier head.
// It fixes the chain's head at each of the heights in between.
type Span struct {
	Header block.Header
	// Base is the head before the Skipped blocks, which come just before the header's own.
	Base    keys.Hash
	Skipped []keys.Hash
}

// first is the lowest height that the span fixes.
func (s *Span) first() uint64 { return s.Header.Height - uint64(len(s.Skipped)) - 1 }

func (s *Span) sound() bool {
	return s.Header.Height > uint64(len(s.Skipped)) && block.Extend(s.Base, s.Skipped...) == s.Header.Prev
}

// fork returns a proof if h lies within the span, on another chain. It checks no signature.
func (s *Span) fork(h *block.Header) *core.Proof {
	if h.Host != s.Header.Host || h.Incarnation != s.Header.Incarnation || h.Height < s.first() || h.Height > s.Header.Height {
		return nil
	}
	roots, steps := append(slices.Clip(s.Skipped), s.Header.Root), h.Height-s.first()
	head := block.Extend(s.Base, roots[:steps]...)
	if head == h.Head() {
		return nil
	}
	proof := block.ForkProof(h, &s.Header, head, roots[steps:])
	return &proof
}

// forkBetween compares two spans, whichever is the later.
func forkBetween(a, b *Span) *core.Proof {
	if proof := a.fork(&b.Header); proof != nil {
		return proof
	}
	return b.fork(&a.Header)
}

// window is the latest spans of one key's chains, by incarnation and then by height. A restart or a new
// connection takes nothing out of it, since a fork is often shown only after it has ended.
type window []Span

// add keeps between most/2 and most spans. It returns a proof if the new one contradicts those that it overlaps.
func (w *window) add(s Span, most int) (proof *core.Proof) {
	if len(*w) >= most {
		*w = slices.Delete(*w, 0, most/2)
	}
	if n := len(*w); n > 0 && after(&s.Header, &(*w)[n-1].Header) && s.Base == (*w)[n-1].Header.Head() {
		*w = append(*w, s)
		return nil
	}
	proof = w.fork(&s)
	*w = slices.Insert(*w, w.search(s.Header.Incarnation, s.Header.Height), s)
	return proof
}

// search returns the index of the first span that ends at or after a place in the host's life.
func (w window) search(incarnation core.Incarnation, height uint64) int {
	place := block.Header{Incarnation: incarnation, Height: height}
	return sort.Search(len(w), func(i int) bool { return !after(&place, &w[i].Header) })
}

// fork compares a span with those on either side of its height.
func (w window) fork(s *Span) *core.Proof {
	at := w.search(s.Header.Incarnation, s.Header.Height)
	for i := max(0, at-1); i < min(len(w), at+1); i++ {
		if proof := forkBetween(&w[i], s); proof != nil {
			return proof
		}
	}
	return nil
}

// after reports whether a header comes later in its host's life than another.
func after(a, b *block.Header) bool {
	order := a.Incarnation.Compare(b.Incarnation)
	return order > 0 || order == 0 && a.Height > b.Height
}
