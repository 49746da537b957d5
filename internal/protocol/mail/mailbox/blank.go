package mailbox

import (
	"slices"
	"time"
)

// A run that the inbox lets go keeps its place in its pair's queue, as a blank. Either it is a gap, or it is
// missing: its sender's host may send it again, and what is behind it waits for that.

// resendGrace is how long an agent gets to send again what its host has lost.
const resendGrace = 10 * time.Second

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
	r.stream.askForMissing(m.peerOf(r.stream.From))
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

func (m *Mailbox) shorten(r *inRun, deadline time.Duration) {
	r.deadline, r.sent = min(r.deadline, deadline), sentFor{}
	m.expiry.By(r.deadline)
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
			m.shorten(r, limit)
		case r.blank == 0 && r.deadline > now:
			limit = min(limit, now+resendGrace, (max(r.takenAt, now-expiryStep)+r.deadline)/2)
		}
	}
}

// takeAgain takes the part of a run that the stream has had before. It reports false if there is no room.
func (m *Mailbox) takeAgain(from *peer, s *inStream, again *inRun) bool {
	at, _ := slices.BinarySearchFunc(s.runs, again.first, compareLast)
	for ; at < len(s.runs) && s.runs[at].first <= again.last(); at++ {
		r := s.runs[at]
		if r.blank == 0 {
			if r.restored && r.last() <= again.last() {
				m.shorten(r, again.deadline)
				if again.blank == 0 { // Its sender's host knows better than any wall clock. For a row that it has lost, it knows only a bound.
					r.date, r.restored = nil, false
				}
			}
			if again.life > max(r.life, r.heard) {
				r.leap = again.leap
			}
			r.heard = max(r.heard, again.life, 1)
			continue
		}
		if !r.missing {
			continue
		}
		if again.missing {
			s.askForMissing(from)
			continue
		}
		part := *again
		part.cut(r.first, r.last())
		alive := part.blank == 0 && (part.present || !s.overtakenAtAgent(part.life, part.leap))
		if alive && !s.hasRoom(from, part.size) {
			return false
		}
		if part.last() < r.last() {
			s.split(at, part.last())
		}
		if alive && part.first > r.first {
			s.split(at, part.first-1)
			m.giveUp(r)
			at++
		}
		r = s.runs[at]
		if alive {
			m.refill(r, &part)
			s.runs[at] = &part
		} else {
			m.giveUp(r)
		}
	}
	return true
}

// split ends a blank at some number, and puts the rest in another.
func (s *inStream) split(at int, last uint64) {
	head, tail := s.runs[at], *s.runs[at]
	tail.trim(last)
	head.blank, tail.placed = head.blank-tail.blank, true
	s.lane.missing++
	s.runs = slices.Insert(s.runs, at+1, &tail)
	s.lane.changed = true
}

// refill puts a run in the place of one that is missing.
func (m *Mailbox) refill(missing, r *inRun) {
	missing.setMissing(false)
	missing.done = true
	r.heard, r.life = max(r.life, 1), missing.life
	r.place, r.placed, r.mayRepeat = missing.place, missing.placed, r.mayRepeat || missing.mayRepeat || missing.handedBefore
	m.keep(r)
	r.stream.lane.changed = true
	r.stream.lane.awaited = true // The runs behind it may be on the disk, or about to be.
	m.savePromptly()
	r.stream.lane.offer()
}

// expireIn makes gaps of what no reader has taken in time, and joins gaps that follow each other.
func (m *Mailbox) expireIn(expire func(*inRun)) {
	for _, lane := range m.in.list {
		if lane.missing > 0 {
			m.limitWait(lane)
		}
		for _, s := range lane.streams {
			var before *inRun
			s.runs = slices.DeleteFunc(s.runs, func(r *inRun) bool {
				if !r.isGap() && !r.handed {
					expire(r)
				}
				if before == nil || !before.isGap() || !r.isGap() {
					before = r
					return false
				}
				before.blank, r.done, lane.changed = r.last()-before.first+1, true, true
				m.saveIn(s)
				return true
			})
		}
	}
}

func (r *inRun) isGap() bool { return r.blank > 0 && !r.missing }

// change returns what a flag adds to a count of them when it is set anew.
func change(from, to bool) int { return int(bit(to, 1)) - int(bit(from, 1)) }
