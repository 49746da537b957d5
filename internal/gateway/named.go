package gateway

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

// A dispatcher opens or closes one breaker of the feeder table by a directive. Its order has the question "directive open" or "directive close".
const namedQuestion = "directive "

// savedDirective is one that switches, and has won its round.
type savedDirective struct {
	*step.Directive
	outcome *verify.Outcome
}

// enterNamed gives the new directives to their breakers, once the gateway knows which are its own. It needs the gateway's lock.
func (g *Gateway) enterNamed() {
	for _, d := range g.newNamed {
		f, at := g.feeders[d.outcome.Authority], d.Feeders[0]
		given := orderOf(d.outcome, namedQuestion+string(d.Do))
		given.ByHand, given.Directive, given.Opposed = true, true, opposed(d.outcome, step.Hold)
		if d.Do == step.Close {
			g.noteClose(given)
		}
		for _, o := range g.outputs {
			if o.feeder.of == f && o.feeder.at == at && (d.Do == step.Close || !f.SeenClosed(at, d.Slot)) {
				given.Breaker = o.name
			}
		}
		if given.Breaker != "" {
			g.add(given)
		}
	}
	g.newNamed = nil
}

func (given *order) opensByName() bool { return given.Question == namedQuestion+string(step.Open) }

// giveNamed hands an output its part in a directive, if it has one.
func (g *Gateway) giveNamed(o *output, given *order) {
	switch {
	case o.name != given.Breaker || o.Level:
	case given.opensByName():
		o.Take(&switchgear.Task{Order: &given.Order, Kind: switchgear.Shed, To: switchgear.Open})
	default:
		o.Take(g.closeByName(o, given))
	}
}

// dropClosed forgets each directive to open whose breaker is known to have closed, and so ends its hold. It needs the gateway's lock.
func (g *Gateway) dropClosed() {
	g.state.Orders = slices.DeleteFunc(g.state.Orders, func(given *order) bool {
		if !given.Directive || !given.opensByName() {
			return false
		}
		o := g.outputNamed(given.Breaker)
		if o == nil || o.attempt != nil || o.feeder.of == nil {
			return false
		}
		f, at := o.feeder.of, o.feeder.at
		closed := f.SeenClosed(at, given.Slot)
		if f != g.feeders[given.Authority] { // The feeder has moved, and slots do not compare.
			closed = f.OpenedBy(at).Slot == 0 && f.Opened[at].Ended.At.After(given.Opened)
		}
		if closed {
			o.Forget(&given.Order)
		}
		return closed
	})
}

// closedWords returns the gateway's unsigned word on each of its breakers that was opened by name and is closed again. It needs the gateway's lock.
func (g *Gateway) closedWords(f *feeders) (words []*step.Word) {
	for _, o := range g.outputs {
		if o.feeder.of != f || f.OpenedBy(o.feeder.at).Slot == 0 || f.table.Gateways(o.feeder.at)[0] != g.state.Agent {
			continue
		}
		opened, v := f.OpenedBy(o.feeder.at), g.view(o)
		// A recap may have told of a directive whose own tally is yet to come.
		known := f.inherited[o.feeder.at] == opened.Slot ||
			slices.ContainsFunc(o.Tasks, func(t *switchgear.Task) bool { return t.Directive && t.Slot >= opened.Slot })
		if (known || v.Own.Sub(opened.At) > step.Lapse) && o.ClosedForGood(v) && o.trulyClosed() {
			words = append(words, step.ClosedWord(o.feeder.at, opened.Slot))
		}
	}
	return words
}

// trulyClosed goes by the contact alone. A gateway that only watches may have pretended to close a breaker that is open.
func (o *output) trulyClosed() bool {
	s, _ := o.position.undisputed()
	level, known := o.levelOf(s.Value)
	return s.Err == nil && known && level == switchgear.Closed
}
