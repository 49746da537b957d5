package intake

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Another opener may have saved an id while this host was cut off, and nothing need have told it since.
// So where the answer to a proposal rests on an id's not being saved, the host first reads the slots that could have it.

var errSurveying = errors.New("this host is asking the voters what was saved since the agent's earlier proposals")

// survey is such a reading, for one proposal.
type survey struct {
	left    history.Span
	reading bool
}

// doubted returns the first place that would change a proposal's answer if its id were saved, or nil.
// A caller whose first try still waits here has not taken its id to another host.
func (q *queue) doubted(p *Proposal) *place {
	if p.place.passed {
		return p.place
	}
	for _, e := range q.places {
		if e.agent == p.Agent && e.arrival > p.place.arrival && !slices.ContainsFunc(q.waiting, func(other *Proposal) bool { return other.place == e && other.isFirst }) {
			return e
		}
	}
	return nil
}

// firstChance returns the first slot in which it matters whether a place's id was saved.
func (q *queue) firstChance(e *place) uint64 {
	from, date := q.env.Manifest().Authorities[q.authority].SlotAt(time.Unix(0, int64(e.arrival))), tally.DateOf(e.id)
	counted := from == 0 // Version 7 only counted arrivals.
	if counted {
		from = q.presentSlot()
	}
	if e.passed || counted { // A passed one may have gone to the other opener first.
		from = cmp.Or(date, from-min(from, history.MaxSpan/2))
	}
	return max(from, date, q.rounds.History.Log(q.authority).RememberedFrom())
}

// awaitSurvey returns nil once a proposal may be answered.
func (q *queue) awaitSurvey(p *Proposal) *round.BusyError {
	log := q.rounds.History.Log(q.authority)
	if p.survey == nil {
		e := q.doubted(p)
		if _, taken := log.RoundOf(p.Question.ID); e == nil || taken || len(q.rounds.Terms.Of(q.authority).Openers()) < 2 {
			return nil
		}
		p.survey = &survey{left: history.Span{From: q.firstChance(e), Below: q.presentSlot()}}
	}
	s := p.survey
	if s.left.From >= s.left.Below {
		return nil
	}
	if !s.reading && q.env.CatchUp.Complete() {
		s.reading = true
		log.Survey(s.left, func(reached uint64) {
			pause := firstRepeat
			if reached > s.left.From {
				s.left.From, pause = reached, 0
			}
			q.env.After(pause, func() { s.reading = false })
		})
	}
	return &round.BusyError{Reason: errSurveying, RetryAfter: outcomePoll, OnlyThis: true}
}
