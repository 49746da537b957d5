package loop

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTimersFireInOrderUnlessStopped(t *testing.T) {
	l, done := Linux.NewLoop(time.Now), errors.New("done")
	var fired []int
	l.Post(func() {
		l.After(3*time.Millisecond, func() { l.Halt(done) })
		stopped := l.After(2*time.Millisecond, func() { fired = append(fired, 2) })
		l.After(0, func() {
			fired = append(fired, 1)
			stopped.Stop()
			l.After(0, func() { fired = append(fired, 3) })
		})
	})
	if err := l.Run(t.Context(), func() {}); !errors.Is(err, done) || fired[0] != 1 || slices.Contains(fired, 2) {
		t.Fatalf("fired %v, and ended with %v", fired, err)
	}
}

func TestAnUrgentJobDoesNotWaitForABackgroundJob(t *testing.T) {
	l, release := Linux.NewLoop(time.Now), make(chan struct{})
	l.Post(func() {
		l.Work(core.Background, func() { <-release }, func() { l.Restart("both ran") })
		l.Work(core.Urgent, func() {}, func() { close(release) })
	})
	if err := l.Run(t.Context(), func() {}); !errors.Is(err, ErrRestart) {
		t.Fatal(err)
	}
}

func TestAnOpenersJobGoesBeforeTheSharesThatWait(t *testing.T) {
	l, begun, release := Linux.NewLoop(time.Now), make(chan struct{}), make(chan struct{})
	var order []string
	l.Post(func() {
		l.Work(core.Urgent, func() { close(begun); <-release }, func() {})
		<-begun
		l.Work(core.Urgent, func() {}, func() { order = append(order, "share"); l.Restart("all ran") })
		l.Work(core.Leading, func() {}, func() { order = append(order, "sum") })
		close(release)
	})
	if err := l.Run(t.Context(), func() {}); !errors.Is(err, ErrRestart) || len(order) != 2 || order[0] != "sum" {
		t.Fatalf("ended with %v, after %v", err, order)
	}
}

func TestTimersThatKeepRingingLateSignalOverload(t *testing.T) {
	tooltest.Slow(t)
	l, done, left := Linux.NewLoop(time.Now), errors.New("done"), 25
	var hold func()
	hold = func() {
		left--
		if left == 0 {
			l.Halt(done)
		}
		l.After(time.Millisecond, hold)
		time.Sleep(20 * time.Millisecond)
	}
	l.Post(hold)
	if err := l.Run(t.Context(), func() {}); !errors.Is(err, done) || l.Overload() == 0 {
		t.Fatalf("ended with %v, and an overload of %v", err, l.Overload())
	}
}

func TestLongJobsAddAThreadUntilTheLastHasEnded(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l, begun, release := Linux.NewLoop(time.Now), make(chan struct{}), make(chan struct{})
	var during int
	l.Post(func() {
		l.Work(core.Background, func() { close(begun); <-release; during = runtime.GOMAXPROCS(0) }, func() { l.Restart("both ran") })
		l.Work(core.Lengthy, func() { <-begun }, func() { close(release) })
	})
	if err := l.Run(t.Context(), func() {}); !errors.Is(err, ErrRestart) || during != 2 {
		t.Fatalf("ended with %v, and the job saw %d threads", err, during)
	}
	for runtime.GOMAXPROCS(0) != 1 { // The test's own limit ends this if the thread stays.
		time.Sleep(time.Millisecond)
	}
}

func TestTimeGoesOnWhileTheMachineIsSuspended(t *testing.T) {
	l, expired := Linux.NewLoop(time.Now), errors.New("expired")
	l.Post(func() {
		l.After(time.Hour, func() { l.Halt(expired) })
		l.uptime = func() time.Duration { return uptime() + 2*time.Hour }
		l.Post(func() { l.After(0, func() { l.Halt(errors.New("the hour has not passed")) }) })
	})
	if err := l.Run(t.Context(), func() {}); !errors.Is(err, expired) {
		t.Fatal(err)
	}
}
