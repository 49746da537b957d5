package watch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// far lies opposite the voters of a regional world, and spur at the end of a dead end beside it.
const far, spur = 22, 41

// regional is a ring of 40 with chords, of which the first five vote.
func regional(t *testing.T) *world {
	body := sim.Layout(ring(40, 2) + " h20-s1 s1-s2")
	body.Authorities[0].Voters = body.Authorities[0].Voters[:5]
	return newWorld(t, body)
}

// floodsAt counts the watch's floods that a host gets from now on.
func (w *world) floodsAt(host core.HostID) *int {
	count, env := new(int), w.Hosts[host].Node.Env
	receive := env.Ports[core.PortWatch]
	env.Ports[core.PortWatch] = func(p core.Packet) {
		if p.Flooded {
			*count++
		}
		receive(p)
	}
	return count
}

func (w *world) wantToKnow(viewer core.HostID, slot uint64, silent int) {
	w.t.Helper()
	judged := w.watches[viewer].Judge(0)
	if last, _ := w.watches[viewer].Ledger(0).Last(); last.Slot != slot || len(judged.SilentAgents) != silent || judged.SpareUnknown {
		w.t.Errorf("host %d knows of slot %d, want %d, and judges %+v", viewer, last.Slot, slot, judged)
	}
}

func TestFarHostsHearOfRoundsAndAgentsOnlyWhileSomebodyLooksAtThem(t *testing.T) {
	tooltest.Slow(t)
	w := regional(t)
	w.thinks[4] = time.Hour
	atFar, atSpur := w.floodsAt(far), w.floodsAt(spur)
	slot := w.rounds(10).Slot.Number
	if *atFar+*atSpur > 0 || w.watches[far].HeardEnough() {
		t.Errorf("unasked, the far host got %d floods and the spur %d", *atFar, *atSpur)
	}
	w.look(far)
	w.wantToKnow(far, slot, 1)
	w.thinks[4] = 0
	w.wantToKnow(far, w.rounds(30).Slot.Number, 0)
	if *atSpur > 3 {
		t.Errorf("a minute's look cost the spur %d floods", *atSpur)
	}
	slot = w.rounds(220).Slot.Number
	if _, holds := w.watches[far].Ledger(0).Last(); holds {
		t.Error("long after the last look, the far host still holds rounds")
	}
	w.look(spur)
	w.wantToKnow(spur, slot, 0)
}

func TestHostThatDiesIsDownInEveryRegionUnasked(t *testing.T) {
	tooltest.Slow(t)
	w := regional(t)
	w.Hosts[3].Crash()
	w.Run(10 * time.Second)
	w.wantReach(spur, []int{3}, nil)
	w.Hosts[3].Start()
	w.Run(10 * time.Second)
	w.wantReach(spur, nil, nil)
}

func TestRelaysThatDropAllButFloodsKeepNothingFromAWatcher(t *testing.T) {
	tooltest.Slow(t)
	w := regional(t)
	w.Run(20 * time.Second)
	for _, host := range []core.HostID{2, 20, 21, 23, 24} {
		w.drops(host, routed)
	}
	w.thinks[4] = time.Hour
	slot := w.rounds(25).Slot.Number
	if w.look(far).Of(2) == nil {
		t.Error("the dropper among the voters is not named")
	}
	w.wantToKnow(far, slot, 1)
	w.wantToKnow(far, w.rounds(5).Slot.Number, 1)
}

func TestWatcherThatNoAnswerReachesSaysSo(t *testing.T) {
	tooltest.Slow(t)
	w := regional(t)
	w.rounds(2)
	w.drops(spur-1, func(*block.Packet) bool { return true })
	w.look(spur)
	judged := w.watches[spur].Judge(0)
	if !w.watches[spur].OutOfTouch() || !judged.SpareUnknown || !slices.ContainsFunc(judged.Findings, func(f watch.Finding) bool { return f.Kind == watch.NothingHeard }) {
		t.Errorf("it judges %+v", judged)
	}
}

func TestEveryHostMayWatchAndAllAreToldAtTheCostOfFloods(t *testing.T) {
	tooltest.Slow(t)
	w := regional(t)
	w.rounds(2)
	for _, h := range w.Hosts {
		h.Do(func(n *node.Node) { n.Watch.Look() })
	}
	w.rounds(60)
	floods := w.floodsAt(spur)
	slot := w.rounds(27).Slot.Number
	for _, h := range w.Hosts {
		w.wantToKnow(h.ID, slot, 0)
	}
	if *floods > 100 {
		t.Errorf("a minute brought %d floods", *floods)
	}
}

func TestWatcherKnowsWhenARelayBeginsToDropThoughNoRoundIsHeld(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("a-b b-c c-a c-x x-y"))
	viewer := w.Host("y")
	w.look(viewer.ID)
	for range 70 {
		if w.Run(time.Second); w.watches[viewer.ID].OutOfTouch() {
			t.Fatalf("it is out of touch after %v", w.Now())
		}
	}
	w.drops(w.Host("x").ID, func(*block.Packet) bool { return true })
	if !w.RunUntil(time.Minute, w.watches[viewer.ID].OutOfTouch) {
		t.Error("it takes silence for good news")
	}
}

// dropsAll has a host pass nothing on, and take no part in rounds.
func (w *world) dropsAll(x *sim.Host) {
	w.drops(x.ID, func(*block.Packet) bool { return true })
	build := x.Node.Relay.Build
	x.Node.Relay.Build = func(draft *block.Draft) block.Built { // It passes on no replies in parcels of its own either.
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool { return p.Entry.Class() == core.ClassRound })
		}
		return build(draft)
	}
}

func TestActingOpenerBehindADropperDoesNotCallItsFailedRoundsASureStop(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("a-x x-b b-c c-d d-e e-f f-b x-d"))
	w.rounds(5)
	w.look(0)
	w.dropsAll(w.Host("x"))
	for range 20 {
		w.Run(period - w.Now()%period + 5*time.Millisecond)
		w.proposed++
		for _, opener := range []core.HostID{0, 2} { // One of them is refused.
			_, _ = w.Hosts[opener].Propose(0, tally.Question{ID: fmt.Sprint(opener, w.proposed), Options: []string{"yes", "no"}})
		}
		if found := w.watches[0].Judge(0).Findings; slices.ContainsFunc(found, func(f watch.Finding) bool { return f.Gravity == watch.Stop }) {
			t.Fatalf("after %v it finds %+v", w.Now(), found)
		}
	}
	if found := w.watches[0].Judge(0).Findings; !slices.ContainsFunc(found, func(f watch.Finding) bool { return f.Gravity == watch.Doubt }) {
		t.Errorf("it has no doubt: %+v", found)
	}
	if last, _ := w.watches[4].Ledger(0).Last(); last.State != round.Saved || last.Opener != 2 {
		t.Fatalf("the standby has not taken over: %+v", last)
	}
}

func TestVoterThatLearnsTalliesOnlyFromHistoryKnowsThatItIsNotCounted(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("a-b b-c c-d d-e e-f f-a a-x d-x x-y"))
	y := w.Host("y")
	w.rounds(5)
	w.drops(w.Host("x").ID, func(p *block.Packet) bool { return p.Entry.Port() != core.PortHistory })
	w.look(y.ID)
	w.rounds(40)
	y.Do(func(n *node.Node) { n.Env.Links.Reset(w.Host("x").ID) }) // It compares its history with others.
	w.rounds(3)
	if last, _ := w.watches[y.ID].Ledger(0).Last(); len(w.watches[y.ID].Uncounted()) == 0 {
		t.Errorf("it seems to be counted, and last knows of %+v", last)
	}
}
