package block

import (
	"iter"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxTree is the longest code of a tree.
const MaxTree = 4 << 10

// maxHold bounds Course.Hold.
const maxHold = time.Second

// Beside says how a flood takes the links that are not in its tree.
type Beside byte

// A flood that takes them Slowly rides in frames of messages. One that takes them Soon waits a moment at each for any other frame.
const (
	AtOnce Beside = iota
	Slowly
	Never
	Soon
	numBesides
)

// Course says where a flood goes, and how its answers come back. The zero value is the whole mesh.
type Course struct {
	Bound Bound
	// Reach counts only if the bound is InRing.
	Reach Reach
	// Scope names hosts that it may cross. It crosses a removed host only if that is named, or as a LastResort.
	Scope      wire.Bits
	LastResort bool
	// Fast keeps it off slow links that have no way round them, even in its tree.
	Fast bool
	// Tree is from EncodeTree, in the flood's manifest. The flood takes its links at once, and answers come up them.
	Tree   []byte
	Beside Beside
	// Answers from Depth hops away are expected back after Hold. Nearer ones wait for them, and share their frames.
	Depth int
	Hold  time.Duration
}

func (c *Course) put(w *wire.Writer) {
	w.Byte(byte(c.Bound))
	if c.Bound == InRing {
		c.Reach.put(w)
	}
	w.Set(c.Scope)
	w.Bool(c.LastResort)
	w.Bool(c.Fast)
	w.Bytes(c.Tree)
	if w.Byte(byte(c.Beside)); len(c.Tree) > 0 {
		w.Count(min(c.Depth, MaxRoute))
		w.Count(int(min(c.Hold, maxHold) / time.Millisecond))
	}
}

func readCourse(r *wire.Reader) Course {
	c := Course{Bound: Bound(r.Below(int(numBounds)))}
	if c.Bound == InRing {
		c.Reach = readReach(r)
	}
	c.Scope, c.LastResort, c.Fast, c.Tree = r.Set(manifest.MaxHosts), r.Bool(), r.Bool(), r.Bytes(MaxTree)
	if c.Beside = Beside(r.Below(int(numBesides))); len(c.Tree) > 0 {
		c.Depth = r.Below(MaxRoute + 1)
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
	for step := range walkTree(m, root) {
		step.isChild = needed.Has(int(step.host)) && t.Parent[step.host] == int(step.parent())
		if step.isChild {
			code.Add(step.bit)
		}
	}
	return code
}

// TreeLinks returns the links of the tree that EncodeTree wrote, each with its parent first.
func TreeLinks(m *manifest.Manifest, root manifest.HostID, code wire.Bits) (links []manifest.Link) {
	for step := range walkTree(m, root) {
		if code.Has(step.bit) {
			links = append(links, manifest.Link{A: step.parent(), B: step.host})
		}
		step.isChild = code.Has(step.bit)
	}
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
	var way manifest.Path
	for step := range walkTree(m, root) {
		if way != nil && len(step.way) < len(way) {
			break // The walk has left the host behind.
		}
		step.isChild = code.Has(step.bit)
		if step.isChild && step.host == self {
			way = append(slices.Clone(step.way), self)
			p.Up = way.Reversed()
		} else if step.isChild && step.parent() == self {
			p.Children = append(p.Children, step.host)
		}
	}
	return p
}

// step asks whether a host is a child of the last on the way from the root.
type step struct {
	bit     int
	way     manifest.Path
	host    manifest.HostID
	isChild bool
}

func (s *step) parent() manifest.HostID { return s.way[len(s.way)-1] }

func walkTree(m *manifest.Manifest, root manifest.HostID) iter.Seq[*step] {
	return func(yield func(*step) bool) {
		if !m.Active(root) {
			return
		}
		entered, s := make([]bool, len(m.Hosts)), step{way: append(make(manifest.Path, 0, 64), root)}
		untried := append(make([][]manifest.HostID, 0, 64), m.Neighbours(root))
		for entered[root] = true; len(untried) > 0; {
			last := len(untried) - 1
			if len(untried[last]) == 0 {
				untried, s.way = untried[:last], s.way[:last]
				continue
			}
			if s.host, untried[last] = untried[last][0], untried[last][1:]; entered[s.host] {
				continue
			}
			if !yield(&s) {
				return
			}
			if s.bit++; s.isChild {
				entered[s.host], untried, s.way = true, append(untried, m.Neighbours(s.host)), append(s.way, s.host)
			}
		}
	}
}
