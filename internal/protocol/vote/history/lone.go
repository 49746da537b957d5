package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An only voter has no peers to show that its disk is new or old. So it leaves a trace on its neighbours, which is the slot of its last
// tally, and asks for that when it starts. With a trace that its disk lacks, it has lost some rounds. If it has helpers, it votes
// only once half of its neighbours have a trace on disk. So if over half have none, it has never voted, and the helpers hold nothing.

// firstTrace is the trace of a voter that has saved no tally yet.
const firstTrace = 1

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
	// heardEnough is set once it has awaited no neighbour.
	heardEnough bool
	// helped holds the helpers that have shown their recent rounds.
	helped wire.Bits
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
	l.tracer.lost, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowLost)), readSpans)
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
		l.env.Disk.Sync(func(err error) {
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
	n.heard, n.has, t.found = true, slot, t.found || slot != 0
	if slot > firstTrace && slot <= l.startedIn() && l.LastUsed(slot+1) != slot && !l.Archived(slot) {
		l.env.Log.Error("this host's disk lacks a tally that it saved as the only voter", "authority", l.spec().Name, "slot", slot)
		t.lost = t.lost.With(Span{slot, l.startedIn() + 1}).newest()
		l.env.Disk.Put(stateTable, l.key(rowLost), tally.Encode(t.lost))
	}
	t.heardEnough = t.heardEnough || (t.found && !l.awaitsNeighbours())
}

// unheard returns those of some neighbours that have not shown their trace.
func (l *Log) unheard(hosts []core.HostID) []core.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host core.HostID) bool { return core.Entry(l.tracer.neighbours, host).heard })
}

func (l *Log) heardMost(hosts []core.HostID) bool { return 2*len(l.unheard(hosts)) < len(hosts) }

// neverVoted reports whether the neighbours show that this host has not voted in a term. New links alone show nothing.
func (l *Log) neverVoted(a tally.Agreement) bool {
	return !l.tracer.found && l.heardMost(l.tracedOn()) && l.heardMost(a.Manifest.Neighbours(l.env.Self))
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

// mayBeRestored reports whether an only voter has yet to hear that its disk lacks no id which a helper holds. Until then it neither votes nor hands over.
func (l *Log) mayBeRestored() bool {
	if l.debt.comparison == nil || l.startedIn() < l.debt.start {
		return false
	}
	helpers := l.loneHelpers()
	if !slices.ContainsFunc(helpers, func(host core.HostID) bool { return !l.tracer.helped.Has(int(host)) }) {
		return false
	}
	// A neighbour that has been added since this start has relayed nothing from before it.
	settled := l.tracer.heardEnough && l.env.Manifest().Issued.After(l.env.Wall().Add(-l.env.Now()))
	return (!settled && l.awaitsNeighbours()) || len(l.tracer.lost.within(Span{l.rememberedFrom(), endOfTime})) > 0
}

// awaitsNeighbours reports whether a tally can have reached a helper through a neighbour that is unheard. Helpers are left out, or each restart would wait for them.
func (l *Log) awaitsNeighbours() bool {
	helpers := l.loneHelpers()
	mayHaveRelayed := func(host core.HostID) bool { return !slices.Contains(helpers, host) }
	return !l.heardMost(l.tracedOn()) || (l.tracer.found && slices.ContainsFunc(l.unheard(l.tracedOn()), mayHaveRelayed))
}

// consultHelpers asks them, and takes note of a hearing of the recent slots.
func (c *comparison) consultHelpers(recent hearing) {
	helpers := c.loneHelpers()
	c.ask(helpers)
	for _, host := range helpers {
		if _, answered := recent.words[host]; answered && !recent.unjudged {
			c.tracer.helped.Add(int(host))
		}
	}
}

// leftFirstTrace reports whether a later disk would know to wait for the helpers. Until then it sends the trace.
func (l *Log) leftFirstTrace() bool {
	if len(l.loneHelpers()) == 0 {
		return true
	}
	l.leaveTrace(firstTrace)
	hosts := l.tracedOn()
	without := slices.DeleteFunc(slices.Clone(hosts), func(host core.HostID) bool { return core.Entry(l.tracer.neighbours, host).has != 0 })
	return 2*len(without) <= len(hosts)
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
