package change_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (w *world) timely(each ...func(*manifest.Body)) error {
	next := w.signUnchecked(w.draft(each...)).Latest()
	verdict, answered := errors.New("no verdict"), false
	w.at.Do(func(n *node.Node) { n.Changes.Timely(w.Chain, next, func(err error) { verdict, answered = err, true }) })
	w.RunUntil(time.Minute, func() bool { return answered })
	return verdict
}

func (w *world) each(do func(*sim.Host), hosts ...int) {
	for _, host := range hosts {
		do(w.Hosts[host])
	}
	w.Run(20 * time.Second)
}

// newVoters adds so many hosts, each with a vote. Of the old voters, those named stay.
func newVoters(count int, staying ...manifest.AgentID) func(*manifest.Body) {
	return func(b *manifest.Body) {
		b.Authorities[0].Voters = staying
		for range count {
			host, name := core.HostID(len(b.Hosts)), fmt.Sprint("h", len(b.Hosts))
			b.Hosts, b.Links = append(b.Hosts, setup.Enrol(name, "sim:0", nextSigner(host), 1)), append(b.Links, manifest.Link{A: 9, B: host})
			b.Authorities[0].Voters = append(b.Authorities[0].Voters, manifest.AgentID(len(b.Agents)))
			b.Agents = append(b.Agents, manifest.Agent{Name: name, Host: host})
		}
	}
}

func TestAuthorityMovesOnlyToRunningVotersAndOneChangeAtATime(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	w.each((*sim.Host).Crash, 7)
	w.want("", w.timely(moveToTheOthers))
	w.each((*sim.Host).Crash, 8)
	w.want(`would wait for "h7" "h8"`, w.timely(moveToTheOthers))

	w.publish(w.draft(moveToTheOthers))
	fewer := voters(5, 6, 7, 9)
	w.want("last handover still waits", w.timely(fewer))
	w.want("", w.timely())
	w.want("", w.timely(revoke(8)))
	w.want("", w.timely(readmit(8)))
	w.want("", w.timely(fewer, force))

	w.each((*sim.Host).Start, 7, 8)
	w.want("", w.timely(fewer))
	w.Chain = w.signUnchecked(w.draft(fewer))
	w.want("", w.at.Publish(w.Chain))
	w.want("", w.timely(voters(5, 6, 7, 8, 9))) // A handover that is merely under way is waited for.
}

func TestNoTermChangesWhileItsVotersAreTooFewToHandOver(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, voters(0, 1, 2, 3))
	w.each((*sim.Host).Crash, 1, 2)
	w.want("too few voters", w.timely(voters(0, 1, 2, 3, 4)))
	w.each((*sim.Host).Start, 1, 2)
	w.want("", w.timely(voters(0, 1, 2, 3, 4)))
}

func TestNoElectorateIsTakenWhoseQuorumNeedsVotersThatCannotVote(t *testing.T) {
	tooltest.Slow(t)
	for _, lose := range []func(*world, *sim.Host){
		func(_ *world, h *sim.Host) { h.Crash() },
		func(w *world, h *sim.Host) { w.at.Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(h)) }) },
	} {
		w := newWorld(t, voters(0, 1, 2, 3, 4, 5, 6))
		w.each(func(h *sim.Host) { lose(w, h) }, 5, 6)
		w.want(`would wait for "h5" "h6"`, w.timely(voters(0, 1, 2, 5, 6)))
		w.want("", w.timely(voters(0, 1, 2, 3, 4)))
		w.each(func(h *sim.Host) { lose(w, h) }, 4)
		w.want("too few voters", w.timely(voters(0, 1, 2, 3)))
	}
}

func TestHostsThatAManifestAddsTakeOverNoAuthorityByIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	w.want("let one manifest add them", w.timely(newVoters(4, 0)))
	w.want("let one manifest add them", w.timely(newVoters(4, 0, 1, 2, 3, 4)))
	w.want("", w.timely(newVoters(2, 0, 1, 2, 3, 4)))
}

func TestHostThatIsCutOffTakesAQueueOfManifests(t *testing.T) {
	w := newWorld(t)
	w.each((*sim.Host).Crash, 0, 1, 2, 3, 4, 5)
	w.publish(w.draft(voters(0, 1, 2, 3)))
	w.want("", w.timely(voters(0, 1, 2, 3, 4)))
}

func TestNoTermChangesWhileARebootedVoterLacksItsReferees(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, voters(0, 1, 2, 3))
	w.each((*sim.Host).Crash, 1, 2)
	w.Hosts[1].Boot++
	w.each((*sim.Host).Start, 1)
	w.Run(time.Minute)
	w.want("cannot hand over without "+w.Hosts[0].Chain.Latest().HostNames([]core.HostID{2}), w.timely(voters(0, 1, 2, 3, 4)))

	w.publish(w.draft(voters(0, 1, 2, 3, 4)))
	w.Run(time.Minute)
	named := func(f watch.Finding) bool {
		return f.Kind == watch.AwaitsReferees && slices.Equal(f.Hosts, []core.HostID{2})
	}
	for _, host := range []int{0, 1} {
		if found := w.Hosts[host].Node.Watch.Judge(0).Findings; !slices.ContainsFunc(found, named) {
			t.Errorf("host %d does not name the dead voter: %+v", host, found)
		}
	}
}
