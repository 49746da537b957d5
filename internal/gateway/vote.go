package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

// vote answers every motion, since a host waits for all its agents.
func (g *Gateway) vote(ctx context.Context) {
	for alive := true; alive; alive = field.Sleep(ctx, refusedPause) {
		attached := false
		for events, err := range g.agent.Follow(ctx, &client.Interest{Motions: true}) {
			g.complain(ctx, "the host shows no motions", err)
			if err == nil && !attached {
				attached = true
				who, _ := g.agent.Describe(ctx) // The health points ask again.
				g.noteAgent(who.GetAgent())
				g.log.Info("ready")
			}
			for _, m := range events.GetMotions() {
				g.complain(ctx, "the vote may not have been cast", g.answer(ctx, m))
			}
		}
	}
}

func (g *Gateway) answer(ctx context.Context, m *client.Motion) error {
	option, why := g.choose(m)
	if why != nil {
		g.log.Info("abstaining", "slot", m.GetSlot(), "id", m.GetId(), "proposer", m.GetProposer(), "why", why)
		_, err := g.agent.Abstain(ctx, m)
		return err
	}
	vote := g.agent.Vote
	if m.GetOrdered() { // choose has seen that the question is an amount with these steps.
		vote = g.agent.VoteStep
	}
	reply, err := vote(ctx, m, option)
	if err == nil {
		g.log.Info("voted", "slot", m.GetSlot(), "id", m.GetId(), "proposer", m.GetProposer(), "option", option, "status", reply.GetStatus())
	}
	return err
}

// choose returns the gateway's vote, or why it abstains.
func (g *Gateway) choose(m *client.Motion) (string, error) {
	if step.Is(m.GetBody()) {
		return g.chooseOnStep(m)
	}
	if step.IsDirective(m.GetBody()) {
		return g.chooseOnDirective(m)
	}
	q := g.questionFor(string(m.GetBody()))
	switch validFor := m.GetExpires().AsTime().Sub(m.GetDeadline().AsTime()); {
	case q == nil || (q.point == nil && !q.namesBreaker) || !slices.Contains(g.authorities, m.GetAuthority()):
		return "", fmt.Errorf("no point answers the question %.80q of %q", m.GetBody(), m.GetAuthority())
	case !q.asks(m.GetOptions(), m.GetOrdered()):
		return "", errors.New("the motion's options are not the question's")
	case validFor > q.validFor:
		return "", fmt.Errorf("the motion asks for %v in force, and valid_for is %v", validFor, q.validFor)
	case q.namesBreaker && !g.byOperator(m):
		return "", errNoOperator
	case q.namesBreaker && g.standsDownIn(m.GetAuthority()):
		return q.otherwise, nil
	case q.namesBreaker:
		return g.voteOnClose("close", q.otherwise)
	}
	value, err := q.point.read()
	if err != nil {
		return "", err
	}
	option, err := q.vote(value)
	switch {
	case err != nil || option == q.otherwise:
	case !q.isFor(m.GetId(), option), automatic(m.GetId()) && !q.mayPropose(option):
		return q.otherwise, nil
	case !q.takesBack(option) || g.byOperator(m):
	case !automatic(m.GetId()):
		return "", errNoOperator
	case !g.wouldPropose(q):
		return q.otherwise, nil
	}
	if err == nil && (q.restoring() || (q.takesBack(option) && !q.reserve)) {
		if g.standsDownIn(m.GetAuthority()) {
			return q.otherwise, nil
		}
		return unlessSag(g.sagQuestions(q.subject), option, q.otherwise)
	}
	return option, err
}

// unlessSag returns a vote to put load back only if the gateway's own meters show no sag. One that has no meter relies on that.
func unlessSag(metered []*question, agree, hold string) (string, error) {
	sag, unread := readSag(metered)
	if sag {
		return hold, nil
	}
	return agree, unread
}

func (g *Gateway) byOperator(m *client.Motion) bool {
	if automatic(m.GetId()) {
		return false
	}
	_, surely := g.fromOperator(&verify.Outcome{Authority: m.GetAuthority(), Opener: m.GetOpener(), Proposer: m.GetProposer(), Opened: m.GetOpened().AsTime()})
	return surely
}

// wouldPropose reports whether the gateway's own table asks for a question too. Meters do not all see a change at once, so half of the time suffices.
func (g *Gateway) wouldPropose(q *question) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return q.propose != nil && !q.holdsSince.IsZero() && time.Since(q.holdsSince) >= q.propose.For.Or(defaultFor)/2
}
