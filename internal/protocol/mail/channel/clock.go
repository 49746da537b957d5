package channel

import (
	"bytes"
	"time"
)

const (
	// driftShare bounds how far two clocks that never jump may run apart: by one part in so many.
	driftShare = 10_000
	// MaxTransit is how much later than usual a packet may seem before the bound on the other clock is doubted.
	MaxTransit = time.Second
	// echoFresh is how long an echo is beyond that doubt. A packet that seems late meanwhile is late.
	echoFresh = 10 * time.Second
	// maxProbes is how many fresh echoes may leave the bounds far apart before that is put down to a slow path, and not to a pause.
	maxProbes = 2
)

// clock bounds the other host's Loop.Now from above, so that no deadline is put off by a relay that holds a packet.
// A packet's own time proves nothing. Its echo does: it left no earlier than that, by our clock.
type clock struct {
	// least is a bound on our clock less theirs, as of at.
	least, at time.Duration
	// most is the bound on the other side: no packet came before it left.
	most time.Duration
	// echo is the newest packet of ours to be echoed, which was at echoedAt, in a packet that seemed late by usual.
	echo            uint64
	echoedAt, usual time.Duration
	// While asking, records wait for the echo of a packet above askedAt.
	asking  bool
	askedAt uint64
	waiting [][]byte // at most maxFlight
	// While probing, the End waits for the echo of a packet above probedAt. probes counts those that have come since the bounds were last close.
	probing  bool
	probedAt uint64
	probes   int
}

// Local converts a reading of the other host's Loop.Now to ours. The result is never late, and depends on
// no wall clock. It is early by about the time that packets take on their way to that host.
func (c *Channel) Local(theirs time.Duration) time.Duration { return theirs + c.in.clock.least }

// Latest is Local with a result that is never early.
func (c *Channel) Latest(theirs time.Duration) time.Duration { return theirs + c.in.clock.most }

// time is the least that the other host's clock can read. Drift counts in whole milliseconds, so that it adds nothing to a round trip.
func (e *echo) time(now time.Duration) time.Duration {
	return now - e.skew - ((now - e.cameAt) / driftShare).Truncate(time.Millisecond)
}

// readClock takes a packet's times, and hands over the records that have waited for them.
func (c *Channel) readClock(p *packet, now time.Duration) {
	k := &c.in.clock
	bound, most := p.echoTime-p.sent, now-p.sent
	if k.at > 0 {
		drift := (now - k.at) / driftShare
		bound, most = max(bound, k.least-drift), min(most, k.most+drift)
	}
	k.most = most
	k.least, k.at = min(bound, now-p.sent), now
	late := now - p.sent - k.least
	if p.echoTime > 0 && p.echoSerial > k.echo {
		k.echo, k.echoedAt, k.usual = p.echoSerial, now, late
	}
	c.followProbe()
	doubted := (k.echo == 0 || now-k.echoedAt > echoFresh) && late > k.usual+MaxTransit || k.echo == 0 && c.replaced
	switch {
	case k.asking && k.echo > k.askedAt:
		waiting := k.waiting
		k.asking, k.waiting = false, nil
		for _, s := range waiting {
			c.consume(s)
		}
	case k.asking:
		c.Wake()
	case doubted && len(p.segments) > 0:
		k.asking, k.askedAt = true, c.set.serial
		c.Wake()
		c.Hurry()
	}
}

// SettleClock reports whether Local is about as good as the path allows. If not, it asks for a fresh echo.
func (c *Channel) SettleClock() bool {
	k := &c.in.clock
	if k.most-k.least <= MaxTransit || k.probes >= maxProbes {
		return true
	}
	if !k.probing {
		k.probing, k.probedAt = true, c.set.serial
		c.Wake()
	}
	return false
}

func (c *Channel) followProbe() {
	k := &c.in.clock
	answered := k.echo > k.probedAt
	if k.most-k.least <= MaxTransit {
		k.probes, answered = 0, true
	} else if k.probing && answered {
		k.probes++
	}
	if !k.probing {
		return
	}
	if k.probing = !answered; k.probing {
		c.Wake()
	} else if c.SettleClock() {
		c.end.ClockSettled()
	}
}

// consumeOnTime keeps a segment back for as long as its deadlines cannot be read.
func (c *Channel) consumeOnTime(data []byte) {
	if k := &c.in.clock; k.asking {
		k.waiting = append(k.waiting, bytes.Clone(data))
	} else {
		c.consume(data)
	}
}
