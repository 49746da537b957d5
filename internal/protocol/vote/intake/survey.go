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

// maxReading is how many pages a queue reads at once, besides each proposal's first.
const maxReading = 4

// survey is such a reading, for one proposal. passed is what its place said as it began.
type survey struct {
	unread        history.Spans
	reading       int
	begun, passed bool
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
	a, log := &q.env.Manifest().Authorities[q.authority], q.rounds.History.Log(q.authority)
	from, date := a.SlotAt(time.Unix(0, int64(e.arrival))), tally.DateOf(e.id)
	counted := from == 0 // Version 7 only counted arrivals.
	if counted {
		from = q.presentSlot()
	}
	if e.passed || counted { // A passed one may have gone to the other opener first.
		from = cmp.Or(date, from-min(from, history.MaxSpan/2))
	}
	if e.passed { // A cut may have hidden any round since this host compared its history, as it started or at a handover.
		from = min(from, max(a.SlotAt(q.env.Wall().Add(-q.env.Now())), log.InheritedBelow()))
	}
	return max(from, date, log.RememberedFrom())
}

// awaitSurvey returns nil once a proposal may be answered.
func (q *queue) awaitSurvey(p *Proposal) *round.BusyError {
	log := q.rounds.History.Log(q.authority)
	if _, taken := log.RoundOf(p.Question.ID); taken {
		return nil
	}
	if p.survey == nil || p.survey.passed != p.place.passed { // A refusal rests on other slots than an opening does.
		e := q.doubted(p)
		if e == nil || len(q.rounds.Terms.Of(q.authority).Openers()) < 2 {
			return nil
		}
		p.survey = &survey{unread: history.Spans{}.With(history.Span{From: q.firstChance(e), Below: q.presentSlot()}), passed: p.place.passed}
	}
	s := p.survey
	if s.unread = log.Unsurveyed(s.unread); len(s.unread) == 0 && s.reading == 0 {
		return nil
	}
	for len(s.unread) > 0 && (!s.begun || q.reading < maxReading) && q.env.CatchUp.Complete() {
		q.readNewestPage(s)
	}
	return &round.BusyError{Reason: errSurveying, RetryAfter: outcomePoll, OnlyThis: true}
}

// readNewestPage begins where a saved id is likeliest, since that ends the survey.
func (q *queue) readNewestPage(s *survey) {
	below := s.unread[len(s.unread)-1].Below
	page := history.Span{From: max(s.unread[0].From, below-min(below, history.MaxSpan)), Below: below}
	s.unread, s.begun = s.unread.Within(history.Span{Below: page.From}), true
	s.reading++
	q.reading++
	q.rounds.History.Log(q.authority).Survey(page, func(heardQuorum bool) {
		var pause time.Duration
		if !heardQuorum {
			pause = firstRepeat
		}
		q.env.After(pause, func() {
			s.reading--
			q.reading--
			if !heardQuorum {
				s.unread = s.unread.With(page)
			}
		})
	})
}
