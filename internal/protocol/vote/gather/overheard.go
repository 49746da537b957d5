package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// overheardLasts is how long after a flooded reply it is still worth going by.
const overheardLasts = 20 * time.Second

// overheard is what the flooded replies that passed this host have shown, whoever they were for. It has an entry for each host.
type overheard []sighting

type sighting struct {
	// trail is that of the host's last flooded reply, which came at trailAt. It is nil once it has been taken.
	trail   core.Path
	trailAt time.Duration
	// longest is the most hops that a flood has needed from that host to this one, as it did at longestAt.
	longest   int
	longestAt time.Duration
}

func (o *overheard) add(trail core.Path, now time.Duration) {
	if need := int(slices.Max(trail)) + 1; len(*o) < need {
		*o = append(*o, make(overheard, need-len(*o))...)
	}
	(*o)[trail[0]].trail, (*o)[trail[0]].trailAt = trail, now
	for i, host := range trail {
		if s, hops := &(*o)[host], len(trail)-1-i; hops >= s.longest || now-s.longestAt > overheardLasts {
			s.longest, s.longestAt = hops, now
		}
	}
}

func (o overheard) forget(before time.Duration) {
	for i := range o {
		if s := &o[i]; s.trailAt < before {
			s.trail, s.trailAt = nil, 0
		}
		if s := &o[i]; s.longestAt < before {
			s.longest, s.longestAt = 0, 0
		}
	}
}

func (o overheard) any() bool {
	return slices.ContainsFunc(o, func(s sighting) bool { return s.trailAt > 0 })
}

// takeTrails returns the new trails, as paths that lead away from this host.
func (o overheard) takeTrails() (paths []core.Path) {
	for i := range o {
		if s := &o[i]; s.trail != nil {
			paths, s.trail = append(paths, s.trail.Reversed()), nil
		}
	}
	return paths
}

// shortcut reports whether a flood that reached far has gone a much longer way round than the link to near would have
// given it. A flood takes the quickest way, so that link, or the way on from it, loses or holds some of them.
func (o overheard) shortcut(near, far int) bool {
	return max(near, far) < len(o) && o[near].longestAt > 0 && o[far].longest > o[near].longest+3+o[near].longest/8
}

func (o overheard) anyShortcut(graph *graph.Graph) bool {
	for near := range graph.Len() {
		if slices.ContainsFunc(graph.Neighbours(near), func(far int) bool { return o.shortcut(near, far) }) {
			return true
		}
	}
	return false
}
