package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// lastingFault is how long a gateway's fault must last before a closed breaker is called unclosable for it.
const lastingFault = 10 * time.Second

// output is a breaker or a level: the core that decides for it, and its wiring.
type output struct {
	name string
	// subject is the question whose orders, with those that restore it, switch it.
	subject string
	// raise and lower are its commands. A level has one for both, and a breaker may lack either.
	raise, lower *command
	// scale is the amount for a raw 1 of a level, and sign is -1 if a lower amount sheds more.
	scale, sign float64
	// position is the point that shows it, or nil. If readsItself is set, that is the point which raise writes.
	position    *point
	readsItself bool
	// levelOf returns the level that a value of its position stands for.
	levelOf                   func(value float64) (level float64, known bool)
	lockout, operations, load *point
	// restoreLockouts holds that lockout, and those of the rows that restore it.
	restoreLockouts []*point
	// needs says what its table must add.
	needs []string
	// unshed holds those for want of which it obeys no proposal.
	unshed error
	wake   chan struct{}

	// The gateway's lock guards the rest.
	switchgear.Output
	// read is the last reading of an output that reads itself.
	read field.Sample
	// standby is set while another gateway is its closer, and since is when this one started or last stood by.
	standby bool
	since   time.Time
	// reached holds its cells under an address that a name was found to have only later.
	reached []string
	// attempt is the command that is under way, and abort ends it.
	attempt *switchgear.Command
	abort   context.CancelFunc
	// recording is set while that is a close, and waits for the disk.
	recording bool
	// faulty is since when unclosable has found a fault of the gateway's, or zero.
	faulty time.Time
	// busyUntil is when its keeper must be back.
	busyUntil time.Time
	// unjudged and stray are saved orders for it that cannot be verified, and that do not match the file. Each may be nil.
	unjudged, stray *unusable
	logged          logged
	// askedSince is since when the gateway's own meter has asked for more of it than is shed.
	askedSince time.Time
	feeder     feeder
	before     before
	// pretended is nil unless the gateway only watches.
	pretended *pretence
}

// command is a point that is written, with the value of a breaker's command.
type command struct {
	field.Output
	device string
	value  float64
}

// held returns its value as the point keeps it.
func (c *command) held() float64 {
	value, _ := c.Held(c.value) // The value has been checked.
	return value
}

func (o *output) commands() []*command {
	return slices.DeleteFunc(slices.Compact([]*command{o.raise, o.lower}), func(c *command) bool { return c == nil })
}

// identity is the same for two outputs with one contact. An old file's pair of commands that nothing tells apart makes those.
func (o *output) identity() any {
	if o.position != nil {
		return o.position
	}
	return o
}

// commandFor returns where a task is written, and what.
func (o *output) commandFor(t *switchgear.Task) (c *command, value float64) {
	switch {
	case o.Level:
		return o.raise, o.raw(t.To)
	case t != nil && t.To == switchgear.Closed && o.lower != nil, o.raise == nil:
		return o.lower, o.lower.value
	}
	return o.raise, o.raise.value
}

func (o *output) raw(level float64) float64 { return rounded(level*o.sign/o.scale) + 0 }

// cells names all that its commands write, in every spelling that is known.
func (o *output) cells() []string {
	cells := slices.Clone(o.reached)
	for _, c := range o.commands() {
		cells = append(cells, c.AllCells()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(cells)))
}

// fault returns why a command could not reach the output now.
func (o *output) fault() (err error) {
	for _, c := range o.commands() {
		if err == nil && c.Fault != nil {
			err = c.Fault()
		}
	}
	return err
}

// reading returns where the output stands.
func (o *output) reading() (r switchgear.Reading) {
	s := o.read
	switch {
	case o.feeder.miswired != "": // The file's point may be another breaker's.
		return r
	case o.position != nil:
		s, r.Changed = o.position.undisputed()
		seen := o.position.seen()
		r.Switched, r.Turned, r.Failed, r.Interval, r.MaxAge = seen.switched, seen.turned, seen.failed, seen.interval, o.position.maxAge
	case !o.readsItself || time.Since(s.Taken) > defaultMaxAge:
		return r
	}
	if r.Taken, r.Absent = s.Taken, o.readsItself && errors.Is(s.Err, field.ErrWriteOnly); s.Err == nil {
		r.Level, r.Known = o.levelOf(s.Value)
	}
	if o.operations != nil {
		var count field.Sample
		if count, r.CountChanged = o.operations.undisputed(); count.Err == nil && finite(count.Value) { // The state could hold no other.
			r.Operations, r.Counted = count.Value, count.Taken
		}
		r.Switched = slices.MaxFunc([]time.Time{r.Switched, o.operations.seen().turned}, time.Time.Compare)
	}
	return o.pretended.over(r)
}

// Alarm adds to the core's what only the keeper knows. It needs the gateway's lock.
func (o *output) Alarm(v switchgear.View) switchgear.Alarm {
	alarm := o.Output.Alarm(v)
	if o.recording && alarm.Kind == heldBack && alarm.Task == o.attempt.Task {
		alarm.Why = "a close must be on record first, and the gateway's disk has not answered"
	}
	return alarm
}

// view needs the gateway's lock.
func (g *Gateway) view(o *output) switchgear.View {
	v := switchgear.View{Clocks: g.clocks(), Position: o.reading(), Standby: o.standby, Since: o.since, Nameless: g.mesh.Closer != "" && g.state.Agent == ""}
	if q := g.questions[o.subject]; q != nil {
		v.Meter, v.Recovered = q.meter, g.halt.By == "" && slices.ContainsFunc(q.restoredBy, func(restore *question) bool { return restore.overdueFor(o) })
		v.AwaitsRestore = q.point == nil && len(q.restoredBy) > 0
	}
	v.Lockout = sightOfAll(o.restoreLockouts)
	v.Grid = func(t *switchgear.Task) switchgear.Grid { return g.gridFor(o, t, v.Clocks) }
	v.Lock = func(t *switchgear.Task) switchgear.Lock { return g.lockOf(o, t, v) }
	return v
}

// unclosable says why an order that began at some date could not close a breaker, whatever the grid does, or returns "". It needs the gateway's lock.
func (g *Gateway) unclosable(o *output, began time.Time) string {
	fault := g.faultThatBarsCloses(o)
	if o.faulty = cmp.Or(o.faulty, time.Now()); fault == "" {
		o.faulty = time.Time{}
	}
	if o.reading().Level != switchgear.Open && time.Since(o.faulty) < lastingFault {
		fault = "" // A moment's doubt must not shed another in its place.
	}
	return cmp.Or(o.Unclosable(began, g.view(o)), fault)
}

func (g *Gateway) faultThatBarsCloses(o *output) string {
	_, unread := readSag(g.sagQuestions(o.subject))
	switch fault, health := o.fault(), g.shown.Load(); {
	case fault != nil:
		return fault.Error()
	case g.overruled():
		return "its gateway's clock, or that of its host, is wrong"
	case g.disk.unwritable():
		return "its gateway's disk cannot record a close"
	case unread != nil:
		return "its gateway's meter cannot be read, so there may be a sag"
	case health != nil && (*health)["blind"] > 0:
		return "its gateway cannot read the orders of an authority that it obeys"
	}
	return ""
}
