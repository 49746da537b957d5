package block

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxTree is the longest code of a tree.
const MaxTree = 4 << 10

// maxHold bounds Course.Hold.
const maxHold = time.Second

// Beside says how a flood with a tree takes the other links of its scope.
type Beside byte

// A flood that takes them Slowly rides in frames of messages.
const (
	AtOnce Beside = iota
	Slowly
	Never
	numBesides
)

// Course says where a flood goes, and how its answers come back. The zero value is the whole mesh.
type Course struct {
	// Scope holds the hosts that it may cross. Empty is all that are not removed; one that is must be named.
	Scope wire.Bits
	// Tree is from EncodeTree, in the flood's manifest. The flood takes its links at once, and answers come up them.
	Tree   []byte
	Beside Beside
	// Answers from Depth hops away are expected back after Hold. Nearer ones wait for them, and share their frames.
	Depth int
	Hold  time.Duration
}

func (c *Course) put(w *wire.Writer) {
	scope := c.Scope
	for len(scope) > 0 && scope[len(scope)-1] == 0 {
		scope = scope[:len(scope)-1]
	}
	w.Bytes(scope)
	w.Bytes(c.Tree)
	if len(c.Tree) > 0 {
		w.Byte(byte(c.Beside))
		w.Count(min(c.Depth, MaxRoute))
		w.Count(int(min(c.Hold, maxHold) / time.Millisecond))
	}
}

func readCourse(r *wire.Reader) Course {
	c := Course{Scope: r.Bits(manifest.MaxHosts), Tree: r.Bytes(MaxTree)}
	if len(c.Tree) > 0 {
		c.Beside, c.Depth = Beside(r.Below(int(numBesides))), r.Below(MaxRoute+1)
		c.Hold = time.Duration(r.Below(int(maxHold/time.Millisecond)+1)) * time.Millisecond
	}
	return c
}

// A tree is written as a depth-first walk from its root. Each host's neighbours
// that the walk has not entered are taken in rising order, with one bit each:
// whether it is a child. That is about 110 bytes for 300 voters among 800 hosts,
// little enough to go in every call, and any bits at all make a tree of real links.

// EncodeTree writes the part of t that holds the needed hosts.
func EncodeTree(m *manifest.Manifest, root manifest.HostID, t graph.Tree, needed wire.Bits) []byte {
	var code wire.Bits
	walkTree(m, root, func(bit int, parent, host manifest.HostID) bool {
		child := needed.Has(int(host)) && t.Parent[host] == int(parent)
		if child {
			code.Add(bit)
		}
		return child
	})
	return code
}

// TreeLinks returns the links of the tree that EncodeTree wrote, each with its parent first.
func TreeLinks(m *manifest.Manifest, root manifest.HostID, code wire.Bits) (links []manifest.Link) {
	walkTree(m, root, func(bit int, parent, host manifest.HostID) bool {
		if code.Has(bit) {
			links = append(links, manifest.Link{A: parent, B: host})
		}
		return code.Has(bit)
	})
	return links
}

// Place is where a host is in a tree.
type Place struct {
	// Up leads from the host to the root. It is empty for the root, and for a host that the tree leaves out.
	Up       manifest.Path
	Children []manifest.HostID
}

// PlaceIn finds a host in the tree that EncodeTree wrote.
func PlaceIn(m *manifest.Manifest, root manifest.HostID, code wire.Bits, self manifest.HostID) (p Place) {
	parents := make([]manifest.HostID, len(m.Hosts))
	walkTree(m, root, func(bit int, parent, host manifest.HostID) bool {
		if !code.Has(bit) {
			return false
		}
		parents[host] = parent
		if host == self {
			p.Up = manifest.Path{self}
			for ; host != root; host = parents[host] {
				p.Up = append(p.Up, parents[host])
			}
		} else if parent == self {
			p.Children = append(p.Children, host)
		}
		return true
	})
	return p
}

func walkTree(m *manifest.Manifest, root manifest.HostID, isChild func(bit int, parent, host manifest.HostID) bool) {
	if !m.Active(root) {
		return
	}
	entered, bit := make([]bool, len(m.Hosts)), -1
	var visit func(parent manifest.HostID)
	visit = func(parent manifest.HostID) {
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
