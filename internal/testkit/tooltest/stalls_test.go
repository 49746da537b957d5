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
