package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestPatientProposalsKeepTheirOrderWhileTheHostGetsNoSlot(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	host := mesh.Hosts[0]
	mesh.Run(6 * time.Second)
	host.Disk.Full = true
	mesh.Run(time.Minute)
	var answers []string
	host.Do(func(n *node.Node) {
		n.Env.Disk.Sync(func(error) {})
		q := &proposalQueue{node: n}
		for _, id := range []string{"first", "impatient", "second", "third"} {
			n.Env.After(time.Second, func() {
				q.add(&proposal{call: waitingCall(),
					who: caller{role: agentRole, share: &share{life: t.Context()}}, patient: id != "impatient",
					request: &qmeshv1.ProposeRequest{Id: id, Options: []string{"yes", "no"}},
					done: func(_ *qmeshv1.ProposeResponse, err error) {
						if (connect.CodeOf(err) == connect.CodeUnavailable) != (id == "impatient") || (err != nil && id != "impatient") {
							t.Errorf("%s: %v", id, err)
						}
						answers = append(answers, id)
					},
				})
			})
		}
	})
	mesh.Run(time.Minute)
	host.Disk.Full = false
	mesh.Run(time.Minute)
	if !slices.Equal(answers, []string{"impatient", "first", "second", "third"}) {
		t.Errorf("the answers came in the order %q", answers)
	}
}

func TestProposalWhoseCallerLeftDuringAPauseNeverOpens(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	host := mesh.Hosts[0]
	mesh.Run(6 * time.Second)
	var opened []string
	var last *proposal
	host.Do(func(n *node.Node) {
		q := &proposalQueue{node: n}
		for _, id := range []string{"takes the slot", "timed out", "abandoned"} {
			last = &proposal{call: waitingCall(),
				who: caller{role: agentRole, share: &share{life: t.Context()}}, request: &qmeshv1.ProposeRequest{Id: id, Options: []string{"yes", "no"}},
				done: func(_ *qmeshv1.ProposeResponse, err error) {
					if err == nil {
						opened = append(opened, id)
					}
				},
			}
			if id == "timed out" { // Its host never hears that its caller has left.
				last.until = n.Env.Now() + time.Second
			}
			q.add(last)
		}
	})
	host.Pause()
	mesh.Run(3 * time.Second)
	host.Do(func(*node.Node) { last.cancel() }) // Its overdue timer comes first.
	host.Resume()
	mesh.Run(time.Minute)
	if !slices.Equal(opened, []string{"takes the slot"}) {
		t.Errorf("it has opened %q", opened)
	}
}

func TestProposalWhoseTimeRunsOutIsToldWhatItWaitedFor(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	host := mesh.Hosts[0]
	mesh.Run(6 * time.Second)
	mesh.Hosts[3].Crash()
	host.Crash()
	host.Start()
	mesh.Run(20 * time.Second)
	ahead := host.Chain.Latest().Authorities[0].SlotAt(host.Node.Env.Wall()) + 2
	for _, c := range []struct {
		id       string
		patience time.Duration
		want     string
	}{
		{fmt.Sprint("early/at:", ahead), time.Second, "which has not begun"},
		{"undated", -time.Millisecond, `an answer from d; if the question is new, ask it under a dated id, such as "undated/at:`},
	} {
		var refusal error
		host.Do(func(n *node.Node) {
			(&proposalQueue{node: n}).add(&proposal{call: waitingCall(),
				who: caller{role: agentRole, share: &share{life: t.Context()}}, request: &qmeshv1.ProposeRequest{Id: c.id, Options: []string{"yes", "no"}},
				until: n.Env.Now() + c.patience, done: func(_ *qmeshv1.ProposeResponse, err error) { refusal = err },
			})
		})
		mesh.Run(10 * time.Second)
		if !strings.Contains(fmt.Sprint(refusal), c.want) {
			t.Errorf("%s: %v", c.id, refusal)
		}
	}
}

func TestProposalAtANewHostWaitsForRefereesThatAreStillStarting(t *testing.T) {
	for _, starts := range []bool{true, false} {
		mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d d-a"), Seed: 1})
		late := mesh.Hosts[2:]
		for _, h := range late {
			h.Crash()
		}
		mesh.Run(4 * time.Second)
		answer := errNeverTried
		mesh.Hosts[0].Do(func(n *node.Node) {
			(&proposalQueue{node: n}).add(&proposal{call: waitingCall(),
				who: caller{role: agentRole, share: &share{life: t.Context()}}, request: &qmeshv1.ProposeRequest{Id: "undated", Options: []string{"yes", "no"}},
				done: func(_ *qmeshv1.ProposeResponse, err error) { answer = err },
			})
		})
		if mesh.Run(100 * time.Millisecond); starts {
			for _, h := range late {
				h.Start()
			}
		}
		mesh.Run(10 * time.Second)
		if starts && answer != nil || !starts && !errors.Is(answer, round.ErrAwaitsReferees) {
			t.Errorf("the others start: %v, and the answer is %v", starts, answer)
		}
	}
}

func TestProposalAtANewHostIsSoonToldOfSilentReferees(t *testing.T) {
	tooltest.ExpectFailure(t, "ZR1", "it still waits")
	wantWordOfSilentReferees(t, time.Second)
}

func TestProposalIsSoonToldOfSilentReferees(t *testing.T) { wantWordOfSilentReferees(t, startGrace) }

func wantWordOfSilentReferees(t *testing.T, uptime time.Duration) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d d-a"), Seed: 1})
	mesh.Hosts[2].Crash()
	mesh.Hosts[3].Crash()
	mesh.Run(uptime)
	p, answer := queued(t, 0, "undated"), errors.New("it still waits")
	p.done = func(_ *qmeshv1.ProposeResponse, err error) { answer = err }
	mesh.Hosts[0].Do(func(n *node.Node) { (&proposalQueue{node: n}).add(p) })
	if mesh.Run(5 * time.Second); !errors.Is(answer, round.ErrAwaitsReferees) {
		t.Error(answer)
	}
}

// newBareSession returns a session with no stream, and a way to propose in it.
func newBareSession() (*session, func(n *node.Node, id uint64, giveUpMs uint32, writtenMs uint64)) {
	who := caller{role: agentRole, share: newShares().add()}
	s := &session{call: waitingCall(), server: &Server{proposals: map[manifest.AuthorityID]*proposalQueue{}}, share: who.share, running: map[uint64]func(){}}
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

// tickingLoop has a wall clock that moves within an event, as a real one does.
type tickingLoop struct {
	core.Loop
	readings time.Duration
}

func (l *tickingLoop) Wall() time.Time {
	l.readings++
	return l.Loop.Wall().Add(l.readings)
}

func TestProposerIsToldAtOnceThatItCannotHaveTheSlotThatItNamed(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	mesh.Run(6 * time.Second)
	mesh.Hosts[0].Do(func(n *node.Node) {
		n.Env.Loop = &tickingLoop{Loop: n.Env.Loop}
		q, second := &proposalQueue{node: n}, queued(t, 0, "second")
		q.add(queued(t, 0, "first"))
		var refusal error
		second.request.Slot = n.Env.Manifest().Authorities[0].SlotAt(n.Env.Wall())
		second.done = func(_ *qmeshv1.ProposeResponse, err error) { refusal = err }
		if q.add(second); connect.CodeOf(refusal) != connect.CodeFailedPrecondition {
			t.Errorf("it was told %v", refusal)
		}
	})
}
