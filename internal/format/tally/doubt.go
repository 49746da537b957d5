package tally

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Doubts reports whether a verified tally is no ground to act, though its term held the slot. b must be nil or verified.
//
// A plain handover ends a term at once. A forced one leaves it the slots up to the operator's, and a thief can use those
// with the very keys that the manifest has replaced. Honest voters may have used them too, before the manifest
// reached them, so the record stays in the history. One that had expired by the newest manifest's date needs no doubt.
func (b *Boundaries) Doubts(chain *manifest.Chain, r *Record) bool {
	id, term := r.Slot.Authority, r.Slot.Term
	next := NextTerm(chain, id, term)
	if next == 0 || !r.Saved() || !r.Motion.Expires(chain).After(chain.Latest().Issued) {
		return false
	}
	if successor, err := Of(chain, Slot{id, next, r.Slot.Number}); err == nil && !successor.Start().After(successor.Manifest.Issued) {
		return false
	}
	if !Overridden(chain, Slot{id, term, math.MaxUint64}) || (Word{r.Slot, r.Committed.Members}).wasTrusted(chain) {
		return false
	}
	ender, err := Of(chain, Slot{Authority: id, Term: b.after(term)})
	return err != nil || ender.ForcedFrom != 0 || !Word{Slot{id, b.Last().Term, r.Slot.Number}, b.Signed.Members}.wasTrusted(chain)
}

// wasTrusted is Trusted, but passes over the manifests that the chain shows not to be dated before the word's slot.
func (w Word) wasTrusted(chain *manifest.Chain) bool {
	a, err := Of(chain, w.Slot)
	if err != nil || w.Trusted(chain) {
		return err == nil
	}
	number := chain.Latest().Number
	for m := chain.Latest(); err == nil && number > w.Slot.Term && !a.Start().After(m.Issued); m, err = chain.At(number) {
		number--
	}
	return a.IsQuorum(a.trustedIn(chain, number, w.Members))
}
