package gateway

import (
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

// leftByAnother reports whether there is word that another gateway may have sent a claim's command, which this one never began.
func (g *Gateway) leftByAnother(c *claim) bool {
	if p := c.Outputs[c.row.key()]; p != nil && p.Stage != due && !p.Doubted {
		return false
	}
	_, newest := g.owners.machine.recollect(g.markOf(c.row.key()))
	return g.openedBefore(c.order, c.row.heardUntil) || (newest.Equal(c.Opened) && c.Opened.Before(g.clock.Began()))
}

// neverLeft reports whether the machine's memory shows that none of its gateways has sent a command for an order, whatever became of their disks.
func (g *Gateway) neverLeft(w *wanted) bool {
	return !g.openedBefore(w.order, w.row.heardUntil) && !slices.ContainsFunc(w.row.AllCells(), func(cell string) bool {
		reach, newest := g.owners.machine.recollect(g.markOf(cell))
		return reach == 0 || !w.Opened.After(newest) || g.openedBefore(w.order, time.Now().Add(-reach))
	})
}
