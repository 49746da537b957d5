package check

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

func rogueAuthority(t *testing.T, do, more string) *story {
	return newStory(t, smallMesh+event("0s", do, "count = 1\npick = \"authorities\"\n")+more)
}

// propose records that one of the first authority's hosts asked for a round ahead of time, and what it was told.
func (s *story) propose(r *told, position int, refusal string) {
	s.recorder.Update(func(record *history.Record) {
		record.Proposals = append(record.Proposals, history.Proposal{Round: r.Round, Slot: r.tally.Slot.Number, Host: s.plan.Authorities[0].Hosts[position], At: r.opens - second, Error: refusal})
	})
}

func TestAuthorityHeldHostageStarvesItsStandbys(t *testing.T) {
	s := rogueAuthority(t, "squat", "")
	s.doctor = func(r *told) {
		if r.Number > 0 {
			r.tally.Verdict.Motion.ID = "the intruder's own"
		}
	}
	s.want(s.judge(), []string{"L1"}, figures{"rounds.starved": 2})
}

func TestStandbyMustGetASlotWithinTwoTurns(t *testing.T) {
	// The standby asks from round 1 on, while a censor saves the same motions.
	for savedRound, starved := range map[int]float64{7: 0, 8: 1} {
		s := rogueAuthority(t, "censor-ballots", "")
		s.doctor = func(r *told) {
			if r.Number > 0 {
				s.propose(r, 1, "")
			}
			if r.Number == savedRound {
				r.tally.Verdict.Motion.Opener = s.plan.Authorities[0].Hosts[1]
			}
		}
		if got := s.judge().Figures["rounds.starved"]; got != starved {
			t.Errorf("with its first tally in round %d, rounds.starved is %v", savedRound, got)
		}
	}
}

func TestOnlyTheTurnsThatAStandbyAskedForAreNotOwed(t *testing.T) {
	for name, c := range map[string]struct {
		refusal, events string
		notOwed         []int
	}{
		"a healthy standby owes the round that it asked for": {"", "", nil},
		"one that is recovering does not":                    {"", event("0s", "pause", "hosts = [\"10\"]\nfor = \"1s\""), []int{3}},
		"one that was refused at once has claimed the next":  {"busy", "", []int{4}},
	} {
		s := newStory(t, smallMesh+c.events)
		s.onRound(3, func(r *told) { s.propose(r, slices.Index(s.plan.Authorities[0].Hosts, s.host("10")), c.refusal) })
		refuseAtOnce := func(r *history.Record) {
			if c.refusal != "" {
				r.Proposals[0].At += second
			}
		}
		for number, round := range s.judge(refuseAtOnce).Rounds {
			if round.Owed == slices.Contains(c.notOwed, number) {
				t.Errorf("%s: round %d is owed: %v", name, number, round.Owed)
			}
		}
	}
}

func TestEarlyProposalClaimsALaterSlotOnAPausedStandbyAndNotOnADeadOne(t *testing.T) {
	for do, excused := range map[string]bool{"pause": true, "kill": false} {
		s := newStory(t, smallMesh+event("3s", do, "hosts = [\"10\"]\nfor = \"2s\""))
		s.onRound(3, func(r *told) { s.propose(r, slices.Index(s.plan.Authorities[0].Hosts, s.host("10")), "busy") })
		if s.judge().Rounds[4].Owed == excused {
			t.Errorf("after a %s of the standby, the next round is excused: %t", do, !excused)
		}
	}
}

func TestRevokedHostHasNoPlaceInTheTurns(t *testing.T) {
	for position := range 2 {
		s := newStory(t, smallMesh)
		hosts := s.plan.Authorities[0].Hosts
		s = newStory(t, smallMesh+event("0s", "revoke", "hosts = [\""+s.plan.Hosts[hosts[2]]+"\"]"))
		s.onRound(4+position, func(r *told) {
			s.propose(r, 0, "")
			s.propose(r, 1, "")
		})
		// Slots 1004 and 1005 belong to the first and the second of two hosts, and would to the third and the first of three.
		if got := s.judge().Rounds[4+position].Acting; got != hosts[position] {
			t.Errorf("round %d is host %d's turn, want host %d's", 4+position, got, hosts[position])
		}
	}
}

func TestRoundThatOnlyARevokedHostHeardOfNeedsNoOutcome(t *testing.T) {
	for do, unresolved := range map[string]float64{"revoke": 0, "pause": 1} {
		s := newStory(t, smallMesh+event("0s", do, "hosts = [\"26\"]\nfor = \"5s\""))
		s.onRound(3, func(r *told) {
			r.voters, r.learners = []int{r.voters[slices.Index(s.plan.Authorities[0].Electorate, s.host("26"))]}, nil
		})
		if got := s.judge().Figures["rounds.unresolved"]; got != unresolved {
			t.Errorf("after %s, rounds.unresolved is %v", do, got)
		}
	}
}

func TestVotesCountedForAnotherMotionAreWrong(t *testing.T) {
	for _, other := range []string{"test the lamps", plan.MotionName("round-5", []byte("close every breaker"), plan.Options)} {
		s := rogueAuthority(t, "censor-ballots", "")
		s.want(s.judge(func(r *history.Record) { r.Slots[5].Heard[0].Motion.ID = other }), []string{"T1"}, figures{"rounds.wrong": 1})
	}
}

func TestHostMayShowOnlyOneMotionInASlot(t *testing.T) {
	s := newStory(t, smallMesh)
	s.onRound(3, func(r *told) {
		s.recorder.Heard(r.tally.Slot, history.Motion{ID: "rival", Opener: 3}, r.voters[4], r.opens)
	})
	s.want(s.judge(), []string{"T1"}, nil)
}

func TestTwinAlarmAgainstAHostThatRanOnceIsFalse(t *testing.T) {
	for _, events := range []string{"", event("0s", "kill", "hosts = [\"26\"]\nfor = \"1s\""), event("19s", "clone", `hosts = ["26"]`)} {
		s := newStory(t, smallMesh+events)
		s.want(s.judge(func(r *history.Record) {
			for host := range s.plan.Hosts {
				r.Twins = append(r.Twins, history.Sighting{Host: host, Subject: s.host("26"), At: second})
			}
		}), []string{"twins"}, figures{"twins.false": 1})
	}
}

func TestVoterStrippedOfItsVoteIsCaught(t *testing.T) {
	s := newStory(t, smallMesh)
	s.doctor = func(r *told) {
		last := len(r.voters) - 1
		delete(r.tally.Ballots, r.voters[last])
		r.voters = r.voters[:last]
	}
	s.want(s.judge(), []string{"L1"}, figures{"rounds.voters_ignored": 1})
}

func TestVoterThatIsOutrunByTheQuorumIsNotIgnored(t *testing.T) {
	for counted, broken := range map[bool][]string{true: nil, false: {"L1"}} {
		s := newStory(t, smallMesh)
		s.doctor = func(r *told) { delete(r.tally.Ballots, r.voters[29]) }
		s.want(s.judge(func(r *history.Record) {
			for _, slot := range r.Slots {
				if !counted {
					slot.Counted = slot.Counted[:29]
				}
			}
		}), broken, nil)
	}
}

func TestRoomCountsBurstsFloodsAndDetours(t *testing.T) {
	// Hosts a and x send to b, over a direct link and a detour through c. Each message takes 1,000 bits, so a link has room for 500 a second.
	mesh := filepath.Join(t.TempDir(), "mesh.csv")
	if err := os.WriteFile(mesh, []byte("from,to\na,b\na,c\nc,b\nx,a\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	const text = "mesh.link_rate = \"1Mbit\"\nvoting.authorities = 0\ntraffic = {size = [25, 25], expiry = \"8s\"}\n"
	cut := event("0s", "cut-links", `hosts = ["c"]`)
	for name, c := range map[string]struct {
		rates        []float64
		burst, event string
		room         bool
	}{
		"the direct link is enough":           {[]float64{450}, "1", cut, true},
		"not in a burst":                      {[]float64{450}, "5", cut, false},
		"a flooder takes its half":            {[]float64{450}, "1", cut + event("0s", "flood", `hosts = ["x"]`), false},
		"but no more":                         {[]float64{200}, "1", cut + event("0s", "flood", `hosts = ["x"]`), true},
		"a compromised host's flow counts":    {[]float64{300, 300}, "1", cut + event("0s", "refuse-audit", `hosts = ["x"]`), false},
		"the detour has room":                 {[]float64{300, 300}, "1", "", true},
		"the detour is too thin for the flow": {[]float64{600}, "1", "", false},
		"others fill both ways":               {[]float64{300, 400, 400}, "1", "", true},
		"a backlog needs more":                {[]float64{450}, "1", cut + event("0s", "partition", "hosts = [\"b\"]\nfor = \"6s\""), false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, text+c.event, "mesh.topology="+mesh, "traffic.burst="+c.burst)
			s.befall()
			s.plan.Flows = nil
			for i, rate := range c.rates {
				s.plan.Flows = append(s.plan.Flows, plan.Flow{From: s.host([]string{"a", "x", "x"}[i]), To: s.host("b"), Rate: rate})
			}
			j := &judge{plan: s.plan, truth: newTruth(s.plan, s.recorder.Finish(0)), rooms: map[roomKey]*room{}}
			if got := j.hadRoom(Version2, 0, 12*second); got != c.room {
				t.Errorf("room: %v", got)
			}
		})
	}
}

func TestRoomIsNotExcusedByLoadsThatNeverWere(t *testing.T) {
	// As above, but with one link, and messages that live for 30 s.
	mesh := filepath.Join(t.TempDir(), "mesh.csv")
	if err := os.WriteFile(mesh, []byte("from,to\na,b\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	const text = "mesh.link_rate = \"1Mbit\"\nvoting.authorities = 0\ntraffic = {size = [25, 25], expiry = \"30s\"}\n"
	for name, c := range map[string]struct {
		flows int
		rate  float64
		event string
	}{
		"many slow flows, each with its own peak": {1000, 0.4, ""},
		"a short outage, long ago":                {1, 400, event("10s", "partition", "hosts = [\"b\"]\nfor = \"1s\"")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, text+c.event, "mesh.topology="+mesh, "duration=40s")
			s.befall()
			s.plan.Flows = slices.Repeat([]plan.Flow{{From: s.host("a"), To: s.host("b"), Rate: c.rate}}, c.flows)
			j := &judge{plan: s.plan, truth: newTruth(s.plan, s.recorder.Finish(0)), rooms: map[roomKey]*room{}}
			if !j.hadRoom(Version2, 0, 39*second) {
				t.Error("400 messages a second have no room on a link for 500")
			}
		})
	}
}

func TestOpenerOfARoundThatIsStillUnderWayIsActing(t *testing.T) {
	s := newStory(t, smallMesh, "voting.period=1s")
	standby := s.plan.Authorities[0].Hosts[1]
	s.onRound(3, func(r *told) { r.tally.Verdict.Motion.Opener, r.took = standby, 1500*milli })
	if rounds := s.judge().Rounds; rounds[3].Acting == standby || rounds[4].Acting != standby {
		t.Errorf("hosts %d and %d were acting, and host %d opened the first of those rounds", rounds[3].Acting, rounds[4].Acting, standby)
	}
}

func TestStandbyThatGaveWayToAnotherClaimOwesNothing(t *testing.T) {
	for _, rivalAsks := range []bool{false, true} {
		s := newStory(t, smallMesh)
		s.onRound(3, func(r *told) {
			s.propose(r, 1, "it is not this host's turn")
			if rivalAsks {
				s.propose(r, 2, "")
			}
		})
		if owed := s.judge().Rounds[3].Owed; owed == rivalAsks {
			t.Errorf("with a rival that asks %v, the round is owed: %v", rivalAsks, owed)
		}
	}
}
