package schedule

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// These sieges are of packets that go ahead of their frame's signature.

// parcelsAcross has the first of some hosts send the last a numbered parcel in each gap. None may come changed, or twice.
func (s *siege) parcelsAcross(gap time.Duration, hosts ...string) map[string]bool {
	var path core.Path
	for _, name := range hosts {
		path = append(path, s.Host(name).ID)
	}
	came, sent := map[string]bool{}, map[string]bool{}
	ports := &s.Hosts[path[len(path)-1]].Node.Env.Ports
	receive := ports[core.PortBundles]
	ports[core.PortBundles] = func(p core.Packet) {
		if len(p.Payload) != parcelSize {
			receive(p)
			return
		}
		if !sent[string(p.Payload)] || came[string(p.Payload)] {
			s.w.broke("Q1", "in the siege, a changed or replayed parcel was taken")
		}
		came[string(p.Payload)] = true
	}
	var send func()
	send = func() {
		s.Hosts[path[0]].Do(func(n *node.Node) {
			payload := [parcelSize]byte{byte(len(sent) >> 8), byte(len(sent))}
			packets := []block.Packet{block.NewPacket(path, core.PortBundles, core.ClassRound, 0, payload[:])}
			block.SealPackets(n.Env.Author(), uint64(len(sent)), packets)
			sent[string(payload[:])] = true
			n.Env.Net.SendPacket(path, packets[0])
		})
		s.After(gap, send)
	}
	send()
	return came
}

// parcelSize is less than that of any junction's parcel.
const parcelSize = 3

// changedAhead has a relay replay parcels, and then change calls or parcels. An honest one follows it.
func (s *siege) changedAhead() {
	s.begin(honestSquare+"a-x x-e e-f f-g g-h h-c", "a", 2*time.Second)
	only := pick(s.random, scenario.OnlyCalls, scenario.OnlyParcels)
	s.parcelsAcross(20*time.Millisecond, "a", "x", "e", "f")
	s.attack(scenario.Replay, "", s.colluders...)
	s.Run(100 * time.Millisecond)
	s.footholds[s.Host("x").ID].Stop(string(scenario.Replay))
	s.Run(time.Second)
	s.attack(scenario.TamperRelay, only, s.colluders...)
	s.open("a")
	s.RunUntil(5*time.Second, func() bool { return len(s.Host("e").Node.Quarantine.Records()) > 0 })
	if s.Host("e").Node.Relay.Stats().Rejected == 0 || !s.Host("e").Node.Quarantine.Quarantined(s.Host("x").ID) {
		s.w.broke("Q1", "in the siege, a relay has changed %s and left no proof", only)
	}
}

// neverSigned has a relay cover nothing. It must run out of credit, and then sign for all that it passes on.
func (s *siege) neverSigned() {
	s.begin(honestSquare+"a-x x-e e-c", "a", 2*time.Second)
	came := s.parcelsAcross(2*time.Millisecond, "a", "x", "e")
	s.attack(scenario.Garbage, scenario.OnlyUnsigned, s.colluders...)
	s.demandRound()
	s.Run(5 * time.Second)
	before, unsigned := len(came), s.Host("x").Node.Relay.Stats().FramesAhead
	s.Run(time.Second)
	if unsigned = s.Host("x").Node.Relay.Stats().FramesAhead - unsigned; unsigned > 50 || len(came) < before+400 {
		s.w.broke("Q1", "in the siege, a relay that never signs still sends %d frames ahead in a second, and %d parcels come", unsigned, len(came)-before)
	}
}
