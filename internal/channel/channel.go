package channel

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/wire"
)

// Channel is the stream of records to and from one host.
type Channel struct {
	// Host is the other end.
	Host core.HostID

	set            *Set
	end            End
	awake, watched bool

	// The other host as the keys know it. Both keys are nil until it is known, and if its own is unusable.
	incarnation      core.Incarnation
	sealKey          keys.SealKey
	sealing, opening cipher.AEAD

	in  receiver
	out sender
}

// receiver puts segments back in order.
type receiver struct {
	next    uint64
	ahead   map[uint64][]byte // at most maxFlight segments
	partial []byte            // the start of a record
	broken  bool              // the other host sent a record that cannot be one

	// newest is the number of the newest packet, and echo that of the newest with a segment. Only
	// those are echoed: a bare acknowledgement may have overtaken segments by another path.
	newest, echo uint64
	// skew is our clock less the other host's, as of the packet echo, plus its time on the way.
	skew time.Duration
	// came is how that packet arrived, and back its path in reverse, or nil if that is no way to follow.
	came core.Packet
	back core.Path

	owesAck, hurried bool
}

// Wake has the channel send, after this batch of events, what its End has and any acknowledgement owed.
func (c *Channel) Wake() {
	if !c.awake {
		c.awake = true
		c.set.awake = append(c.set.awake, c)
	}
}

// Local converts a reading of the other host's Loop.Now to ours. The result is late by the time that
// the last packet took on its way, and depends on no wall clock.
func (c *Channel) Local(theirs time.Duration) time.Duration {
	return theirs + c.in.skew
}

// open brings the keys up to date with what is known of the other host, and reports whether packets
// may pass.
func (c *Channel) open() bool {
	env := c.set.env
	incarnation, known := env.Presence.Newest(c.Host)
	if !known || !env.Manifest().Active(c.Host) || env.Standing.Quarantined(c.Host) {
		return false
	}
	if sealKey := env.Manifest().Hosts[c.Host].Seal; incarnation != c.incarnation || sealKey != c.sealKey {
		c.incarnation, c.sealKey = incarnation, sealKey
		c.in, c.out = receiver{}, sender{window: newWindow()}
		if err := c.deriveKeys(); err != nil {
			c.sealing, c.opening = nil, nil
			env.Log.Warn("no messages can be sealed for a host", "host", env.Manifest().Hosts[c.Host].Name, "error", err)
		}
		c.end.Reset()
		c.Wake()
	}
	return c.sealing != nil
}

func (c *Channel) deriveKeys() error {
	env := c.set.env
	secret, err := env.Signer.Shared(c.sealKey)
	if err != nil {
		return err
	}
	network, us, them := env.Manifest().NetworkID(), identity{env.Self, env.Incarnation}, identity{c.Host, c.incarnation}
	var sealErr, openErr error
	c.sealing, sealErr = deriveKey(secret, network, us, them)
	c.opening, openErr = deriveKey(secret, network, them, us)
	return errors.Join(sealErr, openErr)
}

func (c *Channel) flush() {
	if c.Host != c.set.env.Self {
		if c.open() {
			c.transmit(c.set.env.Now())
		}
		return
	}
	var records wire.Writer
	c.end.Fill(&records, MaxRecord)
	if len(records) > 0 {
		c.consume(records)
		c.Wake()
	}
}

func (c *Channel) receive(arrival core.Packet) {
	p, err := openPacket(c.opening, arrival.Payload, &c.set.plain)
	if err != nil {
		// Most likely sealed for an earlier incarnation. A relay that altered it is the relay's business.
		return
	}
	now, in := c.set.env.Now(), &c.in
	// A replayed packet moves no path and no clock, and earns no answer.
	if p.serial > in.newest {
		in.newest = p.serial
		c.acknowledged(&p, arrival, now)
	}
	if len(p.data) == 0 {
		return
	}
	// A packet that comes by flood as well is answered again: the way back may fail where the way here works.
	fresh := p.serial > in.echo || p.serial == in.echo && arrival.Flooded && !in.came.Flooded
	if fresh {
		in.echo, in.skew = p.serial, now-p.sent
		if arrival.Flooded {
			in.back = nil
		} else if in.back == nil || !slices.Equal(in.came.Path, arrival.Path) {
			in.back = arrival.Path.Reversed()
		}
		in.came = core.Packet{Origin: arrival.Origin, Flooded: arrival.Flooded, Path: arrival.Path}
	}
	if !c.take(p.segment, p.data) && !fresh {
		return
	}
	if p.hurry || arrival.Flooded || len(in.ahead) > 0 {
		in.hurried = true
		c.Wake()
	}
	if !in.owesAck {
		in.owesAck = true
		c.end.OwesAck()
	}
}

// take reports whether a segment is new.
func (c *Channel) take(number uint64, data []byte) bool {
	in := &c.in
	if number < in.next || number > in.next+maxFlight || in.ahead[number] != nil {
		return false
	}
	if number > in.next {
		if in.ahead == nil {
			in.ahead = map[uint64][]byte{}
		}
		in.ahead[number] = bytes.Clone(data)
		return true
	}
	for ; data != nil; data = in.ahead[in.next] {
		delete(in.ahead, in.next)
		in.next++
		c.consume(data)
	}
	return true
}

// consume hands over each record that data completes.
func (c *Channel) consume(data []byte) {
	in := &c.in
	if in.broken {
		return
	}
	kept := len(in.partial) > 0
	if kept {
		data = append(in.partial, data...)
	}
	for {
		size, n := binary.Uvarint(data)
		if n < 0 || size > MaxRecord {
			in.broken, in.partial = true, nil
			return
		}
		if n == 0 || int(size) > len(data)-n {
			break
		}
		c.end.Record(data[n : n+int(size)])
		data, kept = data[n+int(size):], false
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
