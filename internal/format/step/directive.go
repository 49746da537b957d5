package step

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// DirectiveIDPrefix begins the motion id of each directive.
	DirectiveIDPrefix = "directive/"

	directivePrefix = "directive "
)

// Verb is what a directive does.
type Verb string

const (
	// StandDown stops all closes, and all steps but the first of a new order.
	StandDown Verb = "stand down"
	// Resume ends that.
	Resume Verb = "resume"
	// Spare keeps all orders from shedding some feeders.
	Spare Verb = "spare"
	// Include ends that.
	Include Verb = "include"
	// Open trips one breaker, and lets nothing but Close close it.
	Open Verb = "open"
	// Inherited is Open without the trip, for a breaker that was open by name when it came from another authority.
	Inherited Verb = "inherited"
	// Close closes one breaker, with no permit.
	Close Verb = "close"
	// Closed carries gateways' words on breakers that were opened so.
	Closed Verb = "closed"
	// Recap repeats all that stands, for a gateway that cannot read it from the history.
	Recap Verb = "recap"
)

// Directive is a dispatcher's word that outlasts all orders. It has the options and the validity of a step.
type Directive struct {
	Round `json:"-"`
	Do    Verb `json:"do"`
	// After, unless it is 0, is the slot of a directive that its proposer knew, and that was saved while all clocks ran ahead.
	After uint64 `json:"after,omitempty"`
	// Feeders are positions in the manifest's table, in rising order.
	Feeders []int `json:"feeders,omitempty"`
	// Through is the slot of the newest stand-down that a resume is for.
	Through uint64 `json:"through,omitempty"`
	// Ends holds the slots of the stand-downs that a resume is for, or that a stand-down replaces. The motion's id carries them,
	// so an earlier release goes by Through.
	Ends []uint64 `json:"-"`
	// Words end the count and the hold of breakers that were opened by name.
	Words []*Word `json:"words,omitempty"`
	// Standing is what a recap repeats.
	Standing Standing `json:"standing,omitzero"`
}

// Body returns the body of its motion.
func (d *Directive) Body() []byte { return encode(directivePrefix, d) }

// IsDirective reports whether a motion's body claims to be one.
func IsDirective(body []byte) bool { return bytes.HasPrefix(body, []byte(directivePrefix+"{")) }

// ReadDirective decodes a motion. It has one spelling, as a step does.
func ReadDirective(round Round, body []byte, options []string, ordered bool) (*Directive, error) {
	d := &Directive{Round: round}
	if err := decode(directivePrefix, d, body, options, ordered); err != nil {
		return nil, err
	}
	switch {
	case !slices.Contains([]Verb{StandDown, Resume, Spare, Include, Open, Inherited, Close, Closed, Recap}, d.Do):
		return nil, fmt.Errorf("no directive is to %.40q", d.Do)
	case (d.Do == Resume) != (d.Through > 0), d.Do != Recap && !d.Standing.IsZero(), (d.Do == Spare || d.Do == Include || d.Switches() || d.Holds()) != (len(d.Feeders) > 0),
		(d.Switches() || d.Holds()) && len(d.Feeders) > 1, d.Do != Open && (d.Do == Closed) != (len(d.Words) > 0):
		return nil, fmt.Errorf("the directive's keys are not those of %q", d.Do)
	case !slices.IsSorted(d.Feeders), len(slices.Compact(slices.Clone(d.Feeders))) < len(d.Feeders):
		return nil, errors.New("a directive names each feeder once, in rising order")
	case d.Standing.newest() >= d.Slot, slices.ContainsFunc(d.Words, func(w *Word) bool { return !w.SaysClosed() || w.Slot >= d.Slot }):
		return nil, errors.New("a directive repeats only what came before it, and carries only words on one breaker")
	case d.Do == Resume, d.Do == StandDown:
		d.Ends = endsIn(round.ID)
	}
	return d, nil
}

// Switches reports whether it moves the breaker of its one feeder.
func (d *Directive) Switches() bool { return d.Do == Open || d.Do == Close }

// Holds reports whether it lets nothing but Close close that breaker. That takes the rights and the room for a trip.
func (d *Directive) Holds() bool { return d.Do == Open || d.Do == Inherited }

// Draft returns a directive as its dispatcher's host would put it now, so that the host can ask what the voters would say.
func (t *Table) Draft(d Directive, dispatcher string, now time.Time) *Directive {
	d.Round = Round{Slot: math.MaxUint64, Proposer: dispatcher, Opened: now, Deadline: now, Expires: now.Add(ValidFor)}
	if g, err := t.Grant(dispatcher); err == nil {
		d.Opener = t.hostOf(g)
	}
	return &d
}

func (d *Directive) mark() Mark { return Mark{Slot: d.Slot, At: d.Opened} }

// CheckDirective returns nil if the table lets a directive's proposer give it.
func (t *Table) CheckDirective(d *Directive) error {
	g, err := t.speaker(&d.Round)
	if err != nil {
		return err
	}
	for _, at := range d.Feeders {
		if !t.Lists(at) {
			return fmt.Errorf("%q has no feeder %d in manifest %d", t.Authority, at, t.Manifest)
		}
		if f := t.Feeder(at); !Among(g.Groups, f.Group) {
			return fmt.Errorf("feeder %q is in none of the dispatcher's groups, %q", f.Name, g.Groups)
		}
	}
	if d.Holds() {
		return t.checkOpen(d, g)
	}
	return nil
}

// VoteOnDirective returns nil if a voter chooses Switch, and otherwise why it chooses Hold. Sure says that its board lacks nothing.
func (t *Table) VoteOnDirective(d *Directive, l *Ledger, sure bool) error {
	if err := errors.Join(t.CheckDirective(d), d.checkValidity()); err != nil {
		return err
	}
	switch standing := l.Board.Standing(); {
	case d.Do == Recap:
		return l.Board.checkRecap(d.Standing, sure)
	case d.Holds():
		return t.voteOnOpen(d, l)
	case d.Do == Close && l.Board.StandsDown():
		return errStandsDown
	case d.Do == Spare && !standing.Spared.hasRoomFor(d.Feeders):
		return fmt.Errorf("at most %d feeders can be spared at once. Exempt others in the feeder table", MostMarked)
	}
	return nil
}

// checkStep keeps a step from spared feeders, and from switching while its authority stands down or under an order from before that ended.
func (b *Board) checkStep(m, last *Motion) error {
	if at := slices.IndexFunc(m.Open, b.Spares); at >= 0 {
		return fmt.Errorf("feeder %d is spared", m.Open[at])
	}
	closes := !m.Withdraws && slices.ContainsFunc(last.Off(), func(at int) bool { return m.Action(at) == Release })
	if (closes || m.Since != 0 && len(m.Open) > 0) && b.Halts(m.Began(), m.Opened) {
		return errors.New("the authority stands down, or has since the step's order was given")
	}
	return nil
}

// Judge returns nil if one of some tables allows a directive, and otherwise why the first does not. A table may be nil.
// It drops the words that none believes. A host's new key makes its earlier ones false.
func Judge(d *Directive, tables ...*Table) (refusal error) {
	tables = slices.DeleteFunc(tables, func(t *Table) bool { return t == nil })
	d.Words = slices.DeleteFunc(d.Words, func(w *Word) bool { return !slices.ContainsFunc(tables, func(t *Table) bool { return t.Believes(w) }) })
	for _, t := range tables {
		err := t.CheckDirective(d)
		if err == nil {
			return nil
		}
		refusal = cmp.Or(refusal, err)
	}
	return cmp.Or(refusal, errors.New("no manifest has been read"))
}
