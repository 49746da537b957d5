package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

// output is a point that a question's orders set.
type output struct {
	field.Output
	device string
	// values holds what to write for each winner that writes anything.
	values map[string]float64
	// confirmed is the slot of the last order that it took, so that another output's failure does not repeat this one's write.
	confirmed uint64
	failing   atomic.Bool
}

// output claims a point for one owner. Orders on different questions do not supersede each other, so they may not share one.
func (g *Gateway) output(owner string, p place) (field.Output, error) {
	device, err := lookUp("device", p.Device, g.devices)
	if err != nil {
		return field.Output{}, err
	}
	out, err := device.Output(p.Address)
	if err != nil {
		return out, err
	}
	at := [2]string{p.Device, out.At}
	if other, taken := g.owners[at]; taken && other != owner {
		return field.Output{}, fmt.Errorf("at: %s writes to %q too", other, p.At)
	}
	g.owners[at] = owner
	return out, nil
}

func (g *Gateway) addOutput(q *question, c writeConfig) (err error) {
	o := &output{device: c.Device, values: map[string]float64{}}
	o.Output, err = g.output("question."+q.name, c.place)
	if err != nil {
		return err
	}
	scale, err := scaleOf(c.Scale)
	winners := q.options
	switch {
	case err != nil:
		return err
	case o.Volatile:
		return errors.New("device: it forgets its values when the gateway restarts, so it can show health but cannot carry orders")
	case c.When != nil && c.AtLeast != nil, c.When == nil && !q.ordered:
		return errors.New("when: name the option that writes this, without at_least")
	case c.Value == nil && (c.When != nil || c.AtLeast != nil), c.Value != nil && !finite(*c.Value):
		return errors.New("value: give the number to write")
	case c.Value != nil && c.When == nil && c.AtLeast == nil:
		return errors.New("at_least: say from which amount the value is written")
	case c.Value != nil && c.Scale != nil:
		return errors.New("scale: a value is written as it is")
	case c.When != nil:
		when, err := q.option("when", c.When)
		if err != nil {
			return err
		}
		winners = []string{when}
	}
	for _, winner := range winners {
		amount, _ := strconv.ParseFloat(winner, 64) // It is used only where the options are steps.
		value := amount / scale
		if c.Value != nil {
			value = *c.Value
		}
		if c.AtLeast == nil || amount >= *c.AtLeast {
			o.values[winner] = value
		}
	}
	return q.add(o)
}

func (q *question) add(o *output) error {
	if len(o.values) == 0 {
		return errors.New("at_least: no amount reaches it")
	}
	for winner, value := range o.values {
		if err := o.Check(value); err != nil {
			return under("value: ", err)
		}
		if slices.ContainsFunc(q.outputs, func(other *output) bool { return other.device == o.device && other.At == o.At && other.writes(winner) }) {
			return fmt.Errorf("at: an earlier row writes there too when %q wins", winner)
		}
	}
	q.outputs = append(q.outputs, o)
	return nil
}

func (o *output) writes(winner string) bool {
	_, writes := o.values[winner]
	return writes
}

// subject picks the tallies that are orders. One for the option that asks for nothing must not supersede a
// real order, unless somebody has asked for it on purpose and it has something to write.
func (g *Gateway) subject(o *verify.Outcome) (string, bool) {
	q := g.questions[string(o.Body)]
	if q == nil || !q.asks(o.Options, o.Ordered) {
		return "", false
	}
	writes := slices.ContainsFunc(q.outputs, func(out *output) bool { return out.writes(o.Winner) })
	return q.name, o.Winner != q.otherwise || (writes && !automatic(o.ID))
}

// obey is the actuator's action. An output is a level, so an interrupted order is simply written again.
func (g *Gateway) obey(ctx context.Context, order actuator.Order) error {
	q := g.questions[order.Subject]
	if q == nil { // It was begun under another configuration.
		return nil
	}
	if automatic(order.ID) {
		if err := g.events.ordered(q, order.Outcome); err != nil {
			g.log.Error("the event cannot be recorded", "error", err)
		}
	}
	// Gateways on different hosts can ask at the same moment, before the voters know of the first order.
	sameEvent := automatic(order.ID) && automatic(order.Last.ID) && !order.Opened.After(order.Last.Expires)
	if order.Superseded || sameEvent {
		g.log.Info("order passed over", "slot", order.Slot, "superseded", order.Superseded, "same_event", sameEvent)
		return nil
	}
	var writing sync.WaitGroup
	failures := make([]error, len(q.outputs))
	for i, o := range q.outputs {
		if o.writes(order.Winner) && o.confirmed != order.Slot {
			writing.Go(func() { failures[i] = g.write(ctx, o, order) })
		}
	}
	writing.Wait()
	return errors.Join(failures...)
}

func (g *Gateway) write(ctx context.Context, o *output, order actuator.Order) error {
	err := o.Write(ctx, o.values[order.Winner])
	o.failing.Store(err != nil)
	if err != nil {
		return fmt.Errorf("%s of %s: %w", o.At, o.device, err)
	}
	o.confirmed = order.Slot
	g.log.Info("output written", "slot", order.Slot, "device", o.device, "at", o.At, "value", o.values[order.Winner])
	return nil
}
