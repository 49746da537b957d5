package actuator_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// booted is a host that has just booted. If a voter has not, it learns that when it is asked to.
type booted struct {
	*script
	voterRan bool
}

func (b booted) CheckClock(ctx context.Context) (*client.Identity, error) {
	if b.voterRan {
		b.with(func() { b.clockRunMs = new(uint64(24 * time.Hour.Milliseconds())) })
	}
	return b.Describe(ctx)
}

// Both machines have been off. If all others have too, their clocks may have stood still for an hour.
func TestOrderFromBeforeABootComesOnlyOnTheWordOfAVoterThatHasNotBooted(t *testing.T) {
	h := loadHistory(t)
	for _, voterRan := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t, h.first, h.now)
			run(t, s.config()).stop()
			time.Sleep(time.Hour)
			boot := time.Now()
			s.hostClock, s.listed, s.clockRunMs = func() time.Time { return h.now.Add(time.Since(boot)) }, []*client.Result{h.last}, new(uint64(0))
			config, missed := s.config(), make(chan actuator.Order, 1)
			config.Host, config.Now, config.Missed = booted{s, voterRan}, s.hostClock, func(order actuator.Order) { missed <- order }
			r, came := run(t, config), false
			select {
			case <-r.orders:
				came = true
			case <-time.After(10 * time.Minute):
			}
			if came != voterRan || (len(missed) > 0) == came {
				t.Errorf("with a voter that has run: %v, it is handed over: %v, and missed %d times", voterRan, came, len(missed))
			}
		})
	}
}

// wantOrderOnceClocksAreRight starts an actuator whose clock is an hour ahead.
func wantOrderOnceClocksAreRight(t *testing.T, hostAhead time.Duration) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.setClocks(time.Hour, hostAhead)
		r := s.start()
		s.until(h.last)
		s.send(h.last)
		r.wantNone(time.Second)
		s.setClocks(0, 0)
		select {
		case <-r.orders:
		case <-time.After(time.Minute):
			t.Error("the order in force never comes")
		}
	})
}

func TestOrderComesOnceOneClockThatBeganAheadIsRight(t *testing.T) { wantOrderOnceClocksAreRight(t, 0) }

func TestOrderComesOnceBothClocksThatBeganAheadAreRight(t *testing.T) {
	tooltest.ExpectFailure(t, "K3", "never comes")
	wantOrderOnceClocksAreRight(t, time.Hour)
}
