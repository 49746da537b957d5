package gateway

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

const (
	// tellsStandbys names a claim that a writer holds beside that of each cell. One of version 3 tells nothing, and lacks it.
	tellsStandbys = "tells"
	// muteAfter is in how many looks in a row it must be lacking. A writer that ends drops its claims one by one.
	muteAfter = 2
	// maxLeftToWriter bounds the commands that a standby keeps apart. Older ones may have been sent, or not.
	maxLeftToWriter = 64
)

func (g *Gateway) writerTells(o *output) bool {
	return slices.ContainsFunc(o.AllCells(), func(cell string) bool { return g.owners.machine.othersHold(cell, tellsStandbys) })
}

// standBy leaves an output to another gateway. That one may have sent anything until now.
func (g *Gateway) standBy(o *output) {
	for _, cell := range o.AllCells() {
		o.deaf = !g.owners.machine.listen(cell) || o.deaf
	}
	if !g.writerTells(o) {
		o.mute = muteAfter
	}
	o.standby, o.heardUntil, o.firstMark = true, time.Now(), g.markedAs("", o)
}

// tellStandbys comes just before a command, since no read may show them that it has gone.
func (g *Gateway) tellStandbys(w *wanted) {
	for _, cell := range w.row.AllCells() {
		g.owners.machine.tell(cell)
	}
}

// takeOver makes a standby the output's writer if the other has ended. It is for the output's writer.
func (g *Gateway) takeOver(o *output) {
	if !o.standby {
		return
	}
	untold, tells := o.deaf || o.mute >= muteAfter, g.writerTells(o)
	if o.mute++; tells {
		o.mute = 0
	}
	err := g.becomeWriter(o.AllCells())
	heard := untold
	for _, cell := range o.AllCells() {
		heard = g.owners.machine.heard(cell) || heard
	}
	var marked time.Time
	if heard && !untold {
		marked = g.markedAs("", o)
	}
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	o.standby, o.leftAt = errors.Is(err, errStandby), time.Now()
	// A mark since it stood by shows that the writer shares the machine's memory, and which order it has sent.
	if marked.After(o.firstMark) && marked.After(time.Unix(0, 0)) {
		o.toldOf = marked
	} else if heard {
		o.heardUntil = time.Now().Add(tally.ClockAllowance) // The order may be dated by a clock that is ahead.
	}
	g.reckonGiven(o)
}

// noteGiven records a command that may have reached its output, which had been given another value before. It needs the ledger's lock.
func (g *Gateway) noteGiven(w *wanted, before *float64) {
	o := w.row.output
	if !o.standby || (w.row.readBack != nil && !w.writeOnly) {
		o.memory.Given, o.leftToWriter = &w.Value, nil
		return
	}
	if len(o.leftToWriter) == 0 {
		o.standing = before
	}
	if !slices.ContainsFunc(o.leftToWriter, func(c *claim) bool { return c.order == w.order }) {
		o.leftToWriter = append(o.leftToWriter, w.claim)
	}
	if len(o.leftToWriter) > maxLeftToWriter {
		o.standing, o.leftToWriter = o.leftToWriter[0].mostOf(o.standing), o.leftToWriter[1:]
	}
	g.reckonGiven(o)
}

// reckonGiven takes an output to have the most that its writer may have left it with. So a standby takes no lower amount for a shed. It needs the ledger's lock.
func (g *Gateway) reckonGiven(o *output) {
	if len(o.leftToWriter) == 0 {
		return
	}
	for len(o.leftToWriter) > 0 && g.writerHasSent(o.leftToWriter[0]) && !g.unaccepted(o.leftToWriter[0]) {
		o.standing, o.leftToWriter = new(o.leftToWriter[0].value()), o.leftToWriter[1:]
	}
	o.memory.Given = o.standing
	for _, c := range o.leftToWriter {
		if o.standby || g.writerMayHaveSent(c) {
			o.memory.Given = c.mostOf(o.memory.Given)
		}
	}
	if !o.standby {
		o.leftToWriter = nil
	}
}

// mostOf returns a value that has been written if that is more than a claim asks for, and else the claim's.
func (c *claim) mostOf(given *float64) *float64 {
	if given != nil && c.exceededBy(*given, true) {
		return given
	}
	return new(c.value())
}

// writerHasSent reports whether a command of the writer's has left since an order was opened. It needs the ledger's lock.
func (g *Gateway) writerHasSent(c *claim) bool {
	heard := c.row.heardUntil
	return !c.Opened.After(c.row.toldOf) || (!heard.IsZero() && g.openedBefore(c.order, heard.Add(-tally.ClockAllowance)))
}

// writerMayHaveSent reports whether the gateway that it has stood by for may have sent an output a command for an order. It needs the ledger's lock.
func (g *Gateway) writerMayHaveSent(c *claim) bool {
	return g.holdsForRepeated(c, func(c *claim) bool { return g.openedBefore(c.order, c.row.heardUntil) || !c.Opened.After(c.row.toldOf) })
}

// takeAsSent counts a pulse that another gateway may have sent for an order as this one's own. It needs the ledger's lock.
func (g *Gateway) takeAsSent(w *wanted) {
	row := w.row
	unseen := row.mayReset(w.Value) || (row.readBack == nil && row.fixed(w.Value))
	if unseen && (w.Stage == due || w.Stage == sent) && w.bar == "" && g.doubted(w) && g.writerMayHaveSent(w.claim) {
		w.Stage, w.Spent, w.Final, w.standby = sent, maxCommands, true, true
		g.noteGiven(w, row.memory.Given)
	}
}

// takeAsUnsent gives a shed with no read-back its turn, if it was left to a writer that has ended without sending it. It needs the ledger's lock.
func (g *Gateway) takeAsUnsent(w *wanted) {
	blind := w.row.readBack == nil || w.writeOnly
	// Another gateway may still hold it under another address, so it gets one turn for each takeover.
	tookOver := !w.row.standby && !w.row.leftAt.IsZero() && !w.tried.After(w.row.leftAt)
	if blind && w.standby && tookOver && w.Stage == sent && !w.Final && !w.closes() && g.maySend(w) && g.neverLeft(w) {
		w.Stage, w.standby = due, false
	}
}
