package witness

import (
	"cmp"
	"slices"
	"time"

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

// head returns the chain's head at a place in the host's life, if that lies within the span.
func (s *Span) head(incarnation core.Incarnation, height uint64) (head keys.Hash, ok bool) {
	if height > s.Header.Height || height < s.first() || incarnation != s.Header.Incarnation {
		return head, false
	}
	if height == s.Header.Height {
		return block.Extend(block.Extend(s.Base, s.Skipped...), s.Header.Root), true
	}
	return block.Extend(s.Base, s.Skipped[:height-s.first()]...), true
}

// fork returns a proof if a header of the same host lies within the span, on another chain. It checks no signature.
func (s *Span) fork(h *block.Header) *core.Proof {
	head, ok := s.head(h.Incarnation, h.Height)
	if !ok || head == h.Head() {
		return nil
	}
	rest := append(slices.Clip(s.Skipped), s.Header.Root)[h.Height-s.first():]
	proof := block.ForkProof(h, &s.Header, head, rest)
	return &proof
}

// window is what one key's chains have been in the last idlePeriod, however fast they ran, and for recentBlocks before that.
// A restart or a new connection takes nothing out of it, since a fork is often shown only after it has ended.
type window struct {
	spans []Span // In order of arrival, each as long as a proof allows.
	begun []time.Duration
	// dropped counts those that have left, and so is the number of the first.
	dropped uint64
	// heldUntil is set while a partner is out of reach, and may yet show a header from before the idlePeriod.
	heldUntil time.Duration
}

// add returns a proof if the latest span is complete, and contradicts an earlier one.
func (w *window) add(s *Span, now time.Duration) *core.Proof {
	if n := len(w.spans); n > 0 {
		last := &w.spans[n-1]
		if s.Header.Incarnation == last.Header.Incarnation && s.first() == last.Header.Height && s.Base == last.Header.Head() && s.Header.Height-last.first() <= block.MaxGap {
			last.Header, last.Skipped = s.Header, append(append(last.Skipped, last.Header.Root), s.Skipped...)
			return nil
		}
	}
	proof := w.ownFork()
	w.spans, w.begun = append(w.spans, Span{s.Header, s.Base, slices.Clone(s.Skipped)}), append(w.begun, now)
	kept := recentBlocks / block.MaxGap
	if now < w.heldUntil {
		kept = heldBlocks / block.MaxGap
	}
	for len(w.spans) > kept+1 && now-w.begun[kept+1] > idlePeriod {
		w.spans, w.begun, w.dropped = w.spans[1:], w.begun[1:], w.dropped+1
	}
	return proof
}

// ownFork compares the latest span with the others.
func (w *window) ownFork() *core.Proof {
	if n := len(w.spans); n > 0 {
		return forkAmong(w.spans[:n-1], &w.spans[n-1])
	}
	return nil
}

// forkAmong compares a span with others of its host, whichever is the later.
func forkAmong(spans []Span, s *Span) *core.Proof {
	for i := range spans {
		if spans[i].Header.Height < s.first() || s.Header.Height < spans[i].first() {
			continue
		}
		if proof := cmp.Or(spans[i].fork(&s.Header), s.fork(&spans[i].Header)); proof != nil {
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
