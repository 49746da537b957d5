package mailbox_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var seeds = flag.Int("seeds", 24, "how many random schedules to run")

// Odd seeds give messages time to outlast every fault, so all must be consumed. Even seeds add
// short expiries and wrong clocks, so receipts and gaps must tell the truth.
func TestRandomFaultsLoseAndRepeatNothing(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w, random, harsh := newWorld(t, diamond+" d-e", seed), rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
			backups := make([]*sim.Disk, len(w.Hosts))
			for range 60 {
				for range random.IntN(4) {
					expiry, size := long, 1<<random.IntN(15)
					if harsh && random.IntN(2) == 0 {
						expiry = time.Duration(50+random.IntN(3000)) * time.Millisecond
					}
					w.agents[random.IntN(3)].sendMany(w.agents[2+random.IntN(3)], 1+random.IntN(5), size, expiry)
				}
				w.Run(time.Duration(random.IntN(60)) * time.Millisecond)
				w.randomFault(random, backups, harsh)
				w.Run(time.Duration(random.IntN(400)) * time.Millisecond)
			}
			w.repair()
			w.Run(40 * time.Second)
			w.checkReceipts()
			for _, m := range w.all() {
				if !m.final() || !harsh && m.state != mailbox.Consumed && m.state != mailbox.Refused {
					t.Fatalf("message %d to agent %d ended in state %d, delivered at %v", m.sequence, m.to, m.state, m.delivered)
				}
			}
		})
	}
}

func (w *world) randomFault(random *rand.Rand, backups []*sim.Disk, harsh bool) {
	a := w.agents[random.IntN(len(w.agents))]
	switch h := a.host; random.IntN(16) {
	case 0:
		restart(h, nil)
	case 1:
		restart(h, sim.NewDisk())
	case 2, 3:
		backups[h.ID] = h.Disk.Copy()
	case 4, 5:
		if backups[h.ID] != nil {
			restart(h, backups[h.ID].Copy())
		}
	case 6:
		h.Crash()
	case 7:
		w.Partition(h.ID)
	case 8:
		share := random.Float64()
		w.drops = func(core.HostID, core.Packet) bool { return random.Float64() < share }
	case 9:
		a.absent = true
		a.reconnect()
	case 10:
		a.stuck, a.dawdles = true, random.IntN(2) == 0
	case 11:
		h.Disk.Full = true
	case 12:
		if harsh {
			h.ClockError = time.Duration(random.IntN(3)-1) * 4 * time.Hour
		}
	default:
		w.repair()
	}
}

func (w *world) repair() {
	w.Heal()
	w.drops = nil
	for _, a := range w.agents {
		a.host.Disk.Full, a.stuck = false, false
		a.host.Start()
		if a.absent {
			a.absent = false
			a.reconnect()
		}
	}
}
