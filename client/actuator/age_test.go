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

// wantOrderAfterABoot has both machines off for a time. If all others have been too, their clocks may have stood still for an hour.
func wantOrderAfterABoot(t *testing.T, off time.Duration, voterRan, want bool) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, h.first, h.now)
		run(t, s.config()).stop()
		time.Sleep(off)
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
		if came != want || (len(missed) > 0) == came {
			t.Errorf("with a voter that has run: %v, it is handed over: %v, and missed %d times", voterRan, came, len(missed))
		}
	})
}

func TestOrderFromBeforeABootComesOnlyOnTheWordOfAVoterThatHasNotBooted(t *testing.T) {
	for _, voterRan := range []bool{false, true} {
		wantOrderAfterABoot(t, time.Hour, voterRan, voterRan)
	}
}

func TestOrderInForceComesAfterABriefBlackoutOfAll(t *testing.T) {
	tooltest.ExpectFailure(t, "FG18", "handed over: false, and missed 1 times")
	wantOrderAfterABoot(t, 0, false, true)
}

// wantOrderOnceClocksAreRight starts an actuator whose clock is an hour ahead.
func wantOrderOnceClocksAreRight(t *testing.T, hostAhead, votersSay, votersSayLater time.Duration) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.setClocks(time.Hour, hostAhead)
		s.aheadMs = uint64(votersSay.Milliseconds())
		r := s.start()
		s.until(h.last)
		s.send(h.last)
		if r.wantNone(time.Second); votersSayLater > 0 {
			s.with(func() { s.aheadMs = uint64(votersSayLater.Milliseconds()) })
			r.wantNone(6 * time.Second)
		}
		s.setClocks(0, 0)
		select {
		case <-r.orders:
		case <-time.After(time.Minute):
			t.Error("the order in force never comes")
		}
	})
}

func TestOrderComesOnceOneClockThatBeganAheadIsRight(t *testing.T) {
	wantOrderOnceClocksAreRight(t, 0, 0, 0)
}

func TestOrderComesOnceBothClocksThatBeganAheadAreRight(t *testing.T) {
	wantOrderOnceClocksAreRight(t, time.Hour, time.Hour, 0)
}

// asking is a host that has the voters' word on its clock only once it is asked for that.
type asking struct{ *script }

func (a asking) CheckClock(ctx context.Context) (*client.Identity, error) {
	a.with(func() { a.asked = true })
	return a.Describe(ctx)
}

// If the voters' clocks have just been set too, all may have been right, and have gone back.
func TestOrderComesOnceBothClocksAreRightThoughNoVoterHadToldTheTime(t *testing.T) {
	h := loadHistory(t)
	for unset, want := range map[time.Duration]bool{time.Hour: true, time.Second / 2: false} {
		synctest.Test(t, func(t *testing.T) {
			s := newTicking(t, h)
			s.setClocks(time.Hour, time.Hour)
			s.unsetMs = uint64(unset.Milliseconds())
			config := s.configOn(asking{s.script})
			config.Now = func() time.Time { return s.trueTime().Add(time.Duration(s.ownOff.Load())) }
			r := run(t, config)
			s.until(h.last)
			s.send(h.last)
			r.wantNone(time.Second)
			s.setClocks(0, 0)
			if want {
				r.finish(h.last)
			}
			r.wantNone(time.Minute)
		})
	}
}

func TestOrderComesOnceBothClocksAreRightThoughTheVotersToldTheTimeAfterIt(t *testing.T) {
	wantOrderOnceClocksAreRight(t, time.Hour, 0, time.Hour)
}
