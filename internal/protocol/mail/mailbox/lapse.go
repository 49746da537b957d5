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

// sentFor is a deadline as it came, and the channel whose clock it is on. By this host's it is no later than latest.
type sentFor struct {
	spell
	deadline, latest time.Duration
}

// current reports whether the channel that brought a run is still the same.
func (s spell) current() bool { return s.peer != nil && s.peer.epoch == s.epoch }

// tighten dates a run by what its channel has learnt of the other clock since.
func (r *inRun) tighten() {
	if r.sent.current() {
		c := r.sent.peer.channel
		r.Deadline = max(r.Deadline, min(c.Local(r.sent.deadline), r.takenAt+MaxExpiry))
		r.sent.latest = min(c.Latest(r.sent.deadline), r.takenAt+MaxExpiry)
	}
}

// expiresBy is the latest that a run's deadline can be.
func (r *inRun) expiresBy() time.Duration { return max(r.Deadline, r.sent.latest, r.disputed) }

// wellDated reports whether a run's deadline is fit for the disk, which keeps no doubt. Until it is, the run is not acknowledged.
func (r *inRun) wellDated() bool {
	r.tighten()
	return r.sent.latest-r.Deadline <= channel.MaxTransit || r.sent.current() && r.sent.peer.channel.SettleClock()
}

// ClockSettled implements channel.End.
func (p *peer) ClockSettled() { p.m.savePromptly() }

// redateByCopy takes the deadline of a copy that covers the end of a run which is held.
func (m *Mailbox) redateByCopy(r, again *inRun) {
	latest := max(again.Deadline, again.sent.latest)
	switch guess := again.blank > 0 && again.byWall; {
	case guess:
	case r.restored && again.blank == 0 && min(r.Deadline, latest)-again.Deadline <= channel.MaxTransit: // Its sender's host knows better than this one's clocks.
		deadline := again.Deadline
		if again.byWall || again.life != r.life { // An agent's repeat may have a later expiry.
			deadline = min(deadline, r.Deadline)
		} else {
			r.disputed = 0
		}
		r.Expiry, r.restored, r.byWall = expiry.At(deadline), false, again.byWall
	case r.restored:
		r.Deadline = min(r.Deadline, latest)
	case again.blank == 0 && !r.stored && r.sent.peer != nil && again.Deadline <= r.sent.latest:
		r.sent = again.sent
		m.saveLater()
	}
	m.expiry.By(r.Deadline)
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
	if r.Deadline > now || r.sent.peer == nil {
		return r.Deadline <= now, 0
	}
	if r.tighten(); r.Deadline > now {
		return false, 0
	}
	earliest, latest := r.Deadline, r.sent.latest
	// A run that has waited for longer than the doubt has had time for a better bound, and its agent time to take it.
	// Its sender's host waits out MaxTransit before it calls it undeliverable, but no more.
	if latest-now > channel.MaxTransit || latest-now > worthAsking && now-r.takenAt < latest-earliest {
		return true, latest
	}
	return true, 0
}

// doubtedUntil returns how long a run that seems to have expired is kept, in case a reader comes. Only that is worth asking for it again.
func (r *inRun) doubtedUntil(now time.Duration) time.Duration {
	if r.Deadline <= now && r.sent.peer != nil {
		r.tighten()
		return r.sent.latest - channel.MaxTransit
	}
	return 0
}

// expireRun lets a run or a missing one go if its time is over.
func (m *Mailbox) expireRun(r *inRun, now time.Duration) {
	switch lapsed, until := m.lapsed(r, now); {
	case until > 0:
		clocks := m.env.DateIn(0)
		r.Expiry, r.outvoted = expiry.At(until), r.restored && clocks.Heard && clocks.Near == clocks.Far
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
		m.tellDropped()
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
