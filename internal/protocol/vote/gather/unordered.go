package gather

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/junction"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// forUnordered is for a reply that has outrun its order, or has left its region in the company of others. It keeps to the lean ring
// of each authority that its ends share, and to the caller's own if it opens for one. If they share none, it stays where both are at home.
func (r *bundleReader) forUnordered(voter, caller core.HostID, wants []junction.Want) []junction.Want {
	for _, asOpener := range []bool{true, false} {
		shared := false
		for _, id := range r.rings.Serves(voter) {
			if !r.rings.Members(id).Has(int(caller)) || asOpener && !slices.Contains(r.manifest.Authorities[id].Openers, caller) {
				continue
			}
			ring := r.rings.Ring(scope.Reach{Authority: id, Ring: scope.LeanRing})
			if shared = true; ring.Has(r.self) {
				wants = append(wants, junction.Want{Host: caller, Reach: ring})
			}
		}
		if shared {
			return wants
		}
	}
	if r.rings.AtHome(caller, r.self) {
		wants = append(wants, junction.Want{Host: caller, Reach: cmp.Or(r.rings.Home(voter), nowhere)})
	}
	return wants
}
