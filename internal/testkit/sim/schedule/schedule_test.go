package schedule_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim/schedule"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func wantPromisesKept(t *testing.T, report schedule.Report) {
	if v := report.Violation; v != nil {
		t.Errorf("%v\nreplay it: go run ./cmd/qmesh-lab simulate --from %d --count 1 --trace", v, v.Seed)
	}
}

func TestAFewSchedulesKeepEveryPromise(t *testing.T) {
	schedule.RunMany(t.Context(), 301, 10, schedule.Options{}, func(report schedule.Report) { wantPromisesKept(t, report) })
}

func TestNoScheduleBreaksAPromise(t *testing.T) {
	tooltest.Slow(t)
	const all = 300
	// A batch in which these never happen proves little, so a sample that lacks one goes on.
	lacking := []string{
		"tallies saved", "tallies saved by closers", "tallies saved by colluders", "tallies saved after a handover", "tallies read back",
		"commitments checked", "slots failed", "slots ceded", "recoveries", "rounds owed", "proofs held", "twin alarms", "lost disks", "overloads", "messages delivered", "framings tried",
		"tallies pruned", "slots listed as archived", "disks replaced in turn", "motion ids repeated",
		"tallies moved to new archivers", "archivers stolen", "last rounds of a term", "returns of former voters", "disks replaced after a move", "motion ids repeated after a move",
		"motions rigged", "amounts won", "amounts with only a lower bound", "tallies inconclusive", "tallies undecided",
		"plain rotations", "rotations refused", "old keys stolen", "forked manifests", "refused manifests taken in the calm",
		"messages sent again", "gaps delivered", "mail packets held", "restores under a new key", "possible repeats marked", "messages refused by a full table",
		"agents moved", "sessions left to age", "updates turned down", "mailboxes restored", "rows of mailboxes damaged", "losses told by a mark",
		"retirements of hosts", "forced handovers", "manifests installed by hand", "steps refused in a tenure",
		"orderly switches", "switches in a storm", "flawed builds given up",
	}
	sample := uint64(tooltest.Sweep(100, all))
	for from := uint64(1); from <= all && len(lacking) > 0; from += sample {
		schedule.RunMany(t.Context(), from, sample, schedule.Options{}, func(report schedule.Report) {
			wantPromisesKept(t, report)
			lacking = slices.DeleteFunc(lacking, func(what string) bool { return report.Counts[what] > 0 })
		})
	}
	if len(lacking) > 0 {
		t.Errorf("the batch has none of %q", lacking)
	}
}

func TestAnExcuseThatIsUsedTooOftenIsNamed(t *testing.T) {
	counts := map[string]int{"excused: no opener is healthy": 500}
	if few, many := schedule.OverusedExcuses(counts, 1000), schedule.OverusedExcuses(counts, 10_000); len(few) != 1 || len(many) != 0 {
		t.Errorf("500 uses give %q in 1,000 schedules, and %q in 10,000", few, many)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	tooltest.Heavy(t)
	for n := range tooltest.Sweep(10, 40) {
		seed := uint64(1001 + n)
		first, again := schedule.Run(seed, schedule.Options{}), schedule.Run(seed, schedule.Options{})
		if first.Fingerprint != again.Fingerprint || first.Fingerprint == (schedule.Report{}).Fingerprint {
			t.Errorf("seed %d gave the runs %v and %v", seed, first.Fingerprint, again.Fingerprint)
		}
	}
}

func TestBatchFailsIfMostMovesAreRefused(t *testing.T) {
	for refused, want := range map[int]int{100: 0, 1000: 1} {
		if got := schedule.OverusedExcuses(map[string]int{"moves refused": refused, "agents moved": 900}, 1000); len(got) != want {
			t.Errorf("with %d refused, it complains of %q", refused, got)
		}
	}
}
