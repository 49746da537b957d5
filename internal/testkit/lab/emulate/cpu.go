package emulate

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
)

// shortestWait is about the least that a sleep is worth. A smaller debt stays on the timeline, and delays what follows.
const shortestWait = 200 * time.Microsecond

// restBookedEvery spares a busy loop most readings of the process's clock.
const restBookedEvery = time.Millisecond

// CPU makes this process's work take longer. It books the processor time of the loop, of each job and of all the rest
// on a timeline of two cores, and whatever leaves one of them waits for the work before it. While the host runs
// its Go code on one thread, all of it is the loop's. See journal/two-cores.md. A nil CPU slows nothing.
type CPU struct {
	extra float64
	// The two clocks and the number of threads are the process's own, but in tests.
	now       func() time.Time
	read      func(clock int32) time.Duration
	goThreads func() int

	mu sync.Mutex
	timeline
	loop, rest *thread
	// measured holds the last reading of the clock of each thread that the loop or a job is on.
	measured map[int32]time.Duration
	// known is the processor time that has been given to someone.
	known        time.Duration
	restBookedAt time.Time

	// The loop's. unbooked is what it has used since its last booking, and credit by how much a wait for its debt overran.
	loopClock        int32
	unbooked, credit time.Duration
}

// NewCPU returns a processor on which work takes slowdown times as long as it truly does, by this process's clock.
func NewCPU(slowdown float64) *CPU {
	return newCPU(slowdown, time.Now, readClock, func() int { return runtime.GOMAXPROCS(0) })
}

func newCPU(slowdown float64, now func() time.Time, read func(int32) time.Duration, goThreads func() int) *CPU {
	c := &CPU{extra: slowdown - 1/float64(dilation.Factor()), now: now, read: read, goThreads: goThreads, measured: map[int32]time.Duration{}}
	c.at, c.known = now(), read(unix.CLOCK_PROCESS_CPUTIME_ID)
	c.loop, c.rest = c.newThread(), c.newThread()
	return c
}

// Takes returns how long some work takes on it.
func (c *CPU) Takes(used time.Duration) time.Duration {
	return used/time.Duration(dilation.Factor()) + c.slowing(used)
}

func (c *CPU) slowing(used time.Duration) time.Duration {
	return time.Duration(c.extra * float64(used))
}

func readClock(id int32) time.Duration {
	countOverhead(overhead.reading)
	return socket.ReadClock(id)
}

// lock brings the timeline up to date.
func (c *CPU) lock() {
	c.mu.Lock()
	c.advance(c.now())
}

// The next four need the lock.

// measure keeps the calling goroutine on its thread until release, and returns that one's clock.
func (c *CPU) measure() (clock int32) {
	runtime.LockOSThread()
	clock = int32(^unix.Gettid()<<3 | 6) // This is pthread_getcpuclockid(3).
	c.measured[clock] = c.read(clock)
	return clock
}

// lap returns the time used since measure, or the last lap.
func (c *CPU) lap(clock int32) time.Duration {
	used := c.read(clock) - c.measured[clock]
	c.measured[clock] += used
	c.known += used
	return used
}

func (c *CPU) release(clock int32) (used time.Duration) {
	defer runtime.UnlockOSThread()
	defer delete(c.measured, clock)
	return c.lap(clock)
}

// bookRest books what neither the loop nor a job has used: the API, the store, the collector, the scheduler. It returns the thread that has it.
func (c *CPU) bookRest() *thread {
	used := c.read(unix.CLOCK_PROCESS_CPUTIME_ID) - c.known
	for clock, reading := range c.measured {
		used -= c.read(clock) - reading
	}
	c.restBookedAt = c.at
	t := c.rest
	if c.goThreads() < loop.BusyThreads {
		t = c.loop
	}
	if used > 0 {
		c.known += used
		c.book(t, used)
	}
	return t
}

func (c *CPU) book(t *thread, used time.Duration) {
	c.add(t, used/time.Duration(dilation.Factor()), c.slowing(used))
}

// enterLoop and leaveLoop enclose all the time that the loop's goroutine is not waiting.
func (c *CPU) enterLoop() {
	if c != nil {
		c.lock()
		defer c.mu.Unlock()
		if c.at.Sub(c.restBookedAt) >= restBookedEvery {
			c.bookRest()
		}
		c.loopClock, c.loop.running, c.loop.wasOwed = c.measure(), true, c.loop.owed
	}
}

func (c *CPU) leaveLoop() {
	if c != nil {
		c.lock()
		defer c.mu.Unlock()
		c.unbooked, c.loop.running = c.unbooked+c.release(c.loopClock), false
	}
}

// wakeLoop charges the loop, and not the rest, for a wake-up that a real host would have had too.
func (c *CPU) wakeLoop() {
	if c != nil {
		c.lock()
		defer c.mu.Unlock()
		c.unbooked, c.known, c.credit = c.unbooked+overhead.wakeUp, c.known+overhead.wakeUp, 0
	}
}

// overran shortens the loop's next work by the time that it has waited too long for its last. A pause of the whole process earns next to nothing.
func (c *CPU) overran(by time.Duration) { c.credit = min(c.credit+by, 3*time.Millisecond) }

// loopFreeAt returns when the loop will have done the work that has been booked.
func (c *CPU) loopFreeAt() time.Time {
	if c == nil {
		return time.Time{}
	}
	c.lock()
	defer c.mu.Unlock()
	return c.end(c.loop)
}

// Lag returns how much later a slow host's loop would have come this far. Only the loop may call it.
func (c *CPU) Lag() time.Duration {
	if c == nil {
		return 0
	}
	c.lock()
	defer c.mu.Unlock()
	if c.loop.running {
		used, before := c.unbooked+c.lap(c.loopClock), c.loop.owed
		c.book(c.loop, used)
		paid := min(c.credit, c.loop.owed-before)
		c.loop.owed -= paid
		c.loop.wasOwed, c.credit, c.unbooked = c.loop.owed, c.credit-paid, 0
	}
	return max(c.end(c.loop).Sub(c.at), 0)
}

// lastPiece returns how much longer the loop's work since Lag would have taken.
func (c *CPU) lastPiece() time.Duration {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unbooked += c.lap(c.loopClock)
	return c.slowing(c.unbooked)
}

// Job returns a function that runs compute, and waits for it and for the loop's work that led to it.
// A long job has a thread of its own even on a host that is not busy. Only the loop may call Job.
func (c *CPU) Job(long bool, compute func()) func() {
	begins := c.now().Add(c.Lag())
	return func() {
		c.lock()
		t, lag := c.newThread(), max(begins.Sub(c.at), 0)
		t.running = true
		clock := c.measure()
		c.mu.Unlock()
		compute()
		c.lock()
		defer c.mu.Unlock()
		defer c.remove(t)
		t.running = false
		if threads := c.goThreads(); threads == 1 || threads < loop.BusyThreads && !long {
			t, lag = c.loop, 0
		}
		c.book(t, c.release(clock))
		c.await(t, lag)
	}
}

// Settle waits for all work so far outside jobs. Any other goroutine than the loop's calls it before it hands a result on.
func (c *CPU) Settle() {
	if c != nil {
		c.lock()
		defer c.mu.Unlock()
		c.await(c.bookRest(), 0)
	}
}

// Answer is Settle for a goroutine that hands on what the loop has just given it.
func (c *CPU) Answer() {
	if lag := c.behindLoop(); lag >= shortestWait {
		sleep(lag)
	}
}

// behindLoop is Lag for such a goroutine.
func (c *CPU) behindLoop() time.Duration {
	if c == nil {
		return 0
	}
	c.lock()
	defer c.mu.Unlock()
	c.bookRest()
	return max(c.end(c.loop).Sub(c.at), 0) + max(c.end(c.rest).Sub(c.at), 0)
}

// await lets go of the lock until lag after a thread has done the work that it now owes.
func (c *CPU) await(t *thread, lag time.Duration) {
	until := c.end(t).Add(lag)
	for until.Sub(c.at) >= shortestWait {
		left := until.Sub(c.at)
		c.mu.Unlock()
		sleep(left)
		if c.lock(); t != c.loop && t != c.rest { // Only others' work can have put a job's end off.
			until = c.end(t).Add(lag)
		}
	}
	if t != c.loop && t != c.rest {
		c.rest.owed += t.owed
		c.rest.wasOwed += t.owed
	}
}
