package pace

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestWindowAgreesWithASet(t *testing.T) {
	for _, base := range []uint64{0, math.MaxUint64 - 20_000} {
		random := rand.New(rand.NewPCG(1, base))
		w, seen, top := Window{}, map[uint64]bool{}, uint64(0)
		for step := range uint64(18_000) {
			n := base + step + random.Uint64N(2000)
			top = max(top, n)
			if got, want := w.Add(n), !seen[n] && top-n < windowSize; got != want {
				t.Fatalf("%d with top %d: fresh is %v", n, top, got)
			}
			seen[n] = true
		}
	}
}
