package api

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// retryWait is how long after a round's deadline its proposer has to try again, before its later proposals go ahead.
	retryWait = 250 * time.Millisecond
	// placeKept is how long a proposal that was sent back keeps its place. The library calls again within 200 ms.
	placeKept = 500 * time.Millisecond
	// outcomePoll is how often a proposal that waits for that looks at the round.
	outcomePoll = 10 * time.Millisecond
	// maxOpened is how many proposals a queue remembers for their retries.
	maxOpened = 2 * maxWaiting
)

// line is one agent's proposals of one urgency. They are saved in the order in which they first came, since the last order saved is the one in force.
type line struct {
	agent  manifest.AgentID
	urgent bool
}

func (p *proposal) line() line { return line{p.who.agent, p.request.GetUrgent()} }

// openedProposal is one that has left the queue for a round, and comes back if that fails.
type openedProposal struct {
	line
	id            string
	arrival, slot uint64
	deadline      time.Time
}

func (q *proposalQueue) noteOpened(p *proposal, opened round.Opened) {
	q.opened = append(q.opened[max(0, len(q.opened)+1-maxOpened):], openedProposal{p.line(), p.request.GetId(), p.arrival, opened.Motion.Slot.Number, opened.Deadline})
}

// restorePlace gives a proposal that has just been queued the place in its line that its id had before.
// Only that line's places change hands, so a motion that always fails holds up no other agent.
func (q *proposalQueue) restorePlace(p *proposal) {
	q.arrivals++
	p.arrival = q.arrivals
	if at := slices.IndexFunc(q.opened, func(o openedProposal) bool { return o.line == p.line() && o.id == p.request.GetId() }); at >= 0 {
		p.arrival = q.opened[at].arrival
	}
	inLine := slices.DeleteFunc(slices.Clone(q.waiting), func(other *proposal) bool { return other.line() != p.line() })
	slices.SortFunc(inLine, func(a, b *proposal) int { return cmp.Compare(a.arrival, b.arrival) })
	for i, other := range q.waiting {
		if other.line() == p.line() {
			q.waiting[i], inLine = inLine[0], inLine[1:]
		}
	}
}

// awaitsRetry reports whether the last round was for an earlier proposal in the same line, and may yet come back.
// That holds a proposal for half of a slot at most, and not at all where rounds overlap.
func (q *proposalQueue) awaitsRetry(p *proposal) bool {
	a, now := &q.node.Env.Manifest().Authorities[q.authority], q.node.Env.Wall()
	if len(q.opened) == 0 || a.Deadline > a.Period {
		return false
	}
	last, present := q.opened[len(q.opened)-1], a.SlotAt(now)
	if last.line != p.line() || last.arrival >= p.arrival || last.slot == present ||
		now.After(last.deadline.Add(retryWait)) || now.Sub(a.SlotStart(present)) > a.Period/2 {
		return false
	}
	result, _ := q.node.Rounds.History.Log(q.authority).Held(last.slot)
	return result.State != round.Saved
}

// sendBack is for a proposal whose caller may have gone unseen. One that is still there shows that by proposing again.
func (q *proposalQueue) sendBack(p *proposal) *round.BusyError {
	p.sentBack, p.notBefore = true, q.node.Env.Now()+placeKept
	p.done(nil, errOvertaken)
	p.done = func(*qmeshv1.ProposeResponse, error) {}
	return &round.BusyError{Reason: errOvertaken, RetryAfter: placeKept}
}

// resume puts a proposal in the place that it had when it was sent back, and reports whether there is one.
func (q *proposalQueue) resume(p *proposal) bool {
	at := slices.IndexFunc(q.waiting, func(old *proposal) bool {
		return old.sentBack && old.line() == p.line() && old.request.GetId() == p.request.GetId()
	})
	if at >= 0 {
		p.queue, p.arrival, q.waiting[at] = q, q.waiting[at].arrival, p
	}
	return at >= 0
}
