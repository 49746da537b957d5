package api

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// archiverLag is how far an archiver may be behind before that is a concern. It is usually a minute.
const archiverLag = time.Hour

func archiverConcerns(n *node.Node) (concerns []string) {
	archiving, _ := n.Rounds.Archiving()
	if archiving.Refilling {
		concerns = append(concerns, "this archiver is still copying pruned rounds from the others: replace no other archiver's disk yet")
	}
	if archiving.Behind > archiverLag {
		concerns = append(concerns, fmt.Sprintf("this archiver is %v behind, and nothing newer is pruned on its word: some slot is overdue, or no quorum has pledged it", archiving.Behind.Round(time.Minute)))
	}
	return concerns
}
