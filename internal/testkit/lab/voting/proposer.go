package voting

import (
	"context"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// proposer is the agent on one of an authority's hosts.
type proposer struct {
	*Load
	id, host, authority int
	agent               *client.Agent
	standby             *Standby
}

func newProposer(l *Load, id int, agent *client.Agent) *proposer {
	who := l.Plan.Agents[id]
	p := &proposer{Load: l, id: id, host: who.Host, authority: who.Authority, agent: agent}
	p.standby = NewStandby(l.Plan, id, p.slotOf(0))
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
			p.standby.Learned(result.GetSlot(), VerdictOf(p.Plan, result))
		}
		for _, alarm := range events.GetAlarms() {
			if alarm.GetKind() == qmeshv1.Alarm_KIND_PROOF {
				p.standby.Proved(hostNamed(p.Plan, alarm.GetHost()))
			}
		}
	})
}

func (p *proposer) propose(ctx context.Context) {
	for number := 0; number < p.Plan.RoundCount(p.authority) && p.Time.Reach(ctx, p.opens(number)); number++ {
		if p.standby.Proposes(p.slotOf(number)) {
			p.try(ctx, plan.Round{Authority: p.authority, Number: number})
		}
	}
}

// try gives up within the slot, so that the next round is never held up.
func (p *proposer) try(ctx context.Context, round plan.Round) {
	ctx, cancel := context.WithDeadline(ctx, p.Time.Wall(p.opens(round.Number)+Patience(p.Plan)))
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
