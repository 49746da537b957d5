package switchgear

// AwaitsRelease reports whether a step that does not name the output must try again what an earlier one has left undone.
// Steps renew themselves, so after a lockout that takes a person's new order.
func (o *Output) AwaitsRelease(step *Order) bool {
	last := o.newest(func(t *Task) bool { return t.Step })
	undone := last != nil && last.Kind == Restore && last.Compare(step) < 0 && (last.Stage == Due || last.Stage == Barred)
	return undone && o.Permit != nil && (!o.Permit.Manual || step.Plan != last.Plan)
}
