package survey

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// OneVoterShort says what is gained by a voter more, where an authority has 3f+1 voting hosts.
const OneVoterShort = "authorities with 4, 7, 10 or another 3f+1 voting hosts; with one more, rounds take three round trips and not four, and a host that restarts waits for no dead one"

// VoterToAdd returns "" unless an authority has 3f+1 voting hosts. It then says where to add one: on the host nearest to its first opener that does not vote in it.
func VoterToAdd(body *manifest.Body, id manifest.AuthorityID) string {
	a, seats := &body.Authorities[id], body.AgentsByHost(id)
	if a.Retired || agreement.EveryQuorumReferees(len(seats)) {
		return ""
	}
	for _, host := range body.Graph().BFS(int(a.Openers[0])).Order {
		if seats[host] == 0 {
			return fmt.Sprintf("add a voter on %q", body.Hosts[host].Name)
		}
	}
	return "add a host with a voter"
}
