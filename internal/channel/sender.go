package channel

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
)

const (
	// quickTries is how many timeouts in a row do not lengthen the next: enough to go through the
	// disjoint paths and start a search within the 2 s in which a flow should recover.
	quickTries = 4
	// leaderPause is the longest wait between tries while something is at stake.
	leaderPause = time.Second
	// idlePause is the longest wait otherwise.
	idlePause = 5 * time.Minute
	// leadSegment is the size of the first segment of a backlog. It is the one that tries new paths
	// if the other host is out of reach, and a search floods it to every host.
	leadSegment = 512
	// pathsKept is how many recent paths can still be credited with a late answer.
	pathsKept = 8
)

// sender repeats segments until they are acknowledged.
type sender struct {
	window   window
	patience patience
	unsent   []byte // the rest of the records that End.Fill gave
	// flight holds the segments from number base on.
	base   uint64
	flight []segment
	// flying is the bytes that are neither acknowledged nor taken for lost.
	flying int

	timeoutAt    time.Duration
	timeouts     int // in a row
	stalledSince time.Duration
	excused      bool // timeoutAt has been put off
	// pathless says that the last try had no path, so its silence is no path's fault.
	pathless bool
	paths    []usedPath
}

type segment struct {
	data []byte // nil once acknowledged
	// serial is the packet that last carried it, or 0 if it is lost and waits to be sent again.
	serial uint64
}

// usedPath is the path of the packets from serial on.
type usedPath struct {
	serial uint64
	path   core.Path
}

// transmit sends what the window allows, and then any acknowledgement that is still owed.
func (c *Channel) transmit(now time.Duration) {
	out := &c.out
	if c.in.hurried {
		c.sendAck(now)
	}
	// A stalled channel takes nothing from its End, which can then say that it never left.
	for out.timeouts == 0 && out.flying < out.window.size {
		i := slices.IndexFunc(out.flight, func(s segment) bool { return s.data != nil && s.serial == 0 })
		if i < 0 {
			if i = len(out.flight); !c.cutSegment() {
				break
			}
		}
		hurry := 2*(out.flying+len(out.flight[i].data)) > out.window.size || 2*len(out.flight) > maxFlight
		idle := out.flying == 0
		c.sendSegment(i, hurry, now)
		if idle {
			c.await(now)
		}
	}
	if c.in.owesAck {
		c.sendAck(now)
	}
}

// cutSegment adds a segment to the flight, if there is room and anything to put in it.
func (c *Channel) cutSegment() bool {
	out := &c.out
	if len(out.flight) >= maxFlight {
		return false
	}
	if len(out.unsent) == 0 {
		records := c.set.plain[:0]
		c.end.Fill(&records, maxSegment)
		if len(records) == 0 {
			return false
		}
		out.unsent = slices.Clone(records)
	}
	n := min(len(out.unsent), maxSegment)
	if len(out.flight) == 0 && len(out.unsent) >= maxSegment {
		n = leadSegment
	}
	out.flight = append(out.flight, segment{data: out.unsent[:n]})
	if out.unsent = out.unsent[n:]; len(out.unsent) == 0 {
		out.unsent = nil
	}
	return true
}

func (c *Channel) sendSegment(i int, hurry bool, now time.Duration) {
	out := &c.out
	s := &out.flight[i]
	if s.serial == 0 {
		out.flying += len(s.data)
	}
	path := c.send(c.seal(packet{hurry: hurry, segment: out.base + uint64(i), data: s.data}, now))
	s.serial = c.set.serial
	out.pathless = path == nil
	if path != nil && !slices.Equal(path, out.lastPath()) {
		out.paths = append(out.paths[max(0, len(out.paths)-pathsKept+1):], usedPath{s.serial, path})
		out.window.pathChanged()
		out.patience.unproven++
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

// seal numbers p and adds an acknowledgement.
func (c *Channel) seal(p packet, now time.Duration) []byte {
	c.set.serial++
	c.in.owesAck, c.in.hurried = false, false
	p.serial, p.sent, p.next, p.ahead = c.set.serial, now, c.in.next, c.in.aheadBits()
	if c.in.echo > 0 {
		p.echoSerial, p.echoTime, p.echoFlooded = c.in.echo, now-c.in.skew, c.in.came.Flooded
	}
	return p.seal(c.sealing, &c.set.plain)
}

// await starts the wait for the next acknowledgement.
func (c *Channel) await(now time.Duration) {
	out := &c.out
	wait := out.patience.limit(len(out.lastPath()), c.set.hopTime)
	switch stalled := now - out.stalledSince; {
	case out.timeouts == 0:
		wait += MaxAckDelay
	case out.timeouts <= quickTries:
	case c.end.Leads():
		wait = max(wait, min(stalled/4, leaderPause))
	default:
		wait = max(wait, min(max(stalled/16, leaderPause), idlePause))
	}
	out.timeoutAt, out.excused = now+wait, false
	c.set.watch(c)
}

// timeout gives up on the present path, and tries the next with the oldest segment.
func (c *Channel) timeout(now time.Duration) {
	out := &c.out
	if out.timeouts == 0 {
		out.stalledSince = now
		out.window.stalled()
	}
	out.timeouts++
	if path := out.lastPath(); !out.pathless {
		c.set.env.Routes.Lost(path)
		if slices.Equal(path, c.in.back) {
			c.in.back = nil
		}
	}
	c.sendSegment(0, true, now)
	c.await(now)
}

// acknowledged takes the acknowledgement in the newest packet.
func (c *Channel) acknowledged(p *packet, arrival core.Packet, now time.Duration) {
	out := &c.out
	if len(out.flight) == 0 || p.next < out.base || p.next > out.base+uint64(len(out.flight)) {
		return
	}
	acked, lost, limited := 0, false, 2*out.flying > out.window.size
	for i := range out.flight {
		s, number := &out.flight[i], out.base+uint64(i)
		arrived := number < p.next || number > p.next && p.ahead>>(number-p.next-1)&1 == 1
		if s.data == nil || !arrived && (s.serial == 0 || s.serial >= p.echoSerial) {
			continue
		}
		if s.serial != 0 {
			out.flying -= len(s.data)
		}
		if arrived {
			acked += len(s.data)
			s.data = nil
			continue
		}
		// Links keep order, so a later packet that took the same path shows this one to be lost.
		lost = lost || out.timeouts == 0 && out.onLastPath(s.serial)
		s.serial = 0
	}
	done := int(p.next - out.base)
	out.flight, out.base = slices.Delete(out.flight, 0, done), p.next
	if acked > 0 {
		roundTrip := min(max(now-p.echoTime, time.Microsecond), maxPatience)
		path, base := out.pathOf(p.echoSerial), roundTrip
		present := !p.echoFlooded && out.onLastPath(p.echoSerial)
		out.patience.note(roundTrip, present)
		if present {
			base = out.window.noteShortest(roundTrip, now)
			c.set.hopTime.note(roundTrip, len(path))
		} else if p.echoFlooded {
			path = arrival.Path.Reversed()
		}
		// The router hears of a path's delay without its queues. Those are for the window to deal
		// with: flows that flee them by longer paths spread the overload to the whole mesh.
		if path != nil && !arrival.Flooded {
			c.set.env.Routes.Delivered(path, base)
		}
		out.window.acknowledged(acked, limited, roundTrip, base, now)
		out.timeouts, out.pathless = 0, false
		c.await(now)
	}
	if lost && out.window.congested(now) {
		c.set.env.Routes.Lost(out.lastPath())
	}
	// Waking sends any acknowledgement that is owed, so do it only if there is more to send.
	if len(out.unsent) > 0 || c.end.Pending() ||
		slices.ContainsFunc(out.flight, func(s segment) bool { return s.data != nil && s.serial == 0 }) {
		c.Wake()
	}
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
