package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNewVotersKnowWhatWasPrunedAfterTheMoveWasDrafted(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(2))
	drafted := sim.Epoch.Add(w.Now())
	w.Run(5 * period)
	slot := w.save()
	w.Run(5 * period)
	for _, h := range w.Hosts[4:] {
		h.Crash()
	}
	w.prune(slot+1, 0, 1, 2, 3)
	w.amend(func(b *manifest.Body) {
		moveTo(1, true)(b)
		b.Issued = drafted
	})
	for _, h := range w.Hosts[4:] {
		h.Chain = w.Hosts[0].Chain
		h.Start()
	}
	w.Run(10 * period)
	w.want(history.Archived, slot)
	w.wantSavedOnce(4, "motion 1", slot)
	opened, err := w.try(4, question("next"))
	if err != nil {
		t.Fatal(err)
	}
	if opened.Motion.Previous < slot {
		t.Errorf("the first round of the new term names slot %d as the one before, not %d", opened.Motion.Previous, slot)
	}
}

func TestPrunedTallyIsReadThoughTheNewestVotersHaveNoQuorum(t *testing.T) {
	tooltest.Slow(t)
	body := firstSiteAlone(3)
	body.Archivers = []manifest.HostID{8, 9}
	w := newWorld(t, body)
	old := w.save()
	w.age()
	w.wantHolders(old, 8, 9)
	w.Hosts[2].Crash()
	w.Hosts[3].Crash()
	w.want(history.Saved, old, 1)

	w.Hosts[2].Start()
	for _, h := range w.Hosts[4:8] {
		h.Crash()
	}
	w.amend(func(b *manifest.Body) {
		moveTo(1, true)(b)
		b.Issued = w.Hosts[0].Chain.Latest().Issued.Add(time.Minute)
	})
	w.want(history.Saved, old, 1)
	began := w.Now()
	if w.want(history.Archived, old-1, 1); w.Now()-began > period {
		t.Errorf("a pruned slot without a round is read in %v", w.Now()-began)
	}
}

func TestFormerArchiversThatBecomeVotersKnowTheIDsThatTheyHavePruned(t *testing.T) {
	tooltest.Slow(t)
	body := firstSiteAlone(3)
	body.Archivers = []manifest.HostID{4, 5, 6, 7}
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = 2 * period }}).start(body)
	slot := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Deadline += period })
	w.Run(2 * time.Minute)
	w.amend(func(b *manifest.Body) { b.Archivers = []manifest.HostID{8, 9} })
	w.Run(5 * time.Minute)
	w.wantHolders(slot, 8, 9)
	w.amend(moveTo(1, true))
	w.wantSavedOnce(4, "motion 1", slot)
}

func TestPrunedTallyIsReadFromAFormerArchiverUntilTheNewOnesHaveIt(t *testing.T) {
	tooltest.Slow(t)
	body := layout(8, 4)
	body.Archivers = []manifest.HostID{4, 5}
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = 2 * period }}).start(body)
	slot := w.save()
	w.Run(3 * time.Minute)
	w.wantHolders(slot, 4, 5)
	w.Hosts[6].Crash()
	w.Hosts[7].Crash()
	w.amend(func(b *manifest.Body) { b.Archivers = []manifest.HostID{6, 7} })
	w.want(history.Saved, slot)
}

func TestVoterThatWasCutOffThroughARoundAndItsPruningLearnsItsID(t *testing.T) {
	tooltest.Slow(t)
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = time.Minute }}).start(withArchivers())
	w.save()
	w.Run(5 * period)
	w.Partition(3)
	slot := w.save()
	w.Run(5 * time.Minute)
	w.wantHolders(slot, 4, 5)
	w.Heal()
	w.Run(time.Minute)
	w.save()
	w.Run(5 * time.Minute)
	if first, known := w.Hosts[3].Node.Rounds.History.Log(0).RoundOf("motion 2"); !known || first.Slot != slot {
		t.Error("host 3 does not know the id")
	}
}

func (w *world) extent(host int) (extent history.Extent) {
	w.t.Helper()
	done := false
	w.Hosts[host].Do(func(n *node.Node) {
		if err := n.Rounds.History.Extent(0, func(e history.Extent) { extent, done = e, true }); err != nil {
			w.t.Fatal(err)
		}
	})
	w.RunUntil(time.Minute, func() bool { return done })
	return extent
}

func TestVotersWhoseTermHasNotBegunDoNotSayWhereHistoryBegins(t *testing.T) {
	tooltest.Slow(t)
	body := firstSiteAlone(3)
	body.Archivers, body.ArchiveKeep = []manifest.HostID{0, 1}, time.Minute
	w := newWorld(t, body)
	old := w.save()
	w.Run(5 * period)
	w.Run(2 * time.Minute)
	w.wantHolders(old, 0, 1)
	for _, h := range w.Hosts[8:] {
		h.Crash()
	}
	w.amend(moveTo(2, false))
	w.amend(moveTo(1, false))
	w.dated = true
	slot := w.save()
	w.Run(5 * period)
	for _, host := range []int{1, 4} {
		if oldest := w.extent(host).Oldest; oldest == 0 || oldest > slot {
			t.Errorf("host %d says that history begins at %d, and slot %d has a tally", host, oldest, slot)
		}
	}
}
