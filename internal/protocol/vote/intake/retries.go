package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

const (
	// retryWait is how long after a round's deadline its proposer has to try again, before its later proposals go ahead.
	retryWait = 250 * time.Millisecond
	// placeKept is how long a proposal that was sent back keeps its place. The library calls again within 200 ms.
	placeKept = 500 * time.Millisecond
	// outcomePoll is how often a proposal that waits for that looks at the round.
	outcomePoll = 10 * time.Millisecond
)

// lastRound is the round that a queue opened last. Its proposal comes back if it fails.
type lastRound struct {
	*place
	slot     uint64
	deadline time.Time
}

// restorePlace gives a proposal that has just been queued the place in its line that its id had before.
// Only that line's places change hands, so a motion that always fails holds up no other agent.
func (q *queue) restorePlace(p *Proposal) {
	inLine := slices.DeleteFunc(slices.Clone(q.waiting), func(other *Proposal) bool { return other.line() != p.line() })
	slices.SortFunc(inLine, func(a, b *Proposal) int { return cmp.Compare(a.place.arrival, b.place.arrival) })
	for i, other := range q.waiting {
		if other.line() == p.line() {
			q.waiting[i], inLine = inLine[0], inLine[1:]
		}
	}
}

// awaitsRetry reports whether the last round was for an earlier proposal in the same line, and may yet come back.
// That holds a proposal for half of a slot at most, and not at all where rounds overlap.
func (q *queue) awaitsRetry(p *Proposal) bool {
	a, now := &q.env.Manifest().Authorities[q.authority], q.env.Wall()
	if q.last.place == nil || a.Deadline > a.Period {
		return false
	}
	last, present := q.last, a.SlotAt(now)
	if last.line != p.line() || last.arrival >= p.place.arrival || last.slot == present ||
		now.After(last.deadline.Add(retryWait)) || now.Sub(a.SlotStart(present)) > a.Period/2 {
		return false
	}
	result, _ := q.rounds.History.Log(q.authority).Held(last.slot)
	return result.State != round.Saved
}

// sendBack is for a proposal whose caller may have gone unseen. One that is still there shows that by proposing again.
func (q *queue) sendBack(p *Proposal) *round.BusyError {
	p.sentBack, p.NotBefore = true, q.env.Now()+placeKept+p.RoundTrip
	p.refuse(ErrOvertaken)
	p.Done = func(round.Opened, error) {}
	return &round.BusyError{Reason: ErrOvertaken, RetryAfter: placeKept + p.RoundTrip}
}

// resume puts a proposal in the place that it had when it was sent back, and reports whether there is one.
func (q *queue) resume(p *Proposal) bool {
	at := slices.IndexFunc(q.waiting, func(old *Proposal) bool {
		return old.sentBack && old.line() == p.line() && old.Question.ID == p.Question.ID
	})
	if at >= 0 {
		p.queue, q.waiting[at] = q, p
	}
	return at >= 0
}
