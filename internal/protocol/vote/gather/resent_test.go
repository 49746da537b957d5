package gather_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// floodsAfter has a relay hold or drop the ballot of a voter on a thin spur, and reports whether that voter floods its next.
func floodsAfter(t *testing.T, held time.Duration) bool {
	body := sim.Layout("a-hub hub-spur a-v3 a-v4 a-v5 a-v6 a-v7")
	const hub, spur = 1, 2
	body.Agents, body.Authorities = nil, nil
	body.Declare(manifest.Between(hub, spur), manifest.Line{Rate: 256_000, Delay: 70 * time.Millisecond, HasDelay: true})
	r := &region{t: t, voters: []core.HostID{0, spur, 3, 4, 5, 6, 7}}
	routetest.AddAuthority(&body, 0, r.voters)
	r.Mesh = newMesh(body, 1)
	r.Link(hub, spur).Delay = 70 * time.Millisecond
	for _, voter := range r.voters {
		r.Hosts[voter].Node.Gather.Handle(func(in *gather.Incoming) { in.Reply(slices.Clone(in.Payload)) })
	}
	r.round(5)
	r.Conduct[hub] = func(_ core.HostID, p *core.Packet) time.Duration {
		if isReply(p) {
			return held
		}
		return 0
	}
	r.round(5)
	delete(r.Conduct, hub)
	r.round(5)
	return r.Hosts[spur].Node.Gather.Stats().FloodedReplies > 0
}

func TestBallotThatTCPSendsAgainOnAThinLinkCausesNoFlood(t *testing.T) {
	if floodsAfter(t, 410*time.Millisecond) {
		t.Error("the next was flooded")
	}
}

func TestVoterBehindAThinLinkFloodsItsNextBallotIfOneIsLostOrLaterThanThat(t *testing.T) {
	for _, held := range []time.Duration{routetest.Drop, 900 * time.Millisecond} {
		if !floodsAfter(t, held) {
			t.Errorf("not after %v", held)
		}
	}
}
