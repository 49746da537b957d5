package route

import "time"

// Budget allows a burst of floods, and after that one in each interval. The zero value is full.
type Budget struct{ fullAt time.Duration }

// Wait returns how long it is until Take will succeed.
func (b *Budget) Wait(now time.Duration, burst int, interval time.Duration) time.Duration {
	return max(0, b.fullAt-now-time.Duration(burst-1)*interval)
}

// Take spends one flood, if there is one left.
func (b *Budget) Take(now time.Duration, burst int, interval time.Duration) bool {
	if b.Wait(now, burst, interval) > 0 {
		return false
	}
	b.fullAt = max(b.fullAt, now) + interval
	return true
}
