package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Host 0 has one neighbour that votes, which is silent. The other voters are all farther away.
func TestSilentNeighbourDelaysACopyByOneWait(t *testing.T) {
	body := sim.Layout("h0-h1 h1-h2 h2-h3 h3-h4 h4-h5 h5-h6 h0-relay relay-h2")
	body.Authorities[0].Voters = body.Authorities[0].Voters[:7]
	w := newWorld(t, body)
	w.save()
	w.tap = func(to core.HostID, _ core.Packet) bool { return to != 1 }
	for try := range 30 {
		w.Hosts[0].Crash()
		w.Hosts[0].Disk = sim.NewDisk()
		w.Hosts[0].Start()
		if !w.RunUntil(4*time.Second, func() bool { return !w.Hosts[0].Node.Rounds.Status()[0].CatchingUp }) {
			t.Errorf("try %d: host 0 is still catching up", try)
		}
	}
}
