package round_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var accidents = flag.Int("accidents", tooltest.Sweep(8, 40), "how many random schedules of honest accidents to run")

// Safety is checked throughout by the world. Once the accidents stop, every round that anyone heard of must close.
func TestEveryRoundGetsOneOutcomeThroughRandomAccidents(t *testing.T) {
	tooltest.Heavy(t)
	for seed := range uint64(*accidents) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			hosts := 4 + int(seed%4)
			w := worldOf(t, sim.Options{Body: sim.Layout(complete(hosts)), Seed: seed})
			w.choose = func(manifest.AgentID) int { return []int{yes, yes, no, silent}[w.Rand.IntN(4)] }
			backup := w.Hosts[1].Disk.Copy()
			for step := range 60 {
				w.Run(time.Duration(w.Rand.ExpFloat64() * float64(period/4)))
				if step == 30 && seed%3 == 0 {
					w.amend(0, func(a *manifest.Authority) { a.WinPermille++ })
				}
				_, _ = w.try(w.Rand.IntN(3), question(fmt.Sprint("motion ", step))) // Most find the slot taken.
				w.Run(time.Duration(w.Rand.Int64N(int64(30 * time.Millisecond))))
				w.accident(backup)
			}
			w.repair()
			w.Run(15 * time.Second)
			for host := range w.Hosts {
				for _, result := range w.Hosts[host].Node.Rounds.Known(0, 0, 100) {
					if result.Record == nil && result.Slot < w.slot()-1 {
						t.Errorf("host %d has no certificate for slot %d: %v (%s)", host, result.Slot, result.State, result.Reason)
					}
				}
			}
			slot := w.propose(0)
			w.want(round.Saved, slot, period)
		})
	}
}

// accident does one random thing. Only host 1 ever loses its disk, and its clock stays right.
func (w *world) accident(backup *sim.Disk) {
	id := w.Rand.IntN(len(w.Hosts))
	h := w.Hosts[id]
	switch w.Rand.IntN(14) {
	case 0:
		h.Crash()
	case 1:
		w.restart(id, nil)
	case 2:
		w.restart(1, backup.Copy())
	case 3:
		h.Pause()
	case 4:
		w.Partition(core.HostID(id), core.HostID(w.Rand.IntN(len(w.Hosts))))
	case 5:
		if id != 1 {
			h.ClockError = time.Duration(w.Rand.Int64N(int64(4*period))) - 2*period
		}
	case 6:
		h.Disk.Full = true
	case 7:
		w.tap = func(core.HostID, *quorum.Call) bool { return w.Rand.IntN(3) > 0 }
	case 8:
		w.swallow(quorum.CallEndorse + quorum.CallKind(w.Rand.IntN(3)))
	case 9:
		for host := range w.Hosts {
			w.restart(host, nil)
		}
	default:
		w.repair()
	}
}

func (w *world) repair() {
	w.tap = nil
	w.Heal()
	for _, h := range w.Hosts {
		h.ClockError, h.Disk.Full = 0, false
		h.Resume()
		h.Start()
	}
}
