package channel

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// leadSegment is the size of the first segment of a backlog. It is the one that tries new paths
	// if the other host is out of reach, and a search floods it to every host.
	leadSegment = 512
	// pathsKept is how many recent paths can still be credited with a late answer.
	pathsKept = 8
)

// sender repeats segments until they are acknowledged.
type sender struct {
	window     window
	estimate   estimate
	backlog    backlog
	throughput throughput
	ceiling    ceiling
	// The last round trip on the path in use: what it would be without queues, and what those added.
	unqueued, queued time.Duration
	unsent           []byte // the rest of the records that End.Fill gave
	// taken is End.Offered as of the last time that End.Fill left nothing behind.
	taken int64
	// flight holds the segments from number base on.
	base   uint64
	flight []segment
	// flying is the bytes that are neither acknowledged nor taken for lost.
	flying int
	// backlogged says that records wait for the window, and not just for company.
	backlogged bool

	// silentSince is the last acknowledgement, or the first segment after a time with none on its way.
	silentSince            time.Duration
	awaitedFrom, timeoutAt time.Duration
	excused                bool // timeoutAt has been put off for this host's own delay
	// pathless says that the last packet had no path, so its silence is no path's fault.
	pathless  bool
	paths     []usedPath
	questions []question
	// Until lateUntil, the paths are known to be full and not dead: a try was answered after the longest wait.
	lateUntil time.Duration
	// outage is nil while a path is believed to work.
	outage *outage
}

// usedPath is the path of the packets from serial on.
type usedPath struct {
	serial uint64
	path   core.Path
}

// transmit sends what the window allows, and then any acknowledgement that is still owed.
func (c *Channel) transmit(now time.Duration) {
	if c.in.hurried {
		c.sendAck(now)
	}
	c.askTime()
	if d := c.out.outage; d == nil {
		c.fillWindow(now)
	} else if !d.trying || d.idling && c.end.Leads() {
		c.try(now)
	}
	if c.in.owesAck {
		c.sendAck(now)
	}
}

func (c *Channel) fillWindow(now time.Duration) {
	out := &c.out
	for out.flying < out.window.size {
		i := slices.IndexFunc(out.flight, segment.lost)
		if i < 0 {
			i = len(out.flight)
			if c.gathers(now) || !c.cutSegment(min(maxSegment, out.window.size/2)) {
				break
			}
		}
		end, size := out.lostStretch(i)
		ask, idle := askLater, out.flying == 0
		if 2*(out.flying+size) > out.window.size || 2*len(out.flight) > maxFlight || c.in.clock.asking {
			ask = askNow
		}
		c.sendSegments(i, end, ask, now)
		if idle {
			c.await(now)
		}
		c.hurryIfNeighbour(ask, out.lastPath())
		c.sendTrial(min(len(out.flight[i].data), smallTry), now)
	}
	out.backlogged = (out.flying >= out.window.size || len(out.flight) >= maxFlight) && (len(out.unsent) > 0 || c.end.Pending())
}

// lostStretch returns the end and the size of the segments from first on that wait to be sent, and fit in one packet.
func (s *sender) lostStretch(first int) (end, size int) {
	end, size = first+1, len(s.flight[first].data)
	for ; end < len(s.flight) && s.flight[end].lost() && size+len(s.flight[end].data) <= maxSegment; end++ {
		size += len(s.flight[end].data)
	}
	return end, size
}

// hurryIfNeighbour keeps a full window turning at the speed of one link. Further off, the relays between would wait anyway.
func (c *Channel) hurryIfNeighbour(ask ask, path core.Path) {
	if ask == askNow && len(path) == 2 {
		c.Hurry()
	}
}

// sendTrial tests a path that the router thinks better, with a packet that looks like the flow's others.
func (c *Channel) sendTrial(size int, now time.Duration) {
	if path := c.set.env.Routes.Trial(c.Host); path != nil {
		c.set.env.Net.Send(path, core.PortMail, core.ClassMessage, c.seal(packet{ask: askEach, padding: size}, now))
	}
}

func (s segment) lost() bool { return s.data != nil && s.serial == 0 }

func (s segment) flying() bool { return s.data != nil && s.serial != 0 }

// cutSegment adds a segment of up to size bytes to the flight, if there is room and anything to put in it.
func (c *Channel) cutSegment(size int) bool {
	out := &c.out
	if len(out.flight) >= maxFlight {
		return false
	}
	if len(out.unsent) == 0 {
		records := c.set.plain[:0]
		c.end.Fill(&records, size)
		if len(records) == 0 {
			return false
		}
		out.unsent = slices.Clone(records)
		if !c.end.Pending() {
			out.taken = c.end.Offered()
		}
	}
	n := min(len(out.unsent), size)
	if len(out.flight) == 0 && len(out.unsent) >= maxSegment {
		n = min(n, leadSegment)
	}
	if len(out.flight) == 0 {
		out.silentSince = c.set.env.Now()
	}
	out.flight = append(out.flight, segment{data: out.unsent[:n], open: n < len(out.unsent)})
	out.unsent = out.unsent[n:]
	if len(out.unsent) == 0 {
		out.unsent = nil
	}
	return true
}

// sendSegments sends a stretch of the flight in one packet.
func (c *Channel) sendSegments(from, to int, ask ask, now time.Duration) {
	out := &c.out
	segments := out.flight[from:to]
	path := c.send(c.seal(packet{ask: ask, first: out.base + uint64(from), segments: segments}, now))
	for i := range segments {
		if segments[i].serial == 0 {
			out.flying += len(segments[i].data)
		}
		segments[i].serial, segments[i].sentAt = c.set.serial, now
	}
	out.pathless = path == nil
	if !out.pathless {
		out.usePath(path, c.set.serial)
	}
}

// usePath notes the path of the packets from serial on.
func (s *sender) usePath(path core.Path, serial uint64) {
	if !slices.Equal(path, s.lastPath()) {
		s.paths = append(s.paths[max(0, len(s.paths)-pathsKept+1):], usedPath{serial, path})
		s.window.pathChanged()
		s.estimate.unproven++
		s.backlog.judgeAt = 0
	}
}

// send returns the path that a packet took, or nil. One that cannot leave is as good as lost.
func (c *Channel) send(sealed []byte) core.Path {
	env := c.set.env
	if c.in.back != nil && !c.end.Leads() {
		env.Net.Send(c.in.back, core.PortMail, core.ClassMessage, sealed)
		return c.in.back
	}
	path, _ := env.Routes.Send(c.Host, core.PortMail, core.ClassMessage, sealed)
	return path
}

func (c *Channel) sendAck(now time.Duration) {
	c.set.env.Routes.Reply(c.in.came, core.PortMail, core.ClassMessage, c.seal(packet{}, now))
}

// seal numbers p and adds an acknowledgement. A packet that tests a path may well be lost, so after
// one of those the acknowledgement is still owed.
func (c *Channel) seal(p packet, now time.Duration) []byte {
	in := &c.in
	c.set.serial++
	p.serial, p.epoch, p.sent, p.next, p.ahead = c.set.serial, c.epoch, now, in.next, in.aheadBits()
	if p.echoWay != byThisPath {
		if p.ask != askEach {
			in.owesAck, in.hurried = false, false
		} else {
			out := &c.out
			out.questions = append(out.questions[max(0, len(out.questions)-maxQuestions+1):], question{serial: p.serial, sent: now})
		}
		p.echoSerial, p.echoTime, p.echoWay = in.echo, in.echoTime(now), in.echoWay
	}
	return p.seal(c.sealing)
}

// await starts the wait for the next acknowledgement.
func (c *Channel) await(now time.Duration) {
	wait := c.timeLimit()
	// A path that only trickles is given up too.
	if i := slices.IndexFunc(c.out.flight, segment.flying); i >= 0 {
		wait = min(wait, max(0, c.out.flight[i].sentAt+c.longestWait()-now))
	}
	c.awaitFor(wait+MaxAckDelay+Hold(c.set.env, c.end.Lifetime()), now)
}

// timeLimit is the wait for an answer. What queues have added to the estimate buys a silent path little more time.
func (c *Channel) timeLimit() time.Duration {
	return min(c.out.estimate.limit(len(c.out.lastPath()), c.set.hopTime), c.longestWait(), max(c.longestWait()/2, leaderPause, 3*c.out.unqueued/2))
}

// longestWait leaves time to try other paths before messages expire, however slow this one has become.
func (c *Channel) longestWait() time.Duration {
	allowed := c.end.Lifetime() / backlogShare
	return max(allowed, leaderPause, min(2*c.out.unqueued, 2*allowed))
}

func (c *Channel) awaitFor(wait, now time.Duration) {
	c.out.awaitedFrom, c.out.timeoutAt, c.out.excused = now, now+wait, false
	c.set.watch(c)
}

func (s *sender) awaitsAnswer() bool {
	if s.outage != nil {
		return s.outage.trying
	}
	return len(s.flight) > 0
}

// acknowledged takes the acknowledgement in the newest packet.
func (c *Channel) acknowledged(p *packet, arrival core.Packet, now time.Duration) {
	out := &c.out
	if len(out.flight) == 0 || p.next < out.base || p.next > out.base+uint64(len(out.flight)) {
		return
	}
	limited := 2*out.flying > out.window.size
	acked, lost := out.land(p)
	// After a timeout, an echo may be of a packet that crossed before its path failed.
	if path := out.pathOf(p.echoSerial); acked > 0 && p.echoWay == byItsPath && !arrival.Flooded &&
		(out.outage == nil || slices.Equal(path, arrival.Path.Reversed())) {
		roundTrip := p.roundTrip(now)
		base, present := roundTrip, out.onLastPath(p.echoSerial)
		out.estimate.note(roundTrip, present)
		if present {
			base = out.window.noteShortest(roundTrip, now)
			c.set.hopTime.note(roundTrip, len(path))
		}
		// The router hears of a path's delay without its queues. If all flows fled
		// those by longer paths, they would spread the overload to the whole mesh.
		c.set.env.Routes.Delivered(path, base)
		base = min(base+c.batching()/2, roundTrip)
		if present {
			out.unqueued, out.queued = base, roundTrip-base
			out.ceiling.rate = max(out.ceiling.rate, float64(out.flying+acked)/roundTrip.Seconds())
			c.lookForRoom(acked, roundTrip, base, now)
		}
		out.window.acknowledged(acked, limited, roundTrip, base, c.tolerated(), now)
		out.outage, out.pathless = nil, false
	}
	if acked > 0 {
		out.silentSince = now
		c.noteProgress(acked, now)
	}
	if acked > 0 && out.outage == nil {
		c.await(now)
	}
	if lost && out.window.congested(now) {
		c.set.env.Routes.Lost(out.lastPath())
	}
	// Waking sends any acknowledgement that is owed, so do it only if there is more to send.
	if len(out.unsent) > 0 || c.end.Pending() || slices.ContainsFunc(out.flight, segment.lost) {
		c.Wake()
	}
}

// land takes out of the air the segments that p shows to have arrived or to be lost. It returns
// the bytes that arrived, and whether the path in use has lost any.
func (s *sender) land(p *packet) (acked int, lost bool) {
	for i := range s.flight {
		each, number := &s.flight[i], s.base+uint64(i)
		arrived := number < p.next || number > p.next && p.ahead>>(number-p.next-1)&1 == 1
		// Links keep order, so a later packet that took the same path shows this one to be lost.
		overtaken := p.echoWay == byItsPath && each.serial != 0 && each.serial < p.echoSerial
		if each.data == nil || !arrived && !overtaken {
			continue
		}
		if each.serial != 0 {
			s.flying -= len(each.data)
		}
		if arrived {
			acked += len(each.data)
			each.data = nil
			continue
		}
		lost = lost || s.outage == nil && s.onLastPath(each.serial)
		each.serial = 0
	}
	s.flight, s.base = slices.Delete(s.flight, 0, int(p.next-s.base)), p.next
	return acked, lost
}

func (s *sender) lastPath() core.Path {
	if len(s.paths) == 0 {
		return nil
	}
	return s.paths[len(s.paths)-1].path
}

func (s *sender) onLastPath(serial uint64) bool {
	return len(s.paths) > 0 && serial >= s.paths[len(s.paths)-1].serial
}

func (s *sender) pathOf(serial uint64) core.Path {
	for _, used := range slices.Backward(s.paths) {
		if used.serial <= serial {
			return used.path
		}
	}
	return nil
}
