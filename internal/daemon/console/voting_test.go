package console_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestVotingIsNotDoubtedBecauseAVoterLiesBehindAConfinedHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	others := []string{"b", "c", "d", "e", "f", "leaf"}
	mesh, page := watched(t, sim.Layout("a-b b-c c-d d-e e-f f-a f-leaf"), others...)
	mesh.AwaitReady(others...)
	for _, name := range []string{"a", "b", "c", "d", "e", "leaf"} {
		hosttest.KeepVoting(t, mesh.Agent(name))
	}
	page.Await("#authorities", "2 of 7")
	mesh.Convict("f", "a")
	page.Await("#attention", "1 quarantined and confined")
	if said := page.MustElement("#voting").MustText(); said != "" {
		t.Errorf("it says %q", said)
	}
}

func TestAHostBehindADropperSaysThatItHearsNothing(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("leaf-e e-a a-b b-c c-d d-a")
	main := &body.Authorities[0]
	main.Openers, main.Proposers, main.Period = []manifest.HostID{2}, []manifest.AgentID{2}, time.Second
	mesh, page := watched(t, body, "a", "b", "c", "d")
	options, ended, drop := mesh.Options("e"), make(chan error), make(chan struct{})
	options.Build = func(env *core.Env, post func(func())) *node.Node { // A stall makes the host build another.
		f := intruder.Enter(env, func(intruder.Act) {})
		go func() {
			select {
			case <-t.Context().Done():
			case <-drop:
				post(func() {
					tooltest.Must(0, f.Start(intruder.Attack{Do: "drop-relay", Share: 1}))
					env.Ports[core.PortHistory] = func(core.Packet) {} // Or the leaf may happen to copy its tallies, and so hear something.
				})
			}
		}()
		return f.Node
	}
	go func() { ended <- host.Run(t.Context(), options) }()
	t.Cleanup(func() { tooltest.Must(0, <-ended) })
	for _, name := range []string{"a", "b", "c", "d", "leaf"} {
		mesh.AwaitReady(name)
		hosttest.KeepVoting(t, mesh.Agent(name))
	}
	var proposing sync.WaitGroup
	var proposed atomic.Int32
	proposer := mesh.Agent("a")
	t.Cleanup(proposing.Wait)
	proposing.Go(func() {
		for i := 0; t.Context().Err() == nil; i++ { // Each waits for the next slot.
			if _, err := proposer.Propose(t.Context(), &client.Proposal{Authority: "main", Id: fmt.Sprint(i), Options: []string{"shed", "hold"}}); err == nil {
				proposed.Add(1)
			}
		}
	})
	hosttest.Eventually(t, "rounds to become a habit", func() bool { return proposed.Load() > 20 })
	close(drop)
	time.Sleep(20 * time.Second)
	page.Await("#ready", "hears nothing")
	page.Await("#voting", "may have stopped")
}

func TestHostsWhoseAgentsDoNotRunAreMarked(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	_, page := watched(t, sim.Layout("a-b b-c c-d d-a"), "b", "c", "d")
	time.Sleep(30 * time.Second)
	page.Await("#attention", "only 0 of its 4 agents are left")
	if said := page.MustElement("#attention").MustText(); strings.Contains(said, "one more") || !strings.Contains(said, "4 with silent agents") {
		t.Errorf("it says:\n%s", said)
	}
	page.Await("body", "agents silent 4")
	clickHost(page, "c")
	page.Await("#detail", "Host c: agents silent")
}
