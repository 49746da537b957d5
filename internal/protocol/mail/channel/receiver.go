package channel

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// receiver puts segments back in order.
type receiver struct {
	next    uint64
	ahead   map[uint64]segment // at most maxFlight
	partial []byte             // the start of a record
	failed  bool               // the epoch is over, and the next has yet to begin

	// newest is the number of the newest packet, and newestSent its time.
	newest     uint64
	newestSent time.Duration
	// echo is the newest packet with a segment. Only those are echoed: a bare acknowledgement
	// may have overtaken segments by another path.
	echo    uint64
	echoWay way
	// skew is our clock less the other host's, as of the packet echo, plus its time on the way. It came at cameAt.
	skew, cameAt time.Duration
	clock        clock
	// came is how that packet arrived, and back its path in reverse, or nil if that is no way to follow.
	came core.Packet
	back core.Path

	owesAck, hurried bool
}

func (c *Channel) receive(arrival core.Packet) {
	p, err := c.set.opener.open(c.opening, arrival.Payload)
	// Most likely sealed for an earlier incarnation. A relay that altered it is the relay's business.
	if err != nil || !c.follow(&p) {
		return
	}
	now, in := c.set.env.Now(), &c.in
	// A replayed packet moves no path and no clock. Copies that took slow paths look the same for a while.
	newest, recent := p.serial > in.newest, p.sent+maxTimeout > in.newestSent
	if newest {
		in.newest, in.newestSent = p.serial, p.sent
		c.acknowledged(&p, arrival, now)
	}
	c.readClock(&p, now)
	if p.echoWay == byThisPath && !arrival.Flooded {
		c.answered(p.echoSerial, arrival.Path.Reversed(), now)
	} else if newest {
		c.heard(arrival, now)
	}
	news := len(p.segments) > 0 && c.takeAll(&p, arrival, now)
	switch {
	case in.failed:
	case p.ask == askEach && !arrival.Flooded:
		if recent {
			answer := c.seal(packet{echoSerial: p.serial, echoWay: byThisPath}, now)
			c.set.env.Routes.Reply(arrival, core.PortMail, core.ClassMessage, answer)
		}
	case news:
		c.hurryIfNeighbour(p.ask, arrival.Path)
		c.oweAck(p.ask != askLater || arrival.Flooded || len(in.ahead) > 0)
	}
}

func (c *Channel) oweAck(atOnce bool) {
	if atOnce {
		c.in.hurried = true
		c.Wake()
	}
	if !c.in.owesAck {
		c.in.owesAck = true
		c.end.OwesAck()
	}
}

// takeAll takes a packet's segments, and reports whether it is the newest with any, or one of them is new.
func (c *Channel) takeAll(p *packet, arrival core.Packet, now time.Duration) (news bool) {
	in := &c.in
	first := p.serial > in.echo
	switch {
	case first && arrival.Flooded:
		in.back = nil
	case first && !slices.Equal(in.came.Path, arrival.Path), p.serial >= in.echo && !arrival.Flooded && in.back == nil:
		in.back = arrival.Path.Reversed()
	}
	// A packet that comes by flood as well is answered again: the way back may fail where the way here works.
	news = first || p.serial == in.echo && arrival.Flooded && !in.came.Flooded
	if news {
		in.echo, in.echoWay, in.skew, in.cameAt = p.serial, byItsPath, now-p.sent, now
		if arrival.Flooded || p.ask == askEach {
			in.echoWay = byAnyWay
		}
		in.came = core.Packet{Origin: arrival.Origin, Flooded: arrival.Flooded, Path: arrival.Path}
	}
	for i, s := range p.segments {
		news = c.take(p.first+uint64(i), s) || news
	}
	return news
}

// take reports whether a segment is new.
func (c *Channel) take(number uint64, s segment) bool {
	in := &c.in
	if len(s.data) == 0 || number < in.next || number > in.next+maxFlight || in.ahead[number].data != nil || len(in.clock.waiting) >= maxFlight {
		return false
	}
	if number > in.next {
		if in.ahead == nil {
			in.ahead = map[uint64]segment{}
		}
		in.ahead[number] = segment{data: bytes.Clone(s.data), open: s.open}
		return true
	}
	for ; s.data != nil; s = in.ahead[in.next] {
		delete(in.ahead, in.next)
		in.next++
		c.consumeOnTime(s)
	}
	return true
}

// consume hands over each record that a segment completes.
func (c *Channel) consume(s segment) {
	in, data := &c.in, s.data
	if in.failed {
		return
	}
	kept := len(in.partial) > 0
	if kept {
		data = append(in.partial, data...)
	}
	for {
		size, n := binary.Uvarint(data)
		if n < 0 || size > MaxRecord {
			c.fail(fmt.Errorf("%w: a record is too long", wire.ErrMalformed))
			return
		}
		if n == 0 || int(size) > len(data)-n {
			break
		}
		if size > 0 {
			if err := c.end.Record(data[n : n+int(size)]); err != nil {
				c.fail(err)
				return
			}
		}
		data, kept = data[n+int(size):], false
	}
	if len(data) > 0 && !s.open {
		c.fail(fmt.Errorf("%w: a record is cut short", wire.ErrMalformed))
		return
	}
	if !kept {
		data = append([]byte(nil), data...)
	}
	in.partial = data
}

func (r *receiver) aheadBits() (bits uint64) {
	for number := range r.ahead {
		bits |= 1 << (number - r.next - 1)
	}
	return bits
}
