package tree_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

var cellular = manifest.Line{Rate: 256_000, Delay: 70 * time.Millisecond, HasDelay: true}

// The thin link a-f closes a ring, and g is on a thin spur.
const a, b, c, f, g = 0, 1, 2, 5, 6

func mixed() manifest.Body {
	body := sim.Layout("a-b b-c c-d d-e e-f a-f f-g")
	body.Declare(manifest.Between(a, f), cellular)
	body.Declare(manifest.Between(f, g), cellular)
	return body
}

func treeOf(body manifest.Body, outages core.Outages) (chosen *tree.Tree) {
	var planner *tree.Planner
	mesh := sim.New(sim.Options{Body: body, Seed: 1, Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		if env.Self == a {
			planner = tree.New(env, route.NewAtlases(env))
		}
		return n
	}})
	mesh.Run(time.Second)
	mesh.Hosts[a].Do(func(n *node.Node) {
		voters := []core.HostID{1, 2, 3, 4, 5, 6}
		n.Env.Outages = outages
		chosen = planner.Choose(0, voters, route.SetOf(voters), nil)
	})
	return chosen
}

func TestTreeTakesAThinBackupOnlyForWantOfAThickWay(t *testing.T) {
	link := map[manifest.Link]bool{manifest.Between(b, c): true}
	for name, each := range map[string]struct {
		outages core.Outages
		avoided []core.HostID
		backup  bool
	}{
		"calm":            {},
		"a slow link":     {outages: core.Outages{Slow: link}},
		"a lost link":     {outages: core.Outages{Links: link}, backup: true},
		"an avoided host": {avoided: []core.HostID{b}, backup: true},
	} {
		body := mixed()
		body.Avoided = each.avoided
		if path := treeOf(body, each.outages).Path(g); slices.Equal(path, []int{a, f, g}) != each.backup {
			t.Errorf("with %s the path is %v", name, path)
		}
	}
}

func TestTreeLeavesASlowLinkForAThickWayRound(t *testing.T) {
	slow := core.Outages{Slow: map[manifest.Link]bool{manifest.Between(a, b): true}}
	if path := treeOf(sim.Layout("a-b b-c c-d d-e e-f a-f f-g"), slow).Path(b); len(path) != 6 {
		t.Errorf("the path is %v", path)
	}
}

func TestTreeKnowsEachVotersDeclaredRoundTrip(t *testing.T) {
	chosen := treeOf(mixed(), core.Outages{})
	if near, far := chosen.RoundTrip(f), chosen.RoundTrip(g); near != 0 || far != 2*(70+16)*time.Millisecond {
		t.Errorf("the round trips are %v and %v", near, far)
	}
}

func TestThinBackupTakesOverWithinTheRound(t *testing.T) {
	const period = 2 * time.Second
	saved := 0
	mesh := sim.New(sim.Options{Body: mixed(), Seed: 1, Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		n.Rounds.Motions.Watch(func(open round.Open) {
			for _, agent := range open.Agents {
				env.After(0, func() { n.Rounds.Vote(agent, open.Motion.Slot.Authority, open.Motion.Slot.Number, 0) })
			}
		})
		n.Rounds.Results.Watch(func(result round.Result) {
			if env.Self == a && result.State == round.Saved {
				saved++
			}
		})
		return n
	}})
	for _, link := range []*sim.Link{mesh.Link(a, f), mesh.Link(f, g)} {
		link.BytesPerSecond, link.Delay = int(cellular.Rate/8), cellular.Delay
	}
	mesh.Run(5 * period)
	for number := range 6 {
		if number == 3 {
			mesh.Silence(a, b, true)
			mesh.Silence(b, a, true)
		}
		if _, err := mesh.Hosts[a].Propose(0, tally.Question{ID: fmt.Sprint(number), Options: []string{"yes", "no"}}); err != nil {
			t.Fatal(err)
		}
		if mesh.Run(period); saved != number+1 {
			t.Fatalf("round %d was not saved within its period", number)
		}
	}
}
