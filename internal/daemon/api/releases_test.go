package api

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestProposersAreToldThatNothingWasOpenedBeforeTheHostLeavesForAnotherRelease(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	mesh.Run(6 * time.Second)
	s, told := &Server{}, map[string][]error{}
	mesh.Hosts[0].Do(func(n *node.Node) {
		for _, id := range []string{"takes the slot", "waits", "comes late"} {
			if id == "comes late" {
				turnProposalsAway(n)
			}
			p := &proposal{call: waitingCall(), who: caller{role: agentRole, share: &share{life: t.Context()}}}
			p.Patient = true
			request := &qmeshv1.ProposeRequest{Authority: "main", Id: id, Options: []string{"yes", "no"}}
			s.submit(n, p, request, func(_ *qmeshv1.ProposeResponse, err error) { told[id] = append(told[id], err) })
		}
	})
	mesh.Run(6 * time.Second)
	for _, id := range []string{"waits", "comes late"} {
		if len(told[id]) != 1 || connect.CodeOf(told[id][0]) != connect.CodeUnavailable {
			t.Errorf("%q was told %v", id, told[id])
		}
	}
}
