package switchgear

import "slices"

// One breaker may serve both a question of the file and a dispatcher's steps. Each takes back only its own sheds,
// and the breaker is closed by whichever of them lets go last.

// standing returns the newest task of some kind that asks anything of the output, if that is a shed.
func (o *Output) standing(counts func(*Task) bool) *Task {
	if t := o.newest(func(t *Task) bool { return counts(t) && !t.freesNothing() }); t != nil && t.To > o.Rest && (o.Level || !t.putsBack()) {
		return t
	}
	return nil
}

// freesNothing reports whether a task is a close by hand that has neither left nor been seen to be done.
func (t *Task) freesNothing() bool { return t.closesByHand() && t.Stage != Sent && t.Stage != Done }

func (o *Output) newest(counts func(*Task) bool) *Task {
	for _, t := range slices.Backward(o.Tasks) {
		if t.asks() && counts(t) {
			return t
		}
	}
	return nil
}

// Newest returns the last task that asks anything of the output, or nil.
func (o *Output) Newest() *Task { return o.newest(func(*Task) bool { return true }) }

// Hold returns the operator's shed that no operator has taken back, or nil. A step is none.
func (o *Output) Hold() *Task { return o.standing((*Task).InPerson) }

// StepHold returns the step that has opened the output, if no later one has released it and no operator has closed it.
func (o *Output) StepHold() *Task { return o.standing(setsStepHold) }

func setsStepHold(t *Task) bool { return t.Step || t.closesByHand() && !t.freesNothing() }

// keptOpen reports whether a restore leaves the output to a shed of the other kind. One that ended before the permit was earned
// has been undone by hand.
func (o *Output) keptOpen(t *Task) bool {
	other := o.StepHold()
	if t.Step {
		other = o.standing(func(t *Task) bool { return !t.Step })
	}
	if t.Kind != Restore || o.Permit == nil {
		return false
	}
	return other != nil && other.Expires.After(o.Permit.Shed) || !t.Step && o.Kept && o.Permit.ByStep && !o.unreleased()
}

// unreleased reports whether a step's trip has opened the output though it was withdrawn, and no step has let go of it since.
func (o *Output) unreleased() bool {
	last := o.newest(setsStepHold)
	return last != nil && last.withdraws() && o.Permit != nil && o.Permit.ByStep
}
