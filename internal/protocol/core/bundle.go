package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// BundlesPerPeriod is the most floods of replies that a voter sends in ShortestPeriod.
const BundlesPerPeriod = 32

// Each bundle costs every link in its reach some bytes, and each docket every junction a check. So bundles are gapPerHost apart for each host
// that a flood may cross, which is hostsPerVoter for each voter of the largest electorate. A round's steps need leastBundles a period.
const (
	gapPerHost    = 200 * time.Microsecond
	hostsPerVoter = 3
	leastBundles  = 12
	// Beyond smallReach hosts, a full hub gains more from half as many parcels than a reply loses by the wait. See journal/dockets.md.
	smallReach = 64
)

const usualPeriod = 2 * time.Second

// BundleGap returns the time between a voter's floods of replies.
func BundleGap(m *manifest.Manifest) time.Duration {
	period, voters := ShortestPeriod(m), 0
	for i := range m.Authorities {
		voters = max(voters, len(m.Authorities[i].Voters))
	}
	reach := min(len(m.Hosts), hostsPerVoter*voters)
	if reach <= smallReach {
		return period / BundlesPerPeriod
	}
	return min(max(gapPerHost*time.Duration(reach), 2*period/BundlesPerPeriod), period/leastBundles)
}

// FloodsAreLarge reports whether a flood of replies crosses more than smallReach hosts. Voters then keep to a beat.
func FloodsAreLarge(m *manifest.Manifest) bool {
	return BundleGap(m) > ShortestPeriod(m)/BundlesPerPeriod
}

// DocketGap returns the least time between a junction's dockets, unless they are full.
func DocketGap(m *manifest.Manifest) time.Duration { return BundleGap(m) / 2 }

// DocketLinger returns how long a docket waits for the other bundles of a beat.
func DocketLinger(m *manifest.Manifest) time.Duration { return BundleGap(m) / 8 }

// FloodWait returns how long a flooded reply may wait for its bundle, and then for that one's docket.
func FloodWait(m *manifest.Manifest) time.Duration { return BundleGap(m) + DocketLinger(m) }

// ShortestPeriod returns the shortest period of any authority, and at most usualPeriod.
func ShortestPeriod(m *manifest.Manifest) time.Duration {
	shortest := usualPeriod
	for i := range m.Authorities {
		shortest = min(shortest, m.Authorities[i].Period)
	}
	return shortest
}

// SlotRate returns an authority's slots a second. However rare its rounds, it counts as if it had one in usualPeriod.
func SlotRate(a *manifest.Authority) float64 { return 1 / min(a.Period, usualPeriod).Seconds() }
