package intake

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// placesTable has a row for each place, by authority and arrival.
const placesTable core.Table = "proposal-places"

// maxPlaces is how many unsaved proposals of one agent a queue remembers.
const maxPlaces = 16 * maxWaiting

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
}

// newQueue reads the places that earlier starts have left.
func newQueue(in *Intake, authority manifest.AuthorityID) *queue {
	q := &queue{Intake: in, authority: authority}
	in.env.ScanRows(placesTable, authority, 0, func(arrival uint64, value []byte) bool {
		r := wire.NewReader(value)
		q.arrivals = arrival
		e := &place{line: line{wire.ID[manifest.AgentID](r), r.Bool()}, id: r.Text(math.MaxUint16), arrival: arrival}
		_, _, e.passed = r.Bool(), r.Bool(), r.Bool()
		if r.Finish() == nil {
			q.places = append(q.places, e)
		}
		return true
	})
	in.rounds.Results.Watch(func(r round.Result) {
		if r.Authority == authority && r.State == round.Saved {
			q.noteSaved(r.Motion.ID)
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
	in.env.Disk.Sync(func(error) { // The store tries again by itself.
		in.syncing = false
		in.sync()
	})
}

func (q *queue) forget(which func(*place) bool) {
	q.places = slices.DeleteFunc(q.places, func(e *place) bool {
		gone := which(e)
		if gone {
			q.env.Disk.Delete(placesTable, core.RowKey(q.authority, e.arrival))
		}
		return gone
	})
}

// placeOf returns the place that a proposal's id has, or a new one behind all others.
func (q *queue) placeOf(p *Proposal) *place {
	own := slices.DeleteFunc(slices.Clone(q.places), func(e *place) bool { return e.agent != p.Agent })
	if at := slices.IndexFunc(own, func(e *place) bool { return e.id == p.Question.ID }); at >= 0 {
		return own[at]
	}
	if len(own) >= maxPlaces {
		idle := slices.IndexFunc(own, func(e *place) bool {
			return !slices.ContainsFunc(q.waiting, func(other *Proposal) bool { return other.place == e })
		})
		q.forget(func(e *place) bool { return e == own[idle] })
	}
	q.arrivals++
	e := &place{line: p.line(), id: p.Question.ID, arrival: q.arrivals}
	q.places = append(q.places, e)
	q.store(e)
	return e
}

// noteRound marks all that an agent gave before a proposal which has a round.
func (q *queue) noteRound(opened *place) {
	for _, e := range q.places {
		if e.agent == opened.agent && e.arrival < opened.arrival && !e.passed {
			e.passed = true
			q.store(e)
		}
	}
	q.sync()
}

// noteSaved ends an id's places. Its round may have been another host's.
func (q *queue) noteSaved(id string) {
	for _, e := range q.places {
		if e.id == id {
			q.noteRound(e)
		}
	}
	q.forget(func(e *place) bool { return e.id == id })
}
