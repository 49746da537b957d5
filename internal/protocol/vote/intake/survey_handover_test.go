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

// withVotersThatWillLeave has two openers with no vote, and hosts 4 to 6 as voters.
func withVotersThatWillLeave(t *testing.T) *ordering {
	body := sim.Layout("a-b a-c b-c b-d c-d c-e d-e d-f e-f e-g f-g")
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[4:], []manifest.HostID{0, 1}, []manifest.AgentID{0, 1}
	o := &ordering{Mesh: sim.New(sim.Options{Body: body, Seed: 1}), t: t}
	o.Run(6 * time.Second)
	return o
}

// leave hands over to hosts 1 to 3, and then switches the old voters off.
func (o *ordering) leave() {
	draft := o.Chain.Latest().Next(o.Hosts[1].Node.Env.Wall(), "")
	draft.Authorities[0].Voters = []manifest.AgentID{1, 2, 3}
	draft.SetTerms(o.Chain.Latest())
	o.Hosts[1].Install(tooltest.Must(o.Sign(o.Chain, draft, o.Hosts[1])))
	o.Run(time.Minute)
	for _, h := range o.Hosts[4:] {
		h.Crash()
	}
}

func (o *ordering) placeTwo() {
	o.give(o.inSlot(0, queued(0, "restore")), o.inSlot(0, queued(0, "shed")))
	o.Run(4 * time.Second)
}

func (o *ordering) wantPassedAtOnce(id string) {
	o.t.Helper()
	p, answer := queued(0, id), errNoAnswer
	p.Done = func(_ round.Opened, err error) { answer = err }
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
	o.Run(2 * time.Second)
	o.wantPassed(answer)
}

func TestRefusalLongAfterAHandoverWaitsForNoOldVoter(t *testing.T) {
	tooltest.Slow(t)
	o := withVotersThatWillLeave(t)
	o.leave()
	o.Run(10 * time.Minute)
	o.placeTwo()
	_ = o.ask("later", false)
	o.wantPassedAtOnce("restore")
}

func TestRetryDoesNotWaitForTheOldVotersAnew(t *testing.T) {
	tooltest.Slow(t)
	o := withVotersThatWillLeave(t)
	o.placeTwo()
	o.leave()
	_ = o.ask("later", false)
	_ = o.ask("restore", false)
	o.wantPassedAtOnce("restore")
}

func TestIDThatAStandbySavedUnheardBeforeAHandoverIsNotCalledPassed(t *testing.T) {
	tooltest.Slow(t)
	o := withVotersThatWillLeave(t)
	o.Partition(0)
	o.Hosts[1].Do(func(n *node.Node) { n.Proposals.Add(queued(1, "early")) })
	o.Run(10 * time.Minute)
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, "early")) })
	o.Heal()
	o.Run(6 * time.Second)
	_ = o.ask("later", false)
	o.leave()
	o.wantRound("early")
}
