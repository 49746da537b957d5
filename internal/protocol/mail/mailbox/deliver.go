package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
)

// An agent deals with its messages in the order given. So senders take turns, and each gets only a little ahead of the confirms.
const (
	// maxUnconfirmed is how many bytes of one sender's a reader is given ahead of its confirms.
	maxUnconfirmed = 4 << 20
	// leastWindow is how many messages. A reader that confirms more than that in a windowPeriod is given as many.
	// For one that confirms nothing, and may be waiting for more, the number doubles in each.
	leastWindow  = 1024
	windowPeriod = 2 * time.Second
	// fullBytes of one stream are handed on, or reported consumed, without a wait: its sender would soon fill its window.
	fullBytes = 256 << 10
	// A confirm in a message's lastMoments makes its channel urgent, since a lazy one takes longer to notice a path that has failed.
	lastMoments = 3 * time.Second
	// maxUpdate is where an update stops taking further runs. It is less than a socket holds, so that none waits there behind a file.
	maxUpdate = 128 << 10
)

// window is how far one sender's messages are ahead of the reader's confirms.
type window struct {
	bytes, messages int
	size, confirmed int
	// since is when the reader last had none of them, and ends the end of the period.
	since, ends time.Duration
}

func (w *window) open(now, confirmedAt time.Duration) bool {
	if now >= w.ends {
		w.size, w.confirmed, w.ends = w.confirmed, 0, now+windowPeriod
	}
	doublings := min((now-max(confirmedAt, w.since))/windowPeriod, 20)
	return w.bytes < maxUnconfirmed && w.messages < max(leastWindow<<doublings, w.size, w.confirmed)
}

// noteConfirmed comes before the first count messages of a run are let go.
func (m *Mailbox) noteConfirmed(r *inRun, count int) {
	lane := r.stream.lane
	lane.box.confirmedAt = m.env.Now()
	r.stream.unanswered += r.size * count / r.payloads.count
	left := r.Deadline - m.env.Now()
	if p := m.peerOf(lane.From); p != nil && 0 < left && left < lastMoments {
		p.channel.Press(r.Deadline)
	}
	if r.lone || r.stream.unanswered >= fullBytes {
		r.stream.unanswered = 0
		m.hurryAnswer(r.stream)
	}
	if !r.handed {
		return
	}
	lane.window.messages -= count
	lane.window.confirmed += count
	if count == r.payloads.count {
		lane.window.bytes -= r.size
	}
	if len(lane.waiting) > 0 {
		lane.offer()
		m.hurry()
	}
}

// overdue is a run that a reader has had, and that was let go before its confirm. It keeps its part of the window, since the reader still holds it.
type overdue struct {
	last            uint64
	bytes, messages int
}

func (m *Mailbox) giveUpHanded(r *inRun) {
	r.stream.overdue = append(r.stream.overdue, overdue{r.last(), r.size, r.payloads.count})
	r.handed, r.handedBefore = false, true
	m.giveUp(r)
}

func (s *inStream) confirmOverdue(through uint64) {
	s.overdue = slices.DeleteFunc(s.overdue, func(o overdue) bool {
		if w := &s.lane.window; o.last <= through {
			w.bytes, w.messages = w.bytes-o.bytes, w.messages-o.messages
			s.lane.offer()
		}
		return o.last <= through
	})
}

// Receive makes the port the agent's reader, in place of any other. It is given everything that has
// not been confirmed, so a cursor goes to Mailbox.Confirm first.
func (p *Port) Receive() { p.Resume(0) }

// Resume is Receive for a receiver that has had a ticket, unless that is 0. The port ends if a newer one has attached since.
func (p *Port) Resume(ticket uint64) {
	b := p.m.box(p.agent)
	if p.closed || b.reader == p {
		return
	}
	if !p.m.admitReceiver(p.agent, min(ticket, MaxSequence)) {
		p.end(ErrReplaced)
		return
	}
	if b.reader != nil {
		b.reader.end(ErrReplaced)
	}
	b.reader, p.box, p.resumed = p, b, ticket != 0
	if len(p.m.in.blocking) > 0 {
		p.m.soon()
	}
	if len(b.forget) > 0 {
		p.wake()
	}
	for _, lane := range b.lanes {
		lane.waiting, lane.changed = lane.queue(), false
		if len(lane.waiting) > 0 {
			lane.offer()
		}
	}
}

// stopReading leaves what the reader has not confirmed to the next.
func (p *Port) stopReading() {
	p.box.reader = nil
	for _, lane := range p.box.lanes {
		lane.waiting, lane.queued, lane.window, lane.head, lane.leapt = nil, false, window{}, lane.passed, 0
		for _, s := range lane.streams {
			s.handed, s.handedLife, s.heldThrough, s.overdue = Mark{Sequence: s.consumed.Sequence}, 0, 0, nil
			for _, r := range s.runs {
				if r.handed {
					r.handed, r.handedBefore = false, true
					p.m.expiry.By(r.Deadline)
				}
			}
		}
	}
	p.m.withdraw(p.box.lanes)
}

// Cursor returns the reader's place after the deliveries so far, that of an update on offer included.
func (p *Port) Cursor() []Position {
	var cursor []Position
	var gaps []int
	for _, lane := range p.m.box(p.agent).lanes {
		for _, s := range lane.streams {
			if s.listed && s.handed.Sequence > 0 {
				at := s.consumed.Extend(s.handed)
				cursor, gaps = append(cursor, Position{s.Stream, at, max(s.handedLife, s.passed)}), append(gaps, len(at.Gaps))
			}
		}
	}
	most := mark.CursorKeeps(gaps)
	for i := range cursor {
		cursor[i].Mark = cursor[i].Keep(most)
	}
	return cursor
}

// offer has the lane's reader, if there is one, look at it.
func (l *inLane) offer() {
	p := l.box.reader
	if p == nil {
		return
	}
	if !l.queued {
		l.queued = true
		p.turns = append(p.turns, l)
	}
	p.wake()
}

// gatherDeliveries takes one run from each lane in turn, and reports whether it stopped only because the update is full.
func (p *Port) gatherDeliveries() (full bool) {
	bytes, now, next := 0, p.m.env.Now(), 0
	var shut []*inLane
	for ; next < len(p.turns) && bytes < maxUpdate; next++ {
		lane := p.turns[next]
		if lane.changed {
			lane.waiting, lane.changed = lane.queue(), false
		}
		switch {
		case lane.restored || len(lane.waiting) == 0 || lane.waiting[0].holdsUp(now) || p.m.mayBeCulprits(lane.waiting[0]) || p.m.awaitsGap(lane, now):
			lane.queued = false
		case !lane.window.open(now, p.box.confirmedAt):
			shut = append(shut, lane)
		default:
			bytes += p.deliverRun(lane, now)
			p.turns = append(p.turns, lane)
		}
	}
	full = next < len(p.turns)
	p.turns = append(slices.Delete(p.turns, 0, next), shut...)
	return full
}

// deliverRun is the one place where the fate of a message is decided.
func (p *Port) deliverRun(lane *inLane, now time.Duration) (bytes int) {
	p.m.giveWay(lane)
	r, life := lane.waiting[0], uint64(0)
	if !r.done && r.blank == 0 {
		p.m.expireRun(r, now)
	}
	if !r.done && r.blank == 0 {
		life = p.m.lifeToHand(lane)
	}
	if r.holdsUp(now) {
		return 0
	}
	if r.missing {
		lane.waitedUntil = r.waitUntil
		p.m.giveUp(r)
	}
	if lane.waiting = dropFirst(lane.waiting); r.done {
		return 0
	}
	s := r.stream
	p.offered = append(p.offered, offered{r, s.handed.Sequence, s.handedLife, lane.head})
	if r.blank > 0 {
		p.deliverGap(r, r.last())
		return 0
	}
	if lane.window.messages == 0 {
		lane.window.since = now
	}
	p.deliverGap(r, r.first-1)
	d := Delivery{Stream: s.Stream, First: r.first, Payloads: r.payloads, MayRepeat: r.mayRepeat || r.handedBefore, MayBeLate: r.byWall}
	if !r.byWall {
		r.tighten()
		d.ExpiresAfter, d.ExpiresBy = Clock(r.Deadline), Clock(r.expiresBy())
	}
	r.given, d.AfterStart = lane.moveHead(life, p.resumed)
	d.Life, d.AfterStart = r.given, d.AfterStart || r.afterLoss
	if p.box.ticketShown && !p.namesHeld { // It may connect again, and keep this without a word.
		d.Life = mark.LifeShown(r.given, lane.passed)
	}
	p.update.Deliveries = append(p.update.Deliveries, d)
	r.handed, r.cleared, s.handed.Sequence, s.handedLife = true, true, r.last(), r.given
	s.placeKnown, s.given = s.placeKnown || !d.MayRepeat, true
	lane.window.bytes += r.size
	lane.window.messages += r.payloads.count
	return r.size
}

// offered is a run of the update on offer, with its stream's place and its lane's head before it.
type offered struct {
	run                  *inRun
	sequence, life, head uint64
}

// takeBack returns the deliveries of an update that was turned down to their queues, where they can still expire or be withdrawn.
func (p *Port) takeBack() {
	for _, o := range slices.Backward(p.offered) {
		r, s := o.run, o.run.stream
		s.handed, s.handedLife, s.lane.head, s.lane.changed = s.handed.Through(o.sequence), o.life, max(o.head, s.lane.passed), true
		if r.handed {
			r.handed = false
			s.lane.window.bytes -= r.size
			s.lane.window.messages -= r.payloads.count
			p.m.expiry.By(r.Deadline)
		}
		if !s.lane.queued {
			s.lane.queued, p.turns = true, append(p.turns, s.lane)
		}
	}
}

// deliverGap marks one that rests on a disk, on hearsay or on its sender's skip, unless this start knows how far the agent has come.
func (p *Port) deliverGap(r *inRun, through uint64) {
	s := r.stream
	if first := s.handed.Sequence + 1; first <= through {
		skipped := first < r.first || r.byWall
		if (r.mayRepeat || skipped) && !s.placeKnown {
			s.markedThrough = max(s.markedThrough, through)
		}
		p.update.Deliveries = append(p.update.Deliveries, Delivery{Stream: s.Stream, First: first, Gap: through - first + 1, MayRepeat: first <= s.markedThrough})
		s.handed = s.handed.Miss(through)
	}
}

// dropFirst shortens a queue. One that empties keeps its space.
func dropFirst[T any](queue []*T) []*T {
	queue[0] = nil
	if len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}
