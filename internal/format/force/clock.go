// Package force tells how long an order is in force, on a machine whose wall clock may be wrong or may step.
//
// An order has two ends. Its date ends it for as long as this machine's clock or its host's has passed it.
// Elapsed time ends it for good. So a clock that jumps ahead loses no order, and one that goes back revives none.
package force

import (
	"slices"
	"time"
)

// Clock is safe for concurrent use.
type Clock struct {
	own, host func() time.Time
	// began is when it was made, by the monotonic clock, and first is what own said then.
	began, first time.Time
}

// NewClock takes this machine's wall clock, and its host's, which gives the zero time while it is unknown.
func NewClock(own, host func() time.Time) *Clock {
	return &Clock{own: own, host: host, began: time.Now(), first: own().Round(0)}
}

// Own is this machine's time. It alone says that an order's time has come, since a host may lie.
func (c *Clock) Own() time.Time { return c.own().Round(0) }

// Latest is the later of this machine's time and its host's. By lying a host could only withhold an order.
func (c *Clock) Latest() time.Time {
	return slices.MaxFunc([]time.Time{c.Own(), c.host()}, time.Time.Compare)
}

// Began is when the Clock was made, as the present time has it. So it is put right when the clocks are.
func (c *Clock) Began() time.Time { return c.Latest().Add(-time.Since(c.began)) }

// End returns the moment, by the monotonic clock, at which an order that is seen now is over for good. It has been
// opened, so it ends within its length. It ends sooner only if both clocks say so, and would without any step since the start.
// For that, the host's counts less what the order's voters find it to be ahead.
func (c *Clock) End(opened, expires time.Time, hostAhead time.Duration) time.Time {
	earliest := slices.MinFunc([]time.Time{c.Own(), c.host().Add(-hostAhead), c.first.Add(time.Since(c.began))}, time.Time.Compare)
	return time.Now().Add(min(expires.Sub(opened), expires.Sub(earliest)))
}

// LaterEnd is End for an order that was seen before the voters had found the host to be ahead. It never gives an earlier one than it had.
func (c *Clock) LaterEnd(end, seen, opened, expires time.Time, hostAhead time.Duration) time.Time {
	return end.Add(max(0, min(seen.Add(expires.Sub(opened)).Sub(end), c.End(opened, expires, hostAhead).Sub(end))))
}

// Left returns how much longer an order lasts, by its date and by what End gave for it.
func (c *Clock) Left(expires, end time.Time) time.Duration {
	return min(expires.Sub(c.Latest()), time.Until(end))
}
