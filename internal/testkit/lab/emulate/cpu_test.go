package emulate

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const ms = time.Millisecond

// burn works for d by its own thread's clock. The process's clock would count other threads' work too.
func burn(d time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for end := readClock(unix.CLOCK_THREAD_CPUTIME_ID) + d; readClock(unix.CLOCK_THREAD_CPUTIME_ID) < end; {
		runtime.KeepAlive(end)
	}
}

func TestSlowCPUWaitsAndDoesNotBurn(t *testing.T) {
	tooltest.Slow(t)
	const work, slowdown = 10 * ms, 20
	for name, do := range map[string]func(*CPU){
		"the loop": func(cpu *CPU) {
			p := tooltest.Must(newPoller(cpu))
			burn(work)
			p.Wait(time.Time{})
			tooltest.Must(0, p.Close())
		},
		"a job":     func(cpu *CPU) { cpu.Job(false, func() { burn(work) })() },
		"a request": func(cpu *CPU) { burn(work); cpu.Settle() },
		"an answer": func(cpu *CPU) { burn(work); cpu.Answer() },
		"a commit":  func(cpu *CPU) { tooltest.Must(0, (&Disk{CPU: cpu}).Commit(func() error { burn(work); return nil })) },
	} {
		began, before := time.Now(), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
		do(NewCPU(slowdown))
		took, used := time.Since(began), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)-before
		if took < (slowdown-2)*work || used > slowdown/2*work {
			t.Errorf("%v of work in %s took %v, and used %v", work, name, took, used)
		}
	}
}

func TestSlowCPUHasTwoCores(t *testing.T) {
	tooltest.Slow(t)
	const work, slowdown = 5 * ms, 10
	cpu, began := newCPU(slowdown, time.Now, readClock, func() int { return loop.BusyThreads }), time.Now()
	var threads sync.WaitGroup
	for range 6 {
		threads.Go(cpu.Job(true, func() { burn(work) }))
	}
	threads.Wait()
	if took := time.Since(began); took < 3*(slowdown*work-shortestWait) {
		t.Errorf("six jobs of %v took %v", slowdown*work, took)
	}
}

func TestTimelineNeitherLosesWorkNorWastesACore(t *testing.T) {
	for seed := range uint64(200) {
		random, began := rand.New(rand.NewPCG(seed, 0)), time.Unix(0, 0)
		l := timeline{at: began}
		var total, longest time.Duration
		for range 1 + random.IntN(6) {
			work := time.Duration(1+random.IntN(50)) * 60 * time.Microsecond
			l.add(l.newThread(), 0, work)
			total, longest = total+work, max(longest, work)
		}
		foretold, last := map[*thread]time.Time{}, time.Duration(0)
		for _, each := range l.threads {
			foretold[each], last = l.end(each), max(last, l.end(each).Sub(began))
		}
		for l.at.Before(began.Add(total)) {
			l.advance(l.at.Add(time.Duration(random.IntN(20)) * 60 * time.Microsecond))
		}
		for each, at := range foretold {
			if each.owed != 0 || l.end(each).Sub(at).Abs() > time.Microsecond {
				t.Fatalf("seed %d: a thread ended at %v, and not %v", seed, l.end(each), at)
			}
		}
		if last < max(longest, total/cores) || last > longest+(total-longest)/cores {
			t.Fatalf("seed %d: %v of work, of which %v in one thread, took %v", seed, total, longest, last)
		}
	}
}

// staged is a processor five times slower than ours, whose clocks the test moves.
type staged struct {
	*CPU
	now             time.Time
	thread, process time.Duration
}

func stage(t *testing.T, goThreads int) *staged {
	s := &staged{now: time.Unix(0, 0)}
	s.CPU = newCPU(5, func() time.Time { return s.now }, func(clock int32) time.Duration {
		if clock == unix.CLOCK_PROCESS_CPUTIME_ID {
			return s.process
		}
		return s.thread
	}, func() int { return goThreads })
	s.enterLoop()
	t.Cleanup(s.leaveLoop)
	return s
}

// onLoop returns how much later the result of that work leaves.
func (s *staged) onLoop(work time.Duration) time.Duration {
	s.now, s.thread, s.process = s.now.Add(work), s.thread+work, s.process+work
	return s.Lag()
}

// idle has the loop wait, while other goroutines work for the last part of that time.
func (s *staged) idle(wait, work time.Duration) {
	s.leaveLoop()
	s.now, s.process = s.now.Add(wait), s.process+work
	s.enterLoop()
}

func TestLoopsWorkDelaysWhatFollowsItUntilItIsPaid(t *testing.T) {
	s := stage(t, loop.BusyThreads)
	if first, second := s.onLoop(ms), s.onLoop(2*ms); first != 4*ms || second != 12*ms {
		t.Errorf("after 1 ms of work the lag is %v, and after 3 ms %v", first, second)
	}
	if s.idle(10*ms, 0); s.onLoop(ms) != 6*ms {
		t.Errorf("with 2 ms still owed, 1 ms of work lags by %v", s.Lag())
	}
	if s.idle(time.Second, 0); s.onLoop(ms) != 4*ms {
		t.Errorf("after a rest, 1 ms of work lags by %v", s.Lag())
	}
}

func TestOtherWorkDelaysTheLoopOnlyIfItSharesItsThreadOrACore(t *testing.T) {
	for name, c := range map[string]struct {
		goThreads int
		job, lag  time.Duration
	}{
		"one thread":                  {1, 0, 44 * ms},
		"a second for a long job":     {2, 100 * ms, 44 * ms},
		"a busy host":                 {loop.BusyThreads, 0, 4 * ms},
		"three threads on both cores": {loop.BusyThreads, 100 * ms, 5 * ms * 3 / 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := stage(t, c.goThreads)
			s.add(s.newThread(), 0, c.job)
			s.idle(10*ms, 10*ms)
			if lag := s.onLoop(ms); lag != c.lag {
				t.Errorf("after 10 ms of the API's work, 1 ms of the loop's lags by %v, want %v", lag, c.lag)
			}
		})
	}
}
