package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Work on many rows is done a batch at a time, so that rounds go on meanwhile.
const (
	batch      = 256
	batchPause = 10 * time.Millisecond
	// sweepSpread is how long each host adds to the time over which they all ask the archivers about a new mark.
	sweepSpread = 2 * time.Second
)

// MinArchivers is how many archivers the mesh needs to prune itself.
const MinArchivers = 2

// pruner deletes an authority's outcomes. That takes two things: a Synced mark, so that no slot is ever closed again,
// and the word of whoever must hold the outcome from now on, which is every archiver and the voters whose share it is, or else this host's operator.
type pruner struct {
	// deleting is set during a sweep, and idle holds what waits for its end. refused is set while the archivers lack something.
	deleting, refused bool
	// again is set if the sweep that is under way may have passed slots that the operator has just released.
	again bool
	idle  []func()
	next  core.Timer
	// deleted counts the outcomes deleted since this host started.
	deleted int
	// This host has seen that every tally below expiredBelow has expired. See ripeBelow.
	expiredBelow uint64
	scanning     bool
	nextScan     core.Timer
	// The batch that begins at warmFrom is taken to be in memory until warmUntil.
	warming   bool
	warmFrom  uint64
	warmUntil time.Duration
}

// ToShow returns this host's results from a slot on, up to limit, that its operator must find in an archive before they can be pruned.
// They end before the first tally that is in force, since an actuator that starts must still find it.
func (h *History) ToShow(id manifest.AuthorityID, from uint64, limit int) []Result {
	l := h.Log(id)
	held := slices.DeleteFunc(l.Results(from, endOfTime, limit), func(r Result) bool { return r.Record == nil })
	for _, r := range held {
		l.noteBefore(r.Record) // An earlier release may have stored it.
	}
	if at := slices.IndexFunc(held, func(r Result) bool { return l.inForce(r.Record) }); at >= 0 {
		return held[:at]
	}
	return held
}

// Show notes that the operator's archive holds all that this host does of the slots below the given one, and returns
// how far it has now been shown. It does not reach to a slot that may not have passed yet, and says nothing of those that are open here.
// A host that may lack rounds is shown no more than the marks say, since the archive may lack them too.
func (h *History) Show(id manifest.AuthorityID, below uint64) uint64 {
	l := h.Log(id)
	if below > l.marks.shown && (below <= l.floor() || (l.spec().SlotStart(below-1).Before(l.passedUntil()) && !l.NeverCompared())) {
		l.marks.shown = below
		l.storeMarks()
	}
	return l.marks.shown
}

// Shown returns how far this host's operator has ever shown it an archive.
func (l *Log) Shown() uint64 { return l.marks.shown }

// FirstToShow returns where a new run must begin. The archive that an earlier one showed may have been put back from an older copy.
func (l *Log) FirstToShow() uint64 {
	return append(l.decided(Span{From: 0, Below: l.marks.shown}, 1), l.marks.shown)[0]
}

// Prune is Show, and then asks the voters for a mark and deletes what that allows. It calls done with the number of outcomes
// that it deleted. If too few voters have been shown an archive yet, the rest waits for a later call that shows it again:
// the archive may lack it by then.
func (h *History) Prune(id manifest.AuthorityID, below uint64, done func(deleted int)) {
	l := h.Log(id)
	p, before := &l.pruner, l.pruner.deleted
	h.Show(id, below)
	l.marks.certifier.waiting = append(l.marks.certifier.waiting, func() {
		l.marks.released = max(l.marks.released, min(below, l.marks.shown, max(l.marks.deletable, l.marks.dropped)))
		l.storeMarks()
		p.idle, p.again = append(p.idle, func() { done(p.deleted - before) }), p.deleting
		l.deleteSome()
	})
	h.env.After(0, func() { l.certify(l.claim(), false) })
}

// Waiting reports whether this host still holds outcomes that its operator has shown it in an archive.
func (h *History) Waiting(id manifest.AuthorityID) bool {
	l := h.Log(id)
	return l.LastDecided(l.marks.shown) != 0
}

// hasArchivers reports whether the mesh prunes itself.
func (h *History) hasArchivers() bool { return len(h.env.Manifest().Archivers) >= MinArchivers }

// trustedArchivers returns those that must each hold an outcome before another host deletes it.
func (h *History) trustedArchivers() []core.HostID {
	return slices.DeleteFunc(slices.Clone(h.env.Manifest().Archivers), h.env.Standing.Quarantined)
}

// archives reports whether this host is an archiver.
func (h *History) archives() bool { return slices.Contains(h.env.Manifest().Archivers, h.env.Self) }

// expendable returns the slot below which a voter needs no outcomes. A mark alone is not
// enough, so each host keeps for as long as it was told to, whatever the others have signed.
func (l *Log) expendable() uint64 { return l.expendableFrom(l.marks.shown) }

func (l *Log) expendableFrom(below uint64) uint64 {
	if l.hasArchivers() {
		below = max(below, l.spec().SlotAt(l.passedUntil().Add(-l.keep())))
	}
	return min(below, l.floor())
}

// keepsFrom returns the first slot whose outcome this host copies if it lacks it.
func (l *Log) keepsFrom() uint64 {
	if l.archives() {
		return 0
	}
	return l.expendable()
}

func (l *Log) deleteBelow() uint64 {
	return min(l.keepsFrom(), l.expendableFrom(l.marks.released), max(l.marks.deletable, l.marks.dropped))
}

// deleteSoon is deleteSome after a pause. Every host hears of a mark at once, and together they would swamp the archivers' links.
func (l *Log) deleteSoon() {
	p := &l.pruner
	if !l.hasArchivers() {
		l.deleteSome()
	} else if p.next == nil {
		spread := min(time.Duration(len(l.env.Manifest().Hosts))*sweepSpread, l.step(markEvery))
		p.next = l.env.After(time.Duration(l.env.Rand.Int64N(int64(spread))), func() {
			p.next = nil
			l.deleteSome()
		})
	}
}

// deleteSome goes through the outcomes that may be deleted, unless it is doing so already.
func (l *Log) deleteSome() {
	if p := &l.pruner; !p.deleting {
		p.deleting, p.refused = true, false
		l.sweep(0)
	}
	l.copyShare()
}

// sweep deletes a batch from a slot on, and goes on to the next.
func (l *Log) sweep(from uint64) {
	l.env.WhenWarm(l.rowsIn(Span{From: from, Below: l.deleteBelow()}, 1), func() { l.sweepFrom(from) })
}

func (l *Log) sweepFrom(from uint64) {
	first := l.decided(Span{From: from, Below: l.deleteBelow()}, 1)
	if len(first) == 0 {
		l.endSweep()
		return
	}
	// All slots of the span need the same voters' word.
	span, run := Span{From: first[0], Below: l.deleteBelow()}, l.runOf(first[0])
	copies := l.copiesOf(run)
	if copies > 0 && span.From < l.marks.released {
		copies, span.Below = 0, min(span.Below, l.marks.released)
	} else if copies > 0 {
		span.Below = min(span.Below, run.Below)
	}
	if l.inShare(span.From) {
		l.env.Later(func() { l.sweep(span.Below) })
		return
	}
	under, released := l.env.Manifest(), l.marks.released
	l.env.WhenWarm(l.rowsIn(span, batch), func() {
		if l.env.Manifest() != under || l.marks.released != released || l.deleteBelow() < span.Below {
			l.sweep(from)
			return
		}
		l.sweepBatch(span, copies)
	})
}

// sweepBatch deletes the first outcomes of a span, of which so many voters must keep a copy.
func (l *Log) sweepBatch(span Span, copies int) {
	slots := l.decided(span, batch)
	if len(slots) == batch { // A block that is cut in two would be compressed again.
		last := blockOf(slots[batch-1] / blockSlots)
		slots = slices.DeleteFunc(slots, last.Has)
	}
	next := slices.Max(append([]uint64{span.From}, slots...)) + 1
	if slots = slices.DeleteFunc(slots, l.marks.kept.Has); len(slots) == 0 {
		l.sweep(next)
		return
	}
	drop := func(held []uint64) {
		l.pruner.refused = l.pruner.refused || len(held) < len(slots)
		if len(held) == 0 {
			l.env.Later(func() { l.sweep(span.Below) })
			return
		}
		l.drop(held, nil, func() {
			l.env.Disk.Sync(func(error) { l.env.After(batchPause, func() { l.sweep(next) }) })
		})
	}
	if !l.hasArchivers() {
		drop(slots)
		return
	}
	archivers := l.trustedArchivers()
	l.askHolders(archivers, max(len(archivers), MinArchivers), slots, func(held []uint64) {
		if len(held) == 0 {
			l.pruner.refused = true
			l.endSweep()
			return
		}
		ahead, _ := l.before(span.From)
		l.askHolders(ahead, copies, held, drop)
	})
}

// drop deletes outcomes, a few in each piece of work. gone holds those of the first one's block that are about to go. It stops if the leave to delete may have ended.
func (l *Log) drop(slots, gone []uint64, done func()) {
	block, under := blockOf(slots[0]/blockSlots), l.env.Manifest()
	for read := 0; read < sliceRows && len(slots) > 0 && block.Has(slots[0]); read, slots = read+1, slots[1:] {
		slot := slots[0]
		record := l.Record(slot)
		if slot >= l.marks.shown && l.inForce(record) { // The voters that signed the mark may have missed it.
			continue
		}
		if record != nil {
			l.pruneID(record)
		}
		gone = append(gone, slot)
	}
	if len(slots) == 0 || !block.Has(slots[0]) {
		l.remove(gone)
		l.env.Disk.Delete(stateTable, l.key(rowArchived)) // Should this host be named an archiver again, it must refill.
		l.pruner.deleted, gone = l.pruner.deleted+len(gone), nil
	}
	if len(slots) == 0 {
		done()
		return
	}
	l.env.Later(func() {
		if l.env.Manifest() != under || slots[len(slots)-1] >= l.deleteBelow() {
			l.pruner.refused = true
			done()
			return
		}
		l.drop(slots, gone, done)
	})
}

func (l *Log) endSweep() {
	p := &l.pruner
	if p.again {
		p.again = false
		l.sweep(0)
		return
	}
	if l.forgetIDs() {
		l.env.Disk.Sync(func(error) { l.env.After(batchPause, l.endSweep) })
		return
	}
	l.removeDamaged(l.deleteBelow())
	if p.refused {
		l.env.After(l.step(followEvery), l.deleteSoon)
	}
	idle := p.idle
	p.idle, p.deleting = nil, false
	for _, done := range idle {
		done()
	}
}

// holdsRequest asks an archiver or a voter which outcomes of some slots it has on disk. It answers
// only under the same manifest, so no two hosts can each leave an outcome to the other.
type holdsRequest struct {
	manifest uint64
	slots    Spans
}

func (q holdsRequest) Put(w *wire.Writer) {
	w.Uint(q.manifest)
	q.slots.Put(w)
}

func readHoldsRequest(r *wire.Reader) holdsRequest {
	return holdsRequest{r.Uint(), interval.ReadSet(r)}
}

func spansOf(slots []uint64) (spans Spans) {
	for _, slot := range slots {
		spans = append(spans, Span{From: slot, Below: slot + 1})
	}
	return spans.With()
}

// askHolders gives done those of the slots whose outcomes so many of some hosts hold. It asks them in order, and no more of them than it must.
func (l *Log) askHolders(hosts []core.HostID, copies int, slots []uint64, done func(held []uint64)) {
	q, holders := holdsRequest{l.env.Manifest().Number, spansOf(slots)}, map[uint64]int{}
	var askMore func()
	askMore = func() {
		slots = slices.DeleteFunc(slices.Clone(slots), func(slot uint64) bool {
			return holders[slot]+len(hosts) < copies || l.env.Manifest().Number != q.manifest
		})
		waiting := 0
		for _, slot := range slots {
			waiting = max(waiting, copies-holders[slot])
		}
		if waiting == 0 {
			done(slots)
			return
		}
		asked := hosts[:waiting]
		hosts = hosts[waiting:]
		for _, host := range asked {
			l.ask(asking{query: l.query(kindHolds, q), to: host, wanted: func() bool { return true }, blame: true, done: func(r *wire.Reader) {
				var theirs Spans
				if r != nil {
					theirs = interval.ReadSet(r)
				}
				for _, slot := range slots {
					if theirs.Has(slot) {
						holders[slot]++
					}
				}
				if waiting--; waiting == 0 {
					askMore()
				}
			}})
		}
	}
	askMore()
}

// onHolds also fetches a page of what this host lacks from the asker, which may hold the last copy.
func (l *Log) onHolds(asker core.HostID, r *wire.Reader, answer func([]byte)) {
	q := readHoldsRequest(r)
	if r.Finish() != nil || len(q.slots) == 0 || q.manifest != l.env.Manifest().Number {
		return
	}
	var held []uint64
	for _, span := range q.slots {
		held = append(held, l.decided(span, batch-len(held))...)
	}
	have := spansOf(held)
	keeps := func() bool { return l.archives() || l.inShare(q.slots[0].From) }
	if !slices.Equal(have, q.slots) && keeps() {
		l.peer(asker).served.Spend(l.env.Now(), pageEntries*requestGap)
		l.fetch(asking{to: asker, wanted: keeps}, pageRequest{Span: Span{From: q.slots[0].From, Below: q.slots[len(q.slots)-1].Below}, have: have, doublings: readerDoublings}, func(*page) {})
	}
	l.env.Disk.Sync(func(err error) {
		if err == nil {
			var w wire.Writer
			have.Put(&w)
			answer(w)
		}
	})
}
