package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An only voter has no peers to show that its disk is new or old. So it leaves a trace on its neighbours, which is the slot of its last
// tally, and asks for that when it starts. With a trace that its disk lacks, it has lost some rounds, unless its helpers give them back.

// tracePause is the least time between two traces to one neighbour.
const tracePause = 250 * time.Millisecond

// traceTable holds the traces of other hosts, by authority and host. Losing one makes that voter rely on its other neighbours.
const traceTable core.Table = "traces"

// tracer keeps an only voter's trace on its neighbours.
type tracer struct {
	last       uint64
	neighbours map[core.HostID]*traced
	// lost holds a span from each trace that this host's disk lacked, to the start at which it found that.
	lost Spans
}

// traced is what a neighbour has of the trace.
type traced struct {
	// term is the newest whose start it has been shown.
	has, term   uint64
	heard, busy bool
	failures    int
}

// trace carries the terms' boundaries too, since no other host need hold them, and a new disk cannot vote without them.
type trace struct {
	slot       uint64
	boundaries []byte
}

func (t trace) Put(w *wire.Writer) {
	w.Uint(t.slot)
	w.Bytes(t.boundaries)
}

func readTrace(r *wire.Reader) trace { return trace{r.Uint(), r.Bytes(core.MaxPayload)} }

func (l *Log) loadTracer() {
	l.tracer.neighbours = map[core.HostID]*traced{}
	l.tracer.lost, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowLost)), interval.ReadSet)
}

// onTrace keeps a neighbour's trace if it is newer, and answers with the newest.
func (l *Log) onTrace(asker core.HostID, r *wire.Reader, answer func([]byte)) {
	told, key := readTrace(r), l.key(uint64(asker))
	if r.Finish() != nil || !slices.Contains(l.env.Manifest().Neighbours(l.env.Self), asker) {
		return
	}
	l.judge.TakeBoundaries(l.id, asker, told.boundaries, func() {
		held, _ := l.env.GetNumber(traceTable, key)
		if told.slot > held {
			l.env.PutNumber(traceTable, key, told.slot)
		}
		newest := trace{slot: max(told.slot, held)}
		if told.slot == 0 {
			newest.boundaries = l.judge.Boundaries(l.id)
		}
		l.env.SyncVouched(func(err error) {
			if err == nil {
				answer(tally.Encode(newest))
			}
		})
	})
}

// alone reports whether this host is the only voter of the newest term that has begun.
func (l *Log) alone() bool { return l.aloneIn(l.debt.term) }

func (l *Log) aloneIn(term uint64) bool {
	if l.rounds == nil {
		return false
	}
	a, err := l.term(term)
	return err == nil && len(a.Members) == 1 && a.Members[0].Host == l.env.Self
}

// traces also holds in a later term, which may have begun without this disk's knowing.
func (l *Log) traces() bool { return l.alone() || l.aloneIn(l.spec().Term) }

// tracesIn reports whether this host is a term's only voter, and has its neighbours' traces to go by.
func (l *Log) tracesIn(term holding) bool { return l.aloneIn(term.Slot.Term) && l.alone() }

func (l *Log) tracedOn() []core.HostID {
	return slices.DeleteFunc(slices.Clone(l.env.Manifest().Neighbours(l.env.Self)), func(host core.HostID) bool { return !l.inMesh(host) })
}

// leaveTrace brings the neighbours' traces up to a slot. It first hears what each has, which the new one would replace.
func (l *Log) leaveTrace(slot uint64) {
	if !l.traces() {
		return
	}
	t := &l.tracer
	if l.alone() {
		t.last = max(t.last, slot)
	}
	for _, host := range l.tracedOn() {
		if n := core.Entry(t.neighbours, host); !n.busy && (!n.heard || n.has < t.last || n.term != l.debt.term) {
			l.sendTrace(host, n)
		}
	}
}

func (l *Log) sendTrace(host core.HostID, n *traced) {
	var sent trace
	if n.busy = true; n.heard {
		sent.slot = l.tracer.last
	}
	term := l.debt.term
	if n.term != term {
		sent.boundaries = l.judge.Boundaries(l.id)
	}
	next := func(pause time.Duration) {
		l.env.After(pause, func() {
			n.busy = false
			l.leaveTrace(0)
		})
	}
	l.ask(asking{query: l.query(kindTrace, sent), to: host, wanted: l.traces, done: func(r *wire.Reader) {
		if n.failures++; r == nil {
			next(max(tracePause, min(backoff(n.failures), answerWait)))
			return
		}
		held := readTrace(r)
		l.judge.TakeBoundaries(l.id, host, held.boundaries, func() {
			l.hearTrace(n, held.slot)
			n.has, n.term, n.failures = max(n.has, sent.slot), term, 0
			l.debt.comparison.judgeSoon()
			if sent.slot == 0 { // The first round may wait for the next trace.
				next(0)
			} else {
				next(tracePause)
			}
		})
	}})
}

func (l *Log) hearTrace(n *traced, slot uint64) {
	if n.heard {
		return
	}
	t := &l.tracer
	n.heard, n.has = true, slot
	if slot > 1 && slot <= l.startedIn() && l.LastUsed(slot+1) != slot && !l.Archived(slot) {
		l.env.Log.Error("this host's disk lacks a tally that it saved as the only voter", "authority", l.spec().Name, "slot", slot)
		t.lost = t.lost.With(Span{From: slot, Below: l.startedIn() + 1}).Newest()
		l.env.Disk.Put(stateTable, l.key(rowLost), tally.Encode(t.lost))
	}
}

// unheard returns those of some neighbours that have not shown their trace.
func (l *Log) unheard(hosts []core.HostID) []core.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host core.HostID) bool { return core.Entry(l.tracer.neighbours, host).heard })
}

// heardTraces reports whether all neighbours have shown their traces, or over half of them and the rest have had their time.
func (h hearing) heardTraces() bool {
	neighbours := h.tracedOn()
	unheard := len(h.unheard(neighbours))
	return unheard == 0 || (h.patient && 2*unheard < len(neighbours))
}

// loneHelpers returns the other hosts that keep an only voter's outcomes, and nil on any other host.
// It includes those of the later terms, which may have begun without this disk's knowing.
func (l *Log) loneHelpers() (hosts []core.HostID) {
	if !l.alone() {
		return nil
	}
	for term := l.debt.term; term != 0; term = l.successor(term) {
		if a, err := l.term(term); err == nil && l.aloneIn(term) {
			hosts = append(hosts, l.helpers(a)...)
		}
	}
	return slices.DeleteFunc(hosts, func(host core.HostID) bool { return host == l.env.Self })
}

// lostAlone returns the slot below which an only voter has lost ids that no host has given back, or 0.
func (l *Log) lostAlone() (below uint64) {
	for _, span := range l.tracer.lost {
		if l.lostWithDisk(span.Below - 1) {
			below = span.Below
		}
	}
	return below
}

// lostTally returns the last traced slot below a given one whose tally no host has given back, or 0.
func (l *Log) lostTally(below uint64) (slot uint64) {
	for _, span := range l.tracer.lost {
		if span.From < below && l.LastUsed(span.From+1) != span.From {
			slot = span.From
		}
	}
	return slot
}

// lostWithDisk reports whether a slot may have had an outcome that only this host held, on a disk that is gone.
func (l *Log) lostWithDisk(slot uint64) bool {
	return slices.ContainsFunc(l.tracer.lost, func(span Span) bool {
		if slot >= span.Below || l.Archived(span.From) {
			return false
		}
		held := l.LastUsed(span.From + 1)
		return held != span.From && slot > held
	})
}
