// Package voting is the lab's voting load: proposers, voters, and one agent on
// each host that follows its alarms. All use the public client, open loop, and
// record what they send and get.
package voting

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/timeline"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Sighting is the first time that an agent on this machine saw a round open, a
// round saved, or a proof against a host.
type Sighting struct {
	// Kind is scenario.OnOpened, OnSaved or OnProof.
	Kind string
	At   history.Time
	Slot history.SlotID
	// Host is the round's opener or the proof's culprit.
	Host int
}

// Config is what the load needs. Its functions may be called concurrently.
type Config struct {
	Plan     *plan.Plan
	Time     *timeline.Timeline
	Recorder *history.Recorder
	// Agent returns a client for one of the plan's agents, or nil if its host is on another machine.
	Agent func(agent int) *client.Agent
	Saw   func(Sighting)
	// Fail is told when a host refuses an agent for good, which leaves a hole in the record.
	Fail func(error)
}

// Load is the running agents of one machine.
type Load struct {
	Config
	agents      sync.WaitGroup
	authorities []authorityState

	mu       sync.Mutex
	culprits map[[2]string]bool // by name and key
}

// authorityState is what the agents of one authority share, to spare the lab work.
type authorityState struct {
	mu    sync.Mutex
	votes map[int][]plan.Vote // by round number; only the latest few
	saved map[uint64]bool
	// waiting holds the voters that have heard a slot's motion and have no outcome for it.
	waiting map[seat]bool
}

type seat struct {
	slot  uint64
	agent int
}

// Start attaches the agents. They stop when ctx ends.
func Start(ctx context.Context, config Config) *Load {
	l := &Load{Config: config, authorities: make([]authorityState, len(config.Plan.Authorities)), culprits: map[[2]string]bool{}}
	for i := range l.authorities {
		l.authorities[i] = authorityState{votes: map[int][]plan.Vote{}, saved: map[uint64]bool{}, waiting: map[seat]bool{}}
	}
	hasAuditor := make([]bool, len(l.authorities))
	for id, who := range l.Plan.Agents {
		agent := l.Agent(id)
		if agent == nil {
			continue
		}
		switch who.Role {
		case plan.Voter:
			// Evidence for every voter would cost more than the votes. One on each machine is checked.
			v := voter{Load: l, id: id, agent: agent, evidence: !hasAuditor[who.Authority] && !slices.Contains(l.Plan.Authorities[who.Authority].Hosts, who.Host)}
			hasAuditor[who.Authority] = hasAuditor[who.Authority] || v.evidence
			l.agents.Go(func() { v.run(ctx) })
		case plan.Proposer:
			p := newProposer(l, id, agent)
			l.agents.Go(func() { p.follow(ctx) })
			l.agents.Go(func() { p.propose(ctx) })
		case plan.Messenger:
			l.agents.Go(func() { l.watchAlarms(ctx, id, agent) })
		}
	}
	return l
}

// Wait returns once the agents have stopped.
func (l *Load) Wait() { l.agents.Wait() }

// Waiting reports whether a voter on a host that is up has heard a motion and not its outcome.
func (l *Load) Waiting(up func(host int) bool) bool {
	for i := range l.authorities {
		a := &l.authorities[i]
		a.mu.Lock()
		seats := slices.Collect(maps.Keys(a.waiting))
		a.mu.Unlock()
		if slices.ContainsFunc(seats, func(s seat) bool { return up(l.Plan.Agents[s.agent].Host) }) {
			return true
		}
	}
	return false
}

// Saved returns the slots in which an agent here saw the authority save a tally.
func (l *Load) Saved(authority int) []uint64 {
	a := &l.authorities[authority]
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.saved))
}

// follow hands an agent's events to handle, with the time of their arrival.
func (l *Load) follow(ctx context.Context, id int, agent *client.Agent, interest *client.Interest, handle func(*client.Events, history.Time)) {
	for events, err := range agent.Follow(ctx, interest) {
		if err == nil {
			handle(events, l.Time.Now())
		} else if ctx.Err() == nil && !errors.Is(err, client.ErrClosed) {
			who := l.Plan.Agents[id]
			l.Fail(fmt.Errorf("host %s refused agent %s: %w", l.Plan.Hosts[who.Host], who.Name, err))
		}
	}
}

func (l *Load) watchAlarms(ctx context.Context, id int, agent *client.Agent) {
	host := l.Plan.Agents[id].Host
	l.follow(ctx, id, agent, &client.Interest{Alarms: true}, func(events *client.Events, now history.Time) {
		for _, alarm := range events.GetAlarms() {
			subject := hostNamed(l.Plan, alarm.GetHost())
			if alarm.GetKind() == qmeshv1.Alarm_KIND_TWIN {
				l.Recorder.Update(func(r *history.Record) {
					r.Twins = append(r.Twins, history.Sighting{Host: host, Subject: subject, At: now})
				})
				continue
			}
			l.Recorder.Proved(host, subject, alarm.GetOffence(), alarm.GetEvidence(), now)
			if l.firstProof(alarm) {
				l.Saw(Sighting{Kind: scenario.OnProof, At: now, Host: subject})
			}
		}
	})
}

func (l *Load) firstProof(alarm *client.Alarm) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	culprit := [2]string{alarm.GetHost(), alarm.GetKey()}
	first := !l.culprits[culprit]
	l.culprits[culprit] = true
	return first
}

// learn records a result that a voter or proposer got.
func (l *Load) learn(agent int, result *client.Result, now history.Time) {
	slot := history.SlotID{Authority: l.Plan.Agents[agent].Authority, Number: result.GetSlot()}
	verdict := VerdictOf(l.Plan, result)
	if verdict.State == 0 {
		return
	}
	l.Recorder.Learned(slot, verdict, result.GetReason(), result.GetEvidence(), agent, now)
	if verdict.State == history.Overdue {
		return
	}
	a := &l.authorities[slot.Authority]
	a.mu.Lock()
	delete(a.waiting, seat{slot.Number, agent})
	first := verdict.State == history.Saved && !a.saved[slot.Number]
	if first {
		a.saved[slot.Number] = true
	}
	a.mu.Unlock()
	if first {
		l.Saw(Sighting{Kind: scenario.OnSaved, At: now, Slot: slot, Host: verdict.Motion.Opener})
	}
}

var states = map[qmeshv1.State]history.State{client.Saved: history.Saved, client.Failed: history.Failed, client.Overdue: history.Overdue}

// VerdictOf puts a result in the record's terms. Its State is 0 for a slot that is open, empty or unknown.
func VerdictOf(p *plan.Plan, result *client.Result) history.Verdict {
	verdict := history.Verdict{State: states[result.GetState()], Motion: motionOf(p, result.GetMotion())}
	if verdict.State != history.Saved {
		return verdict
	}
	verdict.Winner, verdict.Abstained = result.GetWinner(), int(result.GetAbstained())
	verdict.Inconclusive, verdict.AtLeast = result.GetVerdict() == client.Inconclusive, result.GetAmount().GetAtLeast()
	for option, votes := range result.GetVotes() {
		if option < len(verdict.Votes) {
			verdict.Votes[option] = int(votes)
		}
	}
	return verdict
}

func motionOf(p *plan.Plan, motion *client.Motion) history.Motion {
	return history.Motion{ID: plan.MotionName(motion.GetId(), motion.GetBody(), motion.GetOptions()), Opener: hostNamed(p, motion.GetOpener())}
}

func hostNamed(p *plan.Plan, name string) int {
	if host, ok := p.HostNamed(name); ok {
		return host
	}
	return -1
}
