package gather

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A tree is written as a depth-first walk from its root. Each host's neighbours
// that the walk has not entered are taken in rising order, with one bit each:
// whether it is a child. That is about 110 bytes for 300 voters among 800 hosts,
// little enough to go in every call, and any bits at all make a tree of real links.

// hostsJoining returns the hosts on t's paths from its root to the ends.
func hostsJoining(t graph.Tree, ends wire.Bits) (hosts wire.Bits) {
	for end := range ends.All() {
		for v := end; t.Parent[v] != graph.Unreachable && !hosts.Has(v); v = t.Parent[v] {
			hosts.Add(v)
		}
	}
	return hosts
}

// encodeTree writes the part of t that holds the needed hosts.
func encodeTree(m *manifest.Manifest, root core.HostID, t graph.Tree, needed wire.Bits) []byte {
	var code wire.Bits
	walkTree(m, root, func(bit int, parent, host core.HostID) bool {
		child := needed.Has(int(host)) && t.Parent[host] == int(parent)
		if child {
			code.Add(bit)
		}
		return child
	})
	return code
}

// place is where a host is in one tree. Its route is empty if the tree leaves it out.
type place struct {
	manifest uint64
	code     []byte
	// route leads up to the root. family holds the host and its children.
	route  core.Path
	family wire.Bits
}

func findPlace(m *manifest.Manifest, root core.HostID, code wire.Bits, self core.HostID) place {
	p, parents := place{manifest: m.Number, code: code}, make([]core.HostID, len(m.Hosts))
	inside := false
	walkTree(m, root, func(bit int, parent, host core.HostID) bool {
		if !code.Has(bit) {
			return false
		}
		parents[host] = parent
		inside = inside || host == self
		if parent == self {
			p.family.Add(int(host))
		}
		return true
	})
	p.family.Add(int(self))
	if inside {
		p.route = core.Path{self}
		for host := self; host != root; host = parents[host] {
			p.route = append(p.route, parents[host])
		}
	}
	return p
}

func walkTree(m *manifest.Manifest, root core.HostID, isChild func(bit int, parent, host core.HostID) bool) {
	if !m.Active(root) {
		return
	}
	entered, bit := make([]bool, len(m.Hosts)), -1
	var visit func(parent core.HostID)
	visit = func(parent core.HostID) {
		entered[parent] = true
		for _, host := range m.Neighbours(parent) {
			if entered[host] {
				continue
			}
			bit++
			if isChild(bit, parent, host) {
				visit(host)
			}
		}
	}
	visit(root)
}

// quorumPercent is the share of the voters that a call needs.
const quorumPercent = 67

// hopsToReach returns the hops within which a tree holds a share, below 100, of the voters that it reaches.
func hopsToReach(tree graph.Tree, voters []core.HostID, percent int) int {
	depth := make([]int, len(tree.Parent))
	for _, v := range tree.Order {
		if parent := tree.Parent[v]; parent != v {
			depth[v] = depth[parent] + 1
		}
	}
	hops := []int{0}
	for _, v := range voters {
		if depth[v] > 0 {
			hops = append(hops, depth[v])
		}
	}
	slices.Sort(hops)
	return hops[len(hops)*percent/100]
}
