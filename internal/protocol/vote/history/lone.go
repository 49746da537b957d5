package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An only voter has no peers to show that its disk is new or old. So it leaves a trace on its neighbours, which is the slot of its last
// tally, and asks for that when it starts. Without a trace it has nothing to lose. With one that its disk lacks, it has lost some rounds.

// tracePause is the least time between two traces to one neighbour.
const tracePause = 250 * time.Millisecond

// traceTable holds the traces of other hosts, by authority and host. Losing one makes that voter rely on its other neighbours.
const traceTable core.Table = "traces"

// tracer keeps an only voter's trace on its neighbours.
type tracer struct {
	last       uint64
	neighbours map[core.HostID]*traced
	// found is set if a neighbour had a trace from before this host started.
	found bool
	// lost holds a span from each trace that this host's disk lacked, to the start at which it found that.
	lost Spans
}

// traced is what a neighbour has of the trace.
type traced struct {
	has         uint64
	heard, busy bool
	failures    int
}

type trace uint64

func (t trace) Put(w *wire.Writer) { w.Uint(uint64(t)) }

func (l *Log) loadTracer() {
	l.tracer.neighbours = map[core.HostID]*traced{}
	l.tracer.lost, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowLost)), readSpans)
}

// onTrace keeps a neighbour's trace if it is newer, and answers with the newest.
func (l *Log) onTrace(asker core.HostID, r *wire.Reader, answer func([]byte)) {
	slot, key := r.Uint(), l.key(uint64(asker))
	if r.Finish() != nil || !slices.Contains(l.env.Manifest().Neighbours(l.env.Self), asker) {
		return
	}
	held, _ := l.env.GetNumber(traceTable, key)
	if slot > held {
		l.env.PutNumber(traceTable, key, slot)
	}
	answer(tally.Encode(trace(max(slot, held))))
}

// alone reports whether this host is the only voter of the newest term that has begun.
func (l *Log) alone() bool {
	if l.rounds == nil {
		return false
	}
	a, err := l.term(l.debt.term)
	return err == nil && len(a.Members) == 1 && a.Members[0].Host == l.env.Self
}

func (l *Log) tracedOn() []core.HostID {
	return slices.DeleteFunc(slices.Clone(l.env.Manifest().Neighbours(l.env.Self)), func(host core.HostID) bool { return !l.inMesh(host) })
}

// leaveTrace brings the neighbours' traces up to a slot. It first hears what each has, which the new one would replace.
func (l *Log) leaveTrace(slot uint64) {
	if !l.alone() {
		return
	}
	t := &l.tracer
	t.last = max(t.last, slot)
	for _, host := range l.tracedOn() {
		n, sent := core.Entry(t.neighbours, host), uint64(0)
		if n.busy || (n.heard && n.has >= t.last) {
			continue
		}
		if n.busy = true; n.heard {
			sent = t.last
		}
		l.ask(asking{query: l.query(kindTrace, trace(sent)), to: host, wanted: l.alone, done: func(r *wire.Reader) {
			if n.failures++; r != nil {
				l.hearTrace(n, r.Uint())
				n.has, n.failures = sent, 0
			}
			l.env.After(max(tracePause, min(backoff(n.failures), answerWait)), func() {
				n.busy = false
				l.leaveTrace(0)
			})
		}})
	}
}

func (l *Log) hearTrace(n *traced, slot uint64) {
	if n.heard {
		return
	}
	t := &l.tracer
	n.heard, t.found = true, t.found || slot != 0
	if slot != 0 && slot <= l.startedIn() && l.LastUsed(slot+1) != slot && !l.Archived(slot) {
		l.env.Log.Error("this host's disk lacks a tally that it saved as the only voter", "authority", l.spec().Name, "slot", slot)
		t.lost = t.lost.With(Span{slot, l.startedIn() + 1}).newest()
		l.env.Disk.Put(stateTable, l.key(rowLost), tally.Encode(t.lost))
	}
	l.debt.comparison.judgeSoon()
}

// heardTraces reports whether any neighbour has shown its trace, and whether all have.
func (l *Log) heardTraces() (some, all bool) {
	all = true
	for _, host := range l.tracedOn() {
		heard := core.Entry(l.tracer.neighbours, host).heard
		some, all = some || heard, all && heard
	}
	return some, all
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

// lost reports whether a slot may have had an outcome that only this host held, on a disk that is gone.
func (l *Log) lost(slot uint64) bool {
	return slices.ContainsFunc(l.tracer.lost, func(span Span) bool {
		if slot >= span.Below || l.Archived(span.From) {
			return false
		}
		held := l.LastUsed(span.From + 1)
		return held != span.From && slot > held
	})
}
