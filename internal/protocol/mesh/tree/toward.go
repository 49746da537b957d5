package tree

import (
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Toward returns the part of a tree that leads from its root to some of its hosts. Nothing on it waits for replies from further out.
func (t *Tree) Toward(root core.HostID, ends wire.Bits) *Tree {
	part := &Tree{Tree: t.Tree, Manifest: t.Manifest}
	addPaths(&part.hosts, t.Tree, ends)
	part.Code = block.EncodeTree(t.Manifest, root, t.Tree, part.hosts)
	return part
}
