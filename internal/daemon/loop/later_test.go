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
		var event func()
		event = func() {
			if time.Sleep(time.Millisecond); l.Now() > 13*time.Millisecond {
				l.Halt(errors.New("starved"))
			}
			l.Post(event)
		}
		l.Post(event)
		l.Later(func() { l.Halt(errDone) })
		if err := l.Run(t.Context(), func() {}); !errors.Is(err, errDone) {
			t.Error(err)
		}
	})
}
