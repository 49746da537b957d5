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
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/spare"
)

// MaxAnswers is about the most bytes of a segment that may pass a full window.
const MaxAnswers = 4 << 10

// MaxAckDelay is the longest that an End may take to answer OwesAck, while its host has time to spare.
const MaxAckDelay = 250 * time.Millisecond

// lazyAckDelay is the longest for a packet that holds only answers, so that the next messages can take it along.
const lazyAckDelay = time.Second

// sendCost is what a channel takes to fill and seal a packet.
const sendCost = 8 * time.Microsecond

// leastStall is how late a timer must be to show that its host has stood still, and was not just busy.
const leastStall = 2 * minTimeout

// End is this host's user of one channel.
type End interface {
	// Reset says that a channel has begun: the other host has had none of the earlier records,
	// or has forgotten them.
	Reset()
	// Fill appends records, each as by wire.Writer.Bytes: up to MaxAnswers of those that it owes, and then others until
	// it has no more or w holds about size bytes. It is asked only for what can leave at once.
	Fill(w *wire.Writer, size int)
	// Pending reports whether Fill has records that are waiting only for room.
	Pending() bool
	// Record takes the next record from the other host. The bytes are its own only during the call.
	// An error ends the channel's epoch: both hosts get a Reset.
	Record(record []byte) error
	// OwesAck asks for a call of Channel.Wake within MaxAckDelay. The wait lets the acknowledgement
	// ride with records, and share a wake-up with those of other channels.
	OwesAck()
	// ClockSettled follows a call of Channel.SettleClock that returned false.
	ClockSettled()
	// Lifetime is how long the most urgent of the recent messages had to live, whichever way it went.
	Lifetime() time.Duration
	// Leads reports whether this host has something at stake. It then picks the path, and tries
	// hard to find one. Otherwise it answers by the way that the other host's packets came.
	Leads() bool
}

// Set is all of a host's channels: at most one for each host of the manifest.
type Set struct {
	// Hurried fires within each call of Hurry.
	Hurried core.Signal
	hurried bool

	env      *core.Env
	newEnd   func(*Channel) End
	channels map[core.HostID]*Channel
	// serial numbers every packet of this incarnation, so that no key meets a nonce twice.
	serial uint64
	awake  []*Channel
	// One timer watches all channels that await an acknowledgement. With one each, a busy host
	// would wake a hundred times a second only to find that the acknowledgement had come.
	waiting []*Channel
	alarm   *core.Alarm
	// due is when the alarm should ring, and excused says that it has been put off once.
	due     time.Duration
	excused bool
	// missed is the last such time that passed during a stall.
	missed time.Duration
	// plain is scratch space for End.Fill, and sealed for one packet.
	plain, sealed wire.Writer
	segments      spare.Buffers
	opener        opener
}

// NewSet takes over the mail port. It calls newEnd for each channel, on first use by either host.
func NewSet(env *core.Env, newEnd func(*Channel) End) *Set {
	s := &Set{env: env, newEnd: newEnd, channels: map[core.HostID]*Channel{}}
	s.alarm = core.NewAlarm(env, func() { env.Later(s.checkTimeouts) })
	env.Ports[core.PortMail] = s.receive
	env.Post.Watch(s.flush)
	env.Idle.Watch(func() {
		if len(s.awake) > 0 || s.hurried {
			env.WantPost()
		}
	})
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
	env.StandingChanged.Watch(func() {
		for host := range env.Manifest().Hosts {
			if c := s.channels[core.HostID(host)]; c != nil {
				c.leaveConvicts()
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
	s.noticeStall()
	if c := s.channel(p.Origin); c.open() {
		c.receive(p)
	}
}

func (s *Set) flush() {
	done := 0
	for ; done < len(s.awake) && s.env.Affords(sendCost); done++ { // A channel may wake others, and itself.
		c := s.awake[done]
		c.awake = false
		c.flush()
	}
	if s.awake = slices.Delete(s.awake, 0, done); s.hurried && len(s.awake) == 0 {
		s.hurried = false
		s.env.Hurry.Fire()
	}
}

// Hurry has the relay pass on at once what the channels send next.
func (s *Set) Hurry() {
	s.hurried = true
	s.Hurried.Fire()
}

func (s *Set) watch(c *Channel, due time.Duration) {
	if !c.watched {
		c.watched = true
		s.waiting = append(s.waiting, c)
	}
	s.ringBy(due)
}

func (s *Set) ringBy(due time.Duration) {
	if s.due == 0 || due < s.due {
		s.due = due
		s.alarm.By(due)
	}
}

// noticeStall keeps the time for which this host has stood still out of its round trips.
// Its paths would otherwise all seem slow, and it would wait as long again for one that has failed.
func (s *Set) noticeStall() {
	if s.due == 0 || s.due == s.missed || s.env.Now() < s.due+leastStall {
		return
	}
	s.missed = s.due
	for _, c := range s.waiting {
		for _, w := range c.out.ways {
			w.unechoed = nil
		}
	}
}

func (s *Set) checkTimeouts() {
	s.noticeStall()
	// If this host was itself held up, the answers may be waiting in its sockets.
	excused := !s.excused && s.env.Now() > s.due+core.TickGap
	s.due, s.excused = 0, excused
	if excused {
		s.ringBy(s.env.Now() + minTimeout)
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(c *Channel) bool {
		next := time.Duration(0)
		if c.open() {
			next = c.checkTimeouts(s.env.Now())
		}
		c.watched = next > 0
		if c.watched {
			s.ringBy(next)
		}
		return !c.watched
	})
}
