package history

import "time"

const (
	// closingTime is how long after its deadline a round is likely to be in a closer's hands.
	closingTime = 10 * time.Second
	// A read asks about such a round for the last time after askAgainFor, so that it still ends within five seconds.
	askAgainFor = 3 * time.Second
)

// awaitClosers lets a read of one slot, which has found its round overdue, ask on while the voters close it.
// The opener may have called the tally saved, and died with the only record.
func (k *lookup) awaitClosers(done func()) {
	result := &k.results[0]
	closing := len(k.results) == 1 && result.State == Overdue && k.env.Wall().Before(result.Deadline.Add(closingTime))
	if !closing || !k.hearsOthers() || k.env.Now() >= k.askedAt+askAgainFor {
		done()
		return
	}
	k.env.After(hedgeAfter, func() {
		again := k.newLookup(k.from, 1)
		ended := func() {
			if again.results[0].Record != nil {
				*result = again.results[0]
			}
			k.awaitClosers(done)
		}
		again.wait = overdueWait
		again.unknown.Add(0)
		if again.results[0].Record != nil || k.lookups >= maxLookups/2 || again.run(ended) != nil {
			ended()
		}
	})
}

// hearsOthers reports whether any other host has answered. One that is cut off has nothing to wait for.
func (k *lookup) hearsOthers() bool {
	return len(k.reports) > 1 || (len(k.reports) == 1 && k.reports[k.env.Self] == nil)
}
