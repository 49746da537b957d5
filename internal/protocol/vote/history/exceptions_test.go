package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// leaveOpen returns a slot that only host 3, which is dead, could help to close: host 2 restarts in its round.
func (w *world) leaveOpen() uint64 {
	w.t.Helper()
	w.Hosts[3].Crash()
	w.Hosts[2].Crash()
	slot := w.open()
	w.Run(period / 4)
	w.Hosts[2].Start()
	w.Run(10 * period)
	w.want(history.Overdue, slot, 1, 2)
	w.dated = true
	return slot
}

func TestOpenSlotHoldsUpNoPruningAndStillCloses(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(4, 4))
	before := w.save()
	open := w.leaveOpen()
	after := w.save()
	w.Run(5 * period)
	w.prune(after+1, 0, 1, 2)
	w.wantHolders(before)
	w.wantHolders(after)
	w.restart(1, nil)
	w.Run(time.Minute)
	w.want(history.Overdue, open, 1, 2)
	if log := w.Hosts[1].Node.Rounds.History.Log(0); log.SkipArchived(before) != open || log.SkipArchived(open+1) != after+1 {
		t.Errorf("a follower would look next at slots %d and %d, not %d and %d", log.SkipArchived(before), log.SkipArchived(open+1), open, after+1)
	}

	w.Hosts[3].Start()
	w.Run(time.Minute)
	w.want(history.Failed, open)
	w.wantHolders(open, 0, 1, 2, 3)
	last := w.save()
	w.Run(5 * period)
	w.prune(last+1, 0, 1, 2, 3)
	w.wantHolders(open)
	w.want(history.Archived, open)
}

func TestHostThatAsksAgainForAnOpenSlotDoesNotSayThatItIsCopying(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	open, rounds := w.leaveOpen(), w.Hosts[1].Node.Rounds
	rounds.History.Log(0).Fetch(open)
	if rounds.Status()[0].CatchingUp {
		t.Error("it does")
	}
	if rounds.History.Log(0).Fetch(open + 1); !rounds.Status()[0].CatchingUp {
		t.Error("nor does it for a slot of which it knows nothing")
	}
}

func TestArchiversGoPastAnOpenSlotAndFetchItsOutcomeLater(t *testing.T) {
	tooltest.Heavy(t)
	w := newWorld(t, withArchivers())
	w.save()
	w.Run(2 * time.Minute) // The archivers learn where history begins.
	open := w.leaveOpen()
	after := w.save()
	w.age()
	w.Run(10 * time.Minute)
	w.wantHolders(after, 4, 5)
	w.want(history.Overdue, open, 1, 2)

	w.Hosts[3].ClockError = w.Hosts[0].ClockError
	w.Hosts[3].Start()
	w.Run(10 * time.Minute)
	w.wantHolders(open, 0, 1, 2, 3, 4, 5)
}

// The restarted voter has no referees, so no quorum can say that nothing older was saved.
func TestArchiversThatCannotLearnWhereHistoryBeginsStillCopyIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	w.save()
	w.leaveOpen()
	w.Run(2 * time.Minute)
	after := w.save()
	w.Run(3 * time.Minute)
	w.wantHolders(after, 0, 1, 2, 4, 5)
}

func TestNewDiskLearnsOfAnOpenSlotBelowTheMark(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(4, 4))
	w.save()
	open := w.leaveOpen()
	after := w.save()
	w.Run(5 * period)
	w.prune(after+1, 0, 1, 2)
	w.restart(1, sim.NewDisk())
	w.Run(time.Minute)
	if got := w.held(1, open).State; got != history.Overdue || w.Hosts[1].Node.Rounds.History.Log(0).Archived(open) {
		t.Errorf("the new disk holds the slot as %v", got)
	}
}

// cutOffOnceSaved has host 2 open a round while host 3 is dead, and cuts it off as it calls that saved.
func cutOffOnceSaved(t *testing.T, voters int, archivers []manifest.HostID) (*world, uint64) {
	body := layout(8, voters)
	body.Archivers, body.Authorities[0].Openers, body.Authorities[0].Proposers = archivers, []manifest.HostID{0, 2}, nil
	w := newWorld(t, body)
	w.save()
	w.Hosts[3].Crash()
	w.Run(5 * period)
	w.Hosts[2].Node.Rounds.Results.Watch(func(history.Result) { w.Partition(2) })
	opened, err := w.try(2, question("shed"))
	if err != nil {
		t.Fatal(err)
	}
	slot := opened.Motion.Slot.Number
	w.Run(5 * period)
	return w, slot
}

func TestOpenerAmongFourVotersIsNeverAloneWithASavedTally(t *testing.T) {
	w, slot := cutOffOnceSaved(t, 4, nil)
	w.wantHolders(slot, 0, 1, 2)
}

// Host 2 alone learns that its round was saved, and is lost with host 3. Hosts 0, 1 and 4 hold the lock, and are no quorum.
func TestPruningKeepsTheLockOfATallyThatOnlyRevokedHostsLearned(t *testing.T) {
	tooltest.Heavy(t)
	for name, archivers := range map[string][]manifest.HostID{"by the operator": nil, "by archivers": {6, 7}} {
		t.Run(name, func(t *testing.T) {
			w, slot := cutOffOnceSaved(t, 5, archivers)
			w.wantHolders(slot, 2)
			w.Hosts[2].Crash()
			w.Heal()
			w.amend(func(b *manifest.Body) {
				main := &b.Authorities[0]
				main.Voters, main.Openers, main.ForcedFrom = []manifest.AgentID{0, 1, 4, 5}, []manifest.HostID{0}, w.slot()+2
				b.Drop(2, 3)
			})
			later := w.save()
			if w.Run(5 * period); archivers == nil {
				w.prune(later+1, 4, 5, 0, 1)
			} else {
				w.age()
				w.Run(20 * time.Minute)
			}
			if w.held(1, later).Record != nil {
				t.Fatal("nothing was pruned")
			}
			w.want(history.Overdue, slot, 0, 1, 4, 5)
		})
	}
}
