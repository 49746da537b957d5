package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
)

// sound has a take a sounding, and reports whether that has shown an attack to have ended within a period.
func (d *detour) sound() (ended bool) {
	d.Host("a").Do(func(n *node.Node) { n.Gather.Sound(0, d.IDs("v"), period/2, func() { ended = true }) })
	d.Run(period)
	return ended
}

func (d *detour) attackThePlainTree() {
	d.dropRouted("x")
	d.round()
	d.round()
}

func TestOpenerGoesBackToThePlainTreeOnceASoundingIsAnswered(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.attackThePlainTree()
	if d.sound() {
		t.Fatal("the attack was taken to have ended while it went on")
	}
	delete(d.Conduct, d.Host("x").ID)
	if !d.sound() {
		t.Fatal("its end was not noticed")
	}
	clear(d.Relayed)
	ordered := floodsInAdvance(d.Host("a").Node.Env)
	if lists := d.round(); lists > 0 || *ordered > 0 || d.Relayed[d.Host("x").ID] != steps {
		t.Errorf("the next round had %d lists, %d orders to flood, and %d replies by the plain tree", lists, *ordered, d.Relayed[d.Host("x").ID])
	}
}

func TestCalmOpenerTakesNoSounding(t *testing.T) {
	d := newDetour(t)
	d.round()
	clear(d.Relayed)
	if d.sound() || d.Relayed[d.Host("x").ID] > 0 {
		t.Errorf("%d replies were relayed", d.Relayed[d.Host("x").ID])
	}
}

func TestSoundingIsNotShownToTheRounds(t *testing.T) {
	d := newDetour(t)
	d.attackThePlainTree()
	delete(d.Conduct, d.Host("x").ID)
	d.answer(func(*gather.Incoming) { t.Error("it was") })
	if !d.sound() {
		t.Error("it was not answered")
	}
}

func TestRelayThatPassesOnlySoundingsIsBelievedEverLessOften(t *testing.T) {
	d := newDetour(t)
	d.Conduct[d.Host("x").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		if !isReply(p) {
			return 0
		}
		if reply, err := gather.DecodeLoneReply(p.Payload); err == nil && len(reply.Data) == 0 {
			return 0
		}
		return routetest.Drop
	}
	d.answer(func(in *gather.Incoming) { in.Reply([]byte("yes")) })
	var believed []time.Duration
	for range 60 {
		if d.round(); d.sound() {
			believed = append(believed, d.Now())
		}
	}
	if last := len(believed) - 1; last < 1 || last > 8 || believed[last]-believed[last-1] < time.Minute {
		t.Errorf("it was believed at %v", believed)
	}
}
