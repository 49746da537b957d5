package relay_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/node"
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
				if sent++; sent%(perSecond/200) == 0 {
					m.Run(5 * time.Millisecond)
					clear(m.records)
				}
			}
			if m.Run(time.Second); delivered != sent {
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
