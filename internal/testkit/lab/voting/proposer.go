package voting

import (
	"context"
	"strings"
	"sync"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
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
	// calls holds the context.CancelFunc of each slot's proposal, while the host has not answered it.
	calls sync.Map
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
	rounds := p.Plan.RoundCount(p.authority)
	start := func(number int) {
		p.agents.Go(func() { p.try(ctx, plan.Round{Authority: p.authority, Number: number}) })
	}
	for number := 0; number < rounds && p.Time.Reach(ctx, p.opens(number)); number++ {
		slot := p.slotOf(number)
		if p.standby.Proposes(slot) {
			start(number)
		}
		p.agents.Go(func() { p.inspect(ctx, plan.Round{Authority: p.authority, Number: number}) })
		if !p.Time.Reach(ctx, p.opens(number)+Review(p.Plan)) {
			return
		}
		ahead := p.standby.ProposesAhead(slot, func() bool { return p.unopened(ctx, slot) })
		if ahead > 0 && number+ahead < rounds {
			start(number + ahead)
		}
	}
}

// inspect takes back what was proposed ahead for the slot that a spoiled round needs.
func (p *proposer) inspect(ctx context.Context, round plan.Round) {
	slot := p.slotOf(round.Number)
	if p.Time.Reach(ctx, p.opens(round.Number)+LastLook(p.Plan)) && p.standby.Inspect(round, slot, func() string { return p.result(ctx, slot).GetReason() }) {
		if cancel, waits := p.calls.Load(p.slotOf(round.Number + p.Plan.SlotsInFlight())); waits {
			cancel.(context.CancelFunc)()
		}
	}
}

func (p *proposer) unopened(ctx context.Context, slot uint64) bool {
	result := p.result(ctx, slot)
	return result != nil && result.GetMotion() == nil
}

// result returns what the host says of a slot, or nil if it does not answer soon.
func (p *proposer) result(ctx context.Context, slot uint64) *client.Result {
	ctx, cancel := context.WithTimeout(ctx, p.Plan.Scenario.Voting.Period/10)
	defer cancel()
	result, err := p.agent.Result(ctx, p.Plan.Authorities[p.authority].Name, slot)
	if err != nil {
		return nil
	}
	return result
}

// Overloaded reports whether a proposal was refused as more than the mesh can afford. The API carries that only in words.
func Overloaded(err error) bool { return strings.Contains(err.Error(), "short of processor time") }

// try gives up within the round's slot.
func (p *proposer) try(ctx context.Context, round plan.Round) {
	ctx, cancel := context.WithDeadline(ctx, p.Time.Wall(p.opens(round.Number)+WaitLimit(p.Plan)))
	defer cancel()
	attempt := history.Proposal{Round: round, Slot: p.slotOf(round.Number), Host: p.host, At: p.Time.Now()}
	motion := p.standby.MotionFor(round)
	opening, err := p.put(ctx, motion, attempt.Slot)
	for (err != nil && motion != p.standby.MotionFor(round)) || (err == nil && motion != round && opening.GetSlot() < attempt.Slot) {
		p.Time.Reach(ctx, p.Time.Now()+RepeatEvery)
		motion = p.standby.MotionFor(round)
		opening, err = p.put(ctx, motion, attempt.Slot)
	}
	attempt.Repeats = motion != round
	if err != nil {
		attempt.Error, attempt.Overloaded = err.Error(), Overloaded(err)
	} else {
		slot := history.SlotID{Authority: p.authority, Number: opening.GetSlot()}
		p.standby.Opened(slot.Number)
		p.Saw(Sighting{Kind: scenario.OnOpened, At: p.Time.Now(), Slot: slot, Host: p.host})
	}
	p.Recorder.Update(func(r *history.Record) { r.Proposals = append(r.Proposals, attempt) })
}

func (p *proposer) put(ctx context.Context, motion plan.Round, slot uint64) (*qmeshv1.ProposeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.calls.Store(slot, cancel)
	defer p.calls.Delete(slot)
	options, ordered := p.Plan.MotionOptions()
	return p.agent.Propose(ctx, &client.Proposal{
		Authority: p.Plan.Authorities[p.authority].Name,
		Slot:      slot,
		Id:        tally.Dated(motion.MotionID(), p.slotOf(motion.Number)),
		Body:      []byte(plan.MotionBody),
		Options:   options,
		Ordered:   ordered,
	})
}
