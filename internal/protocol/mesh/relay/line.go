package relay

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A link that carries less than one part in slowPart of its declared rate is slow.
const slowPart = 4

// A full frame of a slow line holds the turns of about flowsPerFrame flows of messages. Each turn brings an inclusion proof.
const flowsPerFrame = 6

// declared is what the manifest says that bears on a link's queue.
type declared struct {
	manifest.Line
	// deadline is the longest of any round.
	deadline time.Duration
	thinSpur bool
}

// fitLines fits each link's frames and brake to the manifest.
func (r *Relay) fitLines() {
	m := r.env.Manifest()
	var deadline time.Duration
	for i := range m.Authorities {
		if a := &m.Authorities[i]; !a.Retired {
			deadline = max(deadline, a.Deadline)
		}
	}
	for _, l := range r.links {
		l.declared = declared{m.Line(r.env.Self, l.peer), deadline, m.Mesh().ThinSpur(int(r.env.Self), int(l.peer))}
		paced := l.declared.Paced()
		l.brake.declared, l.background.declared = paced, paced
		l.budget, l.queue.longTurn = min(l.budget, l.brake.mostBudget()), 0
		if paced > 0 {
			l.queue.longTurn = l.brake.mostBudget() / flowsPerFrame
		}
	}
}

// Slow reports whether the link to a neighbour has lately been full, at far less than its declared rate.
func (r *Relay) Slow(neighbour core.HostID) bool {
	l := r.link(neighbour)
	if l == nil {
		return false
	}
	isSlow := func(seen int) bool { return seen > 0 && 8*int64(seen) < l.declared.Rate/slowPart }
	return isSlow(r.env.Links.Rate(neighbour)) || isSlow(l.brake.lasting(r.env.Now()))
}

// A thin spur rests once no traffic has crossed it for restAfter. History's routine questions do not count, up to routineFrames in that time.
const restAfter, routineFrames = 2 * pace.QuietPeriod, 3

// bustle is what has lately crossed a thin spur.
type bustle struct {
	until   time.Duration
	history pace.Allowance
}

func wakes(e *block.Entry) bool { return e.Port() != core.PortHistory && e.Class() != core.ClassAudit }

// noteQueued wakes this end too. A neighbour whose clock is behind answers no call, and learns why only from heartbeats.
func (l *link) noteQueued(it *item) {
	if l.declared.thinSpur && wakes(&it.Entry) {
		l.bustle.until = it.queuedAt + restAfter
	}
}

func (l *link) noteTraffic(f *block.Frame, now time.Duration) {
	if !l.declared.thinSpur {
		return
	}
	var traffic, history bool
	for i := range f.Runs {
		for j := range f.Runs[i].Packets {
			entry := &f.Runs[i].Packets[j].Entry
			history = history || entry.Port() == core.PortHistory
			traffic = traffic || wakes(entry)
		}
	}
	if traffic || history && !l.bustle.history.Take(now, restAfter/routineFrames, routineFrames) {
		l.bustle.until = now + restAfter
	}
}

// Rests reports whether the link to a neighbour is a thin spur that has had next to no traffic of late. It may be paid for by the byte.
func (r *Relay) Rests(neighbour core.HostID) bool {
	l := r.link(neighbour)
	return l != nil && l.declared.thinSpur && r.env.Now() >= l.bustle.until
}
