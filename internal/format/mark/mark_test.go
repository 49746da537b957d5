package mark

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func (m Mark) doubts(n uint64) bool {
	return slices.ContainsFunc(m.Gaps, func(gap Range) bool { return gap.First <= n && n <= gap.Last })
}

func TestNoMergeTurnsAGapIntoAMessage(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		missed, gaps, copies := []bool{false}, 0, []Mark{{}}
		for range random.IntN(40) {
			m, miss, count := copies[len(copies)-1], random.IntN(2) == 0, 1+random.Uint64N(3)
			if miss && !missed[m.Sequence] {
				gaps++
			}
			missed = append(missed, slices.Repeat([]bool{miss}, int(count))...)
			if miss {
				m = m.Miss(m.Sequence + count)
			} else {
				m.Sequence += count
			}
			copies = append(copies, m.Keep(FewGaps))
		}
		var merged Mark
		for range 5 {
			m := copies[random.IntN(len(copies))]
			merged = merged.Extend(m.Through(random.Uint64N(m.Sequence + 1))).Keep(FewGaps)
		}
		for n := uint64(1); n <= merged.Sequence; n++ {
			if doubted := merged.doubts(n); missed[n] && !doubted || doubted && !missed[n] && gaps <= FewGaps || len(merged.Gaps) > FewGaps {
				t.Fatalf("seed %d: message %d was missed: %v; the mark is %+v", seed, n, missed[n], merged)
			}
		}
	}
}
