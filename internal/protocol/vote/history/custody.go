package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// custody is how much of an authority's history a disk answers for, as of its own date. A new disk answers for nothing.
type custody struct {
	// intact says that the host has made up for what its disk had lost, as far as anyone could give it back.
	intact bool
	// It holds all outcomes from before the term wholeIn, which began at wholeBelow, and all recent ids from before the term idsIn.
	wholeIn, wholeBelow, idsIn uint64
	// Ids from before the slot keptFrom may be lost. It is 0 until the disk has been given the recent ids.
	keptFrom uint64
	// In the slot madeUpAt it made up for a loss from before the slot lostBy, and knew of no later term than madeUpIn.
	lostBy, madeUpIn, madeUpAt uint64
}

func (c custody) Put(w *wire.Writer) {
	w.Bool(c.intact)
	for _, number := range []uint64{c.wholeIn, c.wholeBelow, c.idsIn, c.keptFrom, c.lostBy, c.madeUpIn, c.madeUpAt} {
		w.Uint(number)
	}
}

func readCustody(r *wire.Reader) custody {
	return custody{r.Bool(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
}

// blank reports whether the disk has yet to be given the ids from before it was new.
func (c custody) blank() bool { return c.keptFrom == 0 }

func (l *Log) loadCustody() {
	l.debt.custody, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowCustody)), readCustody)
}

func (l *Log) setCustody(c custody) {
	if c != l.debt.custody {
		l.debt.custody = c
		l.env.Disk.Put(stateTable, l.key(rowCustody), tally.Encode(c))
	}
}

// newIn returns the slot since which a disk that is not intact has lost nothing. A restart does not make it newer.
func (l *Log) newIn() uint64 {
	if slot, noted := l.state(rowNewIn); noted {
		return min(slot, l.doubtedIn())
	}
	return l.doubtedIn()
}

// isFounder reports whether this host knows that it has lost nothing: it has never run, or has run since before the authority.
// No note on disk can say so, since a backup would bring that back.
func (l *Log) isFounder() bool {
	return l.debt.doubtedAt == 0 && (l.env.FirstStart || l.terms()[0] > l.startedUnder)
}

// keptFrom returns the slot from which this host's disk, unless it is an old copy, has each id that the host has endorsed.
func (l *Log) keptFrom() uint64 {
	from := l.debt.keptFrom
	if l.debt.blank() {
		from = l.newIn() + 1
	}
	for _, left := range l.env.Manifest().LeftEnds(l.id) {
		from = max(from, left.Below)
	}
	return max(from, l.lostAlone())
}

// lost reports whether a slot may have had an outcome that no host holds: an only voter's, or a left branch's.
func (l *Log) lost(slot uint64) bool {
	return l.lostWithDisk(slot) || slices.ContainsFunc(l.env.Manifest().LeftEnds(l.id), func(left manifest.End) bool { return left.Holds(slot) })
}

// rowsLost makes this host answer for nothing until it has compared all, if its store may have lost an outcome.
func (h *History) rowsLost(table core.Table) {
	if slices.Contains([]core.Table{core.AnyTable, outcomeTable, blockTable, idTable, prunedIDTable}, table) {
		for id := range h.env.Manifest().Authorities {
			h.Log(manifest.AuthorityID(id)).lose()
		}
	}
}

func (l *Log) lose() {
	l.doubt()
	l.packer.first = 0
	l.env.Disk.Delete(stateTable, l.key(rowNewIn))
	l.setCustody(custody{})
	l.env.Disk.Delete(stateTable, l.key(rowIndexed))
	if l.rounds != nil {
		l.indexOld()
	}
	if l.debt.term != 0 {
		l.debt.since = 0
		l.compareAnew()
	}
	if l.archives() {
		l.refill(0)
	}
	l.recopyShare()
}
