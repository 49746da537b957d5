package voting

import (
	"context"
	"sync"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// proposer is the agent on one of an authority's hosts. It decides whether to
// propose from what its own host tells it, as it would have to in the field.
type proposer struct {
	*Load
	id, host, authority int
	agent               *client.Agent

	mu        sync.Mutex
	lastSaved uint64
	acting    int          // the opener of lastSaved
	proved    map[int]bool // hosts with a proof against them
}

func newProposer(l *Load, id int, agent *client.Agent) *proposer {
	who := l.Plan.Agents[id]
	p := &proposer{Load: l, id: id, host: who.Host, authority: who.Authority, agent: agent, proved: map[int]bool{}}
	p.acting, p.lastSaved = l.Plan.Authorities[who.Authority].Hosts[0], p.slotOf(0)-1
	return p
}

func (p *proposer) opens(number int) history.Time {
	return p.Plan.Opens(plan.Round{Authority: p.authority, Number: number})
}

// slotOf relies on an authority's phase being less than a period.
func (p *proposer) slotOf(number int) uint64 {
	return uint64(p.Time.Wall(p.opens(number)).UnixNano() / int64(p.Plan.Scenario.Voting.Period))
}

func (p *proposer) follow(ctx context.Context) {
	interest := &client.Interest{Results: true, Evidence: true, Alarms: true}
	p.Load.follow(ctx, p.id, p.agent, interest, func(events *client.Events, now history.Time) {
		for _, result := range events.GetResults() {
			p.learn(p.id, result, now)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, result := range events.GetResults() {
			if result.GetSlot() > p.lastSaved && p.satisfies(result) {
				p.lastSaved, p.acting = result.GetSlot(), hostNamed(p.Plan, result.GetMotion().GetOpener())
			}
		}
		for _, alarm := range events.GetAlarms() {
			if alarm.GetKind() == qmeshv1.Alarm_KIND_PROOF {
				p.proved[hostNamed(p.Plan, alarm.GetHost())] = true
			}
		}
	})
}

// satisfies reports whether a result is the tally that the schedule wanted of its slot. Another motion's
// is not, and nor is one without the winner that the agents' votes give, since its opener may be a censor.
func (p *proposer) satisfies(result *client.Result) bool {
	round, scheduled := p.Plan.RoundOf(p.authority, motionOf(p.Plan, result.GetMotion()).ID)
	if result.GetState() != client.Saved || !scheduled {
		return false
	}
	votes, counts := p.Plan.Votes(round), map[plan.Choice]int{}
	for _, vote := range votes {
		counts[vote.Choice]++
	}
	return result.GetWinner() != "" || 2*max(counts[plan.Yes], counts[plan.No]) <= len(votes)
}

// mayPropose holds for the acting host, and for a standby once the acting host
// is quarantined or the last slot whose deadline has passed gave no tally that satisfies it.
func (p *proposer) mayPropose(slot uint64) bool {
	voting := p.Plan.Scenario.Voting
	slotsInFlight := uint64((voting.Deadline + voting.Period - 1) / voting.Period)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.acting == p.host || p.proved[p.acting] || p.lastSaved+slotsInFlight < slot
}

func (p *proposer) propose(ctx context.Context) {
	for number := 0; number < p.Plan.RoundCount(p.authority) && p.Time.Reach(ctx, p.opens(number)); number++ {
		if p.mayPropose(p.slotOf(number)) {
			p.try(ctx, plan.Round{Authority: p.authority, Number: number})
		}
	}
}

// try gives up within the slot, so that the next round is never held up.
func (p *proposer) try(ctx context.Context, round plan.Round) {
	ctx, cancel := context.WithDeadline(ctx, p.Time.Wall(p.opens(round.Number)+p.Plan.Scenario.Voting.Period*3/4))
	defer cancel()
	attempt := history.Proposal{Round: round, Slot: p.slotOf(round.Number), Host: p.host, At: p.Time.Now()}
	opening, err := p.agent.Propose(ctx, &client.Proposal{
		Authority: p.Plan.Authorities[p.authority].Name,
		Slot:      p.slotOf(round.Number),
		Id:        round.MotionID(),
		Body:      []byte(plan.MotionBody),
		Options:   plan.Options,
	})
	if err != nil {
		attempt.Error = err.Error()
	} else {
		slot := history.SlotID{Authority: p.authority, Number: opening.GetSlot()}
		p.Saw(Sighting{Kind: scenario.OnOpened, At: p.Time.Now(), Slot: slot, Host: p.host})
	}
	p.Recorder.Update(func(r *history.Record) { r.Proposals = append(r.Proposals, attempt) })
}
