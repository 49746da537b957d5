package gather_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestACallerHoldsOnlyItsShareOfAVotersMemory(t *testing.T) {
	const calls = 200
	m := newMesh(sim.Layout("a-b"), 1)
	var payloads []weak.Pointer[byte]
	m.Host("a").Node.Gather.Handle(func(in *gather.Incoming) { payloads = append(payloads, weak.Make(&in.Payload[0])) })
	for number := range uint64(calls) {
		m.Host("b").Do(func(n *node.Node) {
			call := gather.CallMessage{
				Incarnation: n.Env.Incarnation, Number: 1 + number, Lasts: 10 * time.Minute,
				Audience: route.SetOf(m.IDs("a")), Payload: make([]byte, gather.MaxPayload),
			}
			n.Relay.Flood(nil, core.PortGather, core.ClassRound, call.Encode())
		})
		m.Run(time.Second)
	}
	runtime.GC()
	held := 0
	for _, payload := range payloads {
		if payload.Value() != nil {
			held += gather.MaxPayload
		}
	}
	if runtime.KeepAlive(m); len(payloads) != calls || held > 512<<10 {
		t.Errorf("of %d calls, %d KiB are held", len(payloads), held>>10)
	}
}
