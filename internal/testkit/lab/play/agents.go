package play

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// apiTime is how long an agent's call takes to reach its host.
const apiTime = time.Millisecond

type proposer struct {
	agent int
	*voting.Standby
	// waiting holds the proposal for each slot, until its host has answered it.
	waiting map[uint64]*intake.Proposal
}

func (p *play) newProposer(agent int) proposer {
	first := p.slotOf(plan.Round{Authority: p.plan.Agents[agent].Authority})
	return proposer{agent, voting.NewStandby(p.plan, agent, first), map[uint64]*intake.Proposal{}}
}

func (p *play) slotOf(r plan.Round) uint64 {
	return uint64(sim.Epoch.Add(p.zero+p.plan.Opens(r)).UnixNano() / int64(p.plan.Scenario.Voting.Period))
}

func (p *play) scheduleRounds() {
	for _, m := range p.members {
		for _, who := range m.proposers {
			authority := p.plan.Agents[who.agent].Authority
			for number := range p.plan.RoundCount(authority) {
				r := plan.Round{Authority: authority, Number: number}
				p.at(p.plan.Opens(r)+apiTime, func() {
					if who.Proposes(m.slotOf(r)) {
						m.ask(who, r)
					}
				})
				p.at(p.plan.Opens(r)+voting.Review(p.plan), func() { m.review(who, r) })
				p.at(p.plan.Opens(r)+voting.LastLook(p.plan), func() { m.inspect(who, r) })
			}
		}
	}
}

func (m *member) review(who proposer, r plan.Round) {
	m.main.Do(func(n *node.Node) { // A busy host answers later.
		_, held := n.Rounds.History.Log(manifest.AuthorityID(r.Authority)).Held(m.slotOf(r))
		ahead := who.ProposesAhead(m.slotOf(r), func() bool { return !held })
		r.Number += ahead
		if ahead > 0 && r.Number < m.plan.RoundCount(r.Authority) {
			m.mesh.After(0, func() { m.ask(who, r) })
		}
	})
}

func (m *member) inspect(who proposer, r plan.Round) {
	m.main.Do(func(n *node.Node) {
		result, _ := n.Rounds.History.Log(manifest.AuthorityID(r.Authority)).Held(m.slotOf(r))
		spoiled := who.Inspect(r, m.slotOf(r), func() string { return result.Reason })
		if ahead := who.waiting[m.slotOf(r)+uint64(m.plan.SlotsInFlight())]; spoiled && ahead != nil {
			ahead.Cancel()
			ahead.Done(round.Opened{}, context.Canceled)
		}
	})
}

func (m *member) ask(who proposer, r plan.Round) {
	entry := 0
	m.recorder.Update(func(record *history.Record) {
		entry, record.Proposals = len(record.Proposals), append(record.Proposals, history.Proposal{Round: r, Slot: m.slotOf(r), Host: m.host, At: m.now()})
	})
	m.propose(who, r, func(change func(*history.Proposal)) {
		m.recorder.Update(func(record *history.Record) { change(&record.Proposals[entry]) })
	})
}

// propose asks for a round in its own slot, as a real proposer does.
func (m *member) propose(who proposer, r plan.Round, note func(func(*history.Proposal))) {
	m.main.Do(func(n *node.Node) {
		left := m.plan.Opens(r) + voting.WaitLimit(m.plan) - m.now()
		if left < 0 {
			return
		}
		options, ordered := m.plan.MotionOptions()
		motion := who.MotionFor(r)
		note(func(p *history.Proposal) { p.Repeats = motion != r })
		p := &intake.Proposal{Agent: manifest.AgentID(who.agent), Until: n.Env.Now() + left}
		p.Authority, p.Slot = manifest.AuthorityID(r.Authority), m.slotOf(r)
		p.Question = tally.Question{ID: tally.Dated(motion.MotionID(), m.slotOf(motion)), Payload: []byte(plan.MotionBody), Options: options, Ordered: ordered}
		p.Done = func(given round.Opened, err error) {
			delete(who.waiting, p.Slot)
			switch {
			case err != nil && motion != who.MotionFor(r), err == nil && motion != r && given.Motion.Slot.Number < p.Slot:
				m.mesh.After(voting.RepeatEvery, func() { m.propose(who, r, note) })
			case err == nil:
				who.Opened(p.Slot)
				opened := voting.Sighting{Kind: scenario.OnOpened, Slot: history.SlotID{Authority: r.Authority, Number: p.Slot}, Host: m.host}
				m.mesh.After(apiTime, func() { m.saw(opened) })
			default:
				note(func(p *history.Proposal) { p.Error, p.Overloaded = err.Error(), voting.Overloaded(err) })
			}
		}
		who.waiting[p.Slot] = p
		n.Proposals.Add(p)
	})
}

// attach has the host's agents follow a new incarnation.
func (m *member) attach(n *node.Node) {
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			m.vote(n, int(agent), open.Motion)
		}
	})
	n.Rounds.Results.Watch(m.learn)
	n.Presence.Alarmed.Watch(func(twin *presence.Twin) {
		m.recorder.Update(func(r *history.Record) {
			r.Twins = append(r.Twins, history.Sighting{Host: m.host, Subject: int(twin.Host), At: m.now()})
		})
	})
	n.Quarantine.Added.Watch(func(held *quarantine.Record) {
		culprit := int(held.Finding.Host)
		m.recorder.Proved(m.host, culprit, proof.Name(held.Proof.Kind), proofOf(culprit), m.now())
		for _, who := range m.proposers {
			who.Proved(culprit)
		}
		m.saw(voting.Sighting{Kind: scenario.OnProof, Host: culprit})
	})
}

func (m *member) vote(n *node.Node, agent int, motion *tally.Motion) {
	slot := history.SlotID{Authority: int(motion.Slot.Authority), Number: motion.Slot.Number}
	m.recorder.Heard(slot, motionOf(motion), agent, m.now())
	r, _ := m.plan.RoundOf(slot.Authority, motion.ID)
	if m.votes[r] == nil {
		m.votes[r] = m.plan.Votes(r)
	}
	vote := m.votes[r][agent-m.plan.Authorities[slot.Authority].Voters[0]]
	if vote.Choice == plan.Silent {
		return
	}
	n.Env.After(vote.Think+apiTime, func() {
		m.recorder.Voted(slot, agent, vote.Choice, m.now())
		cast := n.Rounds.Vote
		if vote.Choice.IsAmount() {
			cast = n.Rounds.VoteAmount
		}
		if verdict, _ := cast(manifest.AgentID(agent), motion.Slot.Authority, slot.Number, optionOf(motion, vote.Choice)); verdict == round.Counted {
			m.recorder.Counted(slot, agent)
		}
	})
}

func (m *member) learn(result round.Result) {
	slot, verdict := history.SlotID{Authority: int(result.Authority), Number: result.Slot}, verdictOf(&result)
	if verdict.State == 0 {
		return
	}
	for _, agent := range m.voters {
		if m.plan.Agents[agent].Authority == slot.Authority {
			m.recorder.Learned(slot, verdict, result.Reason, m.evidence.of(slot, verdict, &result), agent, m.now())
		}
	}
	for _, who := range m.proposers {
		if m.plan.Agents[who.agent].Authority == slot.Authority {
			m.recorder.Learned(slot, verdict, result.Reason, m.evidence.of(slot, verdict, &result), who.agent, m.now())
			who.Learned(slot.Number, verdict)
		}
	}
	if verdict.State == history.Saved {
		m.saw(voting.Sighting{Kind: scenario.OnSaved, Slot: slot, Host: verdict.Motion.Opener})
	}
}
