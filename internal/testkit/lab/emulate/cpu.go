package emulate

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
)

const (
	// cores is how many of a slow host's threads can be at work at once.
	cores = 2
	// timeSlice is how long one of them keeps a core while another wants it.
	timeSlice = 3 * time.Millisecond
	// shortestWait is about the least that a sleep can take. Smaller debts are carried forward.
	shortestWait = 500 * time.Microsecond
)

// CPU makes this process's work take longer, by sleeping in proportion to the processor time that it has used.
// Jobs wait for their own time. The host's loop waits for all the rest, which shares its thread: TLS, the API and
// the garbage collector.
type CPU struct {
	extra float64
	busy  chan struct{}

	mu sync.Mutex
	// jobs holds the reading of each running job's thread clock when it began, and inJobs the time of those that ended.
	jobs   map[int32]time.Duration
	inJobs time.Duration
	// paid is the loop's processor time that has been waited for.
	paid              time.Duration
	loopDebt, jobDebt time.Duration
}

// NewCPU returns a processor on which work takes slowdown times as long as it truly does, by this process's clock.
func NewCPU(slowdown float64) *CPU {
	return &CPU{extra: slowdown - 1/float64(dilation.Factor()), busy: make(chan struct{}, cores), jobs: map[int32]time.Duration{}, paid: readClock(unix.CLOCK_PROCESS_CPUTIME_ID)}
}

// Takes returns how long some work takes on it.
func (c *CPU) Takes(used time.Duration) time.Duration {
	return used/time.Duration(dilation.Factor()) + time.Duration(c.extra*float64(used))
}

func readClock(id int32) time.Duration {
	countOverhead(overhead.reading)
	return socket.ReadClock(id)
}

// Pay waits for all work outside jobs since the last call.
func (c *CPU) Pay() {
	c.mu.Lock()
	inJobs := c.inJobs
	for clock, began := range c.jobs {
		inJobs += readClock(clock) - began
	}
	used := readClock(unix.CLOCK_PROCESS_CPUTIME_ID) - inJobs - c.paid
	c.paid += used
	c.mu.Unlock()
	c.wait(&c.loopDebt, used)
}

// Job runs compute, and waits for it.
func (c *CPU) Job(compute func()) {
	runtime.LockOSThread()
	clock := int32(^unix.Gettid()<<3 | 6) // This is pthread_getcpuclockid(3).
	c.mu.Lock()
	c.jobs[clock] = readClock(clock)
	c.mu.Unlock()
	compute()
	c.mu.Lock()
	used := readClock(clock) - c.jobs[clock]
	c.inJobs += used
	delete(c.jobs, clock)
	c.mu.Unlock()
	runtime.UnlockOSThread()
	c.wait(&c.jobDebt, used)
}

// wait holds a core for the extra time that the work would have taken. A sleep that overruns shortens the next.
func (c *CPU) wait(debt *time.Duration, used time.Duration) {
	c.mu.Lock()
	left := *debt + time.Duration(c.extra*float64(used))
	*debt = 0
	c.mu.Unlock()
	for left >= shortestWait {
		c.busy <- struct{}{}
		began := time.Now()
		sleep(min(left, timeSlice))
		left -= time.Since(began)
		<-c.busy
	}
	c.mu.Lock()
	*debt += max(left, -timeSlice) // A pause of the whole process earns nothing.
	c.mu.Unlock()
}
