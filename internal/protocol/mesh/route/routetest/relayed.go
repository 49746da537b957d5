package routetest

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// NewRelayed starts a mesh whose hosts run the real relay, and whatever cores build adds. A Conduct is asked about
// each copy of a packet that its host passes on. A junction's packets of bundles count as such, and as Flooded.
func NewRelayed(body manifest.Body, seed uint64, build func(*node.Node)) *Mesh {
	return start(body, seed, func(m *Mesh, env *core.Env) *node.Node {
		env.Presence = presence{}
		n := &node.Node{Env: env, Relay: relay.New(env)}
		sign, released := n.Relay.Build, map[departure]bool{}
		n.Relay.Build = func(draft *block.Draft) block.Built {
			for i := range draft.Slices {
				slice := &draft.Slices[i]
				kept := slice.Packets[:0]
				for _, p := range slice.Packets {
					if released[departure{slice.To, p.Entry}] || m.lets(n, slice.To, &p, released) {
						kept = append(kept, p)
					}
				}
				slice.Packets = kept
			}
			return sign(draft)
		}
		build(n)
		return n
	})
}

type departure struct {
	to    core.HostID
	entry block.Entry
}

// lets reports whether a packet leaves now. One that is held is queued again later, and marked as released.
func (m *Mesh) lets(n *node.Node, to core.HostID, p *block.Packet, released map[departure]bool) bool {
	self, port := n.Env.Self, p.Entry.Port()
	if p.Entry.Origin() == self && port != core.PortBundles {
		return true
	}
	view := core.Packet{Port: port, Class: p.Entry.Class(), Origin: p.Entry.Origin(), Flooded: p.Flooded || port == core.PortBundles}
	if p.Flooded {
		flood, _ := block.ReadFlood(p.Raw) // The relay queues no malformed flood.
		view.Path, view.Payload = p.Trail.Path(), flood.Payload
	} else {
		view.Path, view.Payload = p.Route().Path(), p.Payload()
	}
	wait := m.hold(self, &view)
	if p.Flooded {
		p.Trail = block.Route(nil).Append(view.Path...)
	}
	if wait > 0 {
		held := *p
		held.Raw = slices.Clone(p.Raw)
		n.Env.After(wait, func() { released[departure{to, held.Entry}] = n.Relay.Enqueue(to, held) })
	}
	if wait != Drop && !view.Flooded {
		m.Relayed[self]++
	}
	return wait == 0
}

// presence takes every incarnation for its host's newest.
type presence struct{ core.Presence }

func (presence) Observe(*core.Statement) bool { return true }
func (presence) Heard(*core.Statement) bool   { return true }
