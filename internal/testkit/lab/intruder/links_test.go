package intruder_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// siege is a mesh of whole nodes, in which a sends to b by way of the compromised host x.
type siege struct {
	*sim.Mesh
	t        *testing.T
	foothold *intruder.Foothold
	acts     []intruder.Act
	// arrived holds the delay of each of a's packets that reached b, by class.
	arrived [core.NumClasses][]time.Duration
	sent    int
}

func besiege(t *testing.T, seed uint64) *siege {
	s := &siege{t: t}
	s.Mesh = sim.New(sim.Options{Body: sim.Layout("x-a x-b x-c a-d d-e e-b e-f f-c f-g"), Seed: seed, Build: func(env *core.Env) *node.Node {
		if env.Self != 0 {
			return node.New(env)
		}
		s.foothold = intruder.Enter(env, func(act intruder.Act) { s.acts = append(s.acts, act) })
		return s.foothold.Node
	}})
	for _, link := range s.Chain.Latest().Links {
		s.Link(link.A, link.B).BytesPerSecond = 500_000
	}
	s.Host("b").Node.Env.Ports[core.PortRelay] = func(p core.Packet) {
		if p.Origin != s.Host("a").ID {
			return
		}
		sentAt, err := time.ParseDuration(strings.TrimSuffix(string(p.Payload), " open"))
		if err != nil {
			t.Errorf("b got %q, which a never sent", p.Payload)
		}
		s.arrived[p.Class] = append(s.arrived[p.Class], s.Now()-sentAt)
	}
	s.Run(3 * time.Second)
	return s
}

func (s *siege) start(attack intruder.Attack) {
	s.Host("x").Do(func(*node.Node) {
		if err := s.foothold.Start(attack); err != nil {
			s.t.Fatal(err)
		}
	})
}

// traffic sends a vote and a message every 20 ms, and then lets them arrive.
func (s *siege) traffic(total time.Duration) {
	path := core.Path{s.Host("a").ID, s.Host("x").ID, s.Host("b").ID}
	for range total / (20 * time.Millisecond) {
		s.sent++
		s.Host("a").Do(func(n *node.Node) {
			for _, class := range []core.Class{core.ClassRound, core.ClassMessage} {
				n.Relay.Send(path, core.PortRelay, class, []byte(s.Now().String()+" open"))
			}
		})
		s.Run(20 * time.Millisecond)
	}
	s.Run(time.Second)
}

// wantProof checks that every honest host holds a proof of the given kind against x, or none for kind 0, and no other.
func (s *siege) wantProof(kind blame.ProofKind) {
	s.t.Helper()
	for _, host := range s.Hosts[1:] {
		held, _, _ := host.Node.Env.Standing.Convicted(s.Host("x").Signer.Public())
		if held.Kind != kind || len(host.Node.Quarantine.Records()) != min(int(kind), 1) {
			s.t.Fatalf("%s holds %d proofs, of kind %d against x; want kind %d", host.Name, len(host.Node.Quarantine.Records()), held.Kind, kind)
		}
	}
	if len(s.acts) != min(int(kind), 1) {
		s.t.Fatalf("the intruder reported %v", s.acts)
	}
}

func TestEachProvableAttackOnLinksEndsInItsProof(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct {
		attack intruder.Attack
		kind   blame.ProofKind
	}{
		{intruder.Attack{Do: "fork-log"}, blame.ProofForkedLog},
		{intruder.Attack{Do: "break-chain"}, blame.ProofBrokenLog},
		{intruder.Attack{Do: "falsify-log", Share: 0.2}, blame.ProofFalsifiedLog},
		{intruder.Attack{Do: "tamper-relay", Share: 1}, blame.ProofForgedRelay},
		{intruder.Attack{Do: "tamper-relay", Share: 0.02}, blame.ProofForgedRelay},
		{intruder.Attack{Do: "inject-relay"}, blame.ProofForgedRelay},
	} {
		t.Run(c.attack.Do, func(t *testing.T) {
			for seed, proved := uint64(0), 0; proved < 6; seed++ {
				t.Log("seed", seed)
				s := besiege(t, seed)
				s.start(c.attack)
				s.traffic(9 * time.Second)
				// One injection in four is a bundle, which has a proof of its own.
				held, _, _ := s.Host("a").Node.Env.Standing.Convicted(s.Host("x").Signer.Public())
				if bundle := held.Kind == blame.ProofFalseParcel || held.Kind == blame.ProofFalseDocket; c.attack.Do == "inject-relay" && bundle && seed < 12 {
					s.wantProof(held.Kind)
					continue
				}
				s.wantProof(c.kind)
				proved++
			}
		})
	}
}

func TestNoiseConvictsNobodyAndStopsNoVote(t *testing.T) {
	tooltest.Slow(t)
	for _, do := range []string{"replay", "flood"} {
		t.Run(do, func(t *testing.T) {
			s := besiege(t, 1)
			s.start(intruder.Attack{Do: do})
			s.traffic(3 * time.Second)
			s.wantProof(0)
			stats := s.Host("b").Node.Relay.Stats()
			if votes := len(s.arrived[core.ClassRound]); votes != s.sent || stats.BytesReceived < 500_000 {
				t.Errorf("b got %d votes of %d, among %d bytes", votes, s.sent, stats.BytesReceived)
			}
		})
	}
}

func TestGarbageConvictsNobodyAndStopsNoHost(t *testing.T) {
	tooltest.Slow(t)
	s := besiege(t, 1)
	s.start(intruder.Attack{Do: "garbage"})
	s.traffic(20 * time.Second)
	s.wantProof(0)
	if s.Host("b").Node.Relay.Stats().FramesRefused == 0 {
		t.Error("b refused no frame")
	}
}

func TestDroppingAndDelayingTouchOnlyWhatTheyName(t *testing.T) {
	s := besiege(t, 1)
	s.start(intruder.Attack{Do: "drop-relay", Share: 1, Only: "votes"})
	s.start(intruder.Attack{Do: "delay-relay", By: 700 * time.Millisecond})
	s.traffic(time.Second)
	if got := s.arrived[core.ClassMessage]; len(s.arrived[core.ClassRound]) > 0 || len(got) != s.sent || slices.Min(got) < 700*time.Millisecond {
		t.Errorf("of %d in each class, these came: %v", s.sent, s.arrived)
	}
	s.foothold.Stop("drop-relay")
	s.foothold.Stop("delay-relay")
	s.sent = 0
	s.traffic(time.Second)
	if got := s.arrived[core.ClassRound]; len(got) != s.sent || slices.Max(got) > 100*time.Millisecond {
		t.Errorf("after the attacks, of %d votes these came: %v", s.sent, got)
	}
	s.wantProof(0)
}

func TestADelayerCanSpareAllButOneKind(t *testing.T) {
	s := besiege(t, 1)
	s.start(intruder.Attack{Do: "delay-relay", By: 700 * time.Millisecond, Only: "votes"})
	s.traffic(time.Second)
	if slices.Min(s.arrived[core.ClassRound]) < 700*time.Millisecond || slices.Max(s.arrived[core.ClassMessage]) > 200*time.Millisecond {
		t.Errorf("these came: %v", s.arrived)
	}
}

func TestNothingCrossesADropperNotEvenASearch(t *testing.T) {
	for _, share := range []float64{0, 1} {
		var x *intruder.Foothold
		mesh := sim.New(sim.Options{Body: sim.Layout("x-a x-b"), Seed: 1, Build: func(env *core.Env) *node.Node {
			if env.Self != 0 {
				return node.New(env)
			}
			x = intruder.Enter(env, func(intruder.Act) {})
			return x.Node
		}})
		mesh.Run(3 * time.Second)
		if err := x.Start(intruder.Attack{Do: "drop-relay", Share: share}); err != nil {
			t.Fatal(err)
		}
		crossed := 0
		mesh.Host("b").Node.Env.Ports[core.PortRoute] = func(core.Packet) { crossed++ }
		mesh.Host("a").Do(func(n *node.Node) { n.Relay.Flood(nil, core.PortRoute, core.ClassMessage, []byte("search")) })
		mesh.Run(time.Second)
		if crossed != 1-int(share) {
			t.Errorf("%d searches crossed a relay that drops a share of %v", crossed, share)
		}
	}
}
