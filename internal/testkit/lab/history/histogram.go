package history

import (
	"math"
	"math/bits"
	"time"
)

// Buckets are one grain wide up to 64 grains, and then there are 32 to each doubling:
// a time is known to within a grain, or 3% if that is more.
const (
	grain    = 100 * time.Microsecond
	stepBits = 5
)

// Histogram counts times. The zero value is empty.
type Histogram struct {
	Counts []int
	// Max is the longest time, exactly.
	Max time.Duration
}

// Add counts a time, count times over. A negative time, from clocks that disagree, counts as zero.
func (h *Histogram) Add(d time.Duration, count int) {
	grains := uint64(max(0, d) / grain)
	shift := max(0, bits.Len64(grains)-stepBits-1)
	bucket := shift<<stepBits + int(grains>>shift)
	if bucket >= len(h.Counts) {
		h.Counts = append(h.Counts, make([]int, bucket+1-len(h.Counts))...)
	}
	h.Counts[bucket] += count
	h.Max = max(h.Max, d)
}

// top returns the longest time that a bucket may hold, so that no quantile is understated.
func (h *Histogram) top(bucket int) time.Duration {
	shift := max(0, bucket>>stepBits-1)
	return min(h.Max, time.Duration(bucket-shift<<stepBits+1)<<shift*grain-1)
}

// Merge counts the other's times too, each longer by shift.
func (h *Histogram) Merge(other Histogram, shift time.Duration) {
	for bucket, count := range other.Counts {
		if count > 0 {
			h.Add(other.top(bucket)+shift, count)
		}
	}
}

// Count returns how many times have been added.
func (h *Histogram) Count() int {
	total := 0
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// Quantile returns the least time that covers this share of the times.
func (h *Histogram) Quantile(share float64) time.Duration {
	rank := max(1, int(math.Ceil(share*float64(h.Count()))))
	for bucket, count := range h.Counts {
		rank -= count
		if rank <= 0 {
			return h.top(bucket)
		}
	}
	return h.Max
}
