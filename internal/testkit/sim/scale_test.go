package sim_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const scaleVoters = 300

// gridBody has one authority on the best-connected host, whose voters are spread over the whole grid.
func gridBody(grid *topology.Topology) (body manifest.Body) {
	hosts, graph, opener := len(grid.Names), grid.Graph(), 0
	for id, name := range grid.Names {
		body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: "sim:0"})
		if len(graph.Neighbours(id)) > len(graph.Neighbours(opener)) {
			opener = id
		}
	}
	for _, link := range grid.Links {
		body.Links = append(body.Links, manifest.Link{A: core.HostID(link.A), B: core.HostID(link.B)})
	}
	authority := manifest.Authority{Name: "main", Openers: []core.HostID{core.HostID(opener)}}
	for i := range scaleVoters {
		authority.Voters = append(authority.Voters, manifest.AgentID(i))
		body.Agents = append(body.Agents, manifest.Agent{Name: strconv.Itoa(i), Host: core.HostID(i * hosts / scaleVoters)})
	}
	body.Authorities = []manifest.Authority{authority}
	return body
}

// BenchmarkGrowth shows what grows with the mesh: it starts every host at once, and then runs
// rounds of one size. Times are simulated. Hosts share one manifest here, which real ones do not.
func BenchmarkGrowth(b *testing.B) {
	for _, name := range []string{"grid300", "grid800", "grid1951", "grid8387"} {
		b.Run(name, func(b *testing.B) {
			grid, err := topology.Read("../../../topologies/" + name + ".csv")
			if err != nil {
				b.Fatal(err)
			}
			body, hosts := gridBody(grid), float64(len(grid.Names))
			mesh := sim.New(sim.Options{Body: body, Build: func(env *core.Env) *node.Node {
				n := node.New(env)
				n.Rounds.Motions.Watch(func(open round.Open) {
					env.After(0, func() { n.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, 0) })
				})
				return n
			}})
			sent := func() (bytes float64) {
				for _, link := range body.Links {
					bytes += float64(mesh.Link(link.A, link.B).Bytes)
				}
				return bytes
			}
			mesh.Run(20 * time.Second)
			atStart, opener := sent(), mesh.Hosts[body.Authorities[0].Openers[0]]
			var took time.Duration
			rounds := 0
			for ; b.Loop(); rounds++ {
				opener.Do(func(n *node.Node) {
					_, err = n.Rounds.Propose(0, tally.Question{ID: strconv.Itoa(rounds), Options: []string{"yes", "no"}})
				})
				mesh.Run(2 * time.Second)
				latest := opener.Node.Rounds.Latest(0, 1)
				if err != nil || len(latest) == 0 || latest[0].State != round.Saved {
					b.Fatalf("round %d: %v, %+v", rounds, err, latest)
				}
				took += latest[0].Learned.Sub(latest[0].Motion.Opened)
			}
			runtime.GC()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/hosts/1024, "heap-KiB/host")
			b.ReportMetric(atStart/hosts/1024, "start-KiB/host")
			b.ReportMetric((sent()-atStart)/hosts/float64(rounds), "B/host/round")
			b.ReportMetric(float64(took.Milliseconds())/float64(rounds), "ms/tally")
			b.ReportMetric(float64(len(mesh.Chain.Latest().File()))/1024, "manifest-KiB")
		})
	}
}

// BenchmarkBlackout starts every host again with nothing missing, where each votes in 15 electorates of three eighths of the mesh.
// It reports the simulated time until the last has compared its history, and a host's frames and bytes until then, beside those of an idle time as long.
func BenchmarkBlackout(b *testing.B) {
	for _, name := range []string{"grid118", "grid300", "grid800"} {
		b.Run(name, func(b *testing.B) {
			grid, err := topology.Read("../../../topologies/" + name + ".csv")
			if err != nil {
				b.Fatal(err)
			}
			body, hosts := gridBody(grid), len(grid.Names)
			body.Agents, body.Authorities, body.Issued = nil, nil, sim.Epoch
			for id := range hosts {
				body.Agents = append(body.Agents, manifest.Agent{Name: strconv.Itoa(id), Host: core.HostID(id)})
			}
			draw := rand.New(rand.NewPCG(1, 1))
			for id := range 40 {
				authority := manifest.Authority{Name: "a" + strconv.Itoa(id)}
				for _, voter := range slices.Sorted(slices.Values(draw.Perm(hosts)[:3*hosts/8])) {
					authority.Voters = append(authority.Voters, manifest.AgentID(voter))
				}
				authority.Openers = []core.HostID{core.HostID(authority.Voters[id%len(authority.Voters)])}
				body.Authorities = append(body.Authorities, authority)
			}
			mesh := sim.New(sim.Options{Body: body})
			settle := func() time.Duration {
				began := mesh.Now()
				for busy := true; busy && mesh.Now()-began < 10*time.Minute; {
					mesh.Run(time.Second)
					busy = slices.ContainsFunc(mesh.Hosts, func(h *sim.Host) bool { return len(h.Node.Rounds.History.Copying()) > 0 })
				}
				return mesh.Now() - began
			}
			sent := func() (frames, kiB float64) {
				for _, h := range mesh.Hosts {
					stats := h.Node.Relay.Stats()
					frames, kiB = frames+float64(stats.FramesSent)/float64(hosts), kiB+float64(stats.BytesSent)/1024/float64(hosts)
				}
				return frames, kiB
			}
			first := settle()
			for b.Loop() {
				for _, h := range mesh.Hosts {
					h.Crash()
				}
				for _, h := range mesh.Hosts {
					h.Start()
				}
				took := settle()
				frames, kiB := sent()
				mesh.Run(took)
				laterFrames, laterKiB := sent()
				b.ReportMetric(first.Seconds(), "s/first-start")
				b.ReportMetric(took.Seconds(), "s/restart")
				b.ReportMetric(frames, "frames/host")
				b.ReportMetric(kiB, "KiB/host")
				b.ReportMetric(laterFrames-frames, "idle-frames/host")
				b.ReportMetric(laterKiB-kiB, "idle-KiB/host")
			}
		})
	}
}
