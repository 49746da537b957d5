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

// window is the latest spans of one incarnation's chain, in rising order.
type window []Span

// add keeps between most/2 and most spans. It returns a proof if the new one contradicts those that it overlaps.
func (w *window) add(s Span, most int) (proof *core.Proof) {
	if last := w.latest(); last != nil && last.Header.Incarnation != s.Header.Incarnation {
		*w = nil
	} else if last != nil && s.Header.Height <= last.Header.Height {
		proof = w.fork(&s)
		*w = (*w)[:w.search(s.Header.Height)]
	} else if last != nil && s.first() <= last.Header.Height && s.Base != last.Header.Head() {
		proof = s.fork(&last.Header)
	}
	if len(*w) >= most {
		*w = slices.Delete(*w, 0, most/2)
	}
	*w = append(*w, s)
	return proof
}

func (w window) latest() *Span {
	if len(w) == 0 {
		return nil
	}
	return &w[len(w)-1]
}

// search returns the index of the first span that ends at or above a height.
func (w window) search(height uint64) int {
	return sort.Search(len(w), func(i int) bool { return w[i].Header.Height >= height })
}

// fork compares a span with those on either side of its height.
func (w window) fork(s *Span) *core.Proof {
	at := w.search(s.Header.Height)
	for i := max(0, at-1); i < min(len(w), at+1); i++ {
		if proof := forkBetween(&w[i], s); proof != nil {
			return proof
		}
	}
	return nil
}
