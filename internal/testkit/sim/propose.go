package sim

import (
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// ErrNotRunning is the answer to a proposal on a host that is down or paused.
var ErrNotRunning = errors.New("the host is down or paused")

// Propose tries to open a round in the present slot. It runs the mesh for as long as the host asks the other openers to yield.
func (h *Host) Propose(id manifest.AuthorityID, question tally.Question) (round.Opened, error) {
	for {
		opened, err := round.Opened{}, ErrNotRunning
		h.Do(func(n *node.Node) { opened, err = n.Rounds.Propose(id, question) })
		busy, _ := errors.AsType[*round.BusyError](err)
		if !errors.Is(err, round.ErrAsksOthers) {
			return opened, err
		}
		h.mesh.Run(busy.RetryAfter)
	}
}
