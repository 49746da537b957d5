package witness_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/gossip"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// FuzzPackets has one host send any bytes to the ports of accountability. Nobody may panic, halt or be framed.
func FuzzPackets(f *testing.F) {
	const edges = "a-b b-c c-a"
	ports := []core.Port{core.PortProof, core.PortPresence, core.PortWitness}
	liar := sim.New(sim.Options{Body: sim.Layout(edges)}).Hosts[0]
	env, lie := liar.Node.Env, prooftest.Fork(liar, 2, 0)
	vouch := env.Sign(proof.PurposeVouch, proof.VouchBody(lie, 1))
	start := env.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(sim.Epoch, env.Incarnation, keys.SealKey{}))
	span := witness.Span{Header: *prooftest.Header(liar, 2, env.Incarnation, 128, "")}
	for port, payloads := range [][][]byte{
		{quarantine.EncodeOffer(keys.Public{}, &vouch, lie), gossip.EncodeSummary(map[gossip.Key][]byte{{1}: nil})},
		{presence.EncodeNews(start.Encode()), presence.EncodeAlarm(incarnation.TwinEvidence(incarnation.TwinSighted, &vouch, &start))},
		{
			witness.EncodeHeads(span.Header, span.Header), witness.EncodeCheckpoint(&span), witness.EncodeFetch(1, 2),
			(&witness.Challenge{Brief: true, Heights: []uint64{1}}).Encode(), request.Answer(witness.PacketAnswer, 1, []byte{0})[0],
		},
	} {
		for _, payload := range payloads {
			f.Add(uint8(port), payload)
		}
	}
	f.Fuzz(func(t *testing.T, port uint8, payload []byte) {
		w := newWorld(t, sim.Layout(edges), 0)
		w.colluders = []int{0}
		w.Hosts[0].Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{0, 1}, ports[int(port)%len(ports)], core.ClassProof, payload)
		})
		w.Run(2 * time.Second)
		for _, host := range w.Hosts[1:] {
			if host.Node == nil || host.Node.Presence.Twin(host.ID) != nil {
				t.Fatalf("%s was taken for a twin: %v", host.Name, host.Halted)
			}
		}
	})
}
