package pace

import "time"

// Allowance is a token bucket, kept as the time at which it will be full again. The zero value is full.
type Allowance time.Duration

// Take spends one token, if there is one. The bucket holds burst tokens, and gains one in each gap.
func (a *Allowance) Take(now, gap time.Duration, burst int) bool {
	full := max(time.Duration(*a), now) + gap
	if full > now+gap*time.Duration(burst) {
		return false
	}
	*a = Allowance(full)
	return true
}

// Wait returns how long it is until Take will succeed.
func (a *Allowance) Wait(now, gap time.Duration, burst int) time.Duration {
	return max(0, time.Duration(*a)-now-gap*time.Duration(burst-1))
}
