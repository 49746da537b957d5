package block

import (
	"bytes"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const hashSize = len(keys.Hash{})

// The longest paths: from a slice to its block's root, from a group, and from any leaf.
const (
	maxSlicePath = 7
	maxGroupPath = maxSlicePath + 11
	maxLeafPath  = maxGroupPath + 11
)

func hashPair(tag byte, a, b *keys.Hash) keys.Hash {
	var pair [1 + 2*hashSize]byte
	pair[0] = tag
	copy(pair[1:], a[:])
	copy(pair[1+hashSize:], b[:])
	return keys.Sum(pair[:])
}

// parent hashes two nodes, the lesser first. A leaf's place in the tree means
// nothing, so a path needs no directions, and trees nest by joining their paths.
func parent(a, b *keys.Hash) keys.Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return hashPair(tagNode, a, b)
}

// path is the siblings met on the way from a node to the root, end to end.
type path []byte

func readPath(r *wire.Reader, most int) path {
	return r.Raw(r.Count(most) * hashSize)
}

func (p path) put(w *wire.Writer) {
	w.Count(len(p) / hashSize)
	w.Raw(p)
}

func (p path) climb(node keys.Hash) keys.Hash {
	for ; len(p) > 0; p = p[hashSize:] {
		node = parent(&node, (*keys.Hash)(p))
	}
	return node
}

// tree is a Merkle tree, level after level. An odd node moves up unchanged.
type tree struct {
	nodes  []keys.Hash
	leaves int
}

func (t *tree) reset()             { t.nodes = t.nodes[:0] }
func (t *tree) add(leaf keys.Hash) { t.nodes = append(t.nodes, leaf) }

// build follows the last add, of which there must be one, and returns the root.
func (t *tree) build() keys.Hash {
	t.leaves = len(t.nodes)
	for start, width := 0, t.leaves; width > 1; start, width = start+width, (width+1)/2 {
		for i := start; i+1 < start+width; i += 2 {
			t.add(parent(&t.nodes[i], &t.nodes[i+1]))
		}
		if width%2 == 1 {
			t.add(t.nodes[start+width-1])
		}
	}
	return t.nodes[len(t.nodes)-1]
}

// appendPath appends the path from a leaf to the root.
func (t *tree) appendPath(p path, leaf int) path {
	for start, width := 0, t.leaves; width > 1; start, width = start+width, (width+1)/2 {
		if sibling := leaf ^ 1; sibling < width {
			p = append(p, t.nodes[start+sibling][:]...)
		}
		leaf /= 2
	}
	return p
}
