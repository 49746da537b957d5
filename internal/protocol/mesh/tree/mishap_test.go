package tree_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestSilenceCountsAsALossOnlyIfTheVoterIsSoonHeardByAnotherWay(t *testing.T) {
	body := sim.Layout("a-b b-c c-d d-e e-f a-f f-g")
	direct := treeOf(body, core.Outages{})
	detour := treeOf(body, core.Outages{Links: map[manifest.Link]bool{manifest.Between(b, c): true}})
	for name, each := range map[string]struct {
		next  *tree.Tree
		after time.Duration
		lost  int
	}{
		"by another way": {detour, time.Second, 1}, "by the same way": {direct, time.Second, 0}, "much later": {detour, time.Minute, 0},
	} {
		var planner *tree.Planner
		lost := 0
		mesh := sim.New(sim.Options{Body: body, Seed: 1, Build: func(env *core.Env) *node.Node {
			n := node.New(env)
			if env.Self == a {
				planner = tree.New(env, route.NewAtlases(env))
				env.Mishaps.Watch(func(m core.Mishap) {
					if m.Kind == core.LostReplies && slices.Equal(m.Path, core.Path{a, b, c}) {
						lost++
					}
				})
			}
			return n
		}})
		weigh := func(chosen *tree.Tree, fate route.Fate) {
			mesh.Hosts[a].Do(func(*node.Node) {
				planner.Weigh(chosen, func(host int) route.Fate { return map[int]route.Fate{b: route.Arrived, c: fate}[host] })
			})
		}
		mesh.Run(time.Second)
		weigh(direct, route.Silent)
		mesh.Run(each.after)
		weigh(each.next, route.Arrived)
		weigh(each.next, route.Arrived)
		if lost != each.lost {
			t.Errorf("heard %s, it has told of %d losses", name, lost)
		}
	}
}
