package actuator_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/verify"
)

// failing is a host that may be down, or unable to read some slots.
type failing struct {
	*script
	down atomic.Bool
	// unread holds the slots from the first to the second, if it is set.
	unread atomic.Pointer[[2]uint64]
}

func (f *failing) Describe(ctx context.Context) (*client.Identity, error) {
	if f.down.Load() {
		return nil, errors.New("it is down")
	}
	return f.script.Describe(ctx)
}

func (f *failing) SlotsWithEvidence(ctx context.Context, authority string, from uint64, limit uint32) ([]*client.Result, error) {
	results, err := f.script.SlotsWithEvidence(ctx, authority, from, limit)
	for i, r := range results {
		if unread := f.unread.Load(); unread != nil && unread[0] <= r.GetSlot() && r.GetSlot() <= unread[1] {
			results[i] = &client.Result{Slot: r.GetSlot(), State: client.CatchingUp}
		}
	}
	return results, err
}

func (s *ticking) configOn(host actuator.Host) actuator.Config {
	config := s.config()
	config.Host, config.Now, config.Missed = host, s.trueTime, func(o actuator.Order) { s.missed <- o }
	config.Seen = func([]*verify.Outcome) {}
	return config
}

func TestActuatorSaysWhileOrdersMayBePassingBy(t *testing.T) {
	h := loadHistory(t)
	for _, name := range []string{"a", "e"} {
		synctest.Test(t, func(t *testing.T) {
			s := newTicking(t, h)
			s.host = name
			host := &failing{script: s.script}
			r := run(t, s.configOn(host))
			want := func(after time.Duration, words string) {
				t.Helper()
				time.Sleep(after)
				for range 90 {
					if err := r.Blind(); (err == nil) != (words == "") || err != nil && !strings.Contains(err.Error(), words) {
						t.Fatalf("on %s it says %v, want %q", name, err, words)
					}
					time.Sleep(time.Second)
				}
			}
			want(0, "")
			host.down.Store(true)
			want(6*time.Second, "does not answer")
			host.down.Store(false)
			want(2*time.Second, "")
			host.unread.Store(&[2]uint64{0, 1 << 60})
			want(46*time.Second, "cannot read the newest slots")
			host.unread.Store(nil)
			want(6*time.Second, "")
		})
	}
}

func TestCaughtUpComesAfterAnOrderInForceOrElseWithTrouble(t *testing.T) {
	h := loadHistory(t)
	for _, readable := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newTicking(t, h)
			s.host, s.listed, s.takes = "e", []*client.Result{h.older}, 2500*time.Millisecond
			s.until(h.last)
			host := &failing{script: s.script}
			if !readable {
				host.unread.Store(&[2]uint64{h.older.GetSlot(), h.older.GetSlot()})
			}
			config, caughtUp := s.configOn(host), make(chan bool, 1)
			config.CaughtUp = func() { caughtUp <- true }
			r := run(t, config)
			select {
			case <-r.orders:
			case <-caughtUp:
				if readable || r.Blind() == nil {
					t.Errorf("it has caught up before the order, and says %v", r.Blind())
				}
			case <-time.After(time.Minute):
				t.Error("it says nothing")
			}
		})
	}
}

func TestEachOrderIsMissedThoughTheActuatorHadSeenNoRoundBeforeItWasDown(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		r := run(t, s.configOn(s.script))
		time.Sleep(time.Second / 2)
		r.stop()
		s.listed, s.latest = []*client.Result{h.older, h.elsewhere, h.last}, h.last
		time.Sleep(20 * time.Minute)
		run(t, s.configOn(s.script))
		if time.Sleep(time.Minute); len(s.missed) != 3 {
			t.Errorf("%d of 3 orders are reported as missed", len(s.missed))
		}
	})
}

func TestMissedOrderIsToldOnceInARun(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.listed, s.latest = []*client.Result{h.last}, h.last
		time.Sleep(20 * time.Minute)
		run(t, s.configOn(s.script))
		for range 4 {
			time.Sleep(time.Minute)
			s.send(nil)
		}
		if time.Sleep(time.Minute); len(s.missed) != 1 {
			t.Errorf("it was told %d times", len(s.missed))
		}
	})
}
