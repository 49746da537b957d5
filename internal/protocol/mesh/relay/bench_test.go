package relay_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// BenchmarkHop gives the CPU of one packet at one host, with real keys but no sockets or disk.
// A hub passes 160-byte messages among four arms of two hosts each.
func BenchmarkHop(b *testing.B) {
	for _, perSecond := range []int{1000, 5000, 40_000} {
		b.Run(fmt.Sprint(perSecond, "/s"), func(b *testing.B) {
			m := newMeshWith(b, "h-a h-b h-c h-d a-A b-B c-C d-D", keys.Standard)
			var paths []core.Path
			for _, pair := range strings.Fields("ab ac ad ba bc bd ca cb cd da db dc") {
				paths = append(paths, m.path(fmt.Sprintf("%c %c h %c %c", pair[0]-32, pair[0], pair[1], pair[1]-32)))
			}
			delivered := 0
			for _, host := range m.Hosts {
				host.Node.Env.Ports[core.PortMail] = func(core.Packet) { delivered++ }
			}
			payload, sent := make([]byte, 160), 0
			for b.Loop() {
				path := paths[m.Rand.IntN(len(paths))]
				m.Hosts[path[0]].Do(func(n *node.Node) { n.Relay.Send(path, core.PortMail, core.ClassMessage, payload) })
				sent++
				if sent%(perSecond/200) == 0 {
					m.Run(5 * time.Millisecond)
					clear(m.records)
				}
			}
			m.Run(time.Second)
			if delivered != sent {
				b.Fatalf("%d of %d arrived", delivered, sent)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(5*sent), "ns/logged")
		})
	}
}

// BenchmarkFullLink gives the share of a full 3 Mbit/s link that is payload, when a
// fast link brings it the mixed packets of several origins, which its fair queue splits up.
func BenchmarkFullLink(b *testing.B) {
	for _, origins := range []int{1, 4, 12} {
		b.Run(fmt.Sprint(origins, "-origins"), func(b *testing.B) {
			edges := "b-c c-d"
			for i := range origins {
				edges += fmt.Sprintf(" o%d-a", i)
			}
			for b.Loop() {
				m := newMesh(b, edges+" a-b")
				link := m.Link(m.id("c"), m.id("d"))
				link.BytesPerSecond = 375_000
				m.every(200*time.Microsecond, 3*time.Second, func() {
					origin := min(m.Rand.IntN(origins), m.Rand.IntN(origins))
					m.send(fmt.Sprintf("o%d a b c d", origin), core.ClassMessage, strings.Repeat("x", 160))
				})
				b.ReportMetric(float64(100*160*len(m.at("d")))/float64(link.Bytes), "%payload")
			}
		})
	}
}

// BenchmarkPacing gives frames against delay, in simulated time, for 5,000 logged messages a second
// at each host of a real grid. Most flows end within four hops; the given number go a dozen.
func BenchmarkPacing(b *testing.B) {
	for _, farFlows := range []int{4, 300} {
		b.Run(fmt.Sprint("far=", farFlows), func(b *testing.B) {
			for b.Loop() {
				measurePacing(b, farFlows)
			}
		})
	}
}

func gridEdges(b *testing.B, name string) string {
	grid, err := topology.Read("../../../../topologies/" + name + ".csv")
	if err != nil {
		b.Fatal(err)
	}
	var edges strings.Builder
	for _, link := range grid.Links {
		fmt.Fprintf(&edges, "%d-%d ", link.A, link.B)
	}
	return edges.String()
}

func gridFlows(b *testing.B, farFlows int) (m *mesh, flows []core.Path) {
	m = newMeshWith(b, gridEdges(b, "grid300"), nil)
	graph := m.Chain.Latest().Graph()
	for len(flows) < farFlows+15*len(m.Hosts) {
		tree := graph.BFS(m.Rand.IntN(len(m.Hosts)))
		ends := slices.DeleteFunc(tree.Order[1:], func(v int) bool {
			if len(flows) < farFlows {
				return tree.Distance[v] != 12
			}
			return tree.Distance[v] > 4
		})
		if len(ends) > 0 {
			var path core.Path
			for _, host := range tree.Path(ends[m.Rand.IntN(len(ends))]) {
				path = append(path, core.HostID(host))
			}
			flows = append(flows, path)
		}
	}
	return m, flows
}

func measurePacing(b *testing.B, farFlows int) {
	m, flows := gridFlows(b, farFlows)
	delays := map[bool][]time.Duration{}
	for _, host := range m.Hosts {
		host.Node.Env.Ports[core.PortMail] = func(p core.Packet) {
			far := len(p.Path) > 5
			delays[far] = append(delays[far], m.Now()-time.Duration(binary.BigEndian.Uint64(p.Payload)))
		}
	}
	const tick, total = 100 * time.Microsecond, 2 * time.Second
	m.every(tick, total, func() {
		for logged := 0; logged < len(m.Hosts)/2; {
			path := flows[m.Rand.IntN(len(flows))]
			logged += len(path)
			m.Hosts[path[0]].Do(func(n *node.Node) {
				n.Relay.Send(path, core.PortMail, core.ClassMessage, binary.BigEndian.AppendUint64(nil, uint64(m.Now())))
			})
		}
		clear(m.records)
	})
	frames := uint64(0)
	for _, host := range m.Hosts {
		frames += host.Node.Relay.Stats().FramesSent
	}
	m.Run(time.Second)
	b.ReportMetric(float64(frames)/total.Seconds()/float64(len(m.Hosts)), "frames/s/host")
	for far, unit := range map[bool]string{false: "near-p99-ms", true: "far-p99-ms"} {
		slices.Sort(delays[far])
		b.ReportMetric(delays[far][len(delays[far])*99/100].Seconds()*1000, unit)
	}
}

// BenchmarkVoteBesideAFlood gives the delay of a vote over six links of 100 Mbit/s and 2 ms,
// and the frames on each, while another origin sends junk of every class along them.
func BenchmarkVoteBesideAFlood(b *testing.B) {
	for _, mbit := range []int{5, 150} {
		b.Run(fmt.Sprint(mbit, "Mbit"), func(b *testing.B) {
			for b.Loop() {
				m := newMesh(b, "x-b a-b b-c c-d d-e e-f f-g")
				for _, link := range m.Chain.Latest().Links {
					m.Link(link.A, link.B).BytesPerSecond = 12_500_000
				}
				var delays []time.Duration
				m.Host("g").Node.Env.Ports[core.PortMail] = func(p core.Packet) {
					if sentAt, err := time.ParseDuration(string(p.Payload[:min(len(p.Payload), 20)])); err == nil {
						delays = append(delays, m.Now()-sentAt)
					}
				}
				junk, sent := strings.Repeat("x", 625), 0
				m.every(time.Millisecond/time.Duration(mbit/5), 4*time.Second, func() {
					m.send("x b c d e f g", core.Class(m.Rand.IntN(int(core.NumClasses))), junk)
					sent++
					if sent%(10*mbit+1) == 0 {
						m.send("a b c d e f g", core.ClassRound, m.Now().String())
						clear(m.records)
					}
				})
				slices.Sort(delays)
				b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(delays[len(delays)-1].Seconds()*1000, "max-ms")
				b.ReportMetric(float64(m.relay("d").Stats().FramesSent)/4, "frames/s")
			}
		})
	}
}
