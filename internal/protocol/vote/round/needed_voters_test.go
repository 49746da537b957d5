package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Hosts 5 and 6 lie behind slow links. The others would be a quorum if each of the seven hosts had one vote.
func TestVotersBehindSlowLinksAreAskedInEveryStepIfTheQuorumNeedsThem(t *testing.T) {
	for name, change := range map[string]func(*manifest.Body){
		"the opener has no vote": func(b *manifest.Body) { b.Authorities[0].Voters = b.Authorities[0].Voters[1:] },
		"they have two agents each": func(b *manifest.Body) {
			b.Agents = append(b.Agents, manifest.Agent{Name: "p", Host: 5}, manifest.Agent{Name: "q", Host: 6})
			b.Authorities[0].Voters = append(b.Authorities[0].Voters, 7, 8)
		},
	} {
		const delay = 200 * time.Millisecond
		body, slow := sim.Layout(complete(5)+" h0-h5 h0-h6"), []manifest.Link{{A: 0, B: 5}, {A: 0, B: 6}}
		change(&body)
		for _, link := range slow {
			body.Declare(link, manifest.Line{Rate: 512_000, Delay: delay, HasDelay: true})
		}
		w := worldOf(t, sim.Options{Body: body})
		for _, link := range slow {
			w.Link(link.A, link.B).Delay = delay
		}
		for range 3 {
			if w.want(round.Saved, w.propose(0), 2*period, 0).Late || w.Hosts[0].Node.Gather.Stats().Retries > 0 {
				t.Fatalf("where %s, a round was late, or needed a list", name)
			}
		}
	}
}
