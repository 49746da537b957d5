package watch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
)

// rests reports whether a link goes without this instant's heartbeat, which would move two logs that must then be audited.
// Its connection still shows within seconds that it is dead.
func (w *Watch) rests(host core.HostID) bool {
	due := w.env.Now() >= w.neighbour(host).beatAt+pace.RestPeriod || pace.SinceInstants(w.env.Wall()).Round(pace.QuietPeriod)%pace.RestPeriod == 0
	return !due && w.relay.Rests(host)
}

// silenceLimit returns the ticks without a frame after which a neighbour is lost.
func (w *Watch) silenceLimit(host core.HostID) int {
	if w.env.Manifest().Mesh().ThinSpur(int(w.env.Self), int(host)) {
		return lostAfterSilence + int(pace.RestPeriod/tick)
	}
	return lostAfterSilence
}

func (w *Watch) beatOverdue(host core.HostID) bool {
	period := pace.QuietPeriod
	if w.relay.Rests(host) {
		period = pace.RestPeriod
	}
	return w.env.Now() > w.neighbour(host).heardAt+period+suspect.LagsAfter
}

// Lags implements suspect.Links.
func (w *Watch) Lags(host core.HostID) bool {
	declared := 2 * w.env.Manifest().Line(w.env.Self, host).Time(0)
	return w.beats(host) && (w.Trip(host) > declared+suspect.LagsAfter || w.beatOverdue(host) || w.neighbour(host).misses)
}

// slowLinks returns the links that an end reports as slow.
func (w *Watch) slowLinks() (slow map[manifest.Link]bool) {
	for host := range w.reports {
		for _, other := range w.Report(host).Slow {
			if slow == nil {
				slow = map[manifest.Link]bool{}
			}
			slow[linkOf(host, other)] = true
		}
	}
	return slow
}

// LinksSlow returns the links that have lately been full, at far less than their declared rate.
func (w *Watch) LinksSlow() []manifest.Link {
	return slices.SortedFunc(maps.Keys(w.env.Outages.Slow), func(a, b manifest.Link) int { return cmp.Or(cmp.Compare(a.A, b.A), cmp.Compare(a.B, b.B)) })
}
