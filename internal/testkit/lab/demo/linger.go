package demo

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// CarryOn keeps rounds going until ctx ends, once the lab's own agents have stopped. Without any, the console would
// rightly say that voting has stopped. Nothing here is judged, so a vote or a proposal that fails is left at that.
func CarryOn(ctx context.Context, f *fleet.Fleet) {
	authority := f.Plan.Authorities[0]
	var voters sync.WaitGroup
	defer voters.Wait()
	for _, id := range authority.Voters {
		agent := f.Agent(id)
		voters.Go(func() {
			for motion, err := range agent.Motions(ctx) {
				if err != nil {
					return
				}
				_, _ = agent.Vote(ctx, motion, plan.Options[plan.Yes])
			}
		})
	}
	proposer := f.Agent(authority.Proposers[0])
	for n := 1; ; n++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(f.Plan.Scenario.Voting.Period):
			_, _ = proposer.Propose(ctx, &client.Proposal{Authority: authority.Name, Id: fmt.Sprint("encore-", n), Options: plan.Options})
		}
	}
}
