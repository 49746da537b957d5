package history_test

import (
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// withArchivers returns four voters, and two archivers that have no vote.
func withArchivers() manifest.Body {
	body := layout(6, 4)
	body.Archivers = []manifest.HostID{4, 5}
	return body
}

// age makes a world's rounds older than history.DefaultKeep, with a manifest whose date vouches for the time.
func (w *world) age() {
	w.ageBy(history.DefaultKeep + 2*time.Hour)
}

func (w *world) ageBy(age time.Duration) {
	w.Run(2 * time.Minute)
	w.setClocks(age)
	chain := w.Hosts[0].Chain
	draft := chain.Latest().Next(sim.Epoch.Add(w.Now()+age), "")
	draft.SetTerms(chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	longer, _ := chain.Extend(draft.Encode())
	w.Hosts[0].Install(longer)
	w.Run(5 * time.Minute)
}

func TestHostsPruneWhatTwoArchiversHold(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	recent := w.save()
	w.Run(2 * time.Minute)
	w.wantHolders(old, 4, 5)
	w.wantHolders(recent, 0, 1, 2, 3, 4, 5)
	w.want(history.Saved, old)
	if left := w.Hosts[0].Node.Rounds.History.Usage().DaysLeft(1 << 20); !math.IsInf(left, 1) {
		t.Errorf("a voter has %v days left", left)
	}
	if left := w.Hosts[4].Node.Rounds.History.Usage().DaysLeft(1 << 20); math.IsInf(left, 1) {
		t.Error("an archiver's disk lasts for ever")
	}

	w.restart(4, sim.NewDisk())
	w.replaceDisk(0, sim.NewDisk())
	w.Run(2 * time.Minute)
	w.wantHolders(old, 4, 5)
}

func TestATallyIsNotPrunedWhileItIsInForce(t *testing.T) {
	tooltest.Slow(t)
	body := withArchivers()
	body.Authorities[0].MaxValidity = 2 * history.DefaultKeep
	w := newWorld(t, body)
	lasting := question("lasting")
	lasting.ValidFor = history.DefaultKeep + 3*time.Hour
	opened, err := w.try(0, lasting)
	if err != nil {
		t.Fatal(err)
	}
	w.age()
	w.wantHolders(opened.Motion.Slot.Number, 0, 1, 2, 3, 4, 5)
	w.ageBy(lasting.ValidFor)
	w.wantHolders(opened.Motion.Slot.Number, 4, 5)
}

func TestOneArchiverAndOneVoterCannotMakeTheMeshDelete(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.Hosts[5].Crash()
	w.age()
	for _, host := range []int{3, 4} {
		w.Hosts[host].Do(func(n *node.Node) { n.Rounds.History.Log(0).GiveReceipt(w.slot() - 5) })
		w.Run(time.Minute)
	}
	w.prune(old+1, 3)
	w.wantHolders(old, 0, 1, 2, 3, 4)

	w.Hosts[5].Start()
	w.Run(5 * time.Minute)
	w.wantHolders(old, 4, 5)
	w.save()
}

func TestTwoArchiversCannotBarSlotsThatAreStillToCome(t *testing.T) {
	w := newWorld(t, withArchivers())
	w.save()
	for _, host := range []int{4, 5} {
		w.Hosts[host].Do(func(n *node.Node) { n.Rounds.History.Log(0).GiveReceipt(w.slot() + 1000) })
		w.Run(period)
	}
	w.save()
}

func TestArchiversGoOnAfterAWholeElectorateIsRevoked(t *testing.T) {
	tooltest.Slow(t)
	body := layout(10, 4)
	body.Archivers, body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{8, 9}, []manifest.HostID{0}, nil
	w := newWorld(t, body)
	old := w.save()
	w.Run(3 * period)
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{4, 5, 6, 7} })
	next := w.save()
	for _, host := range []int{1, 2, 3} {
		w.Hosts[host].Crash()
	}
	w.amend(func(b *manifest.Body) { b.Drop(1); b.Drop(2); b.Drop(3) })
	w.age()
	w.wantHolders(old, 8, 9)
	w.wantHolders(next, 8, 9)
}

func TestArchivingGoesOnWithAVoterThatNeverComes(t *testing.T) {
	tooltest.Slow(t)
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = time.Minute }}).start(withArchivers())
	for _, h := range w.Hosts {
		h.Unmake()
	}
	for _, host := range []int{0, 1, 2, 4, 5} {
		w.Hosts[host].Start()
	}
	w.Run(10 * period)
	w.save()
	w.Run(10 * period)
	old := w.save()
	w.Run(3 * time.Minute)
	w.wantHolders(old, 4, 5)
}

func TestManifestsTimeToKeepOutranksEachHostsOwn(t *testing.T) {
	tooltest.Slow(t)
	body := withArchivers()
	body.ArchiveKeep = 8 * time.Minute
	for _, own := range []time.Duration{time.Minute, history.DefaultKeep} {
		w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = own }}).start(body)
		w.save()
		w.Run(10 * period)
		old := w.save()
		w.Run(7 * time.Minute)
		w.wantHolders(old, 0, 1, 2, 3, 4, 5)
		w.Run(10 * time.Minute)
		w.wantHolders(old, 4, 5)
	}
}

func TestArchiverWithANewDiskWaitsForTheOtherToRefillIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	var slots []uint64
	for range 100 {
		slots = append(slots, w.save())
	}
	w.age()
	w.Hosts[5].Crash()
	w.restart(4, sim.NewDisk())
	w.Run(5 * time.Minute)
	if a, _ := w.Hosts[4].Node.Rounds.History.Archiving(); !a.Refilling || a.Behind > 2*time.Minute {
		t.Errorf("alone, it says %+v", a)
	}
	w.Hosts[5].Start()
	w.Run(20 * time.Second)
	if a, _ := w.Hosts[4].Node.Rounds.History.Archiving(); a.Refilling || w.count(4) != len(slots) {
		t.Errorf("it says %+v, and holds %d outcomes", a, w.count(4))
	}
}

// inReserve is a disk that is full, and takes small writes into its reserve.
type inReserve struct {
	core.Disk
	full *bool
}

func (d inReserve) Err() error {
	if *d.full {
		return syscall.ENOSPC
	}
	return nil
}

func TestArchivingAndPruningWorkWhenEveryVotersDiskIsFull(t *testing.T) {
	tooltest.Slow(t)
	full := false
	w := (&world{t: t, prepare: func(n *node.Node) {
		n.Rounds.History.KeepFor = 2 * time.Minute
		if n.Env.Self < 4 {
			n.Env.Disk = inReserve{n.Env.Disk, &full}
		}
	}}).start(withArchivers())
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	unused := w.save() + 3
	w.Run(10 * period)
	last := w.save()
	full = true
	w.restart(1, nil)
	w.Run(10 * period)
	w.want(history.Empty, unused, 0)
	w.Hosts[4].Start()
	w.Hosts[5].Start()
	w.Run(5 * time.Minute)
	w.wantHolders(last, 4, 5)
}

func TestVotersDoNotAllAskTheArchiversAtOnce(t *testing.T) {
	tooltest.Slow(t)
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = time.Minute }}).start(withArchivers())
	old := w.save()
	began := w.RunUntil(5*time.Minute, func() bool { return len(w.holders(old)) == 6 }) && w.RunUntil(5*time.Minute, func() bool { return len(w.holders(old)) < 6 })
	w.Run(time.Second)
	if !began || len(w.holders(old)) == 2 {
		t.Errorf("pruning began: %v, and a second later hosts %v hold the round", began, w.holders(old))
	}
	w.Run(time.Minute)
	w.wantHolders(old, 4, 5)
}

func TestVoterThatIsNamedAnArchiverWhileItCopiesBecomesWhole(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	w.Hosts[3].Crash()
	w.restart(2, sim.NewDisk())
	w.Run(time.Minute)
	w.amend(func(b *manifest.Body) {
		b.Issued, b.Archivers = b.Issued.Add(w.Hosts[0].ClockError), []manifest.HostID{2, 4, 5}
	})
	w.Hosts[3].Start()
	w.wantWhole(old, 2)
}

func TestPrunedTallyWhosePageIsLostDoesNotReadArchived(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	w.tap = func(_ core.HostID, p core.Packet) bool { return !history.AsksForPage(p) }
	w.want(history.CatchingUp, old, 1)
	w.tap = nil
	w.want(history.Saved, old, 1)
}

// prunedRun has 200 tallies in a row that only the archivers hold. saved lists them on host 1, and counts those that it gets.
func prunedRun(t *testing.T) (w *world, saved func() int) {
	const rounds = 200
	w = newWorld(t, withArchivers())
	first := w.save()
	for range rounds - 1 {
		w.save()
	}
	w.age()
	w.wantHolders(first+rounds-1, 4, 5)
	return w, func() int {
		var listed []history.Result
		w.Hosts[1].Do(func(n *node.Node) {
			if err := n.Rounds.History.Slots(0, first, rounds, func(results []history.Result) { listed = results }); err != nil {
				t.Fatal(err)
			}
		})
		w.RunUntil(5*time.Minute, func() bool { return listed != nil })
		return len(slices.DeleteFunc(listed, func(r history.Result) bool { return r.State != history.Saved }))
	}
}

func TestLongListingOfPrunedSlotsOutlastsLostRequests(t *testing.T) {
	tooltest.Slow(t)
	w, saved := prunedRun(t)
	pages := map[core.HostID]int{}
	w.tap = func(to core.HostID, p core.Packet) bool {
		if p.Origin != 1 || !isRequest(p, kindPage) {
			return true
		}
		pages[to]++
		return pages[to]%2 == 1
	}
	if got := saved(); got != 200 {
		t.Errorf("with every other request lost, it lists %d of 200 tallies", got)
	}
}

func TestListingOfPrunedSlotsGoesOnFromOneThatWasCutShort(t *testing.T) {
	tooltest.Slow(t)
	w, saved := prunedRun(t)
	got := 0
	for range 4 {
		pages := 0
		w.tap = func(_ core.HostID, p core.Packet) bool {
			if p.Origin != 1 || !isRequest(p, kindPage) {
				return true
			}
			pages++
			return pages <= 3
		}
		if got = saved(); got == 200 {
			return
		}
	}
	t.Errorf("the fourth listing of three pages has %d of 200 tallies", got)
}

func TestFollowersQuestionSpoilsNoOutcomeOfAListingThatWasCutShort(t *testing.T) {
	tooltest.Slow(t)
	w, saved := prunedRun(t)
	pages := 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if p.Origin != 1 || !isRequest(p, kindPage) {
			return true
		}
		pages++
		return pages == 1
	}
	if got := saved(); got == 0 || got == 200 {
		t.Fatalf("one page gave %d of 200 tallies", got)
	}
	last := w.Hosts[4].Node.Rounds.Known(0, 0, 200)[199].Slot
	w.Hosts[2].Pause() // So the archivers answer before a quorum has.
	w.Hosts[3].Pause()
	w.Hosts[1].Do(func(n *node.Node) {
		if err := n.Rounds.History.Log(0).AskAwaited(last, n.Env.Now(), func(bool) {}); err != nil {
			t.Fatal(err)
		}
	})
	w.Run(time.Second)
	w.Hosts[2].Resume()
	w.Hosts[3].Resume()
	w.Run(period)
	w.tap = nil
	if result := w.read(1, last); result.State != history.Saved {
		t.Errorf("it reads %v, and has a record: %t", result.State, result.Record != nil)
	}
}

func TestArchiverWithANewDiskHoldsUpNoPruningUnderAnOldManifest(t *testing.T) {
	tooltest.Slow(t)
	w := &world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = time.Minute }}
	w.start(withArchivers())
	w.save()
	w.Run(30 * time.Minute)
	w.restart(5, sim.NewDisk())
	w.Run(time.Minute)
	later := w.save()
	w.Run(5 * time.Minute)
	w.wantHolders(later, 4, 5)
}
