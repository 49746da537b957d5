package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// evidence is what replies have shown about the mesh. It is kept apart from the
// router's, because a relay may drop replies and pass all else. Each list is
// bounded by the voters of the open calls, and emptied at every call.
type evidence struct {
	suspicion route.Suspicion
	// passed holds the named routes by which replies came, and trails the ways of other copies.
	passed, trails []core.Path
	// failing holds the calls with named routes that have failed.
	failing []*Call
	// turned says that an authority has lost its first reply, or its quorum, after a calm.
	turned    bool
	overheard overheard
	// down holds the neighbours to which a connection has ended and not come back.
	down wire.Bits
}

// turn notes that an attack has begun, since a call was made. Replies that have come so
// far vouch for nothing: they may have passed a relay a moment before it turned.
func (e *evidence) turn(since time.Duration) {
	e.turned, e.passed = true, nil
	e.overheard.forget(since)
}

// useOverheard adds the overheard trails to the evidence, and reports whether there have been any lately.
// They show a standby or a closer the links that deliver, without a timeout and floods of its own.
func (e *evidence) useOverheard(now time.Duration) bool {
	e.overheard.forget(now - overheardLasts)
	e.trails = append(e.trails, e.overheard.takeTrails()...)
	return e.overheard.any()
}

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
