package intake_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var errNoAnswer = errors.New("no answer has come")

func about(id string) round.Proposal {
	return round.Proposal{Question: tally.Question{ID: id, Options: []string{"yes", "no"}}}
}

func TestPatientProposalsKeepTheirOrderWhileTheHostGetsNoSlot(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c"), Seed: 1})
	host := mesh.Hosts[0]
	mesh.Run(6 * time.Second)
	host.Disk.Full = true
	mesh.Run(time.Minute)
	var answers []string
	host.Do(func(n *node.Node) {
		n.Env.Disk.Sync(func(error) {})
		for _, id := range []string{"first", "impatient", "second", "third"} {
			n.Env.After(time.Second, func() {
				n.Proposals.Add(&intake.Proposal{
					Patient:  id != "impatient",
					Proposal: about(id),
					Done: func(_ round.Opened, err error) {
						if errors.Is(err, intake.ErrGaveUp) != (id == "impatient") || (err != nil && id != "impatient") {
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
	var last *intake.Proposal
	host.Do(func(n *node.Node) {
		for _, id := range []string{"takes the slot", "timed out", "abandoned"} {
			last = &intake.Proposal{
				Proposal: about(id),
				Done: func(_ round.Opened, err error) {
					if err == nil {
						opened = append(opened, id)
					}
				},
			}
			if id == "timed out" { // Its host never hears that its caller has left.
				last.Until = n.Env.Now() + time.Second
			}
			n.Proposals.Add(last)
		}
	})
	host.Pause()
	mesh.Run(3 * time.Second)
	host.Do(func(*node.Node) { last.Cancel() }) // Its overdue timer comes first.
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
			n.Proposals.Add(&intake.Proposal{
				Proposal: about(c.id),
				Until:    n.Env.Now() + c.patience, Done: func(_ round.Opened, err error) { refusal = err },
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
		answer := errNoAnswer
		mesh.Hosts[0].Do(func(n *node.Node) {
			n.Proposals.Add(&intake.Proposal{
				Proposal: about("undated"),
				Done:     func(_ round.Opened, err error) { answer = err },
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

func TestProposalIsSoonToldOfSilentReferees(t *testing.T) {
	wantWordOfSilentReferees(t, 10*time.Second)
}

func wantWordOfSilentReferees(t *testing.T, uptime time.Duration) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d d-a"), Seed: 1})
	mesh.Hosts[2].Crash()
	mesh.Hosts[3].Crash()
	mesh.Run(uptime)
	p, answer := queued(0, "undated"), errors.New("it still waits")
	p.Done = func(_ round.Opened, err error) { answer = err }
	mesh.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
	if mesh.Run(5 * time.Second); !errors.Is(answer, round.ErrAwaitsReferees) {
		t.Error(answer)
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
		second := queued(0, "second")
		n.Proposals.Add(queued(0, "first"))
		var refusal error
		second.Slot = n.Env.Manifest().Authorities[0].SlotAt(n.Env.Wall())
		second.Done = func(_ round.Opened, err error) { refusal = err }
		if n.Proposals.Add(second); !strings.Contains(fmt.Sprint(refusal), "has its round already") {
			t.Errorf("it was told %v", refusal)
		}
	})
}
