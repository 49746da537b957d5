package intake_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func queued(agent manifest.AgentID, id string) *intake.Proposal {
	return &intake.Proposal{
		Agent: agent, Patient: true,
		Proposal: about(id),
		Done:     func(round.Opened, error) {},
	}
}

// The proposer tries again a moment after each failure, as Decide does.
func TestProposalsAreSavedInTheirOrderThoughRoundsFail(t *testing.T) {
	saveInOrder(t, 0, func(mesh *sim.Mesh) { mesh.Run(3800 * time.Millisecond) })
}

// The voters stop between their ballots and their endorsements, so the opener cannot call the round failed.
func TestProposalIsRefusedOnceALaterOneHasPassedItsOverdueRound(t *testing.T) {
	saveInOrder(t, 1, func(mesh *sim.Mesh) {
		rounds := mesh.Hosts[0].Node.Rounds
		mesh.RunUntil(time.Minute, func() bool {
			return mesh.Hosts[0].Disk.Get("endorsed-ids", append(core.RowPrefix(0), "step 1"...)) != nil || len(rounds.Known(0, 1, 2)) > 1
		})
	})
}

func saveInOrder(t *testing.T, refusals int, untilThePause func(*sim.Mesh)) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c c-d"), Seed: 1})
	mesh.Run(6 * time.Second)
	var asked, saved, refused []string
	failed := map[uint64]bool{}
	mesh.Hosts[0].Do(func(n *node.Node) {
		n.Rounds.Results.Watch(func(r round.Result) {
			if r.State == round.Saved {
				saved = append(saved, r.Motion.ID)
			} else if r.State == round.Failed && !failed[r.Slot] {
				failed[r.Slot] = true
				retry := queued(0, r.Motion.ID)
				retry.Done = func(_ round.Opened, err error) {
					if errors.Is(err, intake.ErrPassed) {
						refused = append(refused, r.Motion.ID)
					}
				}
				n.Env.After(30*time.Millisecond, func() { n.Proposals.Add(retry) })
			}
		})
		for step := range 8 {
			asked = append(asked, fmt.Sprint("step ", step))
			n.Proposals.Add(queued(0, asked[step]))
		}
	})
	untilThePause(mesh)
	for _, h := range mesh.Hosts[1:] {
		h.Pause()
	}
	mesh.Run(4500 * time.Millisecond)
	for _, h := range mesh.Hosts[1:] {
		h.Resume()
	}
	mesh.Run(time.Minute)
	asked = slices.DeleteFunc(asked, func(id string) bool { return slices.Contains(refused, id) })
	if len(failed) == 0 || len(refused) != refusals || !slices.Equal(saved, asked) {
		t.Errorf("%d rounds failed, %q were refused, and these were saved: %q", len(failed), refused, saved)
	}
}

func TestRetryOvertakesNoOtherAgent(t *testing.T) {
	o := newOrdering(t)
	var opened []string
	o.Hosts[0].Do(func(n *node.Node) {
		n.Proposals.Add(queued(2, "takes the slot"))
		n.Proposals.Reserve(queued(0, "first"))
		for _, p := range []*intake.Proposal{queued(1, "other's"), queued(0, "second"), queued(0, "first")} {
			p.Done = func(round.Opened, error) { opened = append(opened, p.Question.ID) }
			n.Proposals.Add(p)
		}
	})
	if o.Run(10 * time.Second); !slices.Equal(opened, []string{"other's", "first", "second"}) {
		t.Errorf("the order is %q", opened)
	}
}

// ordering is a mesh whose first host has a queue.
type ordering struct {
	*sim.Mesh
	t *testing.T
}

func newOrdering(t *testing.T) *ordering {
	o := &ordering{Mesh: sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c c-d"), Seed: 1}), t: t}
	o.Run(6 * time.Second)
	return o
}

// ask returns the queue's answer, once the round has had time to end.
func (o *ordering) ask(id string, urgent bool) error {
	p, answer := queued(0, id), errNoAnswer
	p.Urgent, p.Done = urgent, func(_ round.Opened, err error) { answer = err }
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
	o.Run(8 * time.Second)
	return answer
}

// fail gives an id a round that no voter answers.
func (o *ordering) fail(id string, urgent bool) {
	for _, h := range o.Hosts[1:] {
		h.Pause()
	}
	if err := o.ask(id, urgent); err != nil {
		o.t.Fatal(err)
	}
	for _, h := range o.Hosts[1:] {
		h.Resume()
	}
	o.Run(10 * time.Second)
}

func TestRetryNeverFollowsALaterProposalThoughItsRefusalIsLost(t *testing.T) {
	tooltest.Slow(t)
	for variant := range 8 {
		restoreUrgent, shedUrgent, restart := variant&1 != 0, variant&2 != 0, variant&4 != 0
		o := newOrdering(t)
		o.fail("restore", restoreUrgent)
		if err := o.ask("shed", shedUrgent); err != nil {
			t.Fatal(err)
		}
		if restart {
			o.Hosts[0].Crash()
			o.Hosts[0].Start()
			o.Run(6 * time.Second)
		}
		if retry, again := o.ask("restore", restoreUrgent), o.ask("restore", restoreUrgent); !errors.Is(retry, intake.ErrPassed) || !errors.Is(again, intake.ErrPassed) {
			t.Errorf("urgent %v then %v, restart %v: the retry got %v, and the next try %v", restoreUrgent, shedUrgent, restart, retry, again)
		}
		if err := o.ask("restore anew", restoreUrgent); err != nil {
			t.Errorf("a new id got %v", err)
		}
	}
}

func TestUrgentProposalKeepsItsRetryAndWhatItPassedIsRefused(t *testing.T) {
	o := newOrdering(t)
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, "routine")) })
	o.fail("shed", true)
	if routine, retry := o.ask("routine", false), o.ask("shed", true); !errors.Is(routine, intake.ErrPassed) || retry != nil {
		t.Errorf("the earlier proposal got %v, and the urgent one's retry %v", routine, retry)
	}
	if kept := o.Hosts[0].Node.Proposals.Places(); !slices.Equal(kept, []string{"routine"}) {
		t.Errorf("the places of %q are kept", kept)
	}
}

func TestOneAgentsPlacesAreBoundedAndPushOutNoOthers(t *testing.T) {
	o := newOrdering(t)
	o.Hosts[0].Do(func(n *node.Node) {
		n.Proposals.Reserve(queued(1, "other's"))
		for i := range 2 * intake.MaxPlaces {
			n.Proposals.Reserve(queued(0, fmt.Sprint(i)))
		}
		if stored := intake.New(n.Env, n.Rounds).Places(); len(stored) != intake.MaxPlaces+1 || stored[0] != "other's" {
			t.Errorf("%d places are stored, from %q on", len(stored), stored[0])
		}
	})
}
