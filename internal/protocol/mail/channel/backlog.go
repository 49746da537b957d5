package channel

import "time"

const (
	// judgeEvery is the time over which a backlog's growth is measured.
	judgeEvery = time.Second
	// leastQueue is the delay that shows the path, and not the window, to be the limit.
	leastQueue = 100 * time.Millisecond
)

// backlog compares what an End is given with what its path delivers, while the End has to wait.
type backlog struct {
	judgeAt time.Duration // 0 while there is no backlog
	// taken is End.Taken at the start of the period, and acked the bytes delivered since.
	taken, acked int64
}

// outgrowsPath takes an acknowledgement, and reports whether the flow should look for a path with more room. The
// chance is the share of its load that the path does not carry. So about as many flows leave a queue as are
// too many for it, and a backlog that is shrinking stays, however long it is.
func (c *Channel) outgrowsPath(acked int, queued, now time.Duration) bool {
	b := &c.out.backlog
	if len(c.out.unsent) == 0 && !c.end.Pending() {
		b.judgeAt = 0
		return false
	}
	b.acked += int64(acked)
	if now < b.judgeAt {
		return false
	}
	last := *b
	*b = backlog{judgeAt: now + judgeEvery, taken: c.end.Taken()}
	load := b.taken - last.taken
	if last.judgeAt == 0 || queued < leastQueue || load <= last.acked || c.set.env.Rand.Int64N(load) < last.acked {
		return false
	}
	b.judgeAt = 0
	return true
}
