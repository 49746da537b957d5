package intake_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (o *ordering) restartOn(disk *sim.Disk) {
	o.Hosts[0].Crash()
	o.Hosts[0].Disk = disk
	o.Hosts[0].Start()
}

// passRestore has "restore" refused for its slot, so that it leaves no trace in the history, and then saves "shed".
func (o *ordering) passRestore() {
	o.give(o.inSlot(0, queued(0, "restore")), queued(0, "shed"))
	o.Run(5 * time.Second)
}

func TestPassedProposalIsRefusedOnANewOrOldDisk(t *testing.T) {
	tooltest.Slow(t)
	for _, old := range []bool{false, true} {
		o, disk := newOrdering(t), sim.NewDisk()
		if old {
			disk = o.Hosts[0].Disk.Copy()
		}
		o.passRestore()
		for _, keeper := range o.Hosts[1:] {
			keeper.Crash()
			keeper.Start()
			o.Run(5 * time.Second)
		}
		o.restartOn(disk)
		o.wantPassed(o.ask("restore", false))
		if err := o.ask("next", false); err != nil {
			t.Errorf("a new id is told %v", err)
		}
		o.wantSaved([]string{"shed", "next"}, "restore")
	}
}

func TestWaitingProposalsKeepTheirOrderThoughTheDiskIsLost(t *testing.T) {
	tooltest.Slow(t)
	o := newOrdering(t)
	var ids []string
	var first, again []*intake.Proposal
	for i := range 14 { // They fill several pages.
		ids = append(ids, fmt.Sprint(i))
		first, again = append(first, queued(0, ids[i])), append([]*intake.Proposal{queued(0, ids[i])}, again...)
	}
	o.give(first...)
	o.Run(500 * time.Millisecond)
	o.restartOn(sim.NewDisk())
	o.give(again...)
	o.Run(30 * time.Second)
	o.wantSaved(ids)
}

func TestPassedProposalIsRefusedAtItsAgentsNextHost(t *testing.T) {
	tooltest.Slow(t)
	for _, next := range []manifest.HostID{1, 3} { // Only the first has been a keeper.
		o := newOrdering(t)
		o.passRestore()
		o.moveAgent(next)
		o.wantPassed(o.ask("restore", false))
	}
}

func TestRetriesThatSayTheirAgeKeepTheirOrderThoughNoPlaceIsLeft(t *testing.T) {
	tooltest.Slow(t)
	o := newOrdering(t)
	retry := func(number int) *intake.Proposal {
		p := queued(0, fmt.Sprint(number))
		p.FirstTriedAgo = time.Duration(10-number) * time.Second
		return p
	}
	o.give(retry(3), retry(4), retry(2))
	o.wantSaved([]string{"2", "3", "4"})
	late := retry(1)
	late.FirstTriedAgo += 16 * time.Second
	answers := o.give(late)
	o.wantSaved(nil, "1")
	o.wantPassed(answers...)
}

func TestOrderOutlastsTheLossOfEveryDiskInTurn(t *testing.T) {
	tooltest.Slow(t)
	o := newOrdering(t)
	o.passRestore()
	for _, h := range append(slices.Clone(o.Hosts), o.Hosts[0]) {
		h.Crash()
		h.Disk = sim.NewDisk()
		h.Start()
		o.Run(30 * time.Second)
	}
	o.wantPassed(o.ask("restore", false))
}

func TestOrderReachesAHostThatWasDownWhileItsAgentAndTheKeepersChanged(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout("a-b b-c c-d d-e e-f f-g g-a a-d b-e c-f d-g")
	o := &ordering{Mesh: sim.New(sim.Options{Body: body, Seed: 1}), t: t}
	o.Run(6 * time.Second)
	o.give(o.inSlot(0, queued(0, "restore")), queued(0, "shed"))
	o.Run(10 * time.Second)
	home, last := o.Hosts[6], o.Chain.Latest()
	home.Crash()
	o.Hosts[0].Crash() // Or it would give the new keepers their copies.
	draft := last.Next(sim.Epoch.Add(o.Now()), "")
	draft.Agents[0].Host, draft.Authorities[0].Openers = 6, []manifest.HostID{6, 5, 4}
	draft.Authorities[0].Voters, draft.Authorities[0].Proposers = draft.Authorities[0].Voters[3:], []manifest.AgentID{0}
	draft.SetTerms(last)
	longer := tooltest.Must(o.Sign(o.Chain, draft, o.Hosts[1]))
	o.Hosts[1].Install(longer)
	o.Run(10 * time.Second)
	home.Chain = longer
	home.Start()
	o.Run(20 * time.Second)
	o.Hosts[0] = home
	o.wantPassed(o.ask("restore", false))
}

func TestOrderComesBackWithAnAgentThatWasAwayWhileItsHostWasCutOff(t *testing.T) {
	tooltest.Slow(t)
	o := newOrdering(t)
	first := o.Chain.Latest()
	o.Partition(0)
	o.moveAgent(1)
	o.passRestore()
	o.Hosts[0], o.Hosts[1] = o.Hosts[1], o.Hosts[0]
	chain := o.Hosts[1].Chain
	draft := chain.Latest().Next(sim.Epoch.Add(o.Now()), "")
	draft.Agents[0].Host, draft.Authorities[0].Openers = 0, first.Authorities[0].Openers
	draft.SetTerms(chain.Latest())
	chain = tooltest.Must(o.Sign(chain, draft, o.Hosts[1]))
	o.Hosts[1].Install(chain)
	o.Heal()
	o.Hosts[0].Install(chain)
	o.Run(30 * time.Second)
	o.wantPassed(o.ask("restore", false))
}

// moveAgent moves the first agent by a manifest, and has the helpers call its next host.
func (o *ordering) moveAgent(next manifest.HostID) {
	last := o.Chain.Latest()
	draft := last.Next(sim.Epoch.Add(o.Now()), "")
	draft.Agents[0].Host, draft.Authorities[0].Openers = next, []manifest.HostID{1, 2, 3}
	draft.Authorities[0].Voters = draft.Authorities[0].Voters[1:]
	draft.SetTerms(last)
	o.Hosts[1].Install(tooltest.Must(o.Sign(o.Chain, draft, o.Hosts[1])))
	o.Run(10 * time.Second)
	o.Hosts[0], o.Hosts[next] = o.Hosts[next], o.Hosts[0]
}

func TestOrderMovesWithAnAgentThatHasOnlyJustProposed(t *testing.T) {
	tooltest.Slow(t)
	for _, restart := range []bool{false, true} {
		o := newOrdering(t)
		o.Hosts[0].Do(func(n *node.Node) {
			for i := range 20 {
				n.Proposals.Reserve(queued(0, fmt.Sprint(i)))
			}
			n.Proposals.Add(o.inSlot(0, queued(1, "another's"))) // It has the places synced.
		})
		if restart {
			o.Run(30 * time.Millisecond)
			o.restartOn(o.Hosts[0].Disk)
			o.Run(5 * time.Second)
		}
		o.moveAgent(3)
		if err := o.ask("19", false); err != nil {
			t.Error(err)
		}
		o.wantPassed(o.ask("0", false), o.ask("18", false))
	}
}

func TestKeeperCannotHaveAnIDRefused(t *testing.T) {
	tooltest.Slow(t)
	o := newOrdering(t)
	o.Hosts[1].Do(func(n *node.Node) { // It signs places for an agent that is not its own.
		n.Proposals.Reserve(queued(0, "shed"))
		n.Proposals.Add(queued(0, "made up"))
	})
	o.Run(10 * time.Second)
	o.restartOn(sim.NewDisk())
	if err := o.ask("shed", false); err != nil {
		t.Error(err)
	}
}

func TestDeadKeeperHoldsUpNoFreshIDAndAnotherOnlyBriefly(t *testing.T) {
	tooltest.Slow(t)
	o := &ordering{Mesh: sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d a-e c-d d-e"), Seed: 1}), t: t}
	o.Run(6 * time.Second)
	o.Hosts[1].Crash()
	o.restartOn(o.Hosts[0].Disk)
	o.Run(4 * time.Second)
	for _, id := range []string{tally.Dated("fresh", o.inSlot(0, queued(0, "")).Slot), "undated"} {
		p, answer := queued(0, id), errNoAnswer
		p.Done = func(_ round.Opened, err error) { answer = err }
		o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
		if o.Run(2 * time.Second); answer != nil {
			t.Errorf("%s is told: %v", id, answer)
		}
	}
}

// An agent books a slot, and then an earlier one. Its host restarts before either, and both are given again, in any order.
func TestOrderOfNamedSlotsOutlastsTheDisk(t *testing.T) {
	tooltest.Slow(t)
	for _, disk := range []string{"own", "new", "old"} {
		for _, again := range [][2]string{{"first", "second"}, {"second", "first"}} {
			t.Run(fmt.Sprint(disk, again), func(t *testing.T) {
				o := newOrdering(t)
				book := func(ahead uint64, id string) {
					p := o.inSlot(ahead, queued(0, id))
					o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
					o.Run(300 * time.Millisecond) // Its copies are made.
				}
				book(3, "second")
				disks := map[string]*sim.Disk{"own": o.Hosts[0].Disk, "new": sim.NewDisk(), "old": o.Hosts[0].Disk.Copy()}
				book(2, "first")
				o.restartOn(disks[disk])
				o.give(queued(0, again[0]), queued(0, again[1]))
				o.Run(30 * time.Second)
				o.wantSaved([]string{"first", "second"})
			})
		}
	}
}
