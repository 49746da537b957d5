package watch

import (
	"cmp"
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Reach says whether a host can be reached from this one.
type Reach int

const (
	// Reached means that no report says otherwise.
	Reached Reach = iota
	// Down means that the host has neighbours within reach, and that all of them have lost it.
	Down
	// CutOff means that it has no neighbour within reach, or none at all, so nothing is known of it.
	CutOff
)

// Outage is a host that is out of reach.
type Outage struct {
	Reach Reach
	Since time.Time
	// LostBy lists its neighbours that are within reach.
	LostBy []core.HostID
}

// reach is what follows from all reports together.
type reach struct {
	// lost holds the links from which the rest was worked out. It is nil once the manifest or a host's standing has changed.
	lost    map[manifest.Link]bool
	outages map[core.HostID]Outage
	// witnessed is worked out when it is first needed after a Refresh.
	witnessed wire.Bits
	// settlesAt is when each host that has started or come back will have reported.
	settlesAt map[core.HostID]time.Duration
	// links holds the lost links whose ends are both within reach.
	links []manifest.Link
	// lostAt is when each link was last found lost.
	lostAt map[manifest.Link]time.Duration
	// unreportedUntil is when the hosts that were last cut off will have repeated their reports.
	unreportedUntil time.Duration
}

func linkOf(a, b core.HostID) manifest.Link { return manifest.Link{A: min(a, b), B: max(a, b)} }

// Refresh works out who is within reach. That happens each second, and a caller may ask for it sooner.
func (w *Watch) Refresh() {
	lost, before := w.lostLinks(), w.reach
	for link := range lost {
		w.reach.lostAt[link] = w.env.Now()
	}
	w.env.Outages.Slow, w.reach.witnessed = w.slowLinks(), nil
	if before.lost != nil && maps.Equal(lost, before.lost) {
		for host := range before.outages {
			w.troubledAt[host] = w.env.Wall()
		}
		return
	}
	w.reach.lost = lost
	w.reach.outages, w.reach.links = map[core.HostID]Outage{}, nil
	w.env.Outages = core.Outages{Links: lost, Slow: w.env.Outages.Slow, Changes: w.env.Outages.Changes + 1}
	m, reached := w.env.Manifest(), w.flood(lost, func(host core.HostID) bool { return w.env.Standing.Carriage(host) == core.Removed })
	joined := reached
	if len(lost) > 0 {
		joined = w.flood(lost, func(core.HostID) bool { return false }) // Votes may cross a removed host.
	}
	for i := range m.Hosts {
		host := core.HostID(i)
		if reached.Has(i) || !m.Active(host) {
			continue
		}
		outage := Outage{Reach: CutOff, Since: cmp.Or(before.outages[host].Since, w.env.Wall())}
		for _, neighbour := range m.Neighbours(host) {
			// A host that has lost all its links is the likelier cause.
			if reached.Has(int(neighbour)) && reached.Count() > 1 && lost[linkOf(host, neighbour)] {
				outage.Reach, outage.LostBy = Down, append(outage.LostBy, neighbour)
			}
		}
		w.reach.outages[host], w.troubledAt[host] = outage, w.env.Wall()
		if len(lost) > 0 && !joined.Has(i) {
			w.env.Outages.Hosts.Add(i)
		}
	}
	for _, link := range m.Links {
		if lost[linkOf(link.A, link.B)] && reached.Has(int(link.A)) && reached.Has(int(link.B)) {
			w.reach.links = append(w.reach.links, link)
		}
	}
	for host, was := range before.outages {
		if w.Reach(host) != Reached || !w.PastStartup() {
			continue
		}
		if w.unsettle(host); was.Reach == CutOff {
			w.reach.unreportedUntil = w.env.Now() + w.repeatGap() + tick
		}
	}
}

// lostLinks returns the links that an end reports as lost. It forgets the reports that were not repeated.
func (w *Watch) lostLinks() map[manifest.Link]bool {
	lost, self := map[manifest.Link]bool{}, w.env.Self
	for _, host := range w.env.Manifest().Neighbours(self) {
		if !w.Hears(host) {
			lost[linkOf(self, host)] = true
		}
	}
	maps.DeleteFunc(w.lostUntil, func(_ [2]core.HostID, until time.Duration) bool { return until <= w.env.Now() })
	for link := range w.lostUntil {
		lost[linkOf(link[0], link[1])] = true
	}
	for host, held := range w.reports {
		if host != self && w.env.Now()-held.heardAt > repeatsKept*w.repeatGap() {
			delete(w.reports, host)
			continue
		}
		for _, other := range held.Lost {
			if host != self && other != self && !w.env.Standing.Quarantined(host) {
				lost[linkOf(host, other)] = true
			}
		}
	}
	return lost
}

// flood returns the hosts that the other links join to this one. It goes no further than a host that bars the way.
func (w *Watch) flood(lost map[manifest.Link]bool, bars func(core.HostID) bool) (reached wire.Bits) {
	m := w.env.Manifest()
	reached.Add(int(w.env.Self))
	for queue := []core.HostID{w.env.Self}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		if from != w.env.Self && bars(from) {
			continue
		}
		for _, to := range m.Neighbours(from) {
			if !reached.Has(int(to)) && m.Active(to) && !lost[linkOf(from, to)] {
				reached.Add(int(to))
				queue = append(queue, to)
			}
		}
	}
	return reached
}

// Reach says whether a host can be reached.
func (w *Watch) Reach(host core.HostID) Reach { return w.reach.outages[host].Reach }

// Outage describes a host that cannot.
func (w *Watch) Outage(host core.HostID) Outage { return w.reach.outages[host] }

// LinksDown returns the lost links whose ends are both within reach.
func (w *Watch) LinksDown() []manifest.Link { return w.reach.links }

// TroubledSince reports whether a host has been down, starting or unable to vote after a time.
func (w *Watch) TroubledSince(host core.HostID, at time.Time) bool {
	return w.troubledAt[host].After(at)
}
