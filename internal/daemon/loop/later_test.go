package loop_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
)

var errDone = errors.New("done")

func TestEventsAreServedAndFlushedBetweenChores(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := fakeclock.Machine.NewLoop(time.Now)
		var order []string
		note := func(what string) func() { return func() { order = append(order, what) } }
		l.Post(func() {
			l.Later(func() {
				note("first")()
				l.Post(note("frame"))
				l.After(0, note("timer"))
			})
			l.Later(note("second"))
			l.Later(func() { l.Halt(errDone) })
			l.Post(note("vote"))
		})
		err := l.Run(t.Context(), note("|"))
		if got, want := strings.Join(order, " "), "| vote | first | frame timer | second |"; got != want || !errors.Is(err, errDone) {
			t.Errorf("ran %q, want %q, and ended with %v", got, want, err)
		}
	})
}

func TestEndlessEventsStarveNoChore(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := fakeclock.Machine.NewLoop(time.Now)
		var events, chores int
		var event, chore func()
		event = func() {
			time.Sleep(100 * time.Microsecond)
			if events++; events == 10_000 {
				l.Halt(errDone)
			}
			l.Post(event)
		}
		chore = func() {
			time.Sleep(100 * time.Microsecond)
			chores++
			l.Later(chore)
		}
		l.Post(event)
		l.Later(chore)
		if err := l.Run(t.Context(), func() {}); !errors.Is(err, errDone) || chores < events/10 || chores > events/8 {
			t.Errorf("ran %d chores among %d events, and ended with %v", chores, events, err)
		}
	})
}
