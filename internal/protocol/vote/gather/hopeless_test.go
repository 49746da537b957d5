package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// besieged has had three rounds in which all of the opener's neighbours passed its calls, and no reply.
func besieged(t *testing.T) (p *poll, around []core.HostID) {
	p = newPoll(t, "grid118.csv", sized(1, 118, 1)...)
	p.run()
	around = p.Chain.Latest().Neighbours(p.openers[0])
	p.corrupt(around, attacks[1].conduct(p))
	for range 3 {
		p.run()
	}
	return p, around
}

func TestOpenerThatNoFloodReachesHasOnlyAFewVotersTry(t *testing.T) {
	tooltest.Slow(t)
	p, _ := besieged(t)
	before := p.stats().FloodedReplies
	p.run()
	if flooded := p.stats().FloodedReplies - before; flooded == 0 || flooded > 80 {
		t.Errorf("%d replies were flooded", flooded)
	}
}

func TestOpenerThatNoFloodReachedSavesTheFirstRoundInWhichOneDoes(t *testing.T) {
	tooltest.Slow(t)
	p, around := besieged(t)
	p.corrupt(around, func(_ core.HostID, packet *core.Packet) time.Duration {
		if isReply(packet) && packet.Port != core.PortBundles {
			return routetest.Drop
		}
		return 0
	})
	if took := p.timeFirst(); took > period/2 {
		t.Errorf("the round took %v", took)
	}
}
