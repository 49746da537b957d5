package field

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestCheckFromBeforeAFreezeLetsNoCommandLeave(t *testing.T) {
	const freeze = 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var lockout error
		duringTheCheck := Command{Expires: time.Now().Add(time.Hour), Sending: func(string) error {
			seen := lockout
			if lockout = errors.New("locked out"); seen == nil {
				time.Sleep(freeze)
			}
			return seen
		}}
		afterIt := Command{Sending: func(string) error { return lockout }, Left: func() time.Duration {
			lockout = errors.New("locked out")
			time.Sleep(freeze)
			return time.Hour
		}}
		for name, c := range map[string]Command{"during the check": duringTheCheck, "after it": afterIt} {
			lockout = nil
			if deadline, err := c.BeginWithin(t.Context(), "", time.Second); !errors.Is(err, ErrNotSent) {
				t.Errorf("after a freeze %s, the command may leave for %v more: %v", name, time.Until(deadline), err)
			}
		}
	})
}

func TestCommandLeavesThoughItsFirstCheckWasSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ready := time.Now().Add(2 * time.Second)
		c := Command{Expires: ready.Add(time.Hour), Sending: func(string) error {
			time.Sleep(time.Until(ready))
			return nil
		}}
		if deadline, err := c.BeginWithin(t.Context(), "", time.Second); err != nil || time.Until(deadline) != time.Second {
			t.Errorf("it has %v: %v", time.Until(deadline), err)
		}
	})
}
