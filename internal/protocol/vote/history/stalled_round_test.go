package history_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The machine stalls as a round opens. Its disk may have stalled sooner, so that no lease covers the slot.
func TestRoundThatOpensAsTheMachineStallsIsNotPrunedWithoutAnOutcome(t *testing.T) {
	tooltest.Slow(t)
	for _, diskLeads := range []time.Duration{0, time.Minute} {
		for _, after := range []time.Duration{0, 2 * time.Millisecond, 8 * time.Millisecond} {
			for _, stalled := range []int{1, 6} {
				t.Run(fmt.Sprint(diskLeads, after, stalled), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t, withArchivers())
					w.save()
					if diskLeads > 0 {
						w.Hosts[0].SyncTime = diskLeads + 5*period
						w.Run(diskLeads)
					}
					slot := w.open()
					w.Run(after)
					for _, h := range w.Hosts[:stalled] {
						h.Pause()
					}
					w.Run(3 * period)
					for _, h := range w.Hosts[:stalled] {
						h.SyncTime = time.Millisecond
						h.Resume()
					}
					w.Run(time.Minute)
					w.save()
					w.age()
					w.wantHolders(slot, 4, 5)
				})
			}
		}
	}
}

// Its opener has signed nothing there as a voter, so it needs no referees.
func TestRoundThatWasWithdrawnForASlowDiskClosesBesideADeadVoter(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Hosts[3].Crash()
	w.Hosts[0].SyncTime = 15 * period
	w.Run(10 * period)
	slot := w.open()
	w.Hosts[0].SyncTime = time.Millisecond
	w.Run(40 * period)
	w.wantHolders(slot, 0, 1, 2)
}
