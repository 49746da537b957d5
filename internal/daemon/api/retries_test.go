package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func queued(t *testing.T, agent manifest.AgentID, id string) *proposal {
	return &proposal{call: waitingCall(),
		who: caller{role: agentRole, agent: agent, share: &share{life: t.Context()}}, patient: true,
		request: &qmeshv1.ProposeRequest{Id: id, Options: []string{"yes", "no"}},
		done:    func(*qmeshv1.ProposeResponse, error) {},
	}
}

// The proposer tries again a moment after each failure, as Decide does.
func TestProposalsAreSavedInTheirOrderThoughRoundsFail(t *testing.T) {
	saveInOrder(t, func(mesh *sim.Mesh) { mesh.Run(3800 * time.Millisecond) })
}

// The voters stop between their ballots and their endorsements, so the opener cannot call the round failed.
func TestProposalsAreSavedInTheirOrderThoughARoundIsOverdue(t *testing.T) {
	tooltest.ExpectFailure(t, "OV1", "[1-9] rounds failed")
	saveInOrder(t, func(mesh *sim.Mesh) {
		rounds := mesh.Hosts[0].Node.Rounds
		mesh.RunUntil(time.Minute, func() bool {
			return mesh.Hosts[0].Disk.Get("endorsed-ids", append(core.RowPrefix(0), "step 1"...)) != nil || len(rounds.Known(0, 1, 2)) > 1
		})
	})
}

func saveInOrder(t *testing.T, untilThePause func(*sim.Mesh)) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c c-d"), Seed: 1})
	mesh.Run(6 * time.Second)
	var asked, saved []string
	failed := map[uint64]bool{}
	mesh.Hosts[0].Do(func(n *node.Node) {
		q := &proposalQueue{node: n}
		n.Rounds.Results.Watch(func(r round.Result) {
			if r.State == round.Saved {
				saved = append(saved, r.Motion.ID)
			} else if r.State == round.Failed && !failed[r.Slot] {
				failed[r.Slot] = true
				n.Env.After(30*time.Millisecond, func() { q.add(queued(t, 0, r.Motion.ID)) })
			}
		})
		for step := range 8 {
			asked = append(asked, fmt.Sprint("step ", step))
			q.add(queued(t, 0, asked[step]))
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
	if len(failed) == 0 || !slices.Equal(saved, asked) {
		t.Errorf("%d rounds failed, and these were saved: %q", len(failed), saved)
	}
}

func TestRetryOvertakesNoOtherAgent(t *testing.T) {
	first, others, second, retry := queued(t, 0, "first"), queued(t, 1, "other's"), queued(t, 0, "second"), queued(t, 0, "first")
	q := &proposalQueue{opened: []openedProposal{{line: first.line(), id: "first", arrival: 1}}, arrivals: 1}
	for _, p := range []*proposal{others, second, retry} {
		q.waiting = append(q.waiting, p)
		q.restorePlace(p)
	}
	if !slices.Equal(q.waiting, []*proposal{others, retry, second}) {
		t.Errorf("the order is %s, %s, %s", q.waiting[0].request.GetId(), q.waiting[1].request.GetId(), q.waiting[2].request.GetId())
	}
}
