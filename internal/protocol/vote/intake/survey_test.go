package intake_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// withOpenerThatHasNoVote gives two ids their places there, and no rounds.
func withOpenerThatHasNoVote(t *testing.T) *ordering {
	body := sim.Layout("a-b a-c b-c b-d c-e d-e")
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[1:], []manifest.HostID{0, 1}, []manifest.AgentID{0, 1}
	o := &ordering{Mesh: sim.New(sim.Options{Body: body, Seed: 1}), t: t}
	o.Run(6 * time.Second)
	o.give(o.inSlot(0, queued(0, "restore")), o.inSlot(0, queued(0, "shed")))
	o.Run(4 * time.Second)
	return o
}

func (o *ordering) saveBehindACut(id string) {
	o.Partition(0)
	o.Hosts[1].Do(func(n *node.Node) { n.Proposals.Add(queued(1, id)) })
	o.wantSaved([]string{id})
	o.Heal()
	o.Run(6 * time.Second)
}

func TestIDThatAStandbyHasSavedUnheardIsNotCalledPassed(t *testing.T) {
	tooltest.Slow(t)
	o := withOpenerThatHasNoVote(t)
	if err := o.ask("later", false); err != nil {
		t.Fatal(err)
	}
	o.saveBehindACut("shed")
	o.wantRound("shed")
}

func (o *ordering) wantRound(id string) {
	p, saved := queued(0, id), false
	p.Done = func(opened round.Opened, _ error) { saved = opened.Saved }
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
	if o.Run(time.Second); !saved {
		o.t.Error("the retry does not get the saved round")
	}
}

func TestRetryDoesNotFollowALaterIDThatAStandbyHasSavedUnheard(t *testing.T) {
	tooltest.Slow(t)
	o := withOpenerThatHasNoVote(t)
	o.saveBehindACut("shed")
	o.wantPassed(o.ask("restore", false))
}

func TestUndatedIDThatAStandbySavedEarlyInALongCutIsNotCalledPassed(t *testing.T) {
	tooltest.Slow(t)
	o := withOpenerThatHasNoVote(t)
	o.Partition(0)
	o.Hosts[1].Do(func(n *node.Node) { n.Proposals.Add(queued(1, "early")) })
	o.Run(10 * time.Minute)
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, "early")) })
	o.Heal()
	o.Run(6 * time.Second)
	_ = o.ask("later", false)
	o.wantRound("early")
}

func TestRetryIsNotCalledPassedByALaterIDThatAStandbySavedAfterIt(t *testing.T) {
	tooltest.Slow(t)
	o := withOpenerThatHasNoVote(t)
	o.Partition(0)
	o.Hosts[1].Do(func(n *node.Node) { n.Proposals.Add(queued(1, "first")) })
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, "first")) })
	o.Run(20 * time.Second)
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, "second")) })
	o.saveBehindACut("second")
	o.wantRound("first")
}

func TestDeadVoterDoesNotHoldUpEachPageOfALongRun(t *testing.T) {
	tooltest.Slow(t)
	o := withOpenerThatHasNoVote(t)
	o.Run(2 * time.Hour)
	o.Hosts[3].Crash()
	o.Hosts[3].Boot++
	o.Hosts[3].Start()
	o.Run(time.Minute)
	_ = o.ask("later", false)
	o.Hosts[4].Crash()
	o.wantPassed(o.ask("restore", false))
}

func TestUndatedIDThatAStandbySavedInALongCutIsNotCalledPassedAfterARestart(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "WC5", "does not get the saved round")
	o := withOpenerThatHasNoVote(t)
	o.Partition(0)
	o.Hosts[1].Do(func(n *node.Node) { n.Proposals.Add(queued(1, "early")) })
	o.Run(10 * time.Minute)
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, "early")) })
	o.Heal()
	o.Run(6 * time.Second)
	_ = o.ask("later", false)
	o.restartOn(o.Hosts[0].Disk)
	o.Run(10 * time.Second)
	o.wantRound("early")
}
