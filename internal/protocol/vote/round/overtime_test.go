package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Only floods bring replies. At the deadline the last step's are on their way, or else its call is.
func TestRoundThatIsJustTooSlowIsFinishedByItsOpener(t *testing.T) {
	for _, delay := range []time.Duration{340 * time.Millisecond, 410 * time.Millisecond} {
		w := newWorld(t, 5)
		for voter := range core.HostID(5) {
			w.loseRoutedReplies(voter)
		}
		w.want(round.Saved, w.propose(0), period, 0)
		w.delayLinks(delay)
		if result := w.want(round.Saved, w.propose(0), 4*period); result.Record.View > 0 || !result.Late {
			t.Errorf("with links of %v it was saved in view %d, late: %v", delay, result.Record.View, result.Late)
		}
	}
}

// The call to commit comes 20 ms before the deadline, and each disk needs 60.
func TestCommitmentWhoseSyncSpansTheDeadlineStillFinishesTheRound(t *testing.T) {
	w := newWorld(t, 5)
	w.want(round.Saved, w.propose(0), period, 0)
	for _, h := range w.Hosts {
		h.SyncDelay = 60 * time.Millisecond
	}
	w.delayLinks(380 * time.Millisecond)
	if result := w.want(round.Saved, w.propose(0), 4*period, 0); result.Record.View > 0 {
		t.Errorf("it was saved by closers, in view %d", result.Record.View)
	}
}
