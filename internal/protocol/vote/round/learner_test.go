package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// timeToLearn returns how long a voter took to tell a round's outcome, once the record had reached it. Another round opens so much later, unless that is negative.
func timeToLearn(t *testing.T, anotherAfter, linkDelay time.Duration) time.Duration {
	body := sim.Layout("a-b b-c c-d d-e e-f f-g")
	other := body.Authorities[0]
	other.Name = "other"
	body.Authorities = append(body.Authorities, other)
	w, voter := worldOf(t, sim.Options{Body: body, Seed: 1}), 3
	w.delayLinks(linkDelay)
	heard := false
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		heard = heard || (int(host) == voter && call.Kind == quorum.CallOutcome)
		return call.Slot.Authority == 0 || call.Kind == quorum.CallMotion // The other round never ends.
	}
	slot := w.propose(0)
	if anotherAfter >= 0 {
		w.Run(anotherAfter)
		w.Hosts[0].Do(func(n *node.Node) {
			if _, err := n.Rounds.Propose(1, question("other")); err != nil {
				t.Fatal(err)
			}
		})
	}
	if !w.RunUntil(period, func() bool { return heard }) {
		t.Fatal("the record never came")
	}
	came := w.Now()
	w.RunUntil(period, func() bool { return w.known(voter, slot).Record != nil })
	return w.Now() - came
}

func TestARecordWaitsOnlyForRoundsThatOpenedWithItAndNotForLong(t *testing.T) {
	tooltest.Slow(t)
	const prompt = 5 * time.Millisecond
	if waited := timeToLearn(t, -1, time.Millisecond); waited > prompt {
		t.Errorf("with no other round the record waited %v", waited)
	}
	for linkDelay, want := range map[time.Duration]time.Duration{time.Millisecond: period / 20, period / 60: period / 8} {
		if waited := timeToLearn(t, 0, linkDelay); waited < want || waited > want+prompt {
			t.Errorf("beside a round that never ends, on links of %v, the record waited %v", linkDelay, waited)
		}
	}
}

// The round takes about 1 s, and the other opens 0.15 s after it.
func TestRecordOfASlowRoundWaitsForRoundsThatOpenedFurtherFromIt(t *testing.T) {
	if waited := timeToLearn(t, 150*time.Millisecond, period/60); waited < period/8 || waited > period/7 {
		t.Errorf("the record waited %v", waited)
	}
}
