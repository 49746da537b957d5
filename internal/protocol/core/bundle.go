package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// BundlesPerPeriod is the most floods of replies that a voter sends in ShortestPeriod.
const BundlesPerPeriod = 32

// Each bundle costs every junction some work, so a voter's bundles are gapPerHost apart
// for each host of the mesh, but close enough for a round's steps: leastBundles a period.
const (
	gapPerHost   = 200 * time.Microsecond
	leastBundles = 6
)

const usualPeriod = 2 * time.Second

// BundleGap returns the least time between a voter's floods of replies.
func BundleGap(m *manifest.Manifest) time.Duration {
	period := ShortestPeriod(m)
	return min(max(gapPerHost*time.Duration(len(m.Hosts)), period/BundlesPerPeriod), period/leastBundles)
}

// ShortestPeriod returns the shortest period of any authority, and at most usualPeriod.
func ShortestPeriod(m *manifest.Manifest) time.Duration {
	shortest := usualPeriod
	for i := range m.Authorities {
		shortest = min(shortest, m.Authorities[i].Period)
	}
	return shortest
}

// SlotsPerSecond adds up the slots of some authorities. However rare its rounds, each counts as if it had one in usualPeriod.
func SlotsPerSecond(m *manifest.Manifest, counts func(*manifest.Authority) bool) (slots float64) {
	for i := range m.Authorities {
		if a := &m.Authorities[i]; !a.Retired && counts(a) {
			slots += 1 / min(a.Period, usualPeriod).Seconds()
		}
	}
	return slots
}
