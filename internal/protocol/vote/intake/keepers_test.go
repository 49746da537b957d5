package intake_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestDeadKeeperHoldsUpOnlyAHostThatDoubtsItsDisk(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout("a-b a-c a-d a-e c-d d-e")
	body.Authorities[0].Deadline = 20 * time.Second
	o := &ordering{Mesh: sim.New(sim.Options{Body: body, Seed: 1}), t: t}
	opener := o.Hosts[0]
	o.Run(6 * time.Second)
	o.Hosts[1].Crash()
	// waits restarts the opener, and reports whether a proposal is still unopened a moment after it has caught up.
	waits := func(id string) bool {
		o.restartOn(opener.Disk)
		o.RunUntil(time.Minute, opener.Node.Env.CatchUp.Complete)
		p, answer := queued(0, id), errNoAnswer
		p.Done = func(_ round.Opened, err error) { answer = err }
		opener.Do(func(n *node.Node) { n.Proposals.Add(p) })
		o.Run(4 * time.Second)
		return answer != nil
	}
	opener.Boot = 1
	if !waits("after a loss of power") || !waits("before that wait has ended") {
		t.Error("a host that may have lost places did not wait for the keeper")
	}
	o.Run(time.Minute)
	for _, id := range []string{"after a quick restart", "after another"} {
		if waits(id) {
			t.Errorf("the proposal %s waits", id)
		}
		o.Run(30 * time.Second)
	}
}

func TestCopiesReachTheKeepersAfterALongCutOrARestart(t *testing.T) {
	tooltest.Slow(t)
	for _, restart := range []bool{false, true} {
		o := newOrdering(t)
		o.Partition(0)
		o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(o.inSlot(0, queued(0, "restore"))) })
		if o.Run(6 * time.Second); restart {
			o.restartOn(o.Hosts[0].Disk)
		} else {
			o.Run(70 * time.Second)
		}
		o.Heal()
		o.Run(20 * time.Second)
		if err := o.ask("shed", false); err != nil {
			t.Fatal(err)
		}
		o.restartOn(sim.NewDisk())
		o.wantPassed(o.ask("restore", false))
	}
}

// busyRoutes sheds what goes as audits do, as a busy relay may.
type busyRoutes struct{ core.Routes }

func (r busyRoutes) Send(to core.HostID, port core.Port, class core.Class, payload []byte) (core.Path, bool) {
	if class == core.ClassAudit {
		return r.Path(to), true
	}
	return r.Routes.Send(to, port, class, payload)
}

func (r busyRoutes) Reply(to core.Packet, port core.Port, class core.Class, payload []byte) bool {
	return class == core.ClassAudit || r.Routes.Reply(to, port, class, payload)
}

func TestOlderCopiesReachTheKeepersThoughRelaysShedAllAudits(t *testing.T) {
	o := newOrdering(t)
	for _, h := range o.Hosts {
		h.Node.Env.Routes = busyRoutes{h.Node.Env.Routes}
	}
	o.Hosts[0].Do(func(n *node.Node) {
		n.Proposals.Reserve(queued(0, "restore"))
		n.Proposals.Reserve(queued(0, "newer"))
	})
	if err := o.ask("shed", false); err != nil {
		t.Fatal(err)
	}
	o.restartOn(sim.NewDisk())
	o.wantPassed(o.ask("restore", false))
}

func TestPassedProposalIsRefusedThoughItsDeadHostIsRevoked(t *testing.T) {
	tooltest.Slow(t)
	for _, next := range []manifest.HostID{1, 3} { // Only the first has been a keeper.
		o := newOrdering(t)
		guessed := tally.Dated("guessed", o.inSlot(100, queued(0, "")).Slot)
		o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, guessed)) })
		o.passRestore()
		o.Hosts[0].Crash()
		last := o.Chain.Latest()
		draft := last.Next(sim.Epoch.Add(o.Now()), "")
		draft.Agents[0].Host, draft.Authorities[0].Openers = next, []manifest.HostID{1, 2, 3}
		draft.Authorities[0].Voters = draft.Authorities[0].Voters[1:]
		draft.Drop(0)
		draft.Hosts[0].Revoked = true
		draft.SetTerms(last)
		o.Hosts[1].Install(tooltest.Must(o.Sign(o.Chain, draft, o.Hosts[1])))
		o.Run(10 * time.Second)
		o.Hosts[0], o.Hosts[next] = o.Hosts[next], o.Hosts[0]
		o.wantPassed(o.ask("restore", false))
		if slices.Contains(o.Hosts[0].Node.Proposals.Places(), guessed) {
			t.Error("the revoked host has a say in an id that is yet to come")
		}
	}
}
