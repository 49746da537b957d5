package switchgear

import (
	"cmp"
	"slices"
)

// noteGiven keeps Given true to the reading, or else to what another process may have written.
func (o *Output) noteGiven(v View) {
	if r := v.Position; o.Level && r.Known && o.command == nil && o.moving == nil {
		o.Given, o.read = new(r.Level), v.Latest
		return
	}
	for _, t := range o.Tasks {
		if t.Stage != Done && (v.Standby || old(t, v)) {
			o.Recall(t)
		}
	}
}

// Recall takes a task that another process may have written to a level, unless the level has been read or written since.
// A later order for less says nothing, since it may never have arrived.
func (o *Output) Recall(t *Task) {
	writtenSince := slices.ContainsFunc(o.Tasks, func(own *Task) bool { return own.Accepted && own.Compare(t.Order) >= 0 })
	if o.Level && !t.elsewhere() && !t.Refused && !writtenSince && t.Expires.After(o.read) {
		o.Given = new(max(t.To, *cmp.Or(o.Given, &t.To)))
	}
}

// mayExceed reports whether a level that cannot be read may stand higher than a value. A state may be new or restored,
// so what it says counts only once the orders that it lacks have been read.
func (o *Output) mayExceed(level float64) bool {
	if o.PastUnread && o.read.IsZero() && !o.written {
		return o.Top > level
	}
	return o.Given != nil && *o.Given > level
}
