package link

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A neighbour that has restarted or was away has no reminder for a host that was resumed from a snapshot. But such a host has
// missed time, and either its own clocks jump, or a neighbour's have gained on it. It then takes no new link until it knows better.

const (
	// leastLapse is more than a busy loop explains.
	leastLapse = silentBeats * heartbeatEvery
	// A link that is heard in the trialBeats' last was no snapshot's: its sockets have been read empty by then.
	trialBeats = 3
	// For youngBeats, a neighbour's clock that is ahead at the first meeting is only wrong.
	youngBeats = 10
)

type lapse struct {
	beats int
	// The wall clock read seen at the last look, and the loop's read seenAt.
	seen       time.Time
	seenAt     time.Duration
	neighbours map[core.HostID]clocks
	doubt      *doubt
}

// ground is why a host doubts. A later one takes the place of an earlier.
type ground int

const (
	// neighbourGained holds back only that neighbour's link. The others hold back all new ones.
	neighbourGained ground = iota
	// clockSet is a jump of this host's wall clock alone. A resumed machine's is set too.
	clockSet
	// stoodStill is a jump of its steady clock, after which no neighbour's can gain on it.
	stoodStill
)

type doubt struct {
	ground ground
	// raised and firstRefusal count beats.
	raised, firstRefusal int
	refused              map[core.HostID]testimony
}

// testimony is what a neighbour's greeting has shown.
type testimony struct {
	reading reading
	nonce   uint64
	shows   showing
	// known says that its reminder is a block which this host knows.
	known bool
}

func (p *lapse) raise(why ground) {
	if p.doubt != nil {
		why = max(why, p.doubt.ground)
	}
	p.doubt = &doubt{ground: why, raised: p.beats, refused: map[core.HostID]testimony{}}
}

func (p *lapse) look(wall time.Time, now time.Duration) {
	if !p.seen.IsZero() && wall.Sub(p.seen) > heartbeatEvery+leastLapse {
		if now-p.seenAt > leastLapse {
			p.raise(stoodStill)
		} else {
			p.raise(clockSet)
		}
	}
	p.seen, p.seenAt = wall, now
}

func (p *lapse) beat(wall time.Time, now time.Duration, heard bool) {
	p.beats++
	if p.look(wall, now); p.doubt != nil && heard && p.beats >= p.doubt.raised+trialBeats {
		p.settle()
	}
}

func (p *lapse) note(peer core.HostID, r reading, nonce uint64) {
	p.neighbours[peer] = p.neighbours[peer].with(r, nonce)
}

func (p *lapse) settle() {
	for peer, said := range p.doubt.refused {
		p.note(peer, said.reading, said.nonce)
	}
	p.doubt = nil
}

func (p *lapse) hear(c *connection, known bool) testimony {
	said := testimony{reading: c.peerClocks, nonce: c.peerNonce, known: known}
	if last, met := p.neighbours[c.peer]; met {
		// A process that has had a link to this one, and shows no block of it, is keeping something back.
		said.shows = last.compare(c.peerClocks, known || c.peerNonce != last.nonce)
	} else if p.beats > youngBeats {
		said.shows = clocks{zero: p.seen.Add(-p.seenAt)}.compare(c.peerClocks, false)
	}
	return said
}

// clearedBy reports whether a neighbour has shown that it holds nothing which this host has forgotten.
func (d *doubt) clearedBy(peer core.HostID) bool {
	said := d.refused[peer]
	return said.known || said.shows == showsNoLapse && d.ground == clockSet
}

// heedClocks reports whether this incarnation may use a new connection yet. shown is the incarnation that signed its reminder.
// If nothing settles a doubt, the incarnation ends.
func (l *Links) heedClocks(c *connection, shown core.Incarnation) bool {
	p := &l.lapse
	p.look(l.env.Wall(), l.env.Now())
	said := p.hear(c, shown == l.env.Incarnation)
	// A neighbour that knows a later incarnation takes no frame of this one, and must tell it of that.
	if shown.Compare(l.env.Incarnation) > 0 || said.shows != showsLapse && (p.doubt == nil || p.doubt.ground == neighbourGained) {
		p.note(c.peer, said.reading, said.nonce)
		return true
	}
	if p.doubt == nil {
		p.raise(neighbourGained)
	}
	d := p.doubt
	if len(d.refused) == 0 {
		d.firstRefusal = p.beats
	}
	d.refused[c.peer] = said
	if !slices.ContainsFunc(l.env.Manifest().Neighbours(l.self), func(peer core.HostID) bool { return !d.clearedBy(peer) }) {
		p.settle()
		return true
	}
	if len(l.connections) == 0 && p.beats >= d.firstRefusal+trialBeats {
		l.env.DoubtDisk()
		l.env.Restart("time has passed without this host, and its neighbours cannot show that it was not resumed from a snapshot")
	}
	return false
}
