package api

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Programs go by the code to tell a proposal that they may repeat from one that they must not.
func TestEachRefusalOfTheQueueHasItsCode(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c c-d"), Seed: 1})
	mesh.Run(6 * time.Second)
	s, told := &Server{}, map[string]error{}
	propose := func(id string, slot uint64, until time.Duration) {
		mesh.Hosts[0].Do(func(n *node.Node) {
			p := &proposal{call: waitingCall(), who: caller{role: agentRole, share: &share{life: t.Context()}}}
			p.Until = until
			s.submit(n, p, &qmeshv1.ProposeRequest{Authority: "main", Id: id, Slot: slot, Options: []string{"yes", "no"}}, func(_ *qmeshv1.ProposeResponse, err error) { told[id] = err })
		})
	}
	want := func(id string, code connect.Code) {
		t.Helper()
		if connect.CodeOf(told[id]) != code {
			t.Errorf("%s is told %v, want the code %v", id, told[id], code)
		}
	}
	pauseOthers := func(do func(*sim.Host)) {
		for _, h := range mesh.Hosts[1:] {
			do(h)
		}
	}

	pauseOthers((*sim.Host).Pause)
	propose("restore", 0, 0)
	mesh.Run(8 * time.Second)
	pauseOthers((*sim.Host).Resume)
	mesh.Run(10 * time.Second)
	propose("shed", 0, 0)
	propose("for the same slot", mesh.Chain.Latest().Authorities[0].SlotAt(mesh.Hosts[0].Node.Env.Wall()), 0)
	propose("out of time", 0, 1)
	propose("restore", 0, 0)
	mesh.Run(4 * time.Second)
	want("for the same slot", connect.CodeFailedPrecondition)
	want("out of time", connect.CodeUnavailable)
	want("restore", connect.CodeAborted)

	for i := range 70 {
		propose(fmt.Sprint(i), 0, 0)
	}
	mesh.Run(time.Millisecond)
	want("69", connect.CodeResourceExhausted)
}
