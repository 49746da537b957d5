package play

import (
	"fmt"
	"io"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// wantEveryPromise plays one of the unsolved scenarios with each seed. Which of them breaks a promise changes with the build.
// With messages it ends only at one that misses some, since those runs also have late rounds.
func wantEveryPromise(t *testing.T, name string, withMessages bool, seeds ...int) {
	t.Helper()
	for _, seed := range seeds {
		s := tooltest.Must(scenario.Load("../../../../scenarios/drawn/unsolved/"+name+"/scenario.toml", []string{fmt.Sprint("seed=", seed)}))
		if !withMessages {
			s.Traffic = nil
		}
		_, result, err := Run(t.Context(), s, io.Discard, nil)
		if err != nil || len(result.Violations) > 0 {
			t.Errorf("seed %d: %v, %+v", seed, err, result.Violations)
		}
		if t.Failed() && (err != nil || !withMessages || result.Figures["messages.owed_missed"] > 0) {
			t.FailNow()
		}
	}
}

func TestOwedRoundsAreSavedWhereAStepTakesHalfASecond(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	tooltest.ExpectFailure(t, "KL1", `rounds\.owed_missed`)
	wantEveryPromise(t, "late-with-a-bare-quorum", false, 2, 8, 11, 15, 1, 3, 4, 5, 6, 7, 9, 10, 12, 13, 14, 16)
}

func TestMessagesWithRoomArriveBehindAFlooderOnThinChains(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	tooltest.ExpectFailure(t, "KL2", `messages\.owed_missed`)
	wantEveryPromise(t, "messages-expire-in-play", true, 106, 111, 107, 113, 4, 2, 2038)
	wantEveryPromise(t, "round-late-behind-messages", true, 11, 5029, 1, 2)
}
