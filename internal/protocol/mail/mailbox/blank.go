package mailbox

import (
	"slices"
	"time"
)

// A run that the inbox lets go keeps its place in its pair's queue, as a blank. Either it is a gap, or it is
// missing: its sender's host may send it again, and what is behind it waits for that. One that is waited for
// no longer becomes a gap only as that is handed over, so a repeat counts until then.

// resendGrace is how long an agent gets to send again what its host has lost.
// Just after that has run out, the runs that turn out to be too late share one furtherGrace, so that the waits do not add up.
const resendGrace, furtherGrace = 10 * time.Second, time.Second

// maxMissing bounds the runs of a pair that are missing from the moment that they come, and so pay for no room.
const maxMissing = 1 << 10

// giveUp makes a gap of a run.
func (m *Mailbox) giveUp(r *inRun) {
	m.empty(r)
	r.setMissing(false)
	m.expiry.By(m.env.Now() + expiryStep) // To join it to its neighbours.
	r.stream.lane.offer()
}

// miss lets a run go, and asks for it again. It becomes a gap at its deadline.
func (m *Mailbox) miss(r *inRun) {
	m.empty(r)
	r.setMissing(true)
	r.present, r.again, r.cleared, r.waitUntil = false, nil, false, 0
	r.stream.askForMissing(m.peerOf(r.stream.From))
}

// putOff lets go a run that would come after a later one. Its sender's host may know more of its life, or get it from its agent again.
func (m *Mailbox) putOff(r *inRun) {
	m.empty(r)
	r.setMissing(true)
	if p := m.peerOf(r.stream.From); p != nil && r.askedIn != p.epoch+1 {
		r.askedIn, r.waitUntil, r.stream.unordered = p.epoch+1, 0, true // An earlier wait for it may be over.
		r.stream.askForMissing(p)
	}
	if l, now := r.stream.lane, m.env.Now(); now < l.waitedUntil+resendGrace && l.waitedUntil > 0 {
		if r.waitUntil == 0 && r.takenAt >= l.furtherFrom { // One that came before has had its share of the last.
			l.furtherFrom = now
		}
		m.waitAtMost(r, l.furtherFrom+furtherGrace)
	} else if r.heardOn.peer != nil {
		m.waitAtMost(r, now+resendGrace)
	}
	m.boundWait(r.stream.lane)
}

func (r *inRun) holdsUp(now time.Duration) bool {
	return r.missing && (r.waitUntil == 0 || now < r.waitUntil)
}

func (m *Mailbox) waitAtMost(r *inRun, until time.Duration) {
	if r.waitUntil == 0 || until < r.waitUntil {
		r.waitUntil = until
		m.expiry.By(until)
	}
}

func (s *inStream) askForMissing(p *peer) {
	s.lacks = true
	s.ask(p)
}

func (m *Mailbox) empty(r *inRun) {
	m.releaseIn(r)
	r.makeBlank()
	r.size, r.done, r.stored, r.synced, r.sent, r.disputed = 0, false, false, false, sentFor{}, 0
	m.saveIn(r.stream)
}

func (r *inRun) setMissing(missing bool) {
	r.stream.lane.missing += change(r.missing, missing)
	r.missing = missing
}

// boundWait has the next search for expired runs see how long a lane's messages can wait for those that are missing.
func (m *Mailbox) boundWait(lane *inLane) {
	if lane.missing > 0 {
		m.expiry.By(m.env.Now() + expiryStep)
	}
}

// limitWait lets no message wait behind a missing one for over resendGrace, or for half of the time that it has left.
func (m *Mailbox) limitWait(lane *inLane) {
	now := m.env.Now()
	limit := now + MaxExpiry
	for _, r := range slices.Backward(lane.queue()) {
		switch {
		case r.missing:
			m.waitAtMost(r, limit)
		case r.blank == 0 && r.Deadline > now:
			limit = min(limit, now+resendGrace, (max(r.takenAt, now-expiryStep)+r.Deadline)/2)
		}
	}
}

// takeAgain takes the part of a run that the stream has had before. It reports false if there is no room.
func (m *Mailbox) takeAgain(from *peer, s *inStream, again *inRun) bool {
	at, _ := slices.BinarySearchFunc(s.runs, again.first, compareLast)
	for ; at < len(s.runs) && s.runs[at].first <= again.last(); at++ {
		r := s.runs[at]
		if r.blank == 0 {
			m.hearAgain(r, again)
		}
		if !r.missing {
			continue
		}
		if again.missing {
			s.askForMissing(from)
		}
		absent := again.missing || again.lost // That still shows where a run stands which has lost its place.
		if absent && (!r.unplaced || r.heardOn.peer != nil) {
			continue
		}
		part, alive := *again, again.blank == 0 || absent && s.lane.missing < maxMissing
		part.again, part.missing = slices.Clone(again.again), false
		if part.cut(r.first, r.last()); alive && absent {
			part.size, part.sent = 0, sentFor{}
			part.setMissing(true)
		} else if alive && !s.hasRoom(from, part.size) {
			return false
		}
		if part.last() < r.last() {
			s.split(at, part.last())
		}
		if alive && part.first > r.first {
			s.split(at, part.first-1)
			at++
		}
		r = s.runs[at]
		if alive {
			m.refill(r, &part, r.unplaced && s.mayGoLast(at, part.heardOn))
			s.runs[at] = &part
			for _, later := range s.runs[at:] {
				if later.place >= part.place && later != &part {
					break
				}
				later.place = part.place
			}
		} else {
			m.giveUp(r)
		}
	}
	return true
}

// hearAgain takes what the sender's host says of a run that is held.
func (m *Mailbox) hearAgain(r, again *inRun) {
	if r.last() <= again.last() {
		m.redateByCopy(r, again)
	}
	if r.named = false; again.blank == 0 && again.first <= r.first && r.last() <= again.last() {
		if waiting := r.stream.lane.waiting; r.noteOrigins(again) && len(waiting) > 0 && waiting[0].missing && waiting[0].askedIn > 0 { // It may have been put off for this one's sake.
			waiting[0].stream.askForMissing(m.peerOf(r.stream.From))
		}
		if len(r.again) > 0 {
			m.saveRetaken(r)
		}
	}
}

// split ends a blank at some number, and puts the rest in another.
func (s *inStream) split(at int, last uint64) {
	head, tail := s.runs[at], *s.runs[at]
	tail.trim(last)
	head.blank, tail.placed, tail.again = head.blank-tail.blank, true, slices.Clone(head.again)
	s.lane.missing++
	s.runs = slices.Insert(s.runs, at+1, &tail)
	s.lane.changed = true
}

// mayGoLast reports whether a run that has lost its place can have one at the end of the queue. It must take no other along, and its channel must have brought what stands there.
// If that has brought the run before, all that it has brought since may be later.
func (s *inStream) mayGoLast(at int, on spell) bool {
	next := slices.IndexFunc(s.runs[at+1:], func(r *inRun) bool { return !r.isGap() && !r.unplaced })
	return next < 0 && s.runs[at].heardOn != on && (s.lane.last == nil || s.lane.last.heardOn == on)
}

func (l *inLane) notePlace(r *inRun) {
	if !r.isGap() && !r.unplaced && (l.last == nil || r.place >= l.last.place) {
		l.last = r
	}
}

// refill puts a run in the place of one that is missing, or last in the queue.
func (m *Mailbox) refill(missing, r *inRun, last bool) {
	missing.setMissing(false)
	missing.done, r.mayRepeat = true, r.mayRepeat || missing.mayRepeat || missing.handedBefore
	if !last {
		missing.noteOrigins(r)
		r.origin, r.again, r.afterLoss = missing.origin, slices.Clone(missing.again), r.afterLoss || missing.afterLoss || missing.unplaced
		r.place, r.placed, r.askedIn, r.waitUntil = missing.place, missing.placed, missing.askedIn, missing.waitUntil
		r.unplaced, r.doubtful = missing.unplaced, missing.unplaced || r.askedIn > 0
	}
	m.extendLine(r)
	r.stream.noteLife(r.life)
	m.keep(r)
	r.stream.lane.changed = true
	r.stream.lane.awaited = true // The runs behind it may be on the disk, or about to be.
	m.savePromptly()
	r.stream.lane.offer()
}

// joinLost joins the blanks that damage has left, where no other entry stands between them.
func (m *Mailbox) joinLost(lane *inLane) {
	var before *inRun
	for _, r := range lane.queue() {
		if lost := r.lost && r.missing; !lost || before == nil || before.stream != r.stream || before.life != r.life || before.last()+1 != r.first {
			if before = nil; lost {
				before = r
			}
			continue
		}
		if r.Deadline > before.Deadline {
			before.Expiry = r.Expiry
		}
		before.blank, r.done, lane.changed = before.blank+r.blank, true, true
		r.setMissing(false)
	}
	for _, s := range lane.streams {
		s.runs = slices.DeleteFunc(s.runs, func(r *inRun) bool { return r.done })
	}
}

// expireIn makes gaps of what no reader has confirmed in time, and joins gaps that follow each other.
func (m *Mailbox) expireIn(expire func(*inRun)) {
	for _, lane := range m.in.list {
		if lane.missing > 0 {
			m.limitWait(lane)
		}
		for _, s := range lane.streams {
			var before *inRun
			s.runs = slices.DeleteFunc(s.runs, func(r *inRun) bool {
				if !r.isGap() {
					expire(r)
				}
				if before == nil || !before.isGap() || !r.isGap() {
					before = r
					return false
				}
				before.blank, before.mayRepeat, r.done, lane.changed = r.last()-before.first+1, before.mayRepeat || r.mayRepeat, true, true
				m.saveIn(s)
				return true
			})
		}
	}
}

func (r *inRun) isGap() bool { return r.blank > 0 && !r.missing }

// change returns what a flag adds to a count of them when it is set anew.
func change(from, to bool) int { return int(bit(to, 1)) - int(bit(from, 1)) }
