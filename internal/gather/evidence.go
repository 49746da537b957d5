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
	// lost are named routes whose voter did reply, and silent those whose voter may not have.
	lost, silent []core.Path
	// down holds the neighbours to which a connection has ended and not come back.
	down wire.Bits
}

// weigh takes in the new evidence. Deliveries go first, so that each loss falls
// on those parts of its route that delivered nothing.
func (e *evidence) weigh(atlas *route.Atlas, now time.Duration) *route.Suspicion {
	s := &e.suspicion
	s.Refresh(atlas.Graph, now)
	for _, path := range e.passed {
		s.Passed(path)
	}
	for _, trail := range e.trails {
		s.Flooded(trail)
	}
	for _, path := range e.lost {
		s.Failed(path, true)
	}
	for _, path := range e.silent {
		s.Failed(path, false)
	}
	e.passed, e.trails, e.lost, e.silent = nil, nil, nil, nil
	return s
}
