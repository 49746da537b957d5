package check

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	second = time.Second
	milli  = time.Millisecond
	// smallMesh has one authority, with a voter on each of 30 hosts.
	smallMesh = `
warmup = "2s"
duration = "20s"
mesh.topology = "../topologies/grid30.csv"
voting = {authorities = 1, agents_per_authority = 30, yes_share = [0.9, 0.9]}
`
	lightTraffic = "traffic = {logged_per_host = 20, expiry = \"6s\"}\n"
)

// story writes the record of a mesh that keeps every promise, for a test to doctor.
// It is also the verifier of its own evidence, which is an index into outcomes, or a culprit's number.
type story struct {
	testing.TB
	plan     *plan.Plan
	recorder *history.Recorder
	outcomes []Outcome
	// doctor may change each round before it is recorded.
	doctor func(*told)
	// lastKill makes survivors produce every tally of the first authority.
	lastKill history.LastKill
}

// told is how a round goes.
type told struct {
	plan.Round
	opens history.Time
	// tally counts the ballots; its verdict is worked out from them unless the doctor has set one.
	tally Outcome
	// voters hear and vote, and learners get the outcome after took.
	voters, learners []int
	took             time.Duration
}

func newStory(t testing.TB, text string, sets ...string) *story {
	t.Helper()
	s, err := scenario.Parse("../../../../scenarios/story.toml", []byte(text), sets)
	if err != nil {
		t.Fatal(err)
	}
	p := plan.New(s)
	machine := history.Machine{Count: 1, Cores: 2, Hosts: p.Graph.BFS(0).Order}
	return &story{TB: t, plan: p, recorder: history.NewRecorder(p, machine), doctor: func(*told) {}}
}

func event(at, do, rest string) string {
	return fmt.Sprintf("[[event]]\nat = %q\ndo = %q\n%s\n", at, do, rest)
}

func (s *story) Outcome(evidence []byte) (Outcome, error) {
	i, err := strconv.Atoi(string(evidence))
	if err != nil {
		return Outcome{}, errors.New("bad signature")
	}
	return s.outcomes[i], nil
}

func (s *story) Proof(evidence []byte) (int, error) { return strconv.Atoi(string(evidence)) }

func (s *story) sign(o Outcome) []byte {
	s.outcomes = append(s.outcomes, o)
	return []byte(strconv.Itoa(len(s.outcomes) - 1))
}

func (s *story) home() int { return s.plan.Authorities[0].Hosts[0] }

func (s *story) host(name string) int {
	host, _ := s.plan.HostNamed(name)
	return host
}

// onRound doctors the round with this number, which opens at 2*number-2 s.
func (s *story) onRound(number int, change func(*told)) {
	earlier := s.doctor
	s.doctor = func(r *told) {
		earlier(r)
		if r.Number == number {
			change(r)
		}
	}
}

// befall makes the scenario's events happen on time.
func (s *story) befall() {
	var acting []int
	for _, authority := range s.plan.Authorities {
		acting = append(acting, authority.Hosts[0])
	}
	picker := s.plan.NewPicker(s.plan.Graph.Neighbours)
	for i, e := range s.plan.Scenario.Events {
		effect := history.Effect{Event: i, Targets: picker.Pick(i, acting), From: e.At, Until: history.Never}
		if e.For > 0 {
			effect.Until = e.At + e.For
			picker.Undone(i)
		}
		s.recorder.Update(func(r *history.Record) { r.Effects = append(r.Effects, effect) })
	}
}

func (s *story) playRounds() {
	for a, authority := range s.plan.Authorities {
		for number := range s.plan.RoundCount(a) {
			round := plan.Round{Authority: a, Number: number}
			r := &told{Round: round, opens: s.plan.Opens(round), voters: authority.Voters, took: 100 * milli}
			r.learners = slices.Concat(authority.Proposers[:1], authority.Voters)
			r.tally = Outcome{
				Slot: history.SlotID{Authority: a, Number: uint64(1000 + number)}, Ballots: map[int]plan.Choice{}, Electorate: authority.Voters,
				Verdict: history.Verdict{Motion: history.Motion{ID: round.MotionID(), Opener: authority.Hosts[0]}},
			}
			planned := s.plan.Votes(round)
			for i, agent := range authority.Voters {
				r.tally.Ballots[agent] = planned[i].Choice
			}
			s.doctor(r)
			s.play(r, planned)
		}
	}
}

func (s *story) play(r *told, planned []plan.Vote) {
	id, verdict := r.tally.Slot, &r.tally.Verdict
	for _, agent := range r.voters {
		vote := planned[agent-s.plan.Authorities[r.Authority].Voters[0]]
		s.recorder.Heard(id, verdict.Motion, agent, r.opens+10*milli)
		s.recorder.Voted(id, agent, vote.Choice, r.opens+10*milli+vote.Think)
		s.recorder.Counted(id, agent)
	}
	if verdict.State == 0 {
		verdict.State = history.Saved
		for _, choice := range r.tally.Ballots {
			if choice != plan.Silent {
				verdict.Votes[choice]++
			}
		}
		for option, count := range verdict.Votes {
			if count > len(r.tally.Electorate)/2 {
				verdict.Winner = plan.Options[option]
			}
		}
		verdict.Inconclusive = verdict.Winner == "" && 2*min(verdict.Votes[0], verdict.Votes[1]) < len(r.tally.Electorate)
	}
	evidence := s.sign(r.tally)
	for _, agent := range r.learners {
		s.recorder.Learned(id, *verdict, "", evidence, agent, r.opens+r.took)
	}
	if id.Authority == 0 {
		s.lastKill.Copies = append(s.lastKill.Copies, history.Copy{Slot: id, Evidence: history.Evidence{Host: 1, Bytes: evidence}})
	}
}

// playMessages delivers every message after 20 ms, except that handle deals with those of flow 0.
func (s *story) playMessages(handle func(n int, deliver func(payload []byte))) {
	for i, flow := range s.plan.Flows {
		count := s.plan.DueBefore(i, history.Never)
		s.recorder.Told(i, history.Offered, 0, count, 0)
		s.recorder.Told(i, history.Queued, 0, count, 0)
		for n := range count {
			deliver := func(payload []byte) { s.recorder.Received(flow.From, flow.To, payload, s.plan.Due(i, n)+20*milli) }
			if i == 0 && handle != nil {
				handle(n, deliver)
			} else {
				deliver(s.plan.AppendPayload(nil, i, n))
			}
		}
	}
}

// prove gives every other host a proof against the culprit, at the time that when returns, unless that is Never.
func (s *story) prove(culprit int, when func(host int) history.Time) {
	for host := range s.plan.Hosts {
		if at := when(host); host != culprit && at != history.Never {
			s.recorder.Proved(host, culprit, "conflicting-ballots", []byte(strconv.Itoa(culprit)), at)
		}
	}
}

func always(at history.Time) func(int) history.Time { return func(int) history.Time { return at } }

// judge plays the events and the rounds, lets the test change the finished record, and judges it.
func (s *story) judge(changes ...func(*history.Record)) *Result {
	s.befall()
	s.playRounds()
	record := s.recorder.Finish(s.plan.Scenario.Duration + 10*second)
	record.LastKill = &s.lastKill
	for _, change := range changes {
		change(record)
	}
	return Run(s.plan, record, s)
}

// want checks that exactly these promises were broken, and that the figures have these values.
func (s *story) want(r *Result, broken []string, figures map[string]float64) {
	s.Helper()
	var got []string
	for _, v := range r.Violations {
		got = append(got, v.Promise)
	}
	if !slices.Equal(slices.Compact(got), broken) {
		s.Errorf("want %v broken, got %+v", broken, r.Violations)
	}
	for key, want := range figures {
		if value, ok := r.Figures[key]; !ok || value < want-1e-6 || value > want+1e-6 {
			s.Errorf("%s is %v (measured: %v), want %v", key, value, ok, want)
		}
	}
	for key := range r.Figures {
		if !slices.Contains(scenario.Figures, key) {
			s.Errorf("no [expect] line may name %s", key)
		}
	}
}

type figures = map[string]float64
