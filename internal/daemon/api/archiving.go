package api

import (
	"fmt"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// archiverLag is how far an archiver may be behind before that is a concern. It is usually a minute.
const archiverLag = time.Hour

// namedHosts is how many silent hosts a concern names.
const namedHosts = 5

// copyingConcerns says what holds up the copying of history. That an authority in use is being copied is no concern by itself.
func copyingConcerns(n *node.Node) (concerns []string) {
	m := n.Env.Manifest()
	for _, c := range n.Rounds.History.Copying() {
		authority := &m.Authorities[c.Authority]
		concern := fmt.Sprintf("this host is still copying the history of %s", authority.Name)
		if !c.HasIDs && !authority.Retired {
			concern += ", and until it has the recent ids, those with no date and any handover may wait"
		}
		var silent []string
		for _, host := range c.Silent[:min(len(c.Silent), namedHosts)] {
			silent = append(silent, m.Hosts[host].Name)
		}
		if more := len(c.Silent) - len(silent); more > 0 {
			silent = append(silent, fmt.Sprintf("%d more", more))
		}
		if len(silent) > 0 {
			concern += "; it has had no answer from " + strings.Join(silent, ", ")
		}
		if authority.Retired || !c.HasIDs || len(silent) > 0 {
			concerns = append(concerns, concern+": replace no other voter's disk yet")
		}
	}
	return concerns
}

func historyConcerns(hosts survey) (concerns []string) {
	concerns = append(hosts.conflictConcerns(), copyingConcerns(hosts.node)...)
	archiving, _ := hosts.node.Rounds.History.Archiving()
	if archiving.Refilling {
		concerns = append(concerns, "this archiver is still copying pruned rounds from the others: replace no other archiver's disk yet")
	}
	if archiving.Behind > archiverLag {
		concerns = append(concerns, fmt.Sprintf("this archiver is %v behind, and nothing newer is pruned on its word: some slot is overdue, or no quorum has pledged it", archiving.Behind.Round(time.Minute)))
	}
	return concerns
}
