package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/route"
	"github.com/quarantine-mesh/qmesh/internal/wire"
)

// evidence is what replies have shown about the mesh. It is kept apart from the
// router's, because a relay may drop replies and pass all else. Each list is
// bounded by the voters of the open calls, and emptied at every call.
type evidence struct {
	suspicion route.Suspicion
	// passed and trails are the ways by which routed and flooded replies came.
	passed, trails []core.Path
	// failing holds the calls with named routes that have failed.
	failing []*Call
	// turned says that an authority has lost its first reply, or its quorum, after a calm.
	turned bool
	// overheard holds, by origin, the trail of the last flooded reply that passed this host, whoever it was for.
	overheard   []core.Path
	overheardAt time.Duration
	// down holds the neighbours to which a connection has ended and not come back.
	down wire.Bits
}

// overheardLasts is how long after the last flooded reply its like are still worth going by.
const overheardLasts = 20 * time.Second

func (e *evidence) overhear(trail core.Path, now time.Duration) {
	if now-e.overheardAt > overheardLasts {
		clear(e.overheard)
	}
	for len(e.overheard) <= int(trail[0]) {
		e.overheard = append(e.overheard, nil)
	}
	e.overheard[trail[0]], e.overheardAt = trail, now
}

// useOverheard adds the overheard trails to the evidence, and reports whether there have been any lately.
// They show a standby or a closer the links that deliver, without a timeout and floods of its own.
func (e *evidence) useOverheard(now time.Duration) bool {
	if e.overheard == nil || now-e.overheardAt > overheardLasts {
		return false
	}
	for _, trail := range e.overheard {
		if trail != nil {
			e.trails = append(e.trails, trail.Reversed())
		}
	}
	clear(e.overheard)
	return true
}

// turn notes that an attack has begun. Replies that have come so far vouch for
// nothing: they may have passed a relay a moment before it turned.
func (e *evidence) turn() { e.turned, e.passed = true, nil }

// weigh takes in the new evidence. Deliveries go first, so that each loss falls
// on those parts of its route that delivered nothing.
func (e *evidence) weigh(atlas *route.Atlas, now time.Duration) *route.Suspicion {
	s := &e.suspicion
	s.Refresh(atlas.Graph, now)
	if e.turned {
		s.Distrust()
	}
	for _, path := range e.passed {
		s.Passed(path)
	}
	for _, trail := range e.trails {
		s.Flooded(trail)
	}
	for _, c := range e.failing {
		for _, d := range c.takeFailures() {
			s.Failed(d.path, d.endCleared)
		}
	}
	e.passed, e.trails, e.failing, e.turned = nil, nil, nil, false
	return s
}
