package tooltest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStallThatOverlapsIsAnExcuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		at := func(seconds int) time.Time { return began.Add(time.Duration(seconds) * time.Second) }
		s := &Stalls{ran: began}
		for _, pause := range []int{400, 400, 400, 3000, 400, 400} {
			time.Sleep(time.Duration(pause) * time.Millisecond)
			s.runsAt(time.Now())
		}
		if s.Excuse(at(0), at(1)) || s.Excuse(at(4), at(5)) == Idle() || s.Excuse(at(5), at(6)) {
			t.Errorf("the stalls are %v", s.spans)
		}
	})
}

func TestStallsThatTakeMostOfATestExcuseNothing(t *testing.T) {
	t.Setenv("QMESH_IDLE", "")
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			stall, calm     time.Duration
			asks, tolerable bool
		}{
			{20 * time.Second, 30 * time.Second, true, true},
			{20 * time.Second, 10 * time.Second, true, false},
			{20 * time.Second, 10 * time.Second, false, true},
			{3 * time.Second, time.Second, true, true},
		} {
			began := time.Now()
			s := &Stalls{ran: began}
			for time.Sleep(c.stall); time.Since(began) <= c.stall+c.calm; time.Sleep(shortestStall / 2) {
				s.runsAt(time.Now())
			}
			if c.asks {
				s.Excuse(began, time.Now())
			}
			if text, tolerable := s.account(began); tolerable != c.tolerable {
				t.Errorf("%s: tolerable is %v", text, tolerable)
			}
		}
	})
}
