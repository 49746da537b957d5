package gateway

import (
	"errors"
	"slices"
	"strings"
	"time"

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
	names := []string{g.state.Agent}
	if f := o.feeder.of; f != nil { // A standby must know of its closer's order too.
		names = f.table.Gateways(o.feeder.at)
	}
	named := func(agent string) bool { return agent != "" && given.Question == closePrefix+agent+"/"+o.name }
	if o.Level || o.lower == nil || !slices.ContainsFunc(names, named) {
		return nil
	}
	return &switchgear.Task{Order: &given.Order, Kind: switchgear.Close, Refused: !given.ByHand || given.Stranger}
}

// voteOnClose agrees unless the gateway's own reading asks for a shed.
func (g *Gateway) voteOnClose() (string, error) {
	for _, q := range g.questions {
		if q.propose == nil || q.restoring() {
			continue
		}
		if _, err := q.point.read(); err != nil {
			return "", err
		}
		if q.asked() != "" {
			return "hold", nil
		}
	}
	return "close", nil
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
