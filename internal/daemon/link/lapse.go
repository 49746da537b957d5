package link

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A neighbour that has restarted or was away has no reminder for a host that was resumed from a snapshot. But such a host has
// missed time, and either its own clock shows that, or a neighbour's has gained on it. It then takes no new link until it knows better.

const (
	// leastLapse is more than a busy loop or a slow greeting explains.
	leastLapse = silentBeats * heartbeatEvery
	// A link that is heard in the trialBeats' last was no snapshot's: its sockets have been read empty by then.
	trialBeats = 3
	// For youngBeats, a neighbour's clock that is ahead at the first meeting is only wrong.
	youngBeats = 10
)

type lapse struct {
	beats int
	// seen is what the wall clock read at the last look.
	seen time.Time
	// origins holds what each neighbour's clock would have read when this loop began.
	origins map[core.HostID]time.Time
	doubt   *doubt
}

type doubt struct {
	// own says that this host's clock showed the lapse, so that all new links wait. A neighbour's holds back only its own link.
	own bool
	// raised and firstRefusal count beats.
	raised, firstRefusal int
	// refused holds the origins of those that wait, and vouched says which of them showed a block that this host knows.
	refused map[core.HostID]time.Time
	vouched map[core.HostID]bool
}

func (p *lapse) raise(own bool) {
	p.doubt = &doubt{own: own, raised: p.beats, refused: map[core.HostID]time.Time{}, vouched: map[core.HostID]bool{}}
}

func (p *lapse) readClock(wall time.Time) {
	if !p.seen.IsZero() && wall.Sub(p.seen) > heartbeatEvery+leastLapse {
		p.raise(true)
	}
	p.seen = wall
}

func (p *lapse) beat(wall time.Time, heard bool) {
	p.beats++
	if p.readClock(wall); p.doubt != nil && heard && p.beats >= p.doubt.raised+trialBeats {
		p.settle()
	}
}

func (p *lapse) settle() {
	maps.Copy(p.origins, p.doubt.refused)
	p.doubt = nil
}

// heedClocks reports whether this incarnation may use a new connection yet. shown is the incarnation that signed its reminder.
// If nothing settles a doubt, the incarnation ends.
func (l *Links) heedClocks(c *connection, shown core.Incarnation) bool {
	p := &l.lapse
	p.readClock(l.env.Wall())
	expected, met := p.origins[c.peer]
	if !met {
		expected = p.seen.Add(-l.env.Now())
	}
	gained := (met || p.beats > youngBeats) && c.peerOrigin.Sub(expected) > leastLapse
	// A neighbour that knows a later incarnation takes no frame of this one, and must tell it of that.
	if shown.Compare(l.env.Incarnation) > 0 || !gained && (p.doubt == nil || !p.doubt.own) {
		p.origins[c.peer] = c.peerOrigin
		return true
	}
	if p.doubt == nil {
		p.raise(false)
	}
	d := p.doubt
	if len(d.refused) == 0 {
		d.firstRefusal = p.beats
	}
	d.refused[c.peer], d.vouched[c.peer] = c.peerOrigin, shown == l.env.Incarnation
	if !slices.ContainsFunc(l.env.Manifest().Neighbours(l.self), func(peer core.HostID) bool { return !d.vouched[peer] }) {
		p.settle()
		return true
	}
	if len(l.connections) == 0 && p.beats >= d.firstRefusal+trialBeats {
		l.env.DoubtDisk()
		l.env.Restart("time has passed without this host, and its neighbours cannot show that it was not resumed from a snapshot")
	}
	return false
}
