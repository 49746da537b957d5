package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// newBareSession returns a session with no stream, and a way to propose in it.
func newBareSession() (*session, func(n *node.Node, id uint64, giveUpMs uint32, writtenMs uint64)) {
	who := caller{role: agentRole, share: newShares().add()}
	s := &session{call: waitingCall(), server: &Server{}, share: who.share, running: map[uint64]func(){}}
	return s, func(n *node.Node, id uint64, giveUpMs uint32, writtenMs uint64) {
		request := &qmeshv1.ProposeRequest{Authority: "main", Id: fmt.Sprint(id), Options: []string{"yes", "no"}}
		s.propose(n, id, who, &qmeshv1.Call{Request: &qmeshv1.Call_Propose{Propose: request}, GiveUpMs: giveUpMs, WrittenMs: writtenMs})
	}
}

func openedIn(s *session) (calls []uint64) {
	for _, reply := range s.take() {
		if reply.GetPropose() != nil {
			calls = append(calls, reply.GetId())
		}
	}
	return calls
}

func TestProposalThatReachedAPausedHostOpensOnlyIfItsCallerStillWaits(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	host := mesh.Hosts[0]
	mesh.Run(6 * time.Second)
	s, propose := newBareSession()
	written := mailbox.Clock(host.Node.Env.Now())
	mesh.Run(3 * time.Second)
	const timedOut, cancelled, waiting = 1, 2, 3
	host.Do(func(n *node.Node) {
		propose(n, cancelled, 0, written)
		propose(n, timedOut, 2900, written)
		propose(n, waiting, 60_000, written)
	})
	host.Do(func(n *node.Node) {
		s.handle(n, &qmeshv1.Call{Id: cancelled, Request: &qmeshv1.Call_Cancel{Cancel: true}})
	})
	mesh.Run(time.Minute)
	if opened := openedIn(s); !slices.Equal(opened, []uint64{waiting}) {
		t.Errorf("it has opened %v", opened)
	}
}

func TestProposalThatWasSlowToBeReadKeepsItsPlace(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	mesh.Run(6 * time.Second)
	s, propose := newBareSession()
	mesh.Hosts[0].Do(func(n *node.Node) {
		propose(n, 1, 0, mailbox.Clock(n.Env.Now()-time.Second))
		propose(n, 2, 0, mailbox.Clock(n.Env.Now()))
	})
	mesh.Run(time.Minute)
	if opened := openedIn(s); !slices.Equal(opened, []uint64{1, 2}) {
		t.Errorf("it has opened %v", opened)
	}
}
