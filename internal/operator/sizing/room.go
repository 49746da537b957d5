package sizing

import (
	"cmp"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// Room is the bytes that hosts have for history, by name. That under "" stands in for the rest.
type Room map[string]float64

// Lacking names each host whose room would not last a year, with a round in every slot.
func (r Room) Lacking(body *manifest.Body) (problems []string) {
	for host, grows := range growthAYear(body) {
		name := body.Hosts[host].Name
		if room := cmp.Or(r[name], r[""]); share(grows, room) > 1 {
			problems = append(problems, fmt.Sprintf("host %s has %.3g GB for history, and keeps %.3g more each year", name, room/1e9, grows/1e9))
		}
	}
	return problems
}

// growthAYear returns the bytes that no pruning takes off each host again.
func growthAYear(body *manifest.Body) []float64 {
	grows := make([]float64, len(body.Hosts))
	for id := range body.Authorities {
		a := &body.Authorities[id]
		if a.Retired {
			continue
		}
		bytes, keepers := historyASecond(a)*secondsAYear, body.AgentsByHost(manifest.AuthorityID(id))
		copies := history.VotersCopies(len(keepers), len(body.Archivers))
		if len(body.Archivers) < history.MinArchivers {
			for _, host := range a.Openers {
				keepers[int(host)] = 0
			}
			copies = len(keepers)
		}
		for _, host := range body.Archivers {
			delete(keepers, int(host))
			grows[host] += bytes
		}
		for host := range keepers {
			grows[host] += bytes * min(1, float64(copies)/float64(len(keepers)))
		}
	}
	return grows
}
