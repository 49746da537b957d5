package switchgear

import "time"

// Missing lists the guards of a breaker's close that its file does not name. The zero value lacks none.
type Missing struct {
	// Closer is the one gateway that may close it, and Lockout the point that bars that.
	Closer, Lockout bool
	// Counter shows a switching between two polls, and SagMeter a sag of the whole grid.
	Counter, SagMeter bool
}

// bars says which missing guard keeps a task from closing, if any does. An order that names its gateway and breaker needs none.
func (m Missing) bars(t *Task) string {
	switch {
	case t.Named:
	case m.Closer:
		return "the file does not say which gateway closes it. See mesh.closer"
	case t.closesByHand():
	case m.Lockout:
		return "the file names no lockout for it"
	case t.Kind != Restore:
	case m.Counter:
		return "the file names no count of its operations, so it may have been switched between two polls"
	case m.SagMeter:
		return "the file names no meter that would show a sag. See mesh.relies_on_voters, and a question's key local"
	}
	return ""
}

// noteWithheld keeps in the permit which closes cannot have left for want of a guard.
func (o *Output) noteWithheld(v View) {
	for _, t := range o.Tasks {
		if t.Kind == Restore && o.Missing.bars(t) != "" && !v.Early(t.Order) && t.Opened.After(o.Permit.Withheld) {
			o.Permit.Withheld = t.Opened
		}
	}
}

// withheld reports whether a task is a restore that came while the file lacked a guard. No process has carried that out.
func (o *Output) withheld(t *Task) bool {
	return t.Kind == Restore && o.Permit != nil && !t.Opened.After(o.Permit.Withheld)
}

// CarryUncounted lets a stored permit outlast a brief restart with no count to vouch for it. It is for one whose file lacked a guard,
// since only a restart can add that.
func (p *Permit) CarryUncounted() { p.carried = true }

// takeUp ends the gap of such a permit with the first readings, and counts from those. It reports false if they are late.
func (p *Permit) takeUp(v View, counted bool) bool {
	r := v.Position
	if inTime := v.Up-p.watched <= BlindFor; !inTime || !r.Known || (counted && r.Counted.IsZero()) {
		return inTime
	}
	if p.carried, p.unseen, p.vouched, p.watched = false, (time.Time{}), v.Now, v.Up; counted {
		p.Operations, p.countChanged = &r.Operations, r.CountChanged
	}
	return true
}
