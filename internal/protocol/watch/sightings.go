package watch

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
)

// A host tells its sightings no more often than once in newSightingGap, and once in oldSightingGap if only their counts and times have changed.
const newSightingGap, oldSightingGap = 5 * time.Second, 30 * time.Second

// untold is what has become of this host's sightings since it last told them.
type untold struct {
	changed, news bool
	toldAt        time.Duration
}

// Suspects ranks the hosts that any host has seen to harm traffic. Look first, for the whole mesh's.
func (w *Watch) Suspects() *suspect.Ranking { return w.book.Ranking() }

func (w *Watch) startLookout() {
	w.book.Load()
	w.lookout.Start()
	w.lookout.Seen.Watch(func(news bool) { w.untold.changed, w.untold.news = true, w.untold.news || news })
	// Hosts that were quicker to take a manifest have passed over what was said under the last.
	w.env.ManifestChanged.Watch(func() { w.untold.changed = true })
}

func (w *Watch) allSightings() [][]byte {
	if packet := (wire.Writer{kindSightings}); w.book.Put(&packet) {
		return [][]byte{packet}
	}
	return nil
}

func (w *Watch) tellSightings() {
	u, gap := &w.untold, oldSightingGap
	if u.news {
		gap = newSightingGap
	}
	if !u.changed || w.env.Now() < u.toldAt+gap {
		return
	}
	if all := w.allSightings(); all == nil || w.tell(&w.sightingTopic, atHome, all[0]) {
		*u = untold{toldAt: w.env.Now()}
	}
}

// Trip implements suspect.Links.
func (w *Watch) Trip(neighbour core.HostID) time.Duration {
	if n := w.neighbours[neighbour]; n != nil && n.heard {
		return max(0, n.lead+n.theirLead)
	}
	return 0
}

// Broken implements suspect.Links.
func (w *Watch) Broken(path core.Path, since time.Duration) bool {
	for at := 1; at < len(path); at++ {
		if last, was := w.reach.lostAt[linkOf(path[at-1], path[at])]; was && last+tick >= since {
			return true
		}
	}
	return slices.ContainsFunc(path, func(host core.HostID) bool {
		start, was := w.starts[host]
		return was && start.last >= since || w.Reach(host) != Reached
	})
}

// SaysUncounted implements suspect.Links.
func (w *Watch) SaysUncounted(host core.HostID) bool {
	report := w.Report(host)
	return report.Faults&^DiskLow == NotCounted && len(report.Silent) == 0
}
