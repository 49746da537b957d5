package round_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The opener's disk outlasts its lease, so it withdraws rounds. Meanwhile standbys take slots, and it is cut off or restarts.
func TestWithdrawnRoundsBesideRivalsAndRestartsEndInOneOutcome(t *testing.T) {
	tooltest.Slow(t)
	withdrawn, first := 0, tooltest.Seed(t)
	for seed := range uint64(tooltest.Sweep(10, 60)) {
		random := rand.New(rand.NewPCG(first, seed))
		w := worldWithOpeners(t, 0, 1, 2)
		w.want(round.Saved, w.propose(0), period)
		w.Hosts[0].SyncTime = time.Duration(12+random.IntN(8)) * period
		w.Run(10 * period)
		var opened []tally.Slot
		for step := range 12 {
			for _, host := range []int{0, 1 + random.IntN(2)}[:1+random.IntN(2)] {
				if o, err := w.Hosts[host].Propose(0, question(tally.Dated(fmt.Sprint(host, "-", step), w.slot()))); err == nil {
					opened = append(opened, o.Motion.Slot)
				}
			}
			w.Run(time.Duration(random.Int64N(int64(2 * period))))
			if len(opened) > 0 && w.known(0, opened[len(opened)-1].Number).State == round.Failed {
				withdrawn++
			}
			switch random.IntN(10) {
			case 0:
				w.Hosts[0].SyncTime = time.Millisecond
			case 1:
				w.Partition(core.HostID(random.IntN(len(w.Hosts))))
			case 2:
				w.Heal()
			case 3:
				w.Hosts[0].Crash()
				w.Hosts[0].Start()
			}
		}
		w.Hosts[0].SyncTime = time.Millisecond
		w.Heal()
		w.Run(60 * period)
		for _, slot := range opened {
			own := w.known(0, slot.Number)
			for host := range w.Hosts {
				if got := w.known(host, slot.Number); got.State != own.State || got.State == round.Overdue {
					t.Errorf("seed %d: slot %d is %v on host 0, and %v on host %d", seed, slot.Number, own.State, got.State, host)
				}
			}
		}
	}
	if withdrawn == 0 {
		t.Error("no round was withdrawn")
	}
}
