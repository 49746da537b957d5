package trace

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const think = 70 * time.Millisecond

// traceRound has host a run one round on simulated hosts, while x makes an attack. The quorum needs a voter behind x.
func traceRound(t *testing.T, edges string, attack intruder.Attack) (mesh *sim.Mesh, a account, took time.Duration, text string) {
	dir := t.TempDir()
	path := func(host int) string { return filepath.Join(dir, fmt.Sprint(host)) }
	// Each host's machine has a clock of its own, but for the opener's, which is the protocol's too.
	behind := func(host int) time.Duration { return time.Duration(host) * 30 * time.Millisecond }
	var sources []Source
	var x *intruder.Foothold
	mesh = sim.New(sim.Options{Body: sim.Layout(edges), Seed: 1, Stopped: true, Build: func(env *core.Env) *node.Node {
		file := tooltest.Must(os.Create(path(int(env.Self))))
		t.Cleanup(func() { _ = file.Close() })
		n := attach(env, func() time.Time { return env.Wall().Add(-behind(int(env.Self))) }, file, func() *node.Node {
			f := intruder.Enter(env, func(intruder.Act) {})
			if env.Manifest().Hosts[env.Self].Name == "x" {
				x = f
			}
			return f.Node
		})
		n.Rounds.Motions.Watch(func(open round.Open) {
			env.After(think, func() { n.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, 0) })
		})
		return n
	}})
	m := mesh.Chain.Latest()
	p := &plan.Plan{
		Scenario: &scenario.Scenario{Duration: time.Minute, Voting: scenario.Voting{Period: 2 * time.Second, Deadline: 2 * time.Second, Aligned: true}},
		Graph:    m.Graph(), Authorities: []plan.Authority{{Electorate: m.Graph().BFS(0).Order}},
	}
	for _, link := range m.Links {
		mesh.Link(link.A, link.B).Delay = 5 * time.Millisecond
		p.Links = append(p.Links, plan.Link{A: int(min(link.A, link.B)), B: int(max(link.A, link.B)), Delay: 5 * time.Millisecond})
	}
	for _, h := range mesh.Hosts {
		h.Start()
		sources = append(sources, Source{path(int(h.ID)), behind(int(h.ID))})
		p.Hosts = append(p.Hosts, m.Hosts[h.ID].Name)
	}
	mesh.Run(6 * time.Second)
	if err := x.Start(attack); err != nil {
		t.Fatal(err)
	}
	began := mesh.Now()
	mesh.Host("a").Node.Rounds.Results.Watch(func(round.Result) { took = mesh.Now() - began })
	tooltest.Must(mesh.Host("a").Propose(0, tally.Question{ID: "shed", Options: []string{"yes", "no"}}))
	mesh.Run(3 * time.Second)
	accounts := tooltest.Must(load(p, sources)).accounts(time.Duration(sim.Epoch.UnixNano()))
	if len(accounts) != 1 {
		t.Fatalf("got %+v", accounts)
	}
	return mesh, accounts[0], took, tooltest.Must(Explain(p, sim.Epoch, sources))
}

func TestTheAccountOfARoundAddsUpAndNamesTheRelayThatHeldIt(t *testing.T) {
	const by = 10 * time.Millisecond
	mesh, a, took, text := traceRound(t, "a-b a-x x-c x-d", intruder.Attack{Do: "delay-relay", By: by})
	sum := a.sum()
	// Each of three steps crosses two links and the relay, each way.
	if (sum.total()-took).Abs() > by || sum[onWire] != 12*5*time.Millisecond || sum[voter] < think || sum[unfollowed] > 0 {
		t.Errorf("the round took %v:\n%s", took, text)
	}
	held := slices.DeleteFunc(a.legs, func(l leg) bool { return l.spent[hold] < by })
	if len(held) != 6 || slices.ContainsFunc(held, func(l leg) bool { return l.host != int(mesh.Host("x").ID) }) {
		t.Errorf("x held six packets:\n%s", text)
	}
}

func TestAFloodedReplyIsFollowedRoundADropper(t *testing.T) {
	_, a, took, text := traceRound(t, "a-b a-x x-c x-d x-e c-d d-e e-f f-g g-b", intruder.Attack{Do: "drop-relay", Share: 1, Only: "replies"})
	if sum := a.sum(); (sum.total()-took).Abs() > 10*time.Millisecond || sum[timeout] == 0 || sum[unfollowed] > 0 || !strings.Contains(text, "flooded reply") {
		t.Errorf("the round took %v:\n%s", took, text)
	}
}
