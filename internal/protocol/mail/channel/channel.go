package channel

import (
	"crypto/cipher"
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A new epoch makes both hosts send all their unfinished messages again, so neither can order many.
const epochBurst, epochInterval = 3, time.Second

// Messages with up to urgentLifetime to live cannot afford a tick at each step, if hosts are short of time.
const urgentLifetime = 2 * time.Second

// localSegment is how much the channel of a host to itself carries at a time.
const localSegment = 2 << 20

// Channel is the stream of records to and from one host.
type Channel struct {
	// Host is the other end.
	Host core.HostID

	set            *Set
	end            End
	awake, watched bool

	// The other host as the keys know it. Both keys are nil until it is known, and if its own is unusable.
	incarnation      core.Incarnation
	sealing, opening cipher.AEAD
	// replaced says that it has followed another, which may have been the later of the two: only a fresh echo shows that it is running.
	replaced bool

	epoch  uint64
	epochs pace.Allowance

	in  receiver
	out sender
}

// Wake has the channel send, after this batch of events, what its End has and any acknowledgement owed.
func (c *Channel) Wake() {
	if !c.awake {
		c.awake = true
		c.set.awake = append(c.set.awake, c)
	}
}

// Hurry has the relay pass on at once what the channel sends after this batch of events.
func (c *Channel) Hurry() { c.set.Hurry() }

// Life returns the number of the incarnation at the other end.
func (c *Channel) Life() uint64 {
	if c.Host == c.set.env.Self {
		return c.set.env.Incarnation.Number
	}
	return c.incarnation.Number
}

// open brings the keys up to date with what is known of the other host, and reports whether packets
// may pass.
func (c *Channel) open() bool {
	env := c.set.env
	incarnation, known := env.Presence.Newest(c.Host)
	if !known || !env.Manifest().Active(c.Host) || env.Standing.Quarantined(c.Host) {
		return false
	}
	if incarnation == c.incarnation {
		return c.sealing != nil
	}
	err := c.deriveKeys(incarnation)
	if errors.Is(err, core.ErrUnannounced) {
		return false
	}
	if err != nil {
		c.sealing, c.opening = nil, nil
		env.Log.Warn("no messages can be sealed for a host", "host", env.Manifest().Hosts[c.Host].Name, "error", err)
	}
	c.incarnation, c.replaced = incarnation, c.incarnation != core.Incarnation{}
	c.begin(0)
	return err == nil
}

// begin starts the stream afresh in both directions.
func (c *Channel) begin(epoch uint64) {
	// The other host's announcement is the first thing to echo: a packet 0, which left no earlier than its clock began.
	announced := c.set.env.Presence.AnnouncedAt(c.Host)
	c.epoch, c.in, c.out = epoch, receiver{echoes: []*echo{{skew: announced, cameAt: announced}}}, sender{}
	c.out.mendedAt = c.set.env.Now()
	c.end.Reset()
	c.Wake()
}

// fail ends an epoch whose records make no sense. Nothing more of it is taken, since what follows a
// lost record would read as a gap. The End then sends again, as it does after a restart.
func (c *Channel) fail(reason error) {
	env, epoch := c.set.env, c.epoch
	c.in.failed = true
	env.Log.Warn("starting a channel again after a bad mail record", "host", env.Manifest().Hosts[c.Host].Name, "error", reason)
	wait := c.epochs.Wait(env.Now(), epochInterval, epochBurst)
	c.epochs.Spend(env.Now(), epochInterval)
	env.After(wait, func() {
		if c.in.failed && c.epoch == epoch {
			c.begin(epoch + 1)
			c.out.prod = true
		}
	})
}

// follow reports whether a packet belongs to the present epoch, once this host has caught up with the other.
func (c *Channel) follow(p *packet) bool {
	if p.epoch > c.epoch && c.epochs.Take(c.set.env.Now(), epochInterval, epochBurst) {
		c.begin(p.epoch)
	}
	return p.epoch == c.epoch && !c.in.failed
}

func (c *Channel) deriveKeys(theirs core.Incarnation) error {
	env := c.set.env
	secret, err := env.Presence.Shared(c.Host)
	if err != nil {
		return err
	}
	network, us, them := env.Manifest().NetworkID(), identity{env.Self, env.Incarnation}, identity{c.Host, theirs}
	var sealErr, openErr error
	c.sealing, sealErr = deriveKey(secret, network, us, them)
	c.opening, openErr = deriveKey(secret, network, them, us)
	return errors.Join(sealErr, openErr)
}

func (c *Channel) flush() {
	if c.Host != c.set.env.Self {
		if c.open() {
			c.transmit(c.set.env.Now())
			if c.urgent() {
				c.Hurry()
			}
		}
		return
	}
	var records wire.Writer
	c.end.Fill(&records, localSegment)
	if len(records) > 0 {
		c.out.base++
		c.consume(records)
		c.Wake()
	}
}
