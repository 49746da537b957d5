// Package channel joins two hosts by a sealed, ordered and reliable stream of records, whatever
// the relays between them drop, repeat or reorder.
//
// A channel belongs to one incarnation of each host, and so do its keys. When either host restarts
// the channel starts afresh, and nothing of it is on disk: what must outlive a restart is the
// business of the End that feeds it.
package channel

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// MaxRecord is the size of the largest record.
const MaxRecord = 1<<20 + 64<<10

// MaxAckDelay is the longest that an End may take to answer OwesAck, while its host has time to spare.
const MaxAckDelay = 250 * time.Millisecond

// ownDelay is how late a timeout must be noticed to show that this host was itself held up. The answer
// may then be waiting in a socket, and a new path would only add to the load, so it gets more time once.
const ownDelay = 10 * time.Millisecond

// End is this host's user of one channel.
type End interface {
	// Reset says that a channel has begun: the other host has had none of the earlier records,
	// or has forgotten them.
	Reset()
	// Fill appends records, each as by wire.Writer.Bytes, until it has no more or w holds size bytes.
	// It is asked only for what can leave at once.
	Fill(w *wire.Writer, size int)
	// Pending reports whether Fill has records that are waiting only for room.
	Pending() bool
	// Record takes the next record from the other host. The bytes are its own only during the call.
	// An error ends the channel's epoch: both hosts get a Reset.
	Record(record []byte) error
	// OwesAck asks for a call of Channel.Wake within MaxAckDelay. The wait lets the acknowledgement
	// ride with records, and share a wake-up with those of other channels.
	OwesAck()
	// Offered counts the bytes that the End has ever been asked to send, roughly as they are in records.
	Offered() int64
	// Lifetime is how long the most urgent of the recent messages had to live, whichever way it went.
	Lifetime() time.Duration
	// Leads reports whether this host has something at stake. It then picks the path, and tries
	// hard to find one. Otherwise it answers by the way that the other host's packets came.
	Leads() bool
}

// Set is all of a host's channels: at most one for each host of the manifest.
type Set struct {
	env      *core.Env
	newEnd   func(*Channel) End
	channels map[core.HostID]*Channel
	// serial numbers every packet of this incarnation, so that no key meets a nonce twice.
	serial  uint64
	awake   []*Channel
	hopTime hopTime
	// troubledUntil is set when a path that carried messages times out.
	troubledUntil time.Duration
	// One timer watches all channels that await an acknowledgement. With one each, a busy host
	// would wake a hundred times a second only to find that the acknowledgement had come.
	waiting []*Channel
	alarm   *core.Alarm
	plain   wire.Writer // scratch space for End.Fill
	opener  opener
}

// NewSet takes over the mail port. It calls newEnd for each channel, on first use by either host.
func NewSet(env *core.Env, newEnd func(*Channel) End) *Set {
	s := &Set{env: env, newEnd: newEnd, channels: map[core.HostID]*Channel{}}
	s.alarm = core.NewAlarm(env, s.checkTimeouts)
	env.Ports[core.PortMail] = s.receive
	env.Idle.Watch(s.flush)
	env.HostAnnounced.Watch(func(host core.HostID) {
		if c := s.channels[host]; c != nil {
			c.Wake()
		}
	})
	env.ManifestChanged.Watch(func() {
		for host := range env.Manifest().Hosts {
			if c := s.channels[core.HostID(host)]; c != nil {
				c.Wake()
			}
		}
	})
	return s
}

// To returns the End of the channel to a host of the manifest, which may be this one.
func (s *Set) To(host core.HostID) End { return s.channel(host).end }

func (s *Set) channel(host core.HostID) *Channel {
	c := s.channels[host]
	if c == nil {
		c = &Channel{set: s, Host: host}
		c.end = s.newEnd(c)
		s.channels[host] = c
	}
	return c
}

func (s *Set) receive(p core.Packet) {
	if p.Origin == s.env.Self || !s.env.Manifest().Active(p.Origin) {
		return
	}
	if c := s.channel(p.Origin); c.open() {
		c.receive(p)
	}
}

func (s *Set) flush() {
	for i := 0; i < len(s.awake); i++ { // The channel to this host may wake others, and itself.
		c := s.awake[i]
		c.awake = false
		c.flush()
	}
	s.awake = s.awake[:0]
}

func (s *Set) watch(c *Channel) {
	if !c.watched {
		c.watched = true
		s.waiting = append(s.waiting, c)
	}
	s.alarm.By(c.out.timeoutAt)
}

// Hold is how much longer a message may wait for a larger batch at each step, while its host is short of time.
// All the steps of its round trip together take no more than a backlog may.
func Hold(env *core.Env, lifetime time.Duration) time.Duration {
	return min(env.Overload(), lifetime/backlogShare/holdsPerRoundTrip)
}

// batching is what hosts that are as short of time as this one add to a round trip.
func (c *Channel) batching() time.Duration {
	return holdsPerRoundTrip * Hold(c.set.env, c.end.Lifetime())
}

// checkTimeouts allows for relays that are as short of time as this host. Their silence is no reason to leave a path.
// Tries keep their pace, since their answers count however late they are.
func (s *Set) checkTimeouts() {
	now := s.env.Now()
	s.waiting = slices.DeleteFunc(s.waiting, func(c *Channel) bool {
		c.watched = c.open() && c.out.awaitsAnswer()
		if !c.watched {
			return true
		}
		if c.out.timeoutAt <= now && c.out.outage == nil {
			c.out.timeoutAt = max(c.out.timeoutAt, c.out.awaitedFrom+c.batching())
		}
		if late := now - c.out.timeoutAt; late > ownDelay && !c.out.excused {
			c.out.timeoutAt, c.out.excused = now+min(late, minTimeout), true
		} else if late >= 0 {
			c.timeout(now)
		}
		s.alarm.By(c.out.timeoutAt)
		return false
	})
}
