package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/spare"
)

// sender repeats segments until they are acknowledged. Each takes the quickest way whose window has room.
type sender struct {
	// flight holds the segments from number base on.
	base   uint64
	flight []segment
	// prod has a segment sent even if the End has nothing, so that the other host must answer.
	prod bool
	ways []*way
	// behind says that the last segment left records waiting. If so, cutAt is since when that has been, and else the time of that segment.
	behind       bool
	cutAt        time.Duration
	pressedUntil time.Duration
	finder
}

// Progress returns how many segments are acknowledged, and how many there have been. Each is one call of End.Fill.
func (c *Channel) Progress() (done, cut int) {
	return int(c.out.base), int(c.out.base) + len(c.out.flight)
}

// Prod has one more segment sent, if need be an empty one.
func (c *Channel) Prod() {
	c.out.prod = true
	c.Wake()
}

// Limited reports whether the paths set the pace, and not an outage or a window that is still opening. If so, there has been no outage since a time.
func (c *Channel) Limited() (since time.Duration, ok bool) {
	return c.out.mendedAt, c.out.outage == nil && c.out.full()
}

// Room returns the declared bytes a second of the widest working path that has a slow line, or 0.
func (c *Channel) Room() (room int) {
	for _, w := range c.out.ways {
		if !w.silent {
			room = max(room, w.room)
		}
	}
	return room
}

// Down returns for how long this epoch has had no working path, in all.
func (c *Channel) Down(now time.Duration) time.Duration {
	if d := c.out.outage; d != nil {
		return c.out.down + now - d.since
	}
	return c.out.down
}

func (s *sender) full() bool {
	return slices.ContainsFunc(s.ways, func(w *way) bool { return w.full && !w.silent })
}

// transmit sends what the windows allow, and then any acknowledgement that is still owed.
func (c *Channel) transmit(now time.Duration) {
	c.out.prod = c.out.prod || (c.in.clock.asking || c.in.clock.probing) && len(c.out.flight) == 0
	c.fillWindows(now)
	if d := c.out.outage; d != nil && (!d.trying || d.idling && c.end.Leads()) {
		c.try(now)
	}
	c.sendEchoes(now)
}

func (c *Channel) fillWindows(now time.Duration) {
	out := &c.out
	c.rescue(now)
	for out.outage == nil {
		i := slices.IndexFunc(out.flight, segment.lost)
		if i < 0 && !out.prod && !c.end.Pending() && !c.in.owesEcho() {
			break
		}
		w := c.choose(now)
		if w == nil {
			out.outage = &outage{since: now}
			return
		}
		open := c.isOpen(w, now)
		if i < 0 {
			// The End's answers pass a full window, in place of the acknowledgement that would be sent anyway.
			size := 0
			if open {
				size = min(w.segment(), max(w.window/4, leastWindow))
			}
			i = len(out.flight)
			if !open && !c.in.owesEcho() || !c.cutSegment(size) {
				break
			}
			if behind := c.end.Pending(); open && (!behind || !out.behind) {
				out.behind, out.cutAt = behind, now
			}
		} else if !open {
			break
		}
		c.sendOn(w, i, now)
	}
	c.lookForWays(now)
}

// rescue takes segments out of a long queue, as far as a way without one has room and would bring them much sooner.
func (c *Channel) rescue(now time.Duration) {
	for i := 0; i < len(c.out.flight) && len(c.out.ways) > 1 && c.out.outage == nil; i++ {
		w, best := c.out.flight[i].way, c.choose(now)
		if best == nil || best.queued > 0 || best.flying >= best.limit(now) {
			return
		}
		if w != nil && !w.silent && w.roundTrip(now) > 2*best.roundTrip(now)+ticks(best.path)+minTimeout {
			w.shunnedUntil = now + memory // Emptied, it would seem the best again, and its timeout would begin anew.
			c.sendOn(best, i, now)
		}
	}
}

// choose returns the way for the next segment, or nil if there is none.
// A host with nothing at stake answers by the way that the other's packets came.
func (c *Channel) choose(now time.Duration) (best *way) {
	if back := c.in.back; back != nil && !c.end.Leads() {
		return c.wayFor(back, now)
	}
	hasRoom := false
	for _, w := range c.out.ways {
		if room := w.flying < w.limit(now); !w.silent && (best == nil || room && !hasRoom || room == hasRoom && w.price(now) < best.price(now)) {
			best, hasRoom = w, room
		}
	}
	if best == nil {
		if path := c.set.env.Routes.Path(c.Host); path != nil {
			return c.wayFor(path, now)
		}
	}
	return best
}

// isOpen reports whether a segment may leave by a way. Behind a queue or among busy hosts, a flow that has little
// to send keeps few packets on their way, since a small one costs them several times its size.
func (c *Channel) isOpen(w *way, now time.Duration) bool {
	flight := c.out.flight
	if len(flight) == 0 || w.flying == 0 && (w.queued == 0 || flight[0].lost()) {
		return true
	}
	return w.flying < w.limit(now) && (c.out.behind || flight[0].lost() || now >= c.out.cutAt+max(w.queueing(now), 3*w.held/4))
}

// Press has each packet answered at once until some time, so that a path which fails is soon left.
func (c *Channel) Press(until time.Duration) { c.out.pressedUntil = max(c.out.pressedUntil, until) }

func (c *Channel) urgent() bool {
	return c.end.Lifetime() <= urgentLifetime || c.set.env.Now() < c.out.pressedUntil
}

// patience is how long a path may keep a packet, and leave time to try others before the messages expire.
func (c *Channel) patience() time.Duration {
	return min(max(c.end.Lifetime()/4, 2*minTimeout), maxTimeout/2)
}

// lost reports whether a segment waits for a way. If its own was only slow and is heard again, it waits no more.
func (s segment) lost() bool { return s.data != nil && (s.way == nil || s.way.silent) }

func (s segment) cost() int { return len(s.data) + packetCost }

// cutSegment adds a segment of about size bytes to the flight, if there is room and anything to put in it.
func (c *Channel) cutSegment(size int) bool {
	out := &c.out
	if len(out.flight) >= maxFlight {
		return false
	}
	records := &c.set.plain
	*records = (*records)[:0]
	c.end.Fill(records, size)
	if len(*records) == 0 && out.prod {
		records.Bytes(nil)
	}
	if len(*records) > 0 {
		out.flight, out.prod = append(out.flight, segment{data: c.set.segments.Clone(*records)}), false
	}
	return len(*records) > 0
}

// sendOn sends a segment that waits, with those behind it that also do and fit in the packet.
func (c *Channel) sendOn(w *way, first int, now time.Duration) {
	out := &c.out
	end, size := first+1, len(out.flight[first].data)
	for ; end < len(out.flight) && out.flight[end].lost() && size+len(out.flight[end].data) <= w.segment(); end++ {
		size += len(out.flight[end].data)
	}
	p := packet{ask: askLater, first: out.base + uint64(first), segments: out.flight[first:end]}
	patience := MaxAckDelay
	switch {
	case c.urgent() || c.in.clock.asking || c.in.clock.probing:
		p.ask, patience = askNow, 0
	case 2*len(out.flight) > maxFlight, 2*(w.flying+size) > w.limit(now) && (w.flying+size > maxSegment || c.end.Pending()):
		p.ask = askNow
	case !c.end.Leads():
		p.ask, patience = askLazily, lazyAckDelay
	}
	if !c.set.env.Net.Send(w.path, core.PortMail, core.ClassMessage, c.seal(p, c.in.nextEcho(), now)) {
		out.lose(w, c.set.serial)
		c.giveUp(w, now)
		return
	}
	if w.flying == 0 {
		w.heardAt = now
	}
	w.held = min(time.Duration(len(w.path)-1)*c.set.env.MailHold(), c.patience()/4)
	w.lag, w.fast = min(c.set.env.MailLag(), c.patience()), fastRate(c.set.env, w.path)
	alone := w.flying == 0 || w.flying+size <= leastWindow
	for i := range p.segments {
		s := &p.segments[i]
		if s.way != nil {
			s.way.flying -= s.cost()
		}
		s.way, s.serial, s.sentAt, s.patience = w, c.set.serial, now, patience
		w.flying += s.cost()
	}
	w.unechoed = append(w.unechoed[max(0, len(w.unechoed)-maxFlight):], departure{c.set.serial, now, patience, w.flying, alone})
	c.hurryIfNeighbour(p.ask, w.path)
	c.set.watch(c, c.timeoutOf(w))
}

// hurryIfNeighbour keeps a full window turning at the speed of one link. Further off, the relays between would wait anyway.
func (c *Channel) hurryIfNeighbour(ask ask, path core.Path) {
	if ask == askNow && len(path) == 2 {
		c.Hurry()
	}
}

// seal numbers p, and adds an acknowledgement and an echo. The bytes last until the next call.
func (c *Channel) seal(p packet, e *echo, now time.Duration) []byte {
	c.set.serial++
	p.serial, p.epoch, p.sent, p.next, p.ahead = c.set.serial, c.epoch, now, c.in.next, c.in.aheadBits()
	p.echoSerial, p.echoTime, p.echoWay = e.serial, e.time(now), e.way
	return p.seal(c.sealing, &c.set.sealed)
}

// timeoutOf is when a way with segments on it has been silent for too long, or has kept one for so long that others must be tried.
func (c *Channel) timeoutOf(w *way) time.Duration {
	oldest := c.out.flight[slices.IndexFunc(c.out.flight, func(s segment) bool { return s.way == w })]
	// A host that is short of time holds a packet on its way out, and the answer on its way in. No path is to blame for that.
	limit := max(w.timeLimit(), minTimeout+min(2*c.set.env.MailHold(), c.patience()/2))
	// Its ways mostly share a link, so a queue that one has just shown may hold this one's packets too.
	// A relay can feign that queue, so it is believed only up to idleWay.
	for _, other := range c.out.ways {
		if other != w && other.heardAt > c.set.env.Now()-idleWay {
			limit = max(limit, 3*min(other.smooth, c.patience(), idleWay)/2)
		}
	}
	return min(w.heardAt+limit, oldest.sentAt+max(3*c.patience()/2, 5*w.smooth/4)) + oldest.patience
}

// checkTimeouts gives up what is overdue, and returns when to look again, or 0.
func (c *Channel) checkTimeouts(now time.Duration) (next time.Duration) {
	if c.in.lazyUntil > now {
		next = c.in.lazyUntil
	} else if c.in.lazyUntil > 0 {
		c.Wake()
	}
	for _, w := range c.out.ways {
		if w.flying == 0 || w.silent {
			continue
		}
		if at := c.timeoutOf(w); at <= now {
			c.giveUp(w, now)
		} else if next == 0 || at < next {
			next = at
		}
	}
	if d := c.out.outage; d != nil && d.trying {
		if d.nextTry > now {
			return min(d.nextTry, cmp.Or(next, d.nextTry))
		}
		c.set.env.Routes.Lost(d.path)
		d.trying = false
		c.Wake()
	}
	return next
}

// giveUp has a way's segments sent again by another.
func (c *Channel) giveUp(w *way, now time.Duration) {
	if w.queued == 0 {
		w.former = max(w.former, w.window)
	}
	w.silent, w.shunnedUntil, w.window = true, now+memory, min(w.window, firstWindow)
	if slices.Equal(w.path, c.in.back) {
		c.in.back = nil
	}
	c.set.env.Routes.Lost(w.path)
	c.set.env.Routes.Missed(w.path)
	// A way that has stood idle meanwhile may lead through the same queue, and must answer a try like any other path.
	if !slices.ContainsFunc(c.out.ways, func(other *way) bool { return !other.silent && (other.flying > 0 || other.heardAt > w.heardAt) }) {
		for _, other := range c.out.ways {
			other.silent = true
		}
		c.out.outage = cmp.Or(c.out.outage, &outage{since: now})
	}
	c.Wake()
}

// lose takes for lost what left by a way up to some packet, and reports whether there was any.
func (s *sender) lose(w *way, through uint64) (lost bool) {
	for i := range s.flight {
		if each := &s.flight[i]; each.way == w && each.serial <= through {
			w.flying, each.way, lost = w.flying-each.cost(), nil, true
		}
	}
	return lost
}

// acknowledged takes the acknowledgement and the echo in a packet.
func (c *Channel) acknowledged(p *packet, arrival core.Packet, now time.Duration) {
	out := &c.out
	if p.next > out.base+uint64(len(out.flight)) {
		return
	}
	out.land(p, &c.set.segments)
	for _, w := range out.ways {
		if p.echoWay != byItsPath || arrival.Flooded || !w.echoed(p.echoSerial, now-p.echoTime, c.patience(), now) {
			continue
		}
		// An echo that came by another path may be of a packet that crossed before its own failed.
		// A path that is too slow for the messages is taken back only if there is no other.
		if w.silent && (!isReverse(w.path, arrival.Path) || now-p.echoTime > c.patience() && out.outage == nil) {
			break
		}
		if w.silent {
			w.silent, w.shunnedUntil = false, 0
			out.mend(now)
			c.set.watch(c, now+minTimeout) // It may still hold segments.
		}
		// The router hears of a path's delay without its queues. If all flows fled
		// those by longer paths, they would spread the overload to the whole mesh.
		c.set.env.Routes.Delivered(w.path, w.base)
		// Links keep order, so a later packet that took the same path shows an earlier one to be lost.
		if out.lose(w, p.echoSerial) {
			w.shunnedUntil = now + memory
			c.set.env.Routes.Lost(w.path)
			c.set.env.Routes.Missed(w.path)
		}
	}
	// Waking sends any acknowledgement that is owed, so do it only if there is more to send.
	if c.end.Pending() || slices.ContainsFunc(out.flight, segment.lost) {
		c.Wake()
	}
}

// land takes out of the air the segments that p shows to have arrived.
func (s *sender) land(p *packet, buffers *spare.Buffers) {
	for i := range s.flight {
		each, number := &s.flight[i], s.base+uint64(i)
		if number >= p.next && (number == p.next || p.ahead>>(number-p.next-1)&1 == 0) {
			continue
		}
		if w := each.way; w != nil {
			w.flying, w.acked = w.flying-each.cost(), w.acked+each.cost()
		}
		buffers.Keep(each.data)
		*each = segment{}
	}
	if p.next > s.base {
		s.flight, s.base = slices.Delete(s.flight, 0, int(p.next-s.base)), p.next
	}
}
