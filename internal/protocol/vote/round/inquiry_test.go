package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Unsigned replies cost nothing to make, and convict nobody.
func TestForgedRepliesDoNotCrowdOutGenuineOnes(t *testing.T) {
	w := newWorld(t, 4)
	w.guilty[3] = true
	env := w.Hosts[3].Node.Env
	var spam [][]byte
	deliver := env.Ports[core.PortGather]
	env.Ports[core.PortGather] = func(p core.Packet) {
		deliver(p)
		if call := callIn(p.Payload); call != nil && call.Kind <= round.CallCommit && p.Origin == 0 {
			message, _ := gather.DecodeCall(p.Payload)
			spam = nil
			for i := range 32 {
				forged := &tally.SignedShare{Slot: call.Slot}
				forged.Sign(env.Sign)
				forged.Statement.Host = core.HostID(1 + i%2)
				spam = append(spam, (&gather.LoneReply{Entry: gather.Entry{Tag: message.Tag(), Data: tally.Encode(forged)}}).Encode())
			}
		}
	}
	var send func()
	send = func() {
		for _, reply := range spam {
			env.Net.Send(core.Path{3, 0}, core.PortGather, core.ClassRound, reply)
		}
		env.After(500*time.Microsecond, send)
	}
	w.Hosts[3].Do(func(*node.Node) { send() })
	w.Hosts[0].WorkTime = 2 * time.Millisecond
	w.want(round.Saved, w.propose(0), period)
}
