package gateway

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// markOf names a cell in the machine's memory.
func (g *Gateway) markOf(cell string) string { return strings.TrimSpace(g.mesh.Network) + " " + cell }

// mark notes in the machine's memory that a command for an order of some date is about to leave. At a start the date is the epoch.
func (g *Gateway) mark(o *output, opened time.Time) {
	for _, cell := range o.AllCells() {
		g.owners.machine.remember(g.markOf(cell), opened)
	}
}

// What the machine's memory holds of an output besides its commands: the newest order whose command was answered, and one whose value was seen to stay.
const answeredMark, keptMark = " answered", " kept"

// answeredWith is the kind of mark for the answered commands of one value. An amount has none, since it has many values.
func answeredWith(value float64) string { return fmt.Sprint(answeredMark, " ", value) }

func (g *Gateway) markAs(kind string, w *wanted) {
	for _, cell := range w.row.AllCells() {
		g.owners.machine.remember(g.markOf(cell)+kind, w.Opened)
	}
}

// markedAs returns the date of the newest order with a kind of mark, which is not after the epoch if there is none.
func (g *Gateway) markedAs(kind string, o *output) (date time.Time) {
	for _, cell := range o.AllCells() {
		if _, newest := g.owners.machine.recollect(g.markOf(cell) + kind); newest.After(date) {
			date = newest
		}
	}
	return date
}

// pulsedBefore reports whether a command that may be a pulse has been answered for an order, or for one that it repeats, whatever became of the ledger.
func (g *Gateway) pulsedBefore(w *wanted) bool {
	if !w.row.mayReset(w.Value) || g.markedAs(keptMark, w.row.output).After(time.Unix(0, 0)) {
		return false
	}
	return g.wasAnswered(w.claim)
}

// wasAnswered reports whether the machine's memory shows an answer to a claim's command. It needs the ledger's lock.
func (g *Gateway) wasAnswered(c *claim) bool {
	answered := g.markedAs(answeredMark, c.row.output)
	return g.holdsForRepeated(c, func(c *claim) bool { return c.Opened.Equal(answered) })
}

// holdsForRepeated reports whether a test holds for a claim, or for another whose command serves for both. It needs the ledger's lock.
func (g *Gateway) holdsForRepeated(c *claim, test func(*claim) bool) bool {
	return test(c) || slices.ContainsFunc(g.planOf(c.row.subject).claims[c.row.output], func(other *claim) bool {
		return c.repeats(other) && !c.Opened.After(other.Expires) && !c.calmSince(other) && test(other)
	})
}

// leftByAnother reports whether there is word that another gateway may have sent a claim's command, which this one never began.
func (g *Gateway) leftByAnother(c *claim) bool {
	if p := c.Outputs[c.row.key()]; p != nil && p.Stage != due && !p.Doubted {
		return false
	}
	_, newest := g.owners.machine.recollect(g.markOf(c.row.key()))
	return g.writerMayHaveSent(c) || (newest.Equal(c.Opened) && c.Opened.Before(g.clock.Began()))
}

// neverLeft reports whether the machine's memory shows that none of its gateways has sent a command for an order, whatever became of their disks.
func (g *Gateway) neverLeft(w *wanted) bool {
	return !g.writerMayHaveSent(w.claim) && !slices.ContainsFunc(w.row.AllCells(), func(cell string) bool {
		reach, newest := g.owners.machine.recollect(g.markOf(cell))
		return reach == 0 || !w.Opened.After(newest) || g.openedBefore(w.order, time.Now().Add(-reach))
	})
}
