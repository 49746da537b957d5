package check

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

func TestRoundThatNoHostCouldSaveInTimeIsNotOwed(t *testing.T) {
	for _, c := range []struct {
		member
		possible bool
	}{
		{member{meanDelay: 333 * milli}, true},
		{member{meanDelay: 334 * milli}, false},
		{member{meanDelay: 200 * milli, silent: true}, true},
		{member{meanDelay: 201 * milli, silent: true}, false},
	} {
		if c.member.possible(2*time.Second) != c.possible {
			t.Errorf("%+v: want possible to be %v", c.member, c.possible)
		}
	}
	for jitter, owed := range map[string]bool{"20ms": true, "600ms": false} {
		if got := newStory(t, smallMesh, "mesh.link_jitter="+jitter).judge().Rounds[3].Owed; got != owed {
			t.Errorf("with a jitter of %s, owed is %v", jitter, got)
		}
	}
}

func TestThinAndLossyLinksExcuseARoundOnlyIfItsTripsCannotFit(t *testing.T) {
	for _, c := range []struct {
		sets []string
		owed bool
	}{
		{[]string{"mesh.link_rate=256kbit", "mesh.link_loss=1%"}, true},
		{[]string{"mesh.link_rate=4kbit"}, false},
		{[]string{"mesh.link_delay=70ms", "mesh.link_loss=5%"}, true},
		{[]string{"mesh.link_delay=70ms", "mesh.link_loss=50%"}, false},
	} {
		if got := newStory(t, smallMesh, c.sets...).judge().Rounds[3].Owed; got != c.owed {
			t.Errorf("with %v, owed is %v", c.sets, got)
		}
	}
}

func TestCompromisedOpenerKeepsTheSlotAfterItsUnsavedRoundOnlyByOpeningIt(t *testing.T) {
	for _, opensAgain := range []bool{false, true} {
		plain := newStory(t, smallMesh).plan
		rogue := plain.Authorities[0].Hosts[1]
		s := newStory(t, smallMesh+event("1s", "stall-round", `hosts = ["`+plain.Hosts[rogue]+`"]`))
		stalls := func(r *told) { r.tally.Verdict.Motion.Opener, r.learners = rogue, nil }
		s.onRound(3, stalls)
		if opensAgain {
			s.onRound(4, stalls)
		}
		if owed := s.judge().Rounds[4].Owed; owed == opensAgain {
			t.Errorf("it opens again: %v, and the next round is owed: %v", opensAgain, owed)
		}
	}
}

// The nearest voters say yes. With this jitter three round trips to a quorum fit in the deadline, but not if the first is to the farthest voter.
func TestWinnerThatNoHostCouldSaveInTimeIsNotOwed(t *testing.T) {
	for _, c := range []struct {
		yesShare, jitter string
		owed             bool
	}{
		{"0.53", "200ms", true},
		{"0.5", "200ms", true},
		{"0.47", "200ms", false},
		{"0.47", "190ms", true},
	} {
		s := newStory(t, smallMesh, "voting.votes_by=distance", "voting.yes_share=["+c.yesShare+","+c.yesShare+"]", "mesh.link_jitter="+c.jitter)
		if owed := s.judge().Rounds[3].Owed; owed != c.owed {
			t.Errorf("%+v: owed is %v", c, owed)
		}
	}
}

// Its opener could have saved it in time, as inconclusive.
func TestRoundWhoseWinnerIsOutOfReachMustStillBeSaved(t *testing.T) {
	s := newStory(t, smallMesh, "voting.votes_by=distance", "voting.yes_share=[0.47,0.47]", "mesh.link_jitter=200ms")
	s.onRound(3, func(r *told) { r.tally.Verdict.State = history.Failed })
	if missed := s.judge().Figures["rounds.owed_missed"]; missed != 1 {
		t.Errorf("%v owed rounds are missed", missed)
	}
}
