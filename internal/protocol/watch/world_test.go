package watch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const period = 2 * time.Second

// These are kinds of the watch's packets.
const kindSightings, kindProbe, kindCopy = 6, 7, 9

// world is a simulated mesh whose hosts watch it.
type world struct {
	*sim.Mesh
	t       *testing.T
	watches map[core.HostID]*watch.Watch
	// thinks is how long a host's agents take to vote yes. Those that take an hour are dead.
	thinks map[core.HostID]time.Duration
	// floods counts the watchers' floods that have reached the first host, and the copies that it was sent.
	floods, floodBytes, proposed int
}

// ring returns the links of so many hosts, each joined to the next and to the one so many further on.
func ring(hosts, chord int) string {
	var edges []string
	for i := range hosts {
		edges = append(edges, fmt.Sprintf("h%d-h%d", i, (i+1)%hosts))
	}
	for i := 0; chord > 1 && i < hosts; i++ {
		edges = append(edges, fmt.Sprintf("h%d-h%d", i, (i+chord)%hosts))
	}
	return strings.Join(edges, " ")
}

func newWorld(t *testing.T, body manifest.Body) *world {
	w := &world{t: t, watches: map[core.HostID]*watch.Watch{}, thinks: map[core.HostID]time.Duration{}}
	w.Mesh = sim.New(sim.Options{Body: body, Seed: 1, Build: w.build})
	w.Run(5 * period)
	return w
}

func (w *world) build(env *core.Env) *node.Node {
	n := node.New(env)
	env.Started.Watch(func() {
		n.Watch.Start()
		w.watches[env.Self] = n.Watch
		var listen func()
		listen = func() {
			env.After(5*time.Second, listen)
			for id, agent := range env.Manifest().Agents {
				if agent.Host == env.Self && w.thinks[env.Self] < time.Hour {
					n.Watch.Listens(manifest.AgentID(id))
				}
			}
		}
		env.After(15*time.Second, listen) // A test can have them dead from the start.
		receive := env.Ports[core.PortWatch]
		env.Ports[core.PortWatch] = func(p core.Packet) {
			if (p.Flooded || p.Payload[0] == kindCopy) && env.Self == 0 {
				w.floods++
				w.floodBytes += len(p.Payload)
			}
			receive(p)
		}
	})
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			env.After(time.Millisecond+w.thinks[env.Self], func() { n.Rounds.Vote(agent, open.Motion.Slot.Authority, open.Motion.Slot.Number, 0) })
		}
	})
	return n
}

// rounds has the first host open so many rounds in a row, waits for their deadlines, and returns the last motion.
func (w *world) rounds(count int) (last *tally.Motion) {
	w.t.Helper()
	for range count {
		w.Run(period - w.Now()%period + 5*time.Millisecond)
		w.proposed++
		opened, err := w.Hosts[0].Propose(0, tally.Question{ID: fmt.Sprint(w.proposed), Options: []string{"yes", "no"}})
		if err != nil {
			w.t.Fatal(err)
		}
		last = opened.Motion
	}
	w.Run(3 * period)
	return last
}

// wantReach checks what a host says of all others.
func (w *world) wantReach(viewer core.HostID, down, cutOff []int) {
	w.t.Helper()
	got := map[watch.Reach][]int{}
	w.watches[viewer].Refresh()
	for _, h := range w.Hosts {
		reach := w.watches[viewer].Reach(h.ID)
		got[reach] = append(got[reach], int(h.ID))
	}
	if !slices.Equal(got[watch.Down], down) || !slices.Equal(got[watch.CutOff], cutOff) {
		w.t.Errorf("host %d finds %v down and %v cut off, want %v and %v", viewer, got[watch.Down], got[watch.CutOff], down, cutOff)
	}
}

// wantFaults checks the faults that a host knows of.
func (w *world) wantFaults(viewer core.HostID, want map[core.HostID]watch.Faults) {
	w.t.Helper()
	for _, h := range w.Hosts {
		if got := w.watches[viewer].Report(h.ID).Faults; got != want[h.ID] {
			w.t.Errorf("host %d finds faults %05b on host %d, want %05b", viewer, got, h.ID, want[h.ID])
		}
	}
}
