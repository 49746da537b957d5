package emulate

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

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
	const work, slowdown = 10 * time.Millisecond, 20
	cpu := NewCPU(slowdown)
	for name, do := range map[string]func(){
		"the loop": func() { burn(work); cpu.Pay() },
		"a job":    func() { cpu.Job(func() { burn(work) }) },
	} {
		began, before := time.Now(), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
		do()
		took, used := time.Since(began), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)-before
		if took < (slowdown-2)*work || used > slowdown/2*work {
			t.Errorf("%v of work in %s took %v, and used %v", work, name, took, used)
		}
	}
}

func TestSlowCPUHasTwoCores(t *testing.T) {
	const each = 50 * time.Millisecond
	cpu, began := NewCPU(2), time.Now()
	var threads sync.WaitGroup
	for range 6 {
		threads.Go(func() { cpu.wait(new(time.Duration), each) })
	}
	threads.Wait()
	if took := time.Since(began); took < 3*(each-shortestWait) {
		t.Errorf("six jobs of %v took %v", each, took)
	}
}
