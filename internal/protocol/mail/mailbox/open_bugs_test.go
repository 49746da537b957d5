//go:build open_bugs

package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestNeighboursThatAreFarBehindAtARebootPutOffNoExpiry(t *testing.T) {
	mesh, a, c := newWatchedRing()
	if err := post(a, toHere(1), 1, "open", 20*time.Second); err != nil {
		t.Fatal(err)
	}
	mesh.Run(3 * time.Second)
	c.Crash()
	restart(a, sim.NewDisk())
	mesh.Run(time.Minute)
	a.ClockError, mesh.Host("b").ClockError = -time.Hour, -time.Hour
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "gap")
}

func TestQueuedMessageThatGoesWithItsDiskLeavesAGap(t *testing.T) {
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	postBrief(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	restart(a, sim.NewDisk())
	mesh.Heal()
	mesh.Run(time.Minute)
	r.want(t, "gap")
}
