// Package switchgear decides what one breaker or level is sent, from the orders for it and from where it stands.
//
// It has no clock, disk or socket. Its caller gives it each order with Take and each look at the equipment with
// Observe, asks Next for a command, and tells it with Begin and End what became of that. Orders may come in any
// sequence, and more than once.
//
// A breaker is a level with two values, Closed and Open. To shed is to raise the level, which is tried until it
// shows. To close is to lower it, which is tried once.
package switchgear

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// The levels of a breaker.
const (
	Closed = 0.0
	Open   = 1.0
)

// Order is what is kept of a saved tally.
type Order struct {
	Authority string `json:"authority"`
	Slot      uint64 `json:"slot"`
	Previous  uint64 `json:"previous,omitempty"`
	// Term is the manifest whose electorate decided.
	Term     uint64 `json:"term,omitempty"`
	ID       string `json:"id"`
	Question string `json:"question"`
	Winner   string `json:"winner"`
	// Proposer is for the log. It is the word of the host that opened the round.
	Proposer string `json:"proposer,omitempty"`
	// ByHand is set if an operator gave it. Any other order is a proposal.
	ByHand bool `json:"byHand,omitempty"`
	// Stranger is set if it is no gateway's proposal, and its proposer may be no operator.
	Stranger bool `json:"stranger,omitempty"`
	// Step is set if it is one of a dispatcher's steps, which are by hand too. All steps of one order of theirs have one Plan.
	Step bool  `json:"step,omitempty"`
	Plan int64 `json:"plan,omitempty"`
	// Directive is set if it is a dispatcher's, to open or close one breaker. That is by hand too.
	Directive bool `json:"directive,omitempty"`
	// Opposed is set if it is a step or a close by name that more voters may have held than could be liars.
	Opposed bool `json:"opposed,omitempty"`
	// Began is when the first step of a step's order was opened.
	Began time.Time `json:"began,omitzero"`
	// Bound is set if Winner is only the least that the voters ask for.
	Bound bool `json:"bound,omitempty"`
	// Calm, unless it is zero, is the proposer's word that the orders up to that date were of earlier events, and no later ones.
	Calm    time.Time `json:"calm,omitzero"`
	Opened  time.Time `json:"opened"`
	Expires time.Time `json:"expires"`
	// Over is set once its time has run out, whatever a wall clock may say later.
	Over bool `json:"over,omitempty"`
	// Void is set if it was saved under clocks that ran ahead, and true orders have followed. Before is the date of the first.
	Void   bool      `json:"void,omitempty"`
	Before time.Time `json:"before,omitzero"`

	// Ageless is set while nobody can tell its age, since all clocks may have stood still. It is then not in force.
	Ageless bool `json:"-"`
	// Seen is when this process learned of it, and End when its time runs out. Both are elapsed time.
	Seen time.Time `json:"-"`
	End  time.Time `json:"-"`
}

// Compare sorts orders from the oldest. Each is opened within its slot, so dates order them across authorities.
func (o *Order) Compare(other *Order) int {
	return cmp.Or(o.rank().Compare(other.rank()), o.Opened.Compare(other.Opened), cmp.Compare(o.Authority, other.Authority), cmp.Compare(o.Slot, other.Slot))
}

func (o *Order) rank() time.Time {
	if o.Void && !o.Dispatched() {
		return o.Before.Add(-1)
	}
	return o.Opened
}

// OnlyAdds reports whether an order may ask for more than earlier ones, and never for less.
func (o *Order) OnlyAdds() bool { return o.Bound || !o.ByHand }

// Follows reports whether an order answers the same event as an earlier one. Each order by hand is an event of its own.
func (o *Order) Follows(earlier *Order) bool {
	switch {
	case o.ByHand, earlier.Void && !o.Void:
		return false
	case o.Calm.IsZero():
		return !o.Opened.After(earlier.Expires)
	}
	return earlier.Opened.Truncate(time.Millisecond).After(o.Calm)
}

// Clocks is one reading of the time.
type Clocks struct {
	// Now is elapsed time, and Up the time since the machine's boot, which also counts a suspension.
	Now time.Time
	Up  time.Duration
	// Own is this machine's date, and Latest the later of that and its host's. A host that lies can only end an order.
	Own, Latest time.Time
	// Earliest is the earlier of the two, less what the voters find the host to be ahead. No alarm ends sooner than by that.
	Earliest time.Time
	// While those go by the voters' time, Fast is how far this machine's clock or its host's is ahead of it, and Slow how far this machine's is behind.
	Fast, Slow time.Duration
}

// borneOut reports whether this machine's clock and its host's leave an order in force too. The voters' time alone may allow a trip, and never a close.
func (c Clocks) borneOut(o *Order) bool {
	if c.Fast == 0 && c.Slow == 0 {
		return true
	}
	c.Own, c.Latest = c.Own.Add(-c.Slow), c.Latest.Add(c.Fast)
	return c.InForce(o)
}

// Left returns how much longer an order lasts.
func (c Clocks) Left(o *Order) time.Duration {
	if o.Over || o.Ageless {
		return 0
	}
	return max(0, min(o.Expires.Sub(c.Latest), o.End.Sub(c.Now)))
}

// Early reports whether an order is dated ahead of this machine's clock.
func (c Clocks) Early(o *Order) bool { return o.Opened.Sub(c.Own) > tally.ClockAllowance }

// InForce reports whether an order may be acted on.
func (c Clocks) InForce(o *Order) bool { return c.Left(o) > 0 && !c.Early(o) }

// Date returns the date of a moment of elapsed time. So it is put right when the clocks are.
func (c Clocks) Date(moment time.Time) time.Time { return c.Latest.Add(moment.Sub(c.Now)) }

// OpenedAt returns the moment of elapsed time at which an order was opened, or an earlier one.
func (c Clocks) OpenedAt(o *Order) time.Time {
	return slices.MinFunc([]time.Time{o.Seen, c.Now.Add(o.Opened.Sub(c.Latest))}, time.Time.Compare)
}

// Kind is what an order asks of one output.
type Kind string

const (
	// Shed raises the output to a level, and leaves it if it is higher.
	Shed Kind = "shed"
	// Restore lowers it, if a shed of the mesh has raised it.
	Restore Kind = "restore"
	// Close lowers it with no permit. It is an operator's order for this one breaker, or closes a reserve feeder.
	Close Kind = "close"
	// Set is an operator's order for a level, up or down.
	Set Kind = "set"
	// ShedsOthers asks nothing of this output, and only ends its older orders.
	ShedsOthers Kind = "sheds others"
	// RestoresOthers is the same for a restore.
	RestoresOthers Kind = "restores others"
)

// Stage says how far an output has got with an order.
type Stage string

const (
	// Due means that no command is known to have left.
	Due Stage = ""
	// Sent means that one may have been carried out.
	Sent Stage = "sent"
	// Done means that the output has shown the level. It gets nothing more for this order, whatever moves it.
	Done Stage = "done"
	// Barred means that it gets nothing for this order.
	Barred Stage = "barred"
)

// Task is an order's part in one output.
type Task struct {
	*Order `json:"-"`
	Kind   Kind    `json:"kind"`
	To     float64 `json:"to"`
	// Amount is set if its order is one. A smaller amount withdraws a shed that was never sent, and another option does not.
	Amount bool `json:"amount,omitempty"`
	// Refused is set if its proposer may not give such an order. It then ends no other.
	Refused bool `json:"refused,omitempty"`
	// Reserve is set if it switches a reserve feeder, which is no shed load. EndsEvent is set if its order restores, whichever way that switches.
	Reserve   bool `json:"-"`
	EndsEvent bool `json:"-"`
	// Named is set if its order names this one breaker, and its gateway.
	Named bool `json:"-"`

	Stage Stage `json:"stage,omitempty"`
	// Lowered is set if its command was one that closes, and Accepted once the device or broker has accepted one.
	Lowered  bool `json:"lowered,omitempty"`
	Accepted bool `json:"accepted,omitempty"`
	// Leaving is set while a step's trip is on its way, or may have been carried out with no answer.
	Leaving bool `json:"leaving,omitempty"`
	// Undone is set once people have undone it, as they were free to.
	Undone bool `json:"undone,omitempty"`
	// LockedOut is set if it is a close that a lockout has barred.
	LockedOut bool `json:"lockedOut,omitempty"`
	// Trouble is why it is barred, or why its last attempt failed.
	Trouble string `json:"trouble,omitempty"`

	// firstSent and sent are when its first and last commands left, and failed when an attempt last ended with nothing carried out.
	firstSent, sent, failed time.Time
	// awaited is when it last had to wait for the end of a sag, or of its shed.
	awaited time.Time
	// before and wasLeaving are Stage and Leaving from before the attempt that is under way.
	before     Stage
	wasLeaving bool
	// unreached is set if its last attempt has failed before the first byte.
	unreached bool
	// waits is set while it cannot go for want of news.
	waits bool
	// raised is set once the output has read higher than it asks for, and met once it has read as asked.
	raised, met bool
	// doubled is set if its last command closely followed another the same way, so that the contact may have shown only the first.
	// prompt is set if it was seen to be done before any process could have repeated it.
	doubled, prompt bool
}

func (t *Task) elsewhere() bool    { return t.Kind == ShedsOthers || t.Kind == RestoresOthers }
func (t *Task) closesByHand() bool { return t.Kind == Close && t.ByHand }

// asks reports whether a task asks anything of its output.
func (t *Task) asks() bool { return !t.Refused && !t.elsewhere() }

// InPerson reports whether an operator has chosen the moment of an order. A step's is chosen by a program.
func (t *Task) InPerson() bool { return t.ByHand && !t.Step }

// chosenAfter reports whether a person gave a task's order after a date. A step may renew an order that is much older.
func (t *Task) chosenAfter(date time.Time) bool {
	return (t.InPerson() && t.Opened.After(date)) || (t.Step && t.Began.After(date))
}

func (t *Task) takesBack() bool {
	return t.Kind == Restore || t.Kind == Close || t.Kind == RestoresOthers
}

// overtakes reports whether an earlier task may send nothing more, now that this one has come.
func (t *Task) overtakes(earlier *Task) bool {
	switch {
	case t.Refused:
		return false
	case t.Step != earlier.Step:
		return t.closesByHand() || (t.Kind == Shed && earlier.takesBack())
	case earlier.takesBack():
		return t.Kind != RestoresOthers && (t.ByHand || !t.takesBack())
	case t.takesBack():
		return t.ByHand || !earlier.ByHand
	case t.Directive: // Another may yet stop it, and a sag's trip must then go on.
		return earlier.Directive
	case !t.elsewhere() && t.To == earlier.To && !earlier.ByHand: // An order for as much may expire sooner.
		return false
	}
	return !t.OnlyAdds()
}

// replaces reports whether an earlier task need not be watched any more. A restore of other equipment ends no alarm.
func (t *Task) replaces(earlier *Task) bool {
	switch {
	case t.Refused && !earlier.Refused, t.Kind == RestoresOthers:
		return false
	case t.Step != earlier.Step && (!t.takesBack() || !earlier.takesBack()):
		return t.overtakes(earlier)
	case t.Kind == ShedsOthers:
		return !earlier.takesBack() && !t.OnlyAdds() && (t.Amount || earlier.Stage != Due)
	case t.takesBack() && earlier.takesBack():
		repeats := t.Kind == Close && earlier.Kind == Close && earlier.Over && !earlier.ByHand
		return t.To <= earlier.To && (t.ByHand || ((t.Stage != Due || repeats) && !earlier.Lowered))
	}
	holds := earlier.ByHand && !t.ByHand && earlier.Stage == Done && !earlier.takesBack()
	return earlier.Refused || t.overtakes(earlier) || (!t.takesBack() && t.To >= earlier.To && !holds)
}
