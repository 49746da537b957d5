package intake_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestRepeatOfASavedIDPassesNothingThatCameAfterItsRound(t *testing.T) {
	o := newOrdering(t)
	answers := map[string]error{}
	propose := func(id string) {
		p := queued(0, id)
		p.Question.Proposer, answers[id] = o.Chain.Latest().Agents[0].Name, errNoAnswer
		p.Done = func(_ round.Opened, err error) { answers[id] = err }
		o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
	}
	propose("restore")
	o.Run(6 * time.Second)
	o.restartOn(sim.NewDisk())
	propose("shed")
	propose("restore")
	o.wantSaved([]string{"restore", "shed"})
	for id, err := range answers {
		if err != nil {
			t.Errorf("%s is told: %v", id, err)
		}
	}
}
