package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// AskersPerLink is how many greedy origins it takes to use up a link's share.
const AskersPerLink = 8

// Shares paces a service for each origin, so that one cannot use up another's, and for each link, since relays can make origins up.
// The zero value is ready. The manifest's hosts and links bound it.
type Shares struct {
	inlets pace.Allowances[Inlet]
	links  pace.Allowances[HostID]
}

// Take is pace.Allowance.Take, with the gap and the burst of one origin.
func (s *Shares) Take(inlet Inlet, now, gap time.Duration, burst int) bool {
	if s.inlets == nil {
		s.inlets, s.links = pace.Allowances[Inlet]{}, pace.Allowances[HostID]{}
	}
	return s.inlets.Take(inlet, now, gap, burst) && s.links.Take(inlet.Neighbour, now, gap/AskersPerLink, burst*AskersPerLink)
}
