package voting

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// keptRounds is how many rounds' planned votes an authority's voters keep at hand.
const keptRounds = 8

type voter struct {
	*Load
	id       int
	agent    *client.Agent
	evidence bool
}

func (v voter) run(ctx context.Context) {
	authority := v.Plan.Agents[v.id].Authority
	interest := &client.Interest{Motions: true, Results: true, Evidence: v.evidence}
	v.follow(ctx, v.id, v.agent, interest, func(events *client.Events, now history.Time) {
		for _, motion := range events.GetMotions() {
			slot := history.SlotID{Authority: authority, Number: motion.GetSlot()}
			vote := v.hear(motion)
			if vote.Choice != plan.Silent {
				// Apart from the follower, so that waiting for a reply never delays a result's time.
				v.agents.Go(func() { v.cast(ctx, slot, motion, vote) })
			}
			v.Recorder.Heard(slot, motionOf(v.Plan, motion), v.id, now)
		}
		for _, result := range events.GetResults() {
			v.learn(v.id, result, now)
		}
	})
}

func (v voter) hear(motion *client.Motion) plan.Vote {
	a := &v.authorities[v.Plan.Agents[v.id].Authority]
	a.mu.Lock()
	a.waiting[seat{motion.GetSlot(), v.id}] = true
	a.mu.Unlock()
	return v.planned(motion)
}

// planned returns what the plan has this voter do with a motion.
func (v voter) planned(motion *client.Motion) plan.Vote {
	authority := v.Plan.Agents[v.id].Authority
	round, _ := v.Plan.RoundOf(authority, motion.GetId())
	a := &v.authorities[authority]
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.votes[round.Number] == nil {
		if len(a.votes) >= keptRounds {
			clear(a.votes)
		}
		a.votes[round.Number] = v.Plan.Votes(round)
	}
	return a.votes[round.Number][v.id-v.Plan.Authorities[authority].Voters[0]]
}

func (v voter) cast(ctx context.Context, slot history.SlotID, motion *client.Motion, vote plan.Vote) {
	ctx, cancel := context.WithTimeout(ctx, vote.Think+v.Plan.Scenario.Voting.Deadline)
	defer cancel()
	if vote.Think > 0 {
		select {
		case <-time.After(vote.Think):
		case <-ctx.Done():
			return
		}
	}
	v.Recorder.Voted(slot, v.id, vote.Choice, v.Time.Now())
	if reply, err := v.vote(ctx, motion, vote.Choice); err == nil && reply.GetStatus() == client.Counted {
		v.Recorder.Counted(slot, v.id)
	}
}

// vote casts a choice as what the agent means by it, whatever the motion says.
func (v voter) vote(ctx context.Context, motion *client.Motion, choice plan.Choice) (*client.VoteReply, error) {
	if choice.IsAmount() {
		return v.agent.VoteStep(ctx, motion, choice.Name())
	}
	return v.agent.Vote(ctx, motion, choice.Name())
}

// VoteOtherwise attaches a host's voters to its second face, where each votes
// against its plan until ctx ends. The host is compromised, so nothing is recorded.
func (l *Load) VoteOtherwise(ctx context.Context, host int, agent func(id int) *client.Agent) {
	for id, who := range l.Plan.Agents {
		if who.Host != host || who.Role != plan.Voter {
			continue
		}
		v := voter{Load: l, id: id, agent: agent(id)}
		l.agents.Go(func() {
			for motion, err := range v.agent.Motions(ctx) {
				if err != nil {
					return
				}
				_, _ = v.vote(ctx, motion, v.planned(motion).Choice.Contrary()) // An intruder has nobody to complain to.
			}
		})
	}
}
