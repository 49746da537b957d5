package intake

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// placesTable has a row for each place, by authority and arrival. If it is lost, only Decide still refuses an overtaken retry.
const placesTable core.Table = "proposal-places"

// maxPlaces is how many unsaved proposals of one agent a queue remembers.
const maxPlaces = 4 * maxWaiting

// line is one agent's proposals of one urgency. They are saved in the order in which they first came, since the last order saved is the one in force.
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
	// namesSlot says that its caller chose when it opens.
	namesSlot bool
	hadRound  bool
	// passed says that it could now only be saved out of order.
	passed bool
}

// yieldsTo reports whether the agent itself asked for a later proposal to open before this one.
func (e *place) yieldsTo(later *place) bool {
	return !e.hadRound && (e.namesSlot || later.namesSlot || later.urgent && !e.urgent)
}

// newQueue reads the places that earlier starts have left.
func newQueue(in *Intake, authority manifest.AuthorityID) *queue {
	q := &queue{Intake: in, authority: authority}
	in.env.ScanRows(placesTable, authority, 0, func(arrival uint64, value []byte) bool {
		r := wire.NewReader(value)
		q.arrivals = arrival
		e := &place{line{wire.ID[manifest.AgentID](r), r.Bool()}, r.Text(math.MaxUint16), q.arrivals, r.Bool(), r.Bool(), r.Bool()}
		if r.Finish() == nil {
			q.places = append(q.places, e)
		}
		return true
	})
	in.rounds.Results.Watch(func(r round.Result) {
		if r.Authority == authority && r.State == round.Saved {
			q.forget(func(e *place) bool { return e.id == r.Motion.ID })
		}
	})
	return q
}

func (q *queue) store(e *place) {
	var w wire.Writer
	wire.PutID(&w, e.agent)
	w.Bool(e.urgent)
	w.Text(e.id)
	w.Bool(e.namesSlot)
	w.Bool(e.hadRound)
	w.Bool(e.passed)
	q.env.Disk.Put(placesTable, core.RowKey(q.authority, e.arrival), w)
}

func (q *queue) forget(which func(*place) bool) {
	q.places = slices.DeleteFunc(q.places, func(e *place) bool {
		gone := which(e)
		if gone {
			e.passed = false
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
	e := &place{line: p.line(), id: p.Question.ID, arrival: q.arrivals, namesSlot: p.Slot != 0}
	q.places = append(q.places, e)
	q.store(e)
	return e
}

// noteRound marks the agent's earlier proposals that one with a new round has passed.
func (q *queue) noteRound(opened *place) {
	passes := false
	for _, e := range q.places {
		switch {
		case e == opened && !e.hadRound:
			e.hadRound = true
		case e.agent == opened.agent && e.arrival < opened.arrival && !e.passed && !e.yieldsTo(opened):
			e.passed, passes = true, true
		default:
			continue
		}
		q.store(e)
	}
	if passes {
		q.env.Disk.Sync(func(error) {})
	}
}
