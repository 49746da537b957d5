package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestAuthorityInWhichAGatewayOnlyVotesClosesNothingAndHoldsNothingUp(t *testing.T) {
	tooltest.Slow(t)
	for name, southsVoters := range map[string][]manifest.AgentID{"its order": {0}, "its lost quorum": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			hosttest.Test(t, func(t *testing.T) {
				body := sim.Layout("a-b a-c")
				main := &body.Authorities[0]
				main.Voters, main.Openers = []manifest.AgentID{0}, []manifest.HostID{0}
				main.Proposers, body.Agents = []manifest.AgentID{0, manifest.AgentID(len(body.Agents))}, append(body.Agents, manifest.Agent{Name: "dispatcher"})
				south := *main
				south.Name, south.Voters, south.Proposers = "south", southsVoters, slices.Clone(main.Proposers)
				body.Authorities = append(body.Authorities, south)
				mesh := hosttest.Start(t, body)
				mesh.AwaitReady("a", "b", "c")
				closeIn := func(authority string) {
					result := tooltest.Must(mesh.Agent("dispatcher").Decide(hosttest.Context(t), &client.Proposal{
						Authority: authority, Id: "by-hand", Body: []byte("close a/feeder"), Options: []string{"close", "hold"}, ValidForMs: 10_000,
					}))
					if result.GetWinner() != "close" {
						t.Fatalf("the gateway has not voted in %s: %v", authority, result)
					}
				}
				if len(southsVoters) > 1 {
					mesh.Stop("b")
				}
				b := runOn(t, mesh, "a", false, `votes_only = ["south"]`)
				b.set("position", 1)
				if time.Sleep(10 * second); len(southsVoters) == 1 {
					closeIn("south")
					b.want(15*second, "", "")
				}
				b.selects.Store(int64(2 * second)) // After that the close needs the voters' word.
				closeIn("main")
				b.want(8*second, "shut=1", "")
				b.set("frequency", 49.3)
				b.want(15*second, "trip=1", "")
			})
		})
	}
}
