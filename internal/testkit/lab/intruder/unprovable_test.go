package intruder_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// These tests show that each attack does what it says, from what reaches honest hosts. How the mesh fares is tested elsewhere.

const period = 2 * time.Second

// plot is a mesh whose hosts named x and y are compromised. All vote, and the first three may open.
type plot struct {
	*sim.Mesh
	t         *testing.T
	footholds map[string]*intruder.Foothold
}

func newPlot(t *testing.T, edges string) *plot {
	p := &plot{t: t, footholds: map[string]*intruder.Foothold{}}
	p.Mesh = sim.New(sim.Options{Body: sim.Layout(edges), Seed: 1, Build: func(env *core.Env) *node.Node {
		f := intruder.Enter(env, func(intruder.Act) {})
		p.footholds[env.Manifest().Hosts[env.Self].Name] = f
		f.Node.Rounds.Motions.Watch(func(open round.Open) {
			env.After(time.Millisecond, func() { f.Node.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, 0) })
		})
		return f.Node
	}})
	p.Run(2 * period)
	return p
}

func (p *plot) start(do string, names ...string) {
	attack := intruder.Attack{Do: do}
	for _, name := range names {
		attack.Colluders = append(attack.Colluders, int(p.Host(name).ID))
	}
	for _, name := range names {
		p.Host(name).Do(func(*node.Node) {
			if err := p.footholds[name].Start(attack); err != nil {
				p.t.Fatal(err)
			}
		})
	}
}

// listen shows see every packet that comes to an honest host's port.
func (p *plot) listen(name string, port core.Port, see func(core.Packet)) {
	ports := &p.Host(name).Node.Env.Ports
	receive := ports[port]
	ports[port] = func(packet core.Packet) {
		see(packet)
		receive(packet)
	}
}

// propose has host a ask for so many slots in a row.
func (p *plot) propose(count int) {
	for range count {
		p.Host("a").Do(func(n *node.Node) {
			_, _ = n.Rounds.Propose(0, tally.Question{ID: fmt.Sprint(p.Now()), Options: []string{"yes", "no"}}) // The packets tell.
		})
		p.Run(period)
	}
}

func (p *plot) wantNoProof() {
	p.t.Helper()
	if proofs := p.Host("a").Node.Quarantine.Records(); len(proofs) > 0 {
		p.t.Errorf("the attack was proved: %+v", proofs)
	}
}

func TestSmotherPutsRepliesInTheNamesOfVotersThatSentNone(t *testing.T) {
	p := newPlot(t, "a-b b-c c-d d-e e-a a-y y-x x-c x-z")
	p.Host("z").Crash()
	inItsName := 0
	p.listen("a", core.PortGather, func(packet core.Packet) {
		if packet.Origin == p.Host("z").ID {
			inItsName++
		}
	})
	p.start("smother", "x", "y")
	p.propose(8)
	p.wantNoProof()
	if inItsName < 8 {
		t.Errorf("the opener got %d packets in the name of a dead voter", inItsName)
	}
}

func TestSquatCallsInEverySlotAndSkipsSteps(t *testing.T) {
	p := newPlot(t, "a-x x-b b-c c-a")
	slots, unearned, seen := map[uint64]bool{}, 0, map[uint64]bool{}
	p.listen("c", core.PortGather, func(packet core.Packet) {
		_, call := intruder.CallIn(packet.Port, packet.Payload)
		if call == nil || packet.Origin != p.Host("x").ID || call.Kind > quorum.CallEndorse || !strings.HasPrefix(call.Value.Motion.ID, "squat") {
			return
		}
		slots[call.Slot.Number] = true
		if call.Kind == quorum.CallEndorse && !seen[call.Slot.Number] {
			unearned++
		}
		seen[call.Slot.Number] = true
	})
	claims := 0
	p.listen("c", core.PortClaim, func(packet core.Packet) {
		if claim, _ := standby.Decode(packet.Payload); packet.Origin == p.Host("x").ID && len(claim.Slots) == 6 {
			claims++
		}
	})
	p.propose(1)
	p.start("squat", "x")
	p.propose(20)
	p.wantNoProof()
	if claims < 19 || len(slots) < 19 || unearned == 0 {
		t.Errorf("the squatter claimed %d times, and called in %d of 20 slots, %d times with a step that it had not earned", claims, len(slots), unearned)
	}
}

func TestAmbushStrikesAgainEachTimeItIsTrusted(t *testing.T) {
	tooltest.Slow(t)
	// The quorum needs the hosts behind x, whose other way to the opener is long.
	p := newPlot(t, "a-b a-x x-c x-d x-e c-d d-e e-f f-g g-b")
	p.start("ambush", "x")
	var struck []int // The rounds in which the opener had to list the missing.
	// The opener keeps away from it for about 45 rounds after each strike.
	for number := range 240 {
		lists := p.Host("a").Node.Gather.Stats().Retries
		p.propose(1)
		if p.Host("a").Node.Gather.Stats().Retries > lists {
			struck = append(struck, number)
		}
	}
	p.wantNoProof()
	if len(struck) < 5 || struck[0] < 2 || len(struck) > 30 {
		t.Fatalf("it struck in rounds %v", struck)
	}
	if struck[0] > 5 {
		t.Errorf("it let its first chance go: %v", struck)
	}
	for i, number := range struck[1:] {
		if number-struck[i] > 50 {
			t.Errorf("it let a chance go after round %d: %v", struck[i], struck)
		}
	}
}

func TestExhaustAsksOfEveryCore(t *testing.T) {
	tooltest.Slow(t)
	p := newPlot(t, "a-b b-x x-a b-c c-a")
	asked := map[core.Port]int{}
	ports := []core.Port{core.PortGather, core.PortRound, core.PortWitness}
	for _, port := range ports {
		for _, name := range []string{"a", "b"} {
			p.listen(name, port, func(packet core.Packet) {
				if packet.Origin == p.Host("x").ID {
					asked[port]++
				}
			})
		}
	}
	p.start("exhaust", "x")
	p.propose(3)
	p.wantNoProof()
	for _, port := range ports {
		if asked[port] < 100 {
			t.Errorf("port %d got %d packets", port, asked[port])
		}
	}
}

func TestExhaustGoesOnOnceQuarantined(t *testing.T) {
	p := newPlot(t, "a-b b-x x-a b-c c-a")
	p.start("break-chain", "x")
	p.Run(3 * period)
	before := p.footholds["x"].Node.Relay.Stats().BytesSent
	p.start("exhaust", "x")
	p.Run(5 * period)
	if sent := p.footholds["x"].Node.Relay.Stats().BytesSent - before; !p.Host("a").Node.Env.Standing.Quarantined(p.Host("x").ID) || sent < 30_000 {
		t.Errorf("once quarantined it sent %d bytes", sent)
	}
}

func TestAnExhausterDoesNotHaltAsTheTwinOfItsMadeUpRestarts(t *testing.T) {
	tooltest.Slow(t)
	p := newPlot(t, "a-b b-x x-a b-c c-a x-z")
	p.start("exhaust", "x")
	p.start("break-chain", "x")
	p.Run(8 * period)
	if x := p.Host("x"); x.Halted != nil || !p.Host("a").Node.Env.Standing.Quarantined(x.ID) {
		t.Errorf("it halted, or was never quarantined: %v", x.Halted)
	}
}
