package check

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

func TestFaultlessRunBreaksNoPromise(t *testing.T) {
	s := newStory(t, smallMesh+lightTraffic)
	s.playMessages(nil)
	r := s.judge()
	s.want(r, nil, figures{
		"hosts": 30, "rounds.due": 10, "rounds.saved": 10, "rounds.owed_share": 1, "rounds.verified": 11, "rounds.lost": 0,
		"rounds.latency_ms.p99": 100, "rounds.learned_ms.max": 100, "messages.delivered_share": 1, "messages.latency_ms.p50": 20,
	})
	if logged := r.Figures["messages.logged_per_host"]; logged < 19 || logged > 21 {
		t.Errorf("%v messages were logged a host a second, want 20", logged)
	}
}

func TestUnmeasuredFiguresAreLeftOutAndMissTheirGoals(t *testing.T) {
	s := newStory(t, smallMesh+"[expect]\nrounds.takeover_ms.max = \"<= 1\"\nrounds.saved = \"== 10\"\nok = \"== true\"")
	r := s.judge(func(r *history.Record) { r.LastKill = nil })
	if met := []bool{r.Goals[0].Met, r.Goals[1].Met, r.Goals[2].Met}; r.Status() != StatusGoalMissed || !slices.Equal(met, []bool{true, true, false}) {
		t.Errorf("status %d with goals %+v", r.Status(), r.Goals)
	}
	text, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	for _, absent := range []string{`"messages"`, `"cost"`, `"routing"`, `"lost"`, `"takeover_ms"`, `"spread_ms"`} {
		if strings.Contains(string(text), absent) {
			t.Errorf("%s is in %s", absent, text)
		}
	}
	if !strings.Contains(string(text), `"latency_ms":{"max":100,"p50":100,"p99":100}`) || !strings.Contains(string(text), `"violations":[]`) {
		t.Errorf("got %s", text)
	}
}

func TestTalliesWithEqualCountsAreToldApartByTheirHashes(t *testing.T) {
	for host, broken := range map[string][]string{"26": nil, "29": {"T2"}} {
		s := newStory(t, smallMesh+event("0s", "slander", `hosts = ["26"]`))
		s.want(s.judge(func(r *history.Record) {
			r.Slots[3].Digests = []history.Digest{
				{Tally: [32]byte{1}, Moment: history.Moment{Host: s.home(), At: 5 * second}},
				{Tally: [32]byte{2}, Moment: history.Moment{Host: s.host(host), At: 5 * second}},
			}
		}), broken, nil)
	}
}

func TestSavedTalliesAreTimedApartFromFailures(t *testing.T) {
	s := newStory(t, smallMesh)
	s.onRound(3, func(r *told) { r.tally.Verdict.State, r.took = history.Failed, 7*second })
	s.onRound(4, func(r *told) { r.learners = r.learners[:len(r.learners)-1] })
	r := s.judge(func(r *history.Record) {
		got := &r.Slots[4].Results[0].Got
		voters := s.plan.Authorities[0].Voters
		*got = append(*got, history.Receipt{Agent: int32(voters[len(voters)-1]), At: (*got)[0].At + 60*milli})
	})
	s.want(r, []string{"L1"}, figures{"rounds.tally_spread_ms.max": 60, "rounds.failure_learned_ms.p50": 7000, "rounds.learned_ms.max": 7000})
}

// keep leaves in a tally the ballots for which it returns true, which it is asked in order of agent.
func keep(r *told, keep func(plan.Choice) bool) {
	for _, agent := range slices.Sorted(maps.Keys(r.tally.Ballots)) {
		if !keep(r.tally.Ballots[agent]) {
			delete(r.tally.Ballots, agent)
		}
	}
}

func keepFirst(r *told, count int) {
	keep(r, func(plan.Choice) bool { count--; return count >= 0 })
}

func TestEveryDoctoredRoundIsCaught(t *testing.T) {
	tell := func(s *story, r *told, v history.Verdict, evidence []byte) {
		s.recorder.Learned(r.tally.Slot, v, "", evidence, r.voters[5], r.opens+200*milli)
	}
	trueVerdict := func(r *told) history.Verdict {
		return history.Verdict{State: history.Saved, Motion: r.tally.Verdict.Motion, Winner: "yes", Votes: [2]int{27, 3}}
	}
	for name, c := range map[string]struct {
		doctor  func(*story, *told)
		broken  []string
		figures figures
	}{
		"a bare quorum is enough":   {func(_ *story, r *told) { keepFirst(r, 21) }, nil, nil},
		"exactly two thirds is not": {func(_ *story, r *told) { keepFirst(r, 20) }, []string{"T1"}, nil},
		"wrong winner": {func(_ *story, r *told) {
			r.tally.Verdict = trueVerdict(r)
			r.tally.Verdict.Winner = "no"
		}, []string{"T1"}, figures{"rounds.wrong": 1}},
		"flipped vote":    {func(_ *story, r *told) { r.tally.Ballots[r.voters[3]] ^= 1 }, []string{"T1"}, figures{"rounds.wrong": 1}},
		"vote never cast": {func(_ *story, r *told) { r.voters = r.voters[1:] }, []string{"T1"}, figures{"rounds.wrong": 1}},
		"counted vote turned into an abstention": {
			func(_ *story, r *told) { r.tally.Ballots[r.voters[3]] = plan.Silent }, []string{"T1"}, figures{"rounds.wrong": 1}},
		"evidence that does not verify": {func(s *story, r *told) { tell(s, r, trueVerdict(r), []byte("junk")) }, []string{"T1"}, nil},
		"evidence of another slot": {
			func(s *story, r *told) { tell(s, r, trueVerdict(r), []byte("0")) }, []string{"T1"}, figures{"rounds.wrong": 1}},
		"saved and failed": {func(s *story, r *told) {
			tell(s, r, history.Verdict{State: history.Failed, Motion: history.Motion{Opener: -1}}, nil)
		}, []string{"T3"}, nil},
		"a rival's round fails in a saved slot": {func(s *story, r *told) {
			tell(s, r, history.Verdict{State: history.Failed, Motion: history.Motion{ID: "rival", Opener: 3}}, nil)
		}, nil, nil},
		"overdue is no outcome": {func(s *story, r *told) { tell(s, r, history.Verdict{State: history.Overdue}, nil) }, nil, nil},
		"two saved verdicts": {func(s *story, r *told) {
			v := trueVerdict(r)
			v.Votes[0]--
			tell(s, r, v, nil)
		}, []string{"T2"}, figures{"rounds.lost": 1}},
		"two tallies with equal counts": {func(s *story, r *told) {
			yes := slices.DeleteFunc(slices.Clone(r.voters), func(a int) bool { return r.tally.Ballots[a] != plan.Yes })
			other := r.tally
			other.Ballots, other.Verdict = maps.Clone(other.Ballots), trueVerdict(r)
			other.Verdict.Votes[0]--
			delete(other.Ballots, yes[0])
			delete(r.tally.Ballots, yes[1])
			tell(s, r, other.Verdict, s.sign(other))
		}, []string{"T2"}, nil},
		"one motion saved twice": {
			func(_ *story, r *told) { r.tally.Verdict.Motion.ID = "round-2" }, []string{"L1", "T3"}, figures{"rounds.unopened": 1}},
		"late": {func(_ *story, r *told) { r.took = 2001 * milli }, []string{"L1"},
			figures{"rounds.late": 1, "rounds.saved": 9, "rounds.owed_missed": 1, "rounds.latency_ms.max": 2000, "rounds.learned_ms.max": 2001}},
		"failed":               {func(_ *story, r *told) { r.tally.Verdict.State = history.Failed }, []string{"L1"}, figures{"rounds.failed": 1}},
		"unopened":             {func(_ *story, r *told) { r.voters, r.learners = nil, nil }, []string{"L1"}, figures{"rounds.unopened": 1}},
		"unresolved":           {func(_ *story, r *told) { r.learners = nil }, []string{"L1", "T3"}, figures{"rounds.unresolved": 1}},
		"a voter never learns": {func(_ *story, r *told) { r.learners = r.learners[:30] }, []string{"T3"}, figures{"rounds.learned_ms.max": 26000}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, smallMesh)
			s.onRound(3, func(r *told) { c.doctor(s, r) })
			s.want(s.judge(), c.broken, c.figures)
		})
	}
}

func TestQuorumNeedsHostsAsWellAsAgents(t *testing.T) {
	// Of three hosts, the first has two agents: two hosts hold 3 of 4 agents, but are only two thirds of the hosts.
	s := newStory(t, smallMesh, "voting.agents_per_authority=4", "voting.hosts_per_authority=3", "voting.yes_share=[1,1]")
	s.onRound(3, func(r *told) { delete(r.tally.Ballots, r.voters[2]) })
	s.want(s.judge(), []string{"T1"}, nil)
}

func TestClosingEarlyOnACloseVoteMissesTheRoundAndCallingItUndecidedIsWrong(t *testing.T) {
	for _, undecided := range []bool{false, true} {
		s := newStory(t, smallMesh, "voting.yes_share=[0.6,0.6]")
		s.onRound(3, func(r *told) {
			yes := 0
			keep(r, func(c plan.Choice) bool { yes += int(1 - c); return c == plan.No || yes <= 15 })
			if undecided {
				r.tally.Verdict.State, r.tally.Verdict.Votes = history.Saved, [2]int{15, 12}
			}
		})
		if undecided {
			s.want(s.judge(), []string{"T1"}, figures{"rounds.wrong": 1})
		} else {
			s.want(s.judge(), []string{"L1"}, figures{"rounds.wrong": 0, "rounds.owed_missed": 1})
		}
	}
}

func TestWarmupIsCheckedButNotTimed(t *testing.T) {
	s := newStory(t, smallMesh)
	s.onRound(0, func(r *told) { r.took = 3 * second })
	s.want(s.judge(), []string{"L1"}, figures{"rounds.warmup_missed": 1, "rounds.owed_missed": 0, "rounds.late": 0, "rounds.latency_ms.max": 100})
}

func TestTallyThatNoSurvivorHasIsLost(t *testing.T) {
	for name, doctor := range map[string]func(*history.LastKill){
		"missing":       func(k *history.LastKill) { k.Copies = k.Copies[1:] },
		"garbled":       func(k *history.LastKill) { k.Copies[0].Evidence.Bytes = []byte("junk") },
		"from the dead": func(k *history.LastKill) { k.Killed, k.Copies[0].Evidence.Host = []int{7}, 7 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, smallMesh)
			s.want(s.judge(func(r *history.Record) { doctor(r.LastKill) }), []string{"T2"}, figures{"rounds.lost": 1})
		})
	}
}

func TestRoundsAreOwedOnlyWhileTheyCanBeWon(t *testing.T) {
	const authority, ten = "count = 1\npick = \"authorities\"\n", "count = 10\npick = \"electorate\"\n"
	for name, c := range map[string]struct {
		events, set string
		owed        float64
	}{
		// The rounds at 4 to 10 s touch the fault or the 5 s after it; that at 2 s ends before it.
		"paused authority":      {event("4500ms", "pause", authority+`for = "1s"`), "", 6},
		"compromised authority": {event("4500ms", "flood", authority+`for = "1s"`), "", 2},
		"a third is killed":     {event("4500ms", "kill", ten), "", 2},
		"a leaf is killed":      {event("4500ms", "kill", `hosts = ["26"]`), "", 10},
		"links heal at once":    {event("4500ms", "partition", authority+`for = "1s"`), "", 9},
		"one reset":             {event("4500ms", "reset-links", "count = 41"), "", 9},
		"revoked, readmitted":   {event("4500ms", "revoke", authority+`name = "x"`) + event("6500ms", "readmit", `same_as = "x"`), "", 6},
		"long thoughts":         {"", `voting.think_time=["1330ms","1330ms"]`, 0},
		"shorter thoughts":      {"", `voting.think_time=["1200ms","1200ms"]`, 10},
		"long links":            {"", "mesh.link_delay=200ms", 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, smallMesh+c.events, strings.Fields(c.set)...)
			s.want(s.judge(), nil, figures{"rounds.owed": c.owed})
		})
	}
}

func TestRoundWithoutAQuorumIsCutOffUntilOneReturns(t *testing.T) {
	for lasts, want := range map[string]string{"": "rounds.cut_off", `for = "4s"`: "rounds.unresolved"} {
		s := newStory(t, smallMesh+event("4s", "partition", "count = 15\npick = \"adjacent\"\n"+lasts))
		s.onRound(3, func(r *told) { r.learners = nil })
		if r := s.judge(); r.Figures[want] != 1 || (len(r.Violations) == 0) != (lasts == "") {
			t.Errorf("want one in %s, got %v and %v", want, r.Figures[want], r.Violations)
		}
	}
}

func TestRoundIsUnresolvedUnlessAllWhoHeardOfItHaveLostTheirDisks(t *testing.T) {
	home := newStory(t, smallMesh).home()
	for _, c := range []struct {
		disk       string
		othersHear bool
		unresolved float64
	}{{"empty", false, 0}, {"old", false, 0}, {"empty", true, 1}, {"torn", false, 1}, {"intact", false, 1}} {
		s := newStory(t, smallMesh+event("4020ms", "kill", "count = 1\npick = \"authorities\"\nfor = \"1s\"\ndisk = \""+c.disk+"\""))
		s.onRound(3, func(r *told) {
			r.voters = slices.DeleteFunc(slices.Clone(r.voters), func(a int) bool { return s.plan.Agents[a].Host != home && !c.othersHear })
			r.learners = nil
		})
		if got := s.judge().Figures["rounds.unresolved"]; got != c.unresolved {
			t.Errorf("%+v: %v are unresolved", c, got)
		}
	}
}

func TestFloorIsOneRoundTripToAQuorum(t *testing.T) {
	s := newStory(t, smallMesh)
	tree := s.plan.Graph.BFS(s.home())
	s.want(s.judge(), nil, figures{"rounds.floor_ms.max": float64(4 * tree.Distance[tree.Order[20]])})
}

func TestRoundsThatMustWaitAreTimedApart(t *testing.T) {
	s := newStory(t, smallMesh, "voting.yes_share=[0.5,0.5]", "voting.silent_share=0.2")
	r := s.judge()
	s.want(r, nil, figures{"rounds.close_latency_ms.max": 100})
	if _, ok := r.Figures["rounds.latency_ms.max"]; ok {
		t.Error("rounds that the voters present cannot settle were timed with the others")
	}
}

func TestTakeoverAndRejoinAreTimed(t *testing.T) {
	s := newStory(t, smallMesh+event("3s", "kill", "count = 1\npick = \"authorities\"\nfor = \"4s\""))
	s.doctor = func(r *told) {
		if r.opens == 4*second {
			r.voters, r.learners = nil, nil
		} else if r.opens > 4*second {
			r.tally.Verdict.Motion.Opener = s.plan.Authorities[0].Hosts[1]
		}
	}
	r := s.judge(func(r *history.Record) { r.Restarts = []history.Moment{{Host: s.home(), At: 7 * time.Second}} })
	// The standby owes the rounds from 8 s on, although the first host has not yet recovered.
	s.want(r, nil, figures{"rounds.takeover_ms.max": 3100, "rounds.rejoin_ms.max": 1010, "rounds.owed": 7})
}

func TestHostThatDiesByItselfBreaksAPromise(t *testing.T) {
	s := newStory(t, smallMesh)
	s.want(s.judge(func(r *history.Record) { r.Crashes = []history.Crash{{Host: 25, Detail: "panic"}} }), []string{"L1"}, nil)
}

func TestLostMachineCountsAsKilledAndUnrecorded(t *testing.T) {
	s := newStory(t, smallMesh)
	leaf := s.host("26")
	s.doctor = func(r *told) {
		r.voters = slices.DeleteFunc(slices.Clone(r.voters), func(a int) bool { return s.plan.Agents[a].Host == leaf })
		r.learners = append(r.learners[:1], r.voters...)
	}
	r := s.judge(func(r *history.Record) {
		r.Lost = []history.LostMachine{{Machine: 1, Hosts: []int{leaf}, At: 9 * second}}
	})
	s.want(r, nil, figures{"rounds.learned_ms.max": 100})
	if len(r.Notes) != 1 {
		t.Errorf("notes: %q", r.Notes)
	}
}

func TestOnlyACertifiedFailureEndsARivalRound(t *testing.T) {
	for certified, want := range map[bool]string{true: "rounds.failed", false: "rounds.unresolved"} {
		s := newStory(t, smallMesh)
		s.onRound(3, func(r *told) {
			rival := history.Motion{ID: r.MotionID(), Opener: s.plan.Authorities[0].Hosts[1]}
			s.recorder.Heard(r.tally.Slot, rival, r.voters[0], r.opens+10*milli)
			r.tally.Verdict.State, r.voters = history.Failed, r.voters[1:]
			if !certified {
				r.learners = r.learners[:1] // The proposer, on the opener's host.
			}
		})
		if r := s.judge(); r.Figures[want] != 1 {
			t.Errorf("want one in %s, got %v", want, r.Figures)
		}
	}
}
