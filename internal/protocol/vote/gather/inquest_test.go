package gather_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// attackedOnce has played one period since its ten busiest relays turned.
func attackedOnce(t *testing.T, attack attack) *poll {
	p := newPoll(t, "grid300.csv", sized(8, 150, 1)...)
	p.run()
	p.corrupt(p.central(10), attack.conduct(p))
	p.run()
	return p
}

// By its own trees alone, an opener finds one layer of droppers a round, and is never this sure.
func TestOneRoundShowsOpenersTheDroppersAndBlamesNoRelayThatTheyNeed(t *testing.T) {
	tooltest.Slow(t)
	for _, attack := range []attack{attacks[0], attacks[1], attacks[6]} {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			p, most := attackedOnce(t, attack), 0
			for _, opener := range p.openers {
				found, hops := 0, p.Honest().BFS(int(opener)).Distance
				for _, s := range p.Hosts[opener].Node.Gather.Suspects() {
					switch {
					case s.Host != s.Peer || s.Chance < 0.96 || p.Conduct[opener] != nil:
					case p.Conduct[s.Host] != nil:
						found++
					case hops[s.Host] >= 0:
						t.Errorf("opener %d is sure that honest host %d drops", opener, s.Host)
					}
				}
				most = max(most, found)
			}
			if most < 4 {
				t.Errorf("no opener knows over %d droppers", most)
			}
		})
	}
}

func TestOnlyVotersWithNoHonestPathSeemCutOffHoweverLongTheOthersThink(t *testing.T) {
	tooltest.Slow(t)
	p := attackedOnce(t, attacks[1])
	p.think = func(voter core.HostID) time.Duration {
		if voter%8 == 0 {
			return period * 3 / 4
		}
		return 0
	}
	calls := make([]*gather.Call, len(p.openers))
	for a, opener := range p.openers {
		p.Hosts[opener].Do(func(n *node.Node) {
			calls[a] = n.Gather.NewSeries(manifest.AuthorityID(a), n.Env.Now()+period).Call(gather.Request{
				Payload: []byte{0}, Voters: p.voters[a], Slow: true, Expect: gather.Template{Purpose: core.PurposeBallot},
			})
		})
	}
	p.Run(period / 2)
	givenUp := false
	for a, call := range calls {
		if at := slices.IndexFunc(p.reachable(a), call.CutOff()); at >= 0 {
			t.Errorf("voter %d has an honest path to opener %d, and is given up", p.reachable(a)[at], p.openers[a])
		}
		givenUp = givenUp || slices.ContainsFunc(p.voters[a], call.CutOff())
	}
	if !givenUp {
		t.Error("all voters are still waited for")
	}
}
