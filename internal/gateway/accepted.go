package gateway

import (
	"slices"
	"time"
)

// acceptedMark is the kind of mark for the newest order whose command a device or broker has accepted.
// Where nothing can be read back, no more can be known of an output.
const acceptedMark = " accepted"

// doubtAccepted comes just before a command. The mark gets a date just after the epoch, which shows that this writer keeps it.
// A mark never goes back, so that of a newer order is moved on to a date that no order has.
func (g *Gateway) doubtAccepted(w *wanted) {
	date := time.Unix(0, 0)
	if accepted := g.markedAs(acceptedMark, w.row.output); accepted.After(w.Opened) {
		date = accepted
	}
	for _, cell := range w.row.AllCells() {
		g.owners.machine.remember(g.markOf(cell)+acceptedMark, date.Add(time.Nanosecond))
	}
}

// unaccepted reports whether a writer that marks its accepted commands has begun that of a claim, and has had none accepted since.
func (g *Gateway) unaccepted(c *claim) bool {
	accepted := g.markedAs(acceptedMark, c.row.output)
	return accepted.After(time.Unix(0, 0)) && c.Opened.After(accepted) && !c.Opened.After(g.markedAs("", c.row.output))
}

// takeAsAccepted counts the acceptance of another gateway's command as this one's own. It needs the ledger's lock.
func (g *Gateway) takeAsAccepted(w *wanted) {
	if w.Stage != sent || w.Accepted > 0 || (w.row.readBack != nil && !w.writeOnly) {
		return
	}
	accepted := g.markedAs(acceptedMark, w.row.output)
	if g.holdsForRepeated(w.claim, func(c *claim) bool { return c.Opened.Equal(accepted) }) {
		w.Accepted = 1
	}
}

// catchUp takes an output with no read-back to have the value of the last command that has left this machine, if that was accepted.
// It reports whether the ledger is to be saved.
func (g *Gateway) catchUp(o *output) bool {
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	if o.memory.Given == nil {
		return false
	}
	accepted := g.markedAs(acceptedMark, o)
	if !accepted.After(o.caughtUp) || !accepted.Equal(g.markedAs("", o)) {
		return false
	}
	last := g.lastBegun(o, accepted)
	if last == nil {
		return false
	}
	// An earlier order for more may still be sent. One that this gateway may send again is judged by what it has on record.
	if c := g.chosen(o); c != nil && (c.Opened.Before(accepted) || (c.order == last.order && !o.standby && g.left(c.order) > 0)) {
		return false
	}
	o.memory.Given, o.leftToWriter, o.caughtUp = new(last.value()), nil, accepted
	return true
}

// lastBegun returns the part of an order of some date in an output with no read-back. It is nil if a later one's command may have gone,
// since not every writer marks its commands here, or if two orders have that date.
func (g *Gateway) lastBegun(o *output, opened time.Time) (last *claim) {
	for _, known := range slices.Backward(g.ledger.Orders) {
		q, p := g.questions[known.Question], known.Outputs[o.key()]
		if q == nil || known.Opened.Before(opened) {
			continue
		}
		switch row := q.writeTo(o, known.Winner); {
		case row == nil:
		case known.Opened.After(opened):
			if p != nil && (p.Stage == sent || p.Stage == taken) {
				return nil
			}
		case last != nil, row.readBack != nil && (p == nil || !p.writeOnly):
			return nil
		default:
			last = &claim{order: known, row: row}
		}
	}
	return last
}
