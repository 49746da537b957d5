package follow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNewFollowerGetsARoundThatWasOverdueThoughItsHostRestartsBeforeItHearsOfIt(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.Partition(0)
	r.Partition(4)
	open := r.open("a", "stuck", 15*time.Minute)
	r.Run(20 * time.Second)
	r.want("e")
	r.Heal()
	r.Host("e").Crash()
	r.Run(time.Minute)
	r.Host("e").Start()
	r.want("e")
	if !slices.Contains(r.outcomes, open) {
		t.Error("the follower never got the outcome")
	}
}

func TestNewFollowerThatChangesHostsGetsARoundOnlyIfThatWasOverdueWhenItBegan(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct {
		next      string
		at        int
		ahead     time.Duration
		endsFirst bool
	}{{"b", 1, 0, false}, {"b", 1, 0, true}, {"e", 4, -time.Hour, false}, {"e", 4, 5 * time.Minute, true}} {
		r := newRoamer(t, nil)
		r.Partition(0)
		r.Partition(4)
		open := r.open("a", "stuck", 15*time.Minute)
		r.Run(20 * time.Second)
		if !c.endsFirst {
			r.want("e")
		}
		r.Heal()
		r.Partition(4)
		r.Run(time.Minute)
		r.want("e")
		r.Host("e").Crash()
		r.Hosts[c.at].ClockError = c.ahead
		r.Heal()
		r.Host("e").Start()
		r.want(c.next)
		r.Hosts[c.at].ClockError = 0
		r.want(c.next)
		r.want("c")
		if got := slices.Equal(r.outcomes, []uint64{open}); got == c.endsFirst || len(r.outcomes) > 1 {
			t.Errorf("%+v: the follower has %v", c, r.outcomes)
		}
		if _, dated := follow.FirstPlace(r.interest.Cursor); dated != 0 {
			t.Errorf("%+v: each further host would ask again", c)
		}
	}
}

func getsOverdueRoundAfterTheVotersRestart(t *testing.T, meanwhile func(voter *sim.Host)) bool {
	r := newRoamer(t, nil)
	r.Partition(0)
	r.Partition(4)
	open := r.open("a", "stuck", 15*time.Minute)
	r.Run(20 * time.Second)
	r.want("e")
	r.Heal()
	r.Partition(4)
	r.Run(time.Minute)
	for _, voter := range r.Hosts[:4] {
		voter.Crash()
		meanwhile(voter)
		voter.Start()
		r.Run(20 * time.Second)
	}
	r.Heal()
	r.want("e")
	return slices.Contains(r.outcomes, open)
}

func TestNewFollowerGetsARoundThatWasOverdueThoughTheVotersRestartBeforeItsHostHearsOfIt(t *testing.T) {
	if !getsOverdueRoundAfterTheVotersRestart(t, func(*sim.Host) {}) {
		t.Error("the follower never got the outcome")
	}
}
