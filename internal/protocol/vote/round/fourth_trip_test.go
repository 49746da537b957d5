package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Each of these stories has 3f+1 voters. Its control has one more, and so one trip less.
func TestCloseVotesOfAFourthTripAreWonInTime(t *testing.T) {
	tooltest.Slow(t)
	won := func(r round.Result) bool { return r.Count.Winner == yes && !r.Late }
	for name, story := range map[string]func(t *testing.T) bool{
		"late-quorum": func(t *testing.T) bool { return won(voteBehindALateQuorum(t, 10)) },
		"lost-vote":   func(t *testing.T) bool { return won(loseADecidingVoteOnLongPaths(t, 22, 0)) },
		"busy-opener": func(t *testing.T) bool { return won(loseADecidingVoteOnLongPaths(t, 22, period/4)) },
		"voter-gone":  func(t *testing.T) bool { return !slowDownWithAVoterGone(t, 10).Late },
		"floods": func(t *testing.T) bool {
			r := voteCloselyByFloods(t, 16)
			return !r.Late && r.Count.Members.Count() == 12
		},
	} {
		t.Run(name, func(t *testing.T) {
			tooltest.ExpectFailure(t, "KH4c", "it is late, or lacks ballots")
			if !story(t) {
				t.Error("it is late, or lacks ballots")
			}
		})
	}
}
