package history_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Four of sixteen voters share a machine at the far end of a chain, and lose their disks together.
func TestVotersThatLostTheirDisksTogetherCatchUpFromTheOthers(t *testing.T) {
	tooltest.Heavy(t)
	cutOff := func(w *world) {
		w.Partition(12, 13, 14, 15)
		w.Run(15 * time.Second)
		w.Heal()
	}
	for name, fault := range map[string]struct {
		oldDisks bool
		then     func(*world)
	}{
		"empty disks":             {false, func(*world) {}},
		"empty disks and cut off": {false, cutOff},
		"old disks and cut off":   {true, cutOff},
		"empty disks in a blackout": {false, func(w *world) {
			for host := range 12 {
				w.restart(host, nil)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			edges := []string{}
			for i := range 15 {
				edges = append(edges, fmt.Sprintf("h%02d-h%02d", i, i+1))
			}
			body := sim.Layout(strings.Join(edges, " ") + " h12-h14 h12-h15 h13-h15")
			body.Issued = sim.Epoch
			w := newWorld(t, body)
			w.save()
			backups := map[int]*sim.Disk{}
			for host := 12; host < 16; host++ {
				backups[host] = sim.NewDisk()
				if fault.oldDisks {
					backups[host] = w.Hosts[host].Disk.Copy()
				}
			}
			for range 5 {
				w.save()
			}
			for range 5 {
				w.Run(period)
				for host := 12; host < 16; host++ {
					w.restart(host, backups[host].Copy())
				}
				fault.then(w)
				for host := 12; host < 16; host++ {
					caughtUp := w.RunUntil(time.Minute, func() bool { return !w.Hosts[host].Node.Rounds.History.Log(0).CatchingUp() })
					if count := w.count(host); !caughtUp || count != 6 {
						t.Fatalf("host %d holds %d of 6 tallies, and says that it has caught up: %t", host, count, caughtUp)
					}
				}
			}
		})
	}
}
