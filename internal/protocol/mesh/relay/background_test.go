package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// thin is a line of 64 kbit/s whose socket takes whatever is written.
type thin struct{ core.Links }

const thinRate = 8000

func (thin) Backlog(core.HostID) int { return 0 }

func TestBackgroundTrafficKeepsToItsPartOfAThinLink(t *testing.T) {
	for name, c := range map[string]struct {
		votes       int
		least, most float64
	}{"alone": {0, 0.4, 0.75}, "beside votes": {2, 0.15, 0.35}} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, "a-b")
			a, b := m.id("a"), m.id("b")
			env, copied := m.Host("a").Node.Env, 0
			m.Link(a, b).BytesPerSecond, env.Links = thinRate, thin{env.Links}
			m.Host("b").Node.Env.Ports[core.PortHistory] = func(p core.Packet) { copied += len(p.Payload) }
			m.every(100*time.Millisecond, 3*time.Second, func() { m.send("a b", core.ClassMessage, string(make([]byte, 700))) })
			m.Run(3 * time.Second)

			const watched = 30 * time.Second
			m.every(250*time.Millisecond, watched, func() {
				m.Host("a").Do(func(n *node.Node) {
					for range 4 {
						n.Env.Net.Send(core.Path{a, b}, core.PortHistory, core.ClassMessage, make([]byte, 1000))
					}
				})
				for range c.votes {
					m.send("a b", core.ClassRound, string(make([]byte, 360)))
				}
				m.send("a b", core.ClassRound, m.Now().String())
			})
			var delays []time.Duration
			for _, d := range m.at("b") {
				if sentAt, err := time.ParseDuration(string(d.Payload)); err == nil {
					delays = append(delays, d.at-sentAt)
				}
			}
			part := float64(copied) / (watched.Seconds() * thinRate)
			if len(delays) < 100 || slices.Max(delays) > time.Second/2 || part < c.least || part > c.most {
				t.Errorf("%d votes came, the slowest after %v, and history had %.2f of the link", len(delays), slices.Max(delays), part)
			}
		})
	}
}
