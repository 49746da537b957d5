package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	defaultConfirmWithin = 2 * time.Second
	// noReadBack is the value of confirm for an output whose state cannot be read, such as a pulse.
	noReadBack = "none"
)

// output is a point that orders set. It has one writer, keep.
type output struct {
	field.Output
	place   place
	subject string
	wake    chan struct{}

	// The ledger's lock guards the rest. wanted is what its writer is following, or nil.
	wanted *wanted
	memory *memory
	// shows is the last reading of its read-back, if there has been one since its last command.
	shows *float64
	// unjudged is a saved order for it that cannot be verified, or nil.
	unjudged *client.Result
	// standby is set while another gateway is its writer, and leftAt is when that was last so, by the monotonic clock.
	standby bool
	leftAt  time.Time
	// heardUntil is the moment up to which that one may have sent a pulse for an order. It is zero if there has been none.
	heardUntil time.Time
	// toldOf is the date of the newest order that the machine's memory shows it to have sent, and firstMark what that showed when this one stood by.
	toldOf, firstMark time.Time
	// leftToWriter holds the commands with no read-back of which there is no word from that one, oldest first. standing is the value from before them.
	leftToWriter []*claim
	standing     *float64
	// caughtUp is the date of the last order whose accepted command was taken from the machine's memory.
	caughtUp time.Time
	// deaf is set if it cannot be told of that one's commands, and mute counts the looks since that one last said that it tells.
	deaf bool
	mute int
	// abort ends the attempt that is under way, and logged is the last alarm in the log.
	abort  context.CancelFunc
	logged alarm
}

// write is a row of a question's write table.
type write struct {
	*output
	question *question
	// values holds what to write for each winner that writes anything.
	values map[string]float64
	// scale is 0 unless the amount itself is written.
	scale float64
	// confirm is as the file has it. readBack shows the output's state, and is nil if nothing does.
	confirm  string
	readBack func(context.Context) field.Sample
	// mayPulse is set if readBack reads the output itself, which shows nothing of a command that has taken if it resets itself.
	mayPulse bool
	// shown returns what readBack gives once a value has taken, which it may take so long to do.
	shown  func(value float64) float64
	within time.Duration
	// contact is the point that confirm names, or nil.
	contact *point
	// lockout bars the row unless it reads 0. It may be nil.
	lockout *point
	// undoes holds the outputs whose shedding the row restores, if it does. They are guessed if the file links it to none.
	undoes  []*output
	guessed bool
	// saidToClose is the file's word on whether the row closes, or nil.
	saidToClose *bool
}

// key names the output in the ledger.
func (o *output) key() string { return o.Cells[0] }

// outputAt returns the output of a row. Rows share one only if their orders supersede each other, and they describe it alike.
func (g *Gateway) outputAt(q *question, p place) (*output, error) {
	out, err := g.claim("question."+q.name, p)
	at := slices.IndexFunc(g.outputs, func(o *output) bool {
		return o.subject == q.subject && o.place.Device == p.Device && slices.Equal(o.Cells, out.Cells) &&
			strings.EqualFold(o.place.Type, p.Type) && strings.EqualFold(o.place.Payload, p.Payload)
	})
	switch {
	case at >= 0:
		return g.outputs[at], nil
	case err != nil:
		return nil, err
	case out.Volatile:
		return nil, errors.New("device: it forgets its values when the gateway restarts, so it can show health but cannot carry orders")
	}
	o := &output{Output: out, place: p, subject: q.subject, wake: make(chan struct{}, 1), abort: func() {}}
	g.outputs = append(g.outputs, o)
	return o, nil
}

func (g *Gateway) addWrite(q *question, c writeConfig) (err error) {
	w := &write{question: q, confirm: c.Confirm, saidToClose: c.Closes, values: map[string]float64{}, within: c.ConfirmWithin.Or(defaultConfirmWithin)}
	w.output, err = g.outputAt(q, c.place)
	if err != nil {
		return err
	}
	if err := errors.Join(w.findValues(c), g.addReadBack(w, c)); err != nil {
		return err
	}
	if c.Lockout != "" {
		w.lockout, err = lookUp("lockout", c.Lockout, g.points)
	} else if q.restoring() {
		err = errors.New("lockout: a row that restores needs a point that bars it, and reads 0 while it may be written")
	}
	for winner, value := range w.values {
		if _, err := w.Held(value); err != nil {
			return under("value: ", err)
		}
		if q.writeTo(w.output, winner) != nil {
			return fmt.Errorf("at: an earlier row writes there too when %q wins", winner)
		}
	}
	q.writes = append(q.writes, w)
	return err
}

func (w *write) findValues(c writeConfig) error {
	q := w.question
	scale, err := scaleOf(c.Scale)
	winners := q.options
	switch {
	case err != nil:
		return err
	case c.When != nil && c.AtLeast != nil, c.When == nil && !q.ordered:
		return errors.New("when: name the option that writes this, without at_least")
	case c.Value == nil && (c.When != nil || c.AtLeast != nil), c.Value != nil && !finite(*c.Value):
		return errors.New("value: give the number to write")
	case c.Value != nil && c.When == nil && c.AtLeast == nil:
		return errors.New("at_least: say from which amount the value is written")
	case c.Value != nil && c.Scale != nil:
		return errors.New("scale: a value is written as it is")
	case c.Value == nil:
		w.scale = scale
	case c.When != nil:
		when, err := q.option("when", c.When)
		if err != nil {
			return err
		}
		winners = []string{when}
	}
	for _, winner := range winners {
		amount, _ := strconv.ParseFloat(winner, 64) // It is used only where the options are steps.
		value := rounded(amount / scale)
		if c.Value != nil {
			value = *c.Value
		}
		if c.AtLeast == nil || amount >= *c.AtLeast {
			w.values[winner] = value
		}
	}
	if len(w.values) == 0 {
		return errors.New("at_least: no amount reaches it")
	}
	return nil
}

func (g *Gateway) addReadBack(w *write, c writeConfig) error {
	switch {
	case c.ConfirmValue != nil && (c.Confirm == "" || c.Confirm == noReadBack || c.Value == nil):
		return errors.New("confirm_value: it needs value, and a point in confirm")
	case c.Confirm == noReadBack, c.Confirm == "" && w.Read == nil:
	case c.Confirm == "":
		w.mayPulse = true
		w.readBack = func(ctx context.Context) field.Sample {
			s := field.Sample{Taken: time.Now()}
			s.Value, s.Err = w.Read(ctx)
			return s
		}
		w.shown = func(value float64) float64 {
			held, _ := w.Held(value) // Every value has been checked.
			return held
		}
	default:
		p, err := lookUp("confirm", c.Confirm, g.points)
		w.contact = p
		w.readBack = func(context.Context) field.Sample {
			s := p.sample()
			if errors.Is(s.Err, field.ErrWriteOnly) { // That says nothing of the output: the point should be one that can be read.
				s.Err = errors.New(s.Err.Error())
			}
			return s
		}
		w.shown = func(value float64) float64 {
			if c.ConfirmValue != nil {
				return *c.ConfirmValue
			}
			return rounded(value * cmp.Or(w.scale, 1))
		}
		return err
	}
	return nil
}

// findUndone links a row that restores to those that write the same output, or have the same confirm point. Failing that it may restore any.
func (w *write) findUndone(shed *question) {
	for _, w.guessed = range []bool{false, true} {
		for _, other := range shed.writes {
			if (w.sharesEquipment(other) || w.guessed) && !slices.Contains(w.undoes, other.output) {
				w.undoes = append(w.undoes, other.output)
			}
		}
		if len(w.undoes) > 0 {
			return
		}
	}
}

// writeTo returns the row that writes to an output when an option wins, or nil.
func (q *question) writeTo(o *output, winner string) *write {
	for _, w := range q.writes {
		if _, writes := w.values[winner]; writes && w.output == o {
			return w
		}
	}
	return nil
}
