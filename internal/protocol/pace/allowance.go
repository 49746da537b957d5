package pace

import "time"

// Allowance is a token bucket, kept as the time at which it will be full again. The zero value is full.
type Allowance time.Duration

// Debt returns how long the bucket needs to fill again.
func (a Allowance) Debt(now time.Duration) time.Duration { return max(0, time.Duration(a)-now) }

// Spend takes as much as the bucket gains in the given time, whether or not it has that much.
func (a *Allowance) Spend(now, cost time.Duration) { *a = Allowance(now + a.Debt(now) + cost) }

// Take spends one token, if there is one. The bucket holds burst tokens, and gains one in each gap.
func (a *Allowance) Take(now, gap time.Duration, burst int) bool {
	if a.Wait(now, gap, burst) > 0 {
		return false
	}
	a.Spend(now, gap)
	return true
}

// Wait returns how long it is until Take will succeed.
func (a Allowance) Wait(now, gap time.Duration, burst int) time.Duration {
	return max(0, a.Debt(now)-gap*time.Duration(burst-1))
}

// Allowances holds a bucket for each key. Its owner bounds the keys.
type Allowances[K comparable] map[K]Allowance

// Spend is Allowance.Spend for one key.
func (all Allowances[K]) Spend(key K, now, cost time.Duration) {
	all[key] = Allowance(now + all[key].Debt(now) + cost)
}

// Take is Allowance.Take for one key.
func (all Allowances[K]) Take(key K, now, gap time.Duration, burst int) bool {
	a := all[key]
	taken := a.Take(now, gap, burst)
	all[key] = a
	return taken
}
