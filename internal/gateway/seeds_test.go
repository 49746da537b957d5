package gateway

import (
	"fmt"
	"sync"
	"testing"
)

// eachSeed plays n seeds side by side, and returns the sum of what each has counted.
func eachSeed(t *testing.T, first, n uint64, play func(t *testing.T, seed uint64, counts map[string]int)) map[string]int {
	var mu sync.Mutex
	sums := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := first; seed < first+n; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts := map[string]int{}
				play(t, seed, counts)
				mu.Lock()
				defer mu.Unlock()
				for what, count := range counts {
					sums[what] += count
				}
			})
		}
	})
	return sums
}
