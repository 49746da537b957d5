package interval_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
)

// The naive twin of a set of numbers below 64 is a word of bits.
func TestSetsAgreeWithBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (set interval.Set, bits uint64) {
		for range random.IntN(6) {
			from := random.Uint64N(56)
			below := from + random.Uint64N(8)
			set, bits = set.With(interval.Span{From: from, Below: below}), bits|(1<<below-1<<from)
		}
		return set, bits
	}
	for range 2000 {
		a, aBits := draw()
		b, bBits := draw()
		for want, got := range map[uint64]interval.Set{aBits | bBits: a.With(b...), aBits &^ bBits: a.Minus(b), aBits & bBits: a.Within(b...)} {
			for n := range uint64(64) {
				if next := got.Skip(n); got.Has(n) != (want>>n&1 == 1) || got.Has(next) || (next == n) == got.Has(n) {
					t.Fatalf("from %v and %v came %v, want %b", a, b, got, want)
				}
			}
		}
	}
}

func TestSetThatGrowsInPlaceAgreesWithAMap(t *testing.T) {
	random, has := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	var set interval.Set
	for range 2000 {
		n := 1 + random.Uint64N(30)
		if has[n] = random.IntN(2) == 0; has[n] {
			set.Add(n)
		} else {
			set.Remove(n)
		}
		span := interval.Span{From: random.Uint64N(32), Below: random.Uint64N(33)}
		var want []uint64
		last := uint64(0)
		for n := range span.Below {
			if has[n] {
				last = n
			}
			if has[n] && span.Has(n) {
				want = append(want, n)
			}
		}
		if got := slices.Collect(set.Numbers(span)); !slices.Equal(got, want) || !slices.Equal(set, set.With()) ||
			set.Count(span) != uint64(len(want)) || set.First(span) != append(want, span.Below)[0] || set.Last(span.Below) != last {
			t.Fatalf("%v has %v in %v, want %v", set, got, span, want)
		}
	}
}
