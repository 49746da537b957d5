package history_test

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

var days = flag.Int("days", 0, "run TestVotersHoldADayOfRoundsHoweverLongTheyRun for so many days")

// withArchivers returns four voters, and two archivers that have no vote.
func withArchivers(period time.Duration) manifest.Body {
	body := layout(6, 4)
	body.Archivers, body.Authorities[0].Period, body.Authorities[0].Deadline = []manifest.HostID{4, 5}, period, 2*time.Second
	return body
}

// age makes a world's rounds older than history.Keep, with a manifest whose date vouches for the time.
func (w *world) age() {
	w.Run(2 * time.Minute)
	const age = history.Keep + 2*time.Hour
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
	w := newWorld(t, withArchivers(period))
	old := w.save()
	w.age()
	recent := w.save()
	w.Run(2 * time.Minute)
	w.wantHolders(old, 4, 5)
	w.wantHolders(recent, 0, 1, 2, 3, 4, 5)
	w.want(history.Saved, old)
	if left := w.Hosts[0].Node.Rounds.Usage().DaysLeft(1 << 20); !math.IsInf(left, 1) {
		t.Errorf("a voter has %v days left", left)
	}
	if left := w.Hosts[4].Node.Rounds.Usage().DaysLeft(1 << 20); math.IsInf(left, 1) {
		t.Error("an archiver's disk lasts for ever")
	}

	w.restart(4, sim.NewDisk())
	w.replaceDisk(0, sim.NewDisk())
	w.Run(2 * time.Minute)
	w.wantHolders(old, 4, 5)
}

func TestOneArchiverAndOneVoterCannotMakeTheMeshDelete(t *testing.T) {
	w := newWorld(t, withArchivers(period))
	old := w.save()
	w.Hosts[5].Crash()
	w.age()
	for _, host := range []int{3, 4} {
		w.Hosts[host].Do(func(n *node.Node) { n.Rounds.Log(0).GiveReceipt(w.slot() - 5) })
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
	w := newWorld(t, withArchivers(period))
	w.save()
	for _, host := range []int{4, 5} {
		w.Hosts[host].Do(func(n *node.Node) { n.Rounds.Log(0).GiveReceipt(w.slot() + 1000) })
		w.Run(period)
	}
	w.save()
}

func TestArchiversGoOnAfterAWholeElectorateIsRevoked(t *testing.T) {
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

func TestVotersHoldADayOfRoundsHoweverLongTheyRun(t *testing.T) {
	if *days == 0 {
		t.Skip("takes minutes: .ci/check-month runs it")
	}
	const every, perDay = time.Minute, 24 * 60
	w := newWorld(t, withArchivers(every))
	most := 0
	for day := 1; day <= *days; day++ {
		for range perDay {
			w.save()
		}
		w.replaceDisk(1+day%3, sim.NewDisk())
		rows, bytes := w.stored(0, "outcomes", "motion-ids", "pruned-ids", "round-marks", "pending")
		archived, _ := w.stored(4, "outcomes")
		t.Logf("day %d: a voter holds %d rows, of %d kB; an archiver holds %d outcomes", day, rows, bytes/1000, archived)
		if most = max(most, rows); archived < day*perDay-5 {
			t.Fatalf("the archiver lacks %d outcomes", day*perDay-archived)
		}
	}
	if limit := 2 * (perDay + 2*60); most > limit {
		t.Errorf("a voter held %d rows, want at most %d", most, limit)
	}
}
