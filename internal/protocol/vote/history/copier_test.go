package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Host 0 has one neighbour that votes, which is silent. The other voters are all farther away.
func TestSilentNeighbourDelaysACopyByOneWait(t *testing.T) {
	tooltest.Slow(t)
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

func TestDeadVoterDelaysEachLaterCopyByOneWait(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.replaceDisk(0, nil)
	w.Hosts[3].Crash()
	w.Hosts[0].Do(func(n *node.Node) { n.Rounds.History.Log(0).Fetch(slot) })
	w.Run(time.Minute)
	log := w.Hosts[0].Node.Rounds.History.Log(0)
	w.Hosts[0].Do(func(*node.Node) { log.Fetch(slot) })
	if !log.CatchingUp() || !w.RunUntil(3*time.Second, func() bool { return !log.CatchingUp() }) {
		t.Error("host 0 has not begun and ended its copy")
	}
}

// One loss moves host 0's path to the other voter onto a dead relay, in the middle of its start.
func TestStartingHostLeavesADeadPathToAVoterThatHasAnswered(t *testing.T) {
	for name, begun := range map[string]func(*history.Log) bool{
		"outcomes": (*history.Log).Informed,
		"ids":      (*history.Log).CopyingIDs,
	} {
		t.Run(name, func(t *testing.T) {
			body := sim.Layout("h0-h1 h0-near near-far far-h1")
			body.Issued = sim.Epoch
			main := &body.Authorities[0]
			main.Voters, main.Openers, main.Proposers = main.Voters[:2], main.Openers[:2], main.Proposers[:2]
			w := newWorld(t, body)
			pruned := w.save()
			w.Run(5 * period)
			w.prune(pruned+1, 0, 1)
			w.save()
			w.restart(0, sim.NewDisk())
			w.Run(0)
			log := w.Hosts[0].Node.Rounds.History.Log(0)
			if !w.RunUntil(time.Second, func() bool { return begun(log) }) {
				t.Fatal("host 0 has not begun")
			}
			w.Host("far").Crash()
			w.Hosts[0].Do(func(n *node.Node) { n.Env.Routes.Lost(core.Path{0, 1}) })
			if !w.RunUntil(6*time.Second, func() bool { return !log.CatchingUp() }) {
				t.Error("host 0 is still catching up")
			}
		})
	}
}
