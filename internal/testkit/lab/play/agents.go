package play

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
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
			}
		}
	}
}

func (m *member) review(who proposer, r plan.Round) {
	ahead := who.ProposesAhead(m.slotOf(r), func() (unopened bool) {
		m.main.Do(func(n *node.Node) {
			_, held := n.Rounds.History.Log(manifest.AuthorityID(r.Authority)).Held(m.slotOf(r))
			unopened = !held
		})
		return unopened
	})
	r.Number += ahead
	if ahead > 0 && r.Number < m.plan.RoundCount(r.Authority) {
		m.ask(who, r)
	}
}

func (m *member) ask(who proposer, r plan.Round) {
	entry := 0
	m.recorder.Update(func(record *history.Record) {
		entry, record.Proposals = len(record.Proposals), append(record.Proposals, history.Proposal{Round: r, Slot: m.slotOf(r), Host: m.host, At: m.now()})
	})
	m.propose(who, r, false, func(err error) {
		m.recorder.Update(func(record *history.Record) {
			record.Proposals[entry].Error, record.Proposals[entry].Overloaded = err.Error(), voting.Overloaded(err)
		})
	})
}

// propose tries to open a round in its own slot, as the API does for a real proposer.
func (m *member) propose(who proposer, r plan.Round, waited bool, refused func(error)) {
	m.main.Do(func(n *node.Node) {
		id := manifest.AuthorityID(r.Authority)
		if m.now() > m.plan.Opens(r)+voting.WaitLimit(m.plan) || n.Env.Manifest().Authorities[id].SlotAt(n.Env.Wall()) > m.slotOf(r) {
			return
		}
		options, ordered := m.plan.MotionOptions()
		_, err := n.Rounds.ProposeIn(id, m.slotOf(r), tally.Question{ID: tally.Dated(r.MotionID(), m.slotOf(r)), Payload: []byte(plan.MotionBody), Options: options, Ordered: ordered})
		if err == nil {
			who.Opened(m.slotOf(r))
			opened := voting.Sighting{Kind: scenario.OnOpened, Slot: history.SlotID{Authority: r.Authority, Number: m.slotOf(r)}, Host: m.host}
			m.mesh.After(apiTime, func() { m.saw(opened) })
			return
		}
		busy, isBusy := errors.AsType[*round.BusyError](err)
		if isBusy && m.slotOf(r) >= n.Env.Manifest().Authorities[id].SlotAt(n.Env.Wall().Add(busy.RetryAfter)) {
			m.mesh.After(max(busy.RetryAfter, apiTime), func() { m.propose(who, r, true, refused) })
			return
		}
		if errors.Is(err, round.ErrNotItsTurn) && !waited {
			n.Rounds.ClaimNext(id)
		}
		refused(err)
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
