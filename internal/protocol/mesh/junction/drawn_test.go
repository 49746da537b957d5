package junction_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var (
	firstSeed = flag.Uint64("drawn.seed", 0, "the first seed of the drawn liars")
	seedCount = flag.Uint64("drawn.count", 60, "how many seeds they get")
)

// gang is liars that pass nothing on truly. They overhear each parcel as it arrives anywhere, and can get theirs in before it.
type gang struct {
	*mesh
	*rand.Rand
	liars  []core.HostID
	caller core.HostID
	// provable says that they also do what convicts them.
	provable bool
	// bodies and listings have all that honest hosts have sent.
	bodies   [][]byte
	listings []block.Item
	budget   int
}

func draw[T any](g *gang, from []T) T { return from[g.IntN(len(from))] }

// lately draws one of the last few.
func lately[T any](g *gang, from []T) T { return draw(g, from[max(0, len(from)-4):]) }

func (g *gang) liar() string { return g.Hosts[draw(g, g.liars)].Name }

func (g *gang) overhear(h *sim.Host) {
	receive := h.Node.Env.Ports[core.PortBundles]
	h.Node.Env.Ports[core.PortBundles] = func(p core.Packet) {
		if slices.Contains(g.liars, p.Origin) {
			receive(p)
			return
		}
		for r, it := block.ReadParcel(slices.Clone(p.Payload)), (block.Item{}); it.Read(r); it = (block.Item{}) {
			if !slices.ContainsFunc(it.Bodies, func(body []byte) bool { return len(body) == 0 }) {
				g.bodies = append(g.bodies, it.Bodies...)
				if it.Docket.Len() > 0 {
					g.listings = append(g.listings, it)
				}
			}
		}
		if !slices.Contains(g.liars, h.ID) {
			receive(p)
		}
		if g.budget > 0 && len(g.bodies) > 0 {
			g.budget--
			g.After(0, g.lie)
		}
	}
}

// walk returns a path from a liar.
func (g *gang) walk() string {
	path := []string{g.liar()}
	for range 1 + g.IntN(4) {
		if next := g.Hosts[draw(g, g.Chain.Latest().Neighbours(g.id(path[len(path)-1])))].Name; !slices.Contains(path, next) {
			path = append(path, next)
		}
	}
	return strings.Join(path, " ")
}

// forgery has the stamp of a true bundle that is under way, or of its voter's next.
func (g *gang) forgery() []byte {
	b, _ := block.DecodeBundle(lately(g, g.bodies))
	signer := g.liar()
	if slices.Contains(g.liars, b.Host) || int(b.Host) >= len(g.Hosts) {
		return []byte{1}
	}
	return block.NewBundle(g.author(g.Hosts[b.Host].Name, signer), b.Sequence+g.Uint64N(2), nil, g.forged())
}

func (g *gang) forged() []byte { return append([]byte{byte(g.caller)}, "forged"...) }

// item returns an honest docket, or a liar's with true bodies among its own and false ones. Its number may be used.
func (g *gang) item() block.Item {
	if len(g.listings) > 0 && g.IntN(3) == 0 {
		it := lately(g, g.listings)
		return block.Item{Docket: it.Docket, Bodies: slices.Clone(it.Bodies)}
	}
	signer, count := g.liar(), draw(g, []int{1, 2, 3, 5, 12})
	var bodies [][]byte
	for range count {
		switch kind := g.IntN(5); {
		case kind == 0 && g.provable:
			bodies = append(bodies, g.forgery())
		case kind == 1:
			payload := append(make([]byte, 0, block.MaxBundlePayload), byte(draw(g, g.Hosts).ID))
			bodies = append(bodies, block.NewBundle(g.author(signer, signer), 1+g.Uint64N(50), nil, payload[:1+g.IntN(cap(payload))]))
		default:
			bodies = append(bodies, lately(g, g.bodies))
		}
	}
	g.dockets++
	return block.Docketed(g.author(signer, signer), g.dockets-g.Uint64N(min(g.dockets, 3)), bodies...)
}

func (g *gang) lie() {
	for range draw(g, []int{1, 1, 2, 6}) {
		it, path := g.item(), g.walk()
		switch trick := g.IntN(8); {
		case trick == 0:
			it.Bodies[g.IntN(len(it.Bodies))] = nil
		case trick == 1 && g.provable:
			it.Bodies[g.IntN(len(it.Bodies))] = g.forgery()
		case trick == 2 && g.provable:
			it = bare(draw(g, [][]byte{g.forgery(), lately(g, g.bodies)}))
		case trick == 3 && g.provable:
			it = block.Docketed(g.author(draw(g, g.Hosts).Name, g.liar()), 1+g.Uint64N(4), it.Bodies...)
		}
		if len(block.NewParcel(it)) > block.MaxParcel || it.Docket.Len() > 1 && g.IntN(4) == 0 {
			g.handInParts(path, it)
		} else {
			g.hand(path, it)
		}
	}
}

// culprits returns whom the proofs since the last call convict, and an error unless all are liars.
func (g *gang) culprits() (hosts []core.HostID, err error) {
	for _, p := range g.Proofs {
		finding, err := proof.Verify(g.Chain, p)
		if err != nil || !slices.Contains(g.liars, finding.Host) {
			return nil, fmt.Errorf("a proof shows %+v, %w", finding, err)
		}
		hosts = append(hosts, finding.Host)
	}
	g.Proofs = nil
	return hosts, nil
}

func playLiars(seed uint64) (owed int, err error) {
	random := rand.New(rand.NewPCG(seed, 1))
	g := &gang{mesh: newMesh(drawMesh(random)), Rand: random, provable: random.IntN(3) > 0}
	order := g.Perm(len(g.Hosts))
	g.caller = core.HostID(order[0])
	for _, host := range order[1 : 2+g.IntN(1+len(order)/5)] {
		g.liars, g.Conduct[core.HostID(host)] = append(g.liars, core.HostID(host)), drop
	}
	for _, h := range g.Hosts {
		g.overhear(h)
	}
	distance, confines := g.Honest().BFS(int(g.caller)).Distance, g.IntN(2) == 0
	for wave := range 4 {
		var want []string
		g.budget = 60
		for _, host := range order[1+len(g.liars):] {
			payload := append([]byte{byte(g.caller), byte(host), byte(wave)}, make([]byte, draw(g, []int{0, 0, 200, 3500}))...)
			g.Hosts[host].Do(func(*node.Node) { g.flooders[core.HostID(host)].Flood(nil, payload) })
			if distance[host] > 0 {
				want = append(want, string(payload))
			}
		}
		g.Run(time.Duration(draw(g, []int{900, 1200, 2500})) * time.Millisecond)
		if i := slices.IndexFunc(want, func(payload string) bool { return !g.taken[payload] }); i >= 0 {
			return 0, fmt.Errorf("in wave %d, host %d did not hear %d past the liars %v", wave, g.caller, want[i][1], g.liars)
		}
		culprits, err := g.culprits()
		switch {
		case err != nil:
			return 0, err
		case g.taken[string(g.forged())]:
			return 0, fmt.Errorf("a forgery was taken in wave %d", wave)
		case confines:
			g.Quarantine(core.Confined, culprits...)
		}
		owed += len(want)
	}
	return owed, nil
}

func TestDrawnLiarsShutNothingOutPassNothingOffAndFrameNobody(t *testing.T) {
	tooltest.Slow(t)
	delivered := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		owed, err := playLiars(seed)
		if delivered += owed; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if *seedCount >= 60 && delivered < 2000 {
		t.Errorf("%d bundles prove too little", delivered)
	}
}
