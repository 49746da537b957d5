package channel

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// receiver puts segments back in order.
type receiver struct {
	next   uint64
	ahead  map[uint64][]byte // at most maxFlight
	failed bool              // the epoch is over, and the next has yet to begin

	// newest is the number of the newest packet, and newestSent its time.
	newest     uint64
	newestSent time.Duration
	// echoes has one for each path that has lately brought a segment, and is never empty.
	echoes []*echo
	// lazyUntil is when those that are in no hurry are due, or 0.
	lazyUntil time.Duration
	clock     clock
	// back is the path of the newest of those in reverse, or nil if that is no way to follow.
	back core.Path
}

// echo is the newest packet with a segment to have come by one path.
type echo struct {
	serial uint64
	way    echoWay
	// skew is our clock less the other host's, as of the packet, plus its time on the way. It came at cameAt.
	skew, cameAt time.Duration
	came         core.Packet
	owed, lazy   bool
}

func bySerial(a, b *echo) int { return cmp.Compare(a.serial, b.serial) }

func (r *receiver) newestEcho() *echo { return slices.MaxFunc(r.echoes, bySerial) }

// A flood is answered by one, so its echo rides on nothing.
func (e *echo) rides() bool { return e.owed && !e.came.Flooded }

func (r *receiver) owesEcho() bool {
	return slices.ContainsFunc(r.echoes, func(e *echo) bool { return e.rides() && !e.lazy })
}

// nextEcho returns the echo for a packet that is about to leave by a way that works.
func (r *receiver) nextEcho() *echo {
	i := slices.IndexFunc(r.echoes, (*echo).rides)
	if i < 0 {
		return r.newestEcho()
	}
	r.echoes[i].owed = false
	return r.echoes[i]
}

// sendEchoes sends those that found no segment to ride on, each back by the way that it came.
func (c *Channel) sendEchoes(now time.Duration) {
	lazy := now < c.in.lazyUntil
	if !lazy || !slices.ContainsFunc(c.in.echoes, func(e *echo) bool { return e.owed && e.lazy }) {
		c.in.lazyUntil = 0
	}
	for _, e := range c.in.echoes {
		if e.owed && (!e.lazy || !lazy) {
			e.owed = false
			c.set.env.Routes.Reply(e.came, core.PortMail, core.ClassMessage, c.seal(packet{}, e, now))
		}
	}
}

func (c *Channel) receive(arrival core.Packet) {
	p, err := c.set.opener.open(c.opening, arrival.Payload)
	// Most likely sealed for an earlier incarnation. A relay that altered it is the relay's business.
	if err != nil || !c.follow(&p) {
		return
	}
	now, in := c.set.env.Now(), &c.in
	// A replayed packet moves no path and no clock. Copies that took slow paths look the same for a while.
	if p.sent+maxTimeout <= in.newestSent {
		return
	}
	c.acknowledged(&p, arrival, now)
	c.readClock(&p, now)
	if p.echoWay == byThisPath && !arrival.Flooded {
		c.answered(p.echoSerial, arrival.Path.Reversed(), now)
	} else if p.serial > in.newest {
		c.heard(&p, arrival, now)
	}
	in.newest, in.newestSent = max(in.newest, p.serial), max(in.newestSent, p.sent)
	for i, s := range p.segments {
		c.take(p.first+uint64(i), s.data)
	}
	if in.failed {
		return
	}
	if p.ask == askEach && !arrival.Flooded {
		answer := &echo{serial: p.serial, way: byThisPath, skew: now - p.sent, cameAt: now}
		c.set.env.Routes.Reply(arrival, core.PortMail, core.ClassMessage, c.seal(packet{}, answer, now))
	}
	if len(p.segments) == 0 && (p.ask != askEach || !arrival.Flooded) {
		return
	}
	switch e := c.noteEcho(&p, arrival, now); {
	case e == nil || p.ask == askEach && !arrival.Flooded:
	case p.ask == askLazily:
		e.owed, in.lazyUntil = true, cmp.Or(in.lazyUntil, now+lazyAckDelay)
		c.set.watch(c, in.lazyUntil)
	case p.ask != askLater || arrival.Flooded:
		e.owed = true
		c.hurryIfNeighbour(p.ask, arrival.Path)
		c.Wake()
	default:
		e.owed = true
		c.end.OwesAck()
	}
}

// noteEcho returns the echo of a packet with segments, or nil if a newer one has come the same way.
func (c *Channel) noteEcho(p *packet, arrival core.Packet, now time.Duration) *echo {
	in := &c.in
	i := slices.IndexFunc(in.echoes, func(e *echo) bool {
		return e.came.Flooded == arrival.Flooded && (arrival.Flooded || slices.Equal(e.came.Path, arrival.Path))
	})
	switch {
	case i >= 0 && p.serial <= in.echoes[i].serial:
		return nil
	case i < 0 && len(in.echoes) < maxWays:
		i, in.echoes = len(in.echoes), append(in.echoes, new(echo))
	case i < 0:
		i = slices.Index(in.echoes, slices.MinFunc(in.echoes, bySerial))
	}
	e := in.echoes[i]
	*e = echo{serial: p.serial, lazy: p.ask == askLazily && (e.lazy || !e.owed), skew: now - p.sent, cameAt: now, came: core.Packet{Origin: arrival.Origin, Flooded: arrival.Flooded, Path: arrival.Path}}
	if arrival.Flooded || p.ask == askEach {
		e.way = byAnyWay
	}
	return e
}

func isReverse(a, b core.Path) bool {
	i := len(b)
	return len(a) == i && !slices.ContainsFunc(a, func(host core.HostID) bool { i--; return host != b[i] })
}

func (c *Channel) take(number uint64, data []byte) {
	in := &c.in
	if len(data) == 0 || number < in.next || number > in.next+maxFlight || len(in.clock.waiting) >= maxFlight {
		return
	}
	if number > in.next {
		if in.ahead == nil {
			in.ahead = map[uint64][]byte{}
		}
		in.ahead[number] = bytes.Clone(data)
		return
	}
	for ; data != nil; data = in.ahead[in.next] {
		delete(in.ahead, in.next)
		in.next++
		c.consumeOnTime(data)
	}
}

// consume hands over the records of a segment.
func (c *Channel) consume(data []byte) {
	for r := wire.NewReader(data); r.Offset() < len(data) && !c.in.failed; {
		record := r.Bytes(len(data))
		err := r.Err()
		if err == nil && len(record) > 0 {
			err = c.end.Record(record)
		}
		if err != nil {
			c.fail(err)
		}
	}
}

func (r *receiver) aheadBits() (bits uint64) {
	for number := range r.ahead {
		bits |= 1 << (number - r.next - 1)
	}
	return bits
}
