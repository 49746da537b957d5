package intake

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// placesTable has a row for each place, by authority and arrival.
const placesTable core.Table = "proposal-places"

// maxPlaces is how many unsaved proposals of one agent a queue remembers.
const maxPlaces = 16 * maxWaiting

// maxID is more than any id's length.
const maxID = 1 << 10

// line is one agent's proposals of one urgency. They open in the order in which they first came.
type line struct {
	agent  manifest.AgentID
	urgent bool
}

func (p *Proposal) line() line { return line{p.Agent, p.Urgent} }

// place is what a queue remembers of an id from its first arrival until it is saved, so that no retry changes the order.
type place struct {
	line
	id      string
	arrival uint64
	// passed says that it could now only be saved out of order. That is final, since a try whose
	// refusal was lost comes back looking just like one that is meant to follow.
	passed bool
	// moved is as in an entry. It is not stored, since a start asks only for later arrivals than its disk has.
	moved bool
}

func (q *queue) entryOf(e *place) entry { return entry{q.authority, e.agent, e.arrival, e.id, e.moved} }

// newQueue reads the places that earlier starts have left.
func newQueue(in *Intake, authority manifest.AuthorityID) *queue {
	q := &queue{Intake: in, authority: authority, fronts: map[manifest.AgentID]uint64{}, recoveries: map[manifest.AgentID]*recovery{}}
	q.traces, q.authors = map[manifest.AgentID]*traces{}, map[manifest.AgentID]signing.Author{}
	q.loadCopies()
	q.loadTraces()
	in.env.HostRestarted.Watch(q.doubtKeeper)
	in.env.ScanRows(placesTable, authority, 0, func(arrival uint64, value []byte) bool {
		r := wire.NewReader(value)
		q.arrivals = arrival
		e := &place{line: line{wire.ID[manifest.AgentID](r), r.Bool()}, id: r.Text(maxID), arrival: arrival}
		_, _, e.passed = r.Bool(), r.Bool(), r.Bool()
		if r.Finish() == nil {
			q.places = append(q.places, e)
		}
		return true
	})
	in.rounds.Results.Watch(func(r round.Result) {
		if r.Authority == authority && r.State == round.Saved {
			q.noteSaved(r.Motion)
		}
	})
	return q
}

func (q *queue) store(e *place) {
	var w wire.Writer
	wire.PutID(&w, e.agent)
	w.Bool(e.urgent)
	w.Text(e.id)
	w.Bool(false) // With these two, version 7 lets no later proposal pass unmarked either.
	w.Bool(true)
	w.Bool(e.passed)
	q.env.Disk.Put(placesTable, core.RowKey(q.authority, e.arrival), w)
	q.unsynced = true
}

// sync makes the places durable. A round that has opened meanwhile shares it, and one at a time leaves the disk to the rounds.
func (in *Intake) sync() {
	if !in.unsynced || in.syncing {
		return
	}
	in.unsynced, in.syncing = false, true
	in.env.SyncVouched(func(error) { // The store tries again by itself.
		in.syncing = false
		in.sync()
	})
}

func (q *queue) forget(which func(*place) bool) {
	q.places = slices.DeleteFunc(q.places, func(e *place) bool {
		gone := which(e)
		if gone {
			q.env.Disk.Delete(placesTable, core.RowKey(q.authority, e.arrival))
			q.uncopied = slices.DeleteFunc(q.uncopied, func(c entry) bool { return c.agent == e.agent && c.id == e.id })
		}
		return gone
	})
}

func (q *queue) find(agent manifest.AgentID, id string) *place {
	if at := slices.IndexFunc(q.places, func(e *place) bool { return e.agent == agent && e.id == id }); at >= 0 {
		return q.places[at]
	}
	return nil
}

// placeOf returns the place that a proposal's id has, or a new one behind all that came before its first try.
func (q *queue) placeOf(p *Proposal) *place {
	e := q.find(p.Agent, p.Question.ID)
	if t := q.traceOf(p.Agent, p.Question.ID); e == nil && t != nil {
		e = q.placeAt(entry{q.authority, p.Agent, t.arrival, p.Question.ID, false})
	} else if e == nil {
		// The date puts it behind places that other hosts have yet to tell of.
		now := q.env.Wall().UnixNano()
		arrival := max(q.arrivals+1, uint64(max(0, now)))
		if int64(arrival) == now { // A clock that has gone back tells nothing of the past.
			arrival = uint64(max(1, now-int64(p.FirstTriedAgo)))
		}
		e = q.placeAt(entry{q.authority, p.Agent, arrival, p.Question.ID, false})
		q.copySoon(q.entryOf(e))
	}
	e.urgent = p.Urgent
	return e
}

// placeAt gives an id a place, unless the one that it has holds.
func (q *queue) placeAt(given entry) *place {
	agent, id, arrival := given.agent, given.id, given.arrival
	e := q.find(agent, id)
	switch {
	case e == nil:
		left := q.traceOf(agent, id) != nil
		q.makeRoom(agent)
		e = &place{line: line{agent: agent}, id: id, passed: left}
	case !given.replaces(q.entryOf(e)):
		return e
	default:
		q.forget(func(other *place) bool { return other == e })
	}
	at, _ := slices.BinarySearchFunc(q.places, arrival, func(e *place, arrival uint64) int { return cmp.Compare(e.arrival, arrival) })
	for ; at < len(q.places) && q.places[at].arrival == arrival; at++ { // Another host has used that key.
		arrival++
	}
	e.arrival, e.moved, e.passed = arrival, given.moved, e.passed || arrival < q.fronts[agent]
	q.places, q.arrivals = slices.Insert(q.places, at, e), max(q.arrivals, arrival)
	q.store(e)
	if at := slices.IndexFunc(q.waiting, func(p *Proposal) bool { return p.place == e }); at >= 0 {
		q.restorePlace(q.waiting[at])
	}
	return e
}

// orderByNamedSlots puts behind a proposal those of its agent that still wait for later slots than it names.
// The agent has then stated their order itself, as a standby does that books slots ahead.
// It has stated none against an id that waits for no named slot, so nothing is moved past one of those.
func (q *queue) orderByNamedSlots(p *Proposal) {
	if p.Slot == 0 {
		return
	}
	var later []*Proposal
	for _, e := range slices.Backward(q.places) {
		if e.agent != p.Agent || e.passed || e == p.place {
			continue
		}
		at := slices.IndexFunc(q.waiting, func(other *Proposal) bool { return other.place == e && other.Slot != 0 })
		if at < 0 {
			break
		}
		if other := q.waiting[at]; other.Slot > p.Slot && e.arrival < p.place.arrival {
			later = append(later, other)
		}
	}
	slices.Reverse(later)
	slices.SortStableFunc(later, func(a, b *Proposal) int { return cmp.Compare(a.Slot, b.Slot) })
	for _, other := range later {
		e := other.place
		q.forget(func(old *place) bool { return old == e })
		q.arrivals++
		e.arrival, e.moved, q.places = q.arrivals, true, append(q.places, e)
		q.store(e)
		q.copySoon(q.entryOf(e))
	}
}

// makeRoom keeps only a trace of an agent's oldest place that is not in use, if it has all that it may.
func (q *queue) makeRoom(agent manifest.AgentID) {
	if len(q.places) < maxPlaces {
		return
	}
	own := slices.DeleteFunc(slices.Clone(q.places), func(e *place) bool { return e.agent != agent })
	if len(own) >= maxPlaces {
		idle := slices.IndexFunc(own, func(e *place) bool {
			return !slices.ContainsFunc(q.waiting, func(other *Proposal) bool { return other.place == e })
		})
		q.leaveTrace(own[idle])
		q.forget(func(e *place) bool { return e == own[idle] })
	}
}

// dateBy moves a place back to when its own agent's round of that id opened. The place was a repeat's, which came before this host had the round.
// An arrival that is still to come was dated by a wrong clock, and cannot be compared. It reorders the queue, so run must not call it.
func (q *queue) dateBy(e *place, m *tally.Motion) {
	opened, now := m.Opened.UnixNano(), q.env.Wall().UnixNano()
	unnoted := q.fronts[e.agent] < e.arrival
	if unnoted && 0 < opened && opened < int64(e.arrival) && int64(e.arrival) <= now && m.Proposer == q.env.Manifest().Agents[e.agent].Name {
		q.copySoon(q.entryOf(q.placeAt(entry{q.authority, e.agent, uint64(opened), e.id, false})))
	}
}

// noteRound marks all that an agent gave before a proposal which has a round.
func (q *queue) noteRound(opened *place) {
	if q.passAllBefore(opened.agent, opened.arrival) {
		q.copySoon(entry{q.authority, opened.agent, opened.arrival, "", false})
	}
	q.sync()
}

func (q *queue) passAllBefore(agent manifest.AgentID, arrival uint64) (passes bool) {
	q.fronts[agent] = max(q.fronts[agent], arrival)
	for _, e := range q.places {
		if e.agent == agent && e.arrival < arrival && !e.passed {
			e.passed, passes = true, true
			q.store(e)
		}
	}
	return passes
}

// noteSaved ends an id's places. Its round may have been another host's.
func (q *queue) noteSaved(m *tally.Motion) {
	id := m.ID
	for _, e := range slices.Clone(q.places) {
		if e.id == id {
			q.dateBy(e, m)
			q.noteRound(e)
		}
	}
	q.forget(func(e *place) bool { return e.id == id })
	q.dropCopies(func(c *copied) bool { return c.id == id })
}
