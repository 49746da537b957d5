package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
)

// A deadline comes on the clock of the sender's host, which this one knows only between two bounds. It hands nothing over
// after the earlier. But that can be far too early, after a start, a pause or a stall, so it proves no expiry.

// worthAsking is the least time that a run may have left for its sender to be asked for it again.
const worthAsking = 100 * time.Millisecond

// sentFor is a deadline as it came, and the channel whose clock it is on.
type sentFor struct {
	spell
	deadline time.Duration
}

// lapsed reports whether a run that has payloads cannot be handed over. If so, until is how long it may be alive all the same, or 0.
func (m *Mailbox) lapsed(r *inRun, now time.Duration) (lapsed bool, until time.Duration) {
	if r.blank == 0 && r.disputed == 0 {
		r.disputed = m.calendar.DisputedUntil(&r.Expiry)
	}
	m.calendar.Redate(&r.Expiry, now)
	if r.Deadline <= now && r.disputed > now+channel.MaxTransit {
		return true, r.disputed
	}
	p := r.sent.peer
	if r.Deadline > now || p == nil || p.epoch != r.sent.epoch {
		return r.Deadline <= now, 0
	}
	earliest, latest := p.channel.Local(r.sent.deadline), p.channel.Latest(r.sent.deadline)
	if r.Deadline = max(r.Deadline, min(earliest, r.takenAt+MaxExpiry)); r.Deadline > now {
		return false, 0
	}
	// A run that has waited for longer than the doubt has had time for a better bound, and its agent time to take it.
	// Its sender's host waits out MaxTransit before it calls it undeliverable, but no more.
	if latest-now > channel.MaxTransit || latest-now > worthAsking && now-r.takenAt < latest-earliest {
		return true, min(latest, r.takenAt+MaxExpiry)
	}
	return true, 0
}

// doubtedUntil returns how long a run that seems to have expired is kept, in case a reader comes. Only that is worth asking for it again.
func (r *inRun) doubtedUntil(now time.Duration) time.Duration {
	if p := r.sent.peer; r.Deadline <= now && p != nil && p.epoch == r.sent.epoch {
		return min(p.channel.Latest(r.sent.deadline)-channel.MaxTransit, r.takenAt+MaxExpiry)
	}
	return 0
}

// expireRun lets a run or a missing one go if its time is over.
func (m *Mailbox) expireRun(r *inRun, now time.Duration) {
	switch lapsed, until := m.lapsed(r, now); {
	case until > 0:
		r.Expiry = expiry.At(until)
		m.miss(r)
		m.hurryAnswer(r.stream)
	case lapsed:
		m.giveUp(r)
	}
}

// judgeArrival makes a blank of a run that comes too late, or may have.
func (m *Mailbox) judgeArrival(r *inRun, now time.Duration) {
	if lapsed, until := m.lapsed(r, now); lapsed {
		r.makeBlank()
		r.missing, r.Deadline, r.sent = until > 0, max(r.Deadline, until), sentFor{}
	}
}

// followClocks fixes the restored deadlines as soon as the time is known, before clocks can step back and put them off.
func (m *Mailbox) followClocks() {
	if m.undated && m.calendar.KnowsTime() {
		m.undated = false
		m.expire()
	}
	if m.out.held.Runs+m.in.held.Runs > 0 {
		m.calendar.Follow()
	}
}

// redateByAgent takes a repeat from an agent that repeats nothing which has expired. It knows better than any wall clock.
func (m *Mailbox) redateByAgent(s *outStream, again *outRun) {
	for _, r := range s.overlapping(again.first, again.last()) {
		if r.byWall && r.last() <= again.last() {
			r.Expiry, r.byWall = expiry.At(min(r.Deadline, again.Deadline)), false
			m.expiry.By(r.Deadline)
			s.lane.askTurn()
		}
	}
}
