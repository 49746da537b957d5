package mailbox_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var meshSeeds = flag.Int("mesh-seeds", tooltest.Sweep(1, 2), "how many draws of flows and faults to run on each topology")

// flow is a steady stream of small messages, each with 10 s to live.
type flow struct{ from, to *agent }

// crossing is a whole topology with flows between hosts drawn at random.
type crossing struct {
	*world
	graph *graph.Graph
	flows []flow
	// draws gives the flows and the faults, which then stay the same when the hosts' code changes.
	draws *rand.Rand
}

func newCrossing(t *testing.T, file string, flows int, seed uint64) *crossing {
	t.Helper()
	topo, err := topology.Read("../../../../topologies/" + file)
	if err != nil {
		t.Fatal(err)
	}
	var edges strings.Builder
	for _, link := range topo.Links {
		fmt.Fprintf(&edges, "h%d-h%d ", link.A, link.B)
	}
	c := &crossing{world: newWorld(t, edges.String(), seed), draws: rand.New(rand.NewPCG(seed, 0))}
	c.graph = c.Chain.Latest().Graph()
	for _, link := range c.Chain.Latest().Links {
		c.Link(link.A, link.B).Delay = 6 * time.Millisecond // With the wait for a frame on a busy relay.
	}
	for len(c.flows) < flows {
		f := flow{c.agents[c.draws.IntN(len(c.agents))], c.agents[c.draws.IntN(len(c.agents))]}
		if f.from != f.to && !slices.Contains(c.flows, f) {
			c.flows = append(c.flows, f)
		}
	}
	c.Run(12 * time.Second) // All hosts hear of each other.
	c.load(3 * time.Second)
	return c
}

// conduct says whether the relay at some place on a routed packet's path drops it.
type conduct func(c *crossing, p core.Packet, at int) bool

// corrupt has some relays pass floods, and treat routed mail as they like.
func (c *crossing) corrupt(relays []core.HostID, drops conduct) {
	c.drops = func(_ core.HostID, p core.Packet) bool {
		for at := 1; at < len(p.Path)-1 && !p.Flooded; at++ {
			if slices.Contains(relays, p.Path[at]) && drops(c, p, at) {
				return true
			}
		}
		return false
	}
}

func dropAll(*crossing, core.Packet, int) bool { return true }

// load runs all flows at four messages a second.
func (c *crossing) load(d time.Duration) {
	const gap = 250 * time.Millisecond
	for range d / gap {
		for _, f := range c.flows {
			f.from.send(f.to, 160, 10*time.Second)
			c.Run(gap / time.Duration(len(c.flows)))
		}
	}
}

// wantDelivered checks the flows that a path joins without the given hosts: no message may take longer than the limit.
func (c *crossing) wantDelivered(without []core.HostID) {
	const limit = 5 * time.Second
	c.t.Helper()
	graph := c.graph.Without(func(v int) bool { return slices.Contains(without, core.HostID(v)) })
	var slowest []time.Duration
	for _, f := range c.flows {
		if graph.BFS(int(f.from.id)).Distance[f.to.id] <= 0 {
			continue
		}
		var worst time.Duration
		for _, m := range f.from.sent[f.to.id] {
			arrived := m.delivered
			if arrived == 0 {
				arrived = c.Now()
			}
			worst = max(worst, arrived-(m.deadline-10*time.Second))
		}
		slowest = append(slowest, worst)
		if worst > limit {
			c.t.Errorf("a message from host %d to host %d took %v", f.from.id, f.to.id, worst)
		}
	}
	if len(slowest) < len(c.flows)/10 {
		c.t.Fatalf("only %d flows kept a path", len(slowest))
	}
	slices.Sort(slowest)
	var floods uint64
	for _, h := range c.Hosts {
		floods += h.Node.Routes.Floods()
	}
	c.t.Logf("%d flows; slowest message of each: p90 %d ms, max %d ms; %d floods",
		len(slowest), slowest[len(slowest)*9/10].Milliseconds(), slowest[len(slowest)-1].Milliseconds(), floods)
	c.checkReceipts()
}

func (c *crossing) draw(count int) (hosts []core.HostID) {
	for _, v := range c.draws.Perm(len(c.Hosts))[:count] {
		hosts = append(hosts, core.HostID(v))
	}
	return hosts
}

func eachSeed(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range uint64(*meshSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// Every trail leads through a dropper, and the honest paths are few among very many long ones.
// M2 allows 5 s.
func TestFlowsCrossRingsPastRelaysThatPassOnlyFloods(t *testing.T) {
	tooltest.Heavy(t)
	eachSeed(t, func(t *testing.T, seed uint64) { crossRings(t, 40, 8, seed) })
}

func crossRings(t *testing.T, flows, faulty int, seed uint64) {
	c := newCrossing(t, "rings.csv", flows, seed)
	droppers := c.draw(faulty)
	c.corrupt(droppers, dropAll)
	c.load(10 * time.Second)
	c.Run(2 * time.Second)
	c.wantDelivered(droppers)
}

var conducts = map[string]conduct{
	"drop one way": func(_ *crossing, p core.Packet, at int) bool { return p.Path[at-1] < p.Path[at] },
	"drop half":    func(c *crossing, _ core.Packet, _ int) bool { return c.Rand.IntN(2) == 0 },
	// Probes of the relays on a path all pass, and so clear the culprit.
	"know their victims": func(c *crossing, p core.Packet, _ int) bool {
		return slices.Contains(c.flows, flow{c.agents[p.Origin], c.agents[p.Path[len(p.Path)-1]]})
	},
	"pass small packets": func(_ *crossing, p core.Packet, _ int) bool { return len(p.Payload) > 150 },
	"forge trails":       dropAll,
}

func TestFlowsGetPastRelaysThatMeanToLookHealthy(t *testing.T) {
	tooltest.Slow(t)
	for _, name := range slices.Sorted(maps.Keys(conducts))[:tooltest.Sweep(2, len(conducts))] {
		conduct := conducts[name]
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, func(t *testing.T, seed uint64) {
				c := newCrossing(t, "grid118.csv", 40, seed)
				droppers := c.draw(10)
				c.corrupt(droppers, conduct)
				if name == "forge trails" {
					c.trail = func(trail core.Path) core.Path { return c.forge(trail, droppers) }
				}
				c.load(10 * time.Second)
				c.Run(2 * time.Second)
				c.wantDelivered(droppers)
			})
		})
	}
}

// forge has the last of the forgers on a trail claim that the flood came to it by any other way.
func (c *crossing) forge(trail core.Path, forgers []core.HostID) core.Path {
	for at := len(trail) - 2; at > 1; at-- {
		if slices.Contains(forgers, trail[at]) {
			before := c.graph.Without(func(v int) bool { return slices.Contains(trail[at+1:], core.HostID(v)) })
			claimed := before.CheapestPath(int(trail[0]), int(trail[at]), func(int, int) int { return 1 + c.Rand.IntN(20) })
			return append(route.Hosts(claimed), trail[at+1:]...)
		}
	}
	return trail
}

// Most flows lose their far end, and their searches use up the mesh's budget. The rest must get round all the same.
func TestFlowsGetRoundAPartitionWhileMostSearchInVain(t *testing.T) {
	tooltest.Heavy(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		c := newCrossing(t, "grid118.csv", 200, seed)
		cut := c.draw(30)
		c.Partition(cut...)
		c.load(7 * time.Second)
		c.Run(time.Second)
		c.wantDelivered(cut)
	})
}

// Every relay stretches its waits at once, which must not look like lost paths.
func TestFlowsKeepMovingWhenTheWholeMeshIsOverloaded(t *testing.T) {
	tooltest.Heavy(t)
	c := newCrossing(t, "grid118.csv", 100, 1)
	for _, h := range c.Hosts {
		h.Overload = pace.MaxOverload
	}
	c.load(15 * time.Second)
	c.Run(5 * time.Second)
	c.wantDelivered(nil)
}

// Whichever end notices first shows the other a second path, before that has timed the dead one out.
func TestFlowsInBothDirectionsLeaveAPathThatDiesInSilence(t *testing.T) {
	tooltest.Heavy(t)
	const expiry = 6 * time.Second
	for seed := range uint64(40) {
		w, random := newWorld(t, "a-b b-c c-d d-e e-z a-p p-q q-r r-s s-t t-u u-z", seed), rand.New(rand.NewPCG(seed, 0))
		a, z := w.agent("a"), w.agent("z")
		for step := range 500 {
			if step == 100 {
				w.Partition(w.Host("c").ID)
			}
			if random.IntN(10) == 0 {
				a.send(z, 100, expiry)
			}
			if random.IntN(10) == 0 {
				z.send(a, 100, expiry)
			}
			w.Run(20 * time.Millisecond)
		}
		w.await(expiry, mailbox.Consumed, w.all()...)
	}
}
