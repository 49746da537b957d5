package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// BundlesPerPeriod is the most floods of replies that a voter sends in ShortestPeriod.
const BundlesPerPeriod = 32

// Each bundle costs every host a signature check, so a voter's bundles are gapPerHost apart
// for each host of the mesh, but close enough for a round's steps: leastBundles a period.
const (
	gapPerHost   = 190 * time.Microsecond
	leastBundles = 6
)

// BundleGap returns the least time between a voter's floods of replies.
func BundleGap(m *manifest.Manifest) time.Duration {
	period := ShortestPeriod(m)
	return min(max(gapPerHost*time.Duration(len(m.Hosts)), period/BundlesPerPeriod), period/leastBundles)
}

// ShortestPeriod returns the shortest period of any authority, and at most two seconds.
func ShortestPeriod(m *manifest.Manifest) time.Duration {
	shortest := 2 * time.Second
	for i := range m.Authorities {
		shortest = min(shortest, m.Authorities[i].Period)
	}
	return shortest
}
