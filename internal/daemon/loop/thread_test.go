package loop

import (
	"runtime"
	"testing"
	"time"
)

func TestOnlyAHostThatUsesAThirdOfACoreHasMoreThreads(t *testing.T) {
	if runtime.NumCPU() == 1 {
		t.Skip("more threads need more cores")
	}
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var now, used time.Duration
	u := usage{cpu: func() time.Duration { return used }}
	for _, phase := range []struct {
		lasts            time.Duration
		percent, threads int
	}{{5 * time.Second, 30, 1}, {time.Second / 2, 40, BusyThreads}, {2 * time.Second, 5, BusyThreads}, {2 * time.Second, 5, 1}} {
		for range phase.lasts / time.Millisecond {
			now, used = now+time.Millisecond, used+time.Millisecond*time.Duration(phase.percent)/100
			u.follow(now)
		}
		// A job that ends takes away only its own thread.
		threads.ask(jobThreads, 1)
		threads.ask(jobThreads, -1)
		if got := runtime.GOMAXPROCS(0); got != phase.threads {
			t.Errorf("after %v at %d%% of a core there are %d threads, want %d", phase.lasts, phase.percent, got, phase.threads)
		}
	}
}
