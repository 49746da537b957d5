package gateway

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Every gateway knows the question "close AGENT/BREAKER", by which an operator closes one breaker that has no permit.
const (
	closePrefix   = "close "
	closeValidFor = 5 * time.Minute
)

var errNoOperator = errors.New("only an operator may order that by hand, and the proposer is none. See mesh.operators")

// questionFor returns the question that a motion's body stands for, or nil.
func (g *Gateway) questionFor(body string) *question {
	if q := g.questions[body]; q != nil || !strings.HasPrefix(body, closePrefix) || !strings.Contains(body, "/") {
		return q
	}
	return &question{name: body, subject: body, options: []string{"close", "hold"}, otherwise: "hold", validFor: closeValidFor, namesBreaker: true}
}

// closeTask returns the part of such an order in an output, or nil. It needs the gateway's lock.
func (g *Gateway) closeTask(o *output, given *order) *switchgear.Task {
	names := []string{g.state.Agent, g.mesh.Closer} // A standby must know of its closer's order too.
	if f := o.feeder.of; f != nil {
		names = f.table.Gateways(o.feeder.at)
	}
	named := func(agent string) bool { return agent != "" && given.Question == closePrefix+agent+"/"+o.name }
	if o.Level || o.lower == nil || !slices.ContainsFunc(names, named) {
		return nil
	}
	return g.closeByName(o, given)
}

func (g *Gateway) closeByName(o *output, given *order) *switchgear.Task {
	subject := g.questions[o.subject]
	return &switchgear.Task{Order: &given.Order, Kind: switchgear.Close, Named: true, Reserve: subject != nil && subject.closesAsReserve(o), Refused: !given.ByHand || given.Stranger}
}

// voteOnClose agrees unless the gateway's own reading asks for a shed. If the file does not show which question sheds, any that gateways put may.
func (g *Gateway) voteOnClose(agree, hold string) (string, error) {
	metered := g.sagQuestions("")
	if len(metered) == 0 {
		metered = slices.DeleteFunc(slices.Collect(maps.Values(g.questions)), func(q *question) bool { return q.propose == nil || q.restoring() || q.local })
	}
	return unlessSag(metered, agree, hold)
}

// noteProposer marks an order with who gave it.
func (g *Gateway) noteProposer(given *order, outcome *verify.Outcome) {
	if automatic(given.ID) {
		given.Stranger = !g.questionFor(given.Question).mayPropose(given.Winner)
		return
	}
	maybe, surely := g.fromOperator(outcome)
	given.ByHand, given.Stranger = maybe, !surely
}

// refuseForeignCloses holds a dispatcher to its authority and groups in its orders by hand too. It needs the gateway's lock.
func (g *Gateway) refuseForeignCloses(o *output) {
	if o.feeder.of == nil {
		return
	}
	table := o.feeder.of.table
	for _, t := range o.Tasks {
		closes := t.Kind == switchgear.Close || t.Kind == switchgear.Restore
		if unsent := t.Stage == switchgear.Due || t.Stage == switchgear.Barred; closes && unsent && t.InPerson() && !t.Refused {
			grant, err := table.Grant(t.Proposer)
			its := g.feeders[t.Authority]
			t.Refused = (err == nil && !step.Among(grant.Groups, table.Feeder(o.feeder.at).Group)) || (err != nil && its.dispatches(t.Proposer))
		}
	}
}

// fromOperator reports whether a motion may have come from an operator, and whether it must have. It goes by the opener's
// signed word, and not by the id, which any proposer can choose. A motion of an earlier release may name only the host.
func (g *Gateway) fromOperator(o *verify.Outcome) (maybe, surely bool) {
	agents := g.sourceOf(o.Authority).Proposers(o)
	isOperator := func(p verify.Proposer) bool {
		return slices.Contains(g.mesh.Operators, p.Name) || (g.mesh.Operators == nil && !p.Votes)
	}
	maybe = slices.ContainsFunc(agents, isOperator)
	return maybe, maybe && (o.Proposer != "" || !slices.ContainsFunc(agents, func(p verify.Proposer) bool { return !isOperator(p) }))
}
