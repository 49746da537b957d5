package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRoundsOpenedUnderAClockThatWasAheadAreNotReportedAsWaiting(t *testing.T) {
	tooltest.Heavy(t)
	const ahead = 10 * time.Minute
	for _, rounds := range []int{3, 150} {
		w := newWorld(t, 4)
		w.Hosts[0].ClockError = ahead
		var last uint64
		for range rounds {
			last = w.propose(0)
		}
		w.Run(2 * period)
		w.Hosts[0].ClockError = 0
		w.want(round.Saved, w.propose(0), period)
		if status := w.Hosts[0].Node.Rounds.Status()[0]; status.Overdue != 0 || status.Last.State != round.Saved {
			t.Errorf("%d rounds are said to wait, and the last is %v", status.Overdue, status.Last.State)
		}
		w.Hosts[1].Crash() // So the next slots cannot close without host 0, which has to remember them.
		w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
		first, _ := w.propose(0), w.propose(0)
		if w.Run(2 * period); w.Hosts[0].Node.Rounds.Status()[0].Overdue != 2 {
			t.Errorf("after %d rounds ahead, the two that do wait are not reported", rounds)
		}
		w.tap = nil
		w.want(round.Failed, first, 5*period)
		w.Hosts[1].Start()
		w.Run(ahead - time.Duration(rounds)*period)
		w.want(round.Failed, last, ahead)
	}
}

func TestRoundsAheadOfTheClockKeepNoHostFromClosingASlot(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 4)
	w.Hosts[0].ClockError = time.Hour
	for range 70 {
		w.propose(0)
	}
	w.Hosts[0].ClockError = 0
	w.Hosts[3].Crash()
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 0 || call.View > 0 } // It first hears of the round from a closer.
	w.want(round.Failed, w.propose(1), 5*period)
}
