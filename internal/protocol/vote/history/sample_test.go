package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestStartInALargeElectorateGreetsOnlyASample(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(30, 30))
	w.Run(5 * period)
	w.Hosts[29].Crash()
	for host := range core.HostID(26) {
		w.Silence(29, host+2, true)
	}
	var greeted wire.Bits
	w.tap = func(to core.HostID, p core.Packet) bool {
		if p.Origin == 29 && history.Greets(p) {
			greeted.Add(int(to))
		}
		return true
	}
	w.replaceDisk(29, sim.NewDisk())
	if count := greeted.Count(); count < 12 || count > 24 {
		t.Errorf("it asked %d of 29 voters", count)
	}
}

// A new disk needs the word of a quorum besides itself, so seven voters are the fewest that can do without a dead one.
func TestDeadVoterDelaysACopyOntoANewDiskByOneWait(t *testing.T) {
	w := newWorld(t, layout(7, 7))
	slot := w.save()
	w.Hosts[3].Crash()
	w.replaceDisk(0, sim.NewDisk())
	log := w.Hosts[0].Node.Rounds.History.Log(0)
	w.Hosts[0].Do(func(*node.Node) { log.Fetch(slot) })
	if !log.CatchingUp() || !w.RunUntil(3*time.Second, func() bool { return !log.CatchingUp() }) {
		t.Error("host 0 has not begun and ended its copy")
	}
}

func TestNewNetworkWhoseAnswersAreSlowGreetsNoFasterThanTheyCome(t *testing.T) {
	tooltest.Slow(t)
	const voters = 120
	w := &world{t: t}
	greetings, held := 0, map[*byte]bool{}
	w.tap = func(to core.HostID, p core.Packet) bool {
		if held[&p.Payload[0]] {
			return true
		}
		if history.Greets(p) {
			greetings++
		}
		p.Payload, p.Path = slices.Clone(p.Payload), slices.Clone(p.Path)
		held[&p.Payload[0]] = true
		env := w.Hosts[to].Node.Env
		env.After(1200*time.Millisecond, func() { env.Ports[core.PortHistory](p) })
		return false
	}
	w.start(tree(voters))
	w.Run(16 * time.Second)
	ready := !slices.ContainsFunc(w.Hosts, func(h *sim.Host) bool { return h.Node.Rounds.AwaitsIDs() != nil })
	if !ready || greetings > 48*voters {
		t.Errorf("after %v and %d greetings a host, all can vote: %t", w.Now(), greetings/voters, ready)
	}
}
