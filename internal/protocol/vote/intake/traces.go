package intake

import (
	"cmp"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// tracesTable has a row for each trace, by authority and the arrival of its place.
const tracesTable core.Table = "proposal-traces"

// maxTraces is how many an agent may have before its new ids must be dated.
const maxTraces = 16 * maxPlaces

// ErrUndated refuses an id whose place this host could not remember.
var ErrUndated = fmt.Errorf("nothing was opened, since this agent has left over %d ids with no date unsaved within a day; propose it under a dated id", maxTraces)

// trace is what is left of a place that had to make room, for as long as a saved id is remembered. Its id counts as passed.
type trace struct {
	// slot is when it was left.
	arrival, date, slot uint64
	sum                 keys.Hash
}

// traces are one agent's. The one with the latest date stands for all ids up to that date. The others are held by their id's sum, and by age.
type traces struct {
	dated trace
	// setBackTo, unless 0, is where the clock was first seen to stand before that one's slot.
	setBackTo uint64
	bySum     map[keys.Hash]*trace
	oldest    []*trace
}

func (q *queue) presentSlot() uint64 {
	return q.env.Manifest().Authorities[q.authority].SlotAt(q.env.Wall())
}

// pastDate returns an id's date, or 0 if it has none or that has yet to come.
func (q *queue) pastDate(id string) uint64 {
	if date := tally.DateOf(id); date <= q.presentSlot() {
		return date
	}
	return 0
}

func (q *queue) loadTraces() {
	q.env.ScanRows(tracesTable, q.authority, 0, func(arrival uint64, value []byte) bool {
		r := wire.NewReader(value)
		agent, t := wire.ID[manifest.AgentID](r), trace{arrival: arrival, date: r.Uint(), slot: r.Uint()}
		if copy(t.sum[:], r.Bytes(len(t.sum))); r.Finish() == nil {
			q.tracesOf(agent).add(t)
		}
		return true
	})
}

func (own *traces) add(t trace) {
	if t.date == 0 {
		own.bySum[t.sum], own.oldest = &t, append(own.oldest, &t)
	} else {
		own.dated, own.setBackTo = t, 0
	}
}

// lastDate returns the date up to which all ids count as passed. One from a clock that ran ahead must bar no id that is new.
func (own *traces) lastDate(present uint64) uint64 {
	if own.dated.slot <= present {
		own.setBackTo = 0
		return own.dated.date
	}
	own.setBackTo = min(cmp.Or(own.setBackTo, present), present)
	return min(own.dated.date, max(own.setBackTo, 2)-2) // A new id may be dated in the slot before.
}

func (q *queue) tracesOf(agent manifest.AgentID) *traces {
	if q.traces[agent] == nil {
		q.traces[agent] = &traces{bySum: map[keys.Hash]*trace{}}
	}
	return q.traces[agent]
}

// leaveTrace is for a place that is about to be forgotten unsaved.
func (q *queue) leaveTrace(e *place) {
	if q.traceOf(e.agent, e.id) != nil {
		return
	}
	own, t := q.tracesOf(e.agent), trace{e.arrival, q.pastDate(e.id), q.presentSlot(), keys.Sum([]byte(e.id))}
	if t.date != 0 {
		q.env.Disk.Delete(tracesTable, core.RowKey(q.authority, own.dated.arrival))
	}
	own.add(t)
	var w wire.Writer
	wire.PutID(&w, e.agent)
	w.Uint(t.date)
	w.Uint(t.slot)
	w.Bytes(t.sum[:])
	q.env.Disk.Put(tracesTable, core.RowKey(q.authority, t.arrival), w)
}

// traceOf returns the trace that an id may have left, or nil. It first drops a few that have had their time.
func (q *queue) traceOf(agent manifest.AgentID, id string) *trace {
	own := q.traces[agent]
	if own == nil {
		return nil
	}
	from := q.rounds.History.Log(q.authority).RememberedFrom()
	for left := maxWaiting; left > 0 && len(own.oldest) > 0 && own.oldest[0].slot < from; left-- {
		q.env.Disk.Delete(tracesTable, core.RowKey(q.authority, own.oldest[0].arrival))
		delete(own.bySum, own.oldest[0].sum)
		own.oldest = own.oldest[1:]
	}
	if date := tally.DateOf(id); date != 0 && date <= own.lastDate(q.presentSlot()) {
		return &own.dated
	}
	return own.bySum[keys.Sum([]byte(id))]
}

// canRemember reports whether there is room for the trace that a proposal's id may come to leave.
func (q *queue) canRemember(p *Proposal) bool {
	id, own := p.Question.ID, q.traces[p.Agent]
	return own == nil || q.pastDate(id) != 0 || q.traceOf(p.Agent, id) != nil || len(own.oldest) < maxTraces || q.find(p.Agent, id) != nil
}
