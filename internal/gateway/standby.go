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
}

// writerMayHaveSent reports whether the gateway that it has stood by for may have sent an output a command for an order. It needs the ledger's lock.
func (g *Gateway) writerMayHaveSent(c *claim) bool {
	return g.openedBefore(c.order, c.row.heardUntil) || !c.Opened.After(c.row.toldOf)
}

// takeAsSent counts a pulse that another gateway may have sent for an order as this one's own. It needs the ledger's lock.
func (g *Gateway) takeAsSent(w *wanted) {
	row := w.row
	unseen := row.mayReset(w.Value) || (row.readBack == nil && row.fixed(w.Value))
	if unseen && (w.Stage == due || w.Stage == sent) && w.bar == "" && g.doubted(w) && g.writerMayHaveSent(w.claim) {
		w.Stage, w.Spent, w.Final, w.standby, row.memory.Given = sent, maxCommands, true, true, &w.Value
	}
}

// takeAsUnsent gives a shed with no read-back its turn, if it was left to a writer that has ended without sending it. It needs the ledger's lock.
func (g *Gateway) takeAsUnsent(w *wanted) {
	blind := w.row.readBack == nil || w.writeOnly
	// Another gateway may still hold it under another address, so it gets one turn for each takeover.
	tookOver := !w.row.standby && !w.row.leftAt.IsZero() && !w.tried.After(w.row.leftAt)
	if blind && w.standby && tookOver && w.Stage == sent && !w.Final && !w.closes() && !w.leftClosing && g.maySend(w) && g.neverLeft(w) {
		w.Stage, w.standby = due, false
	}
}
