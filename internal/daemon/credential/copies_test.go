package credential

import (
	"bytes"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func bookOf(seed byte, salts ...string) *Book {
	b := &Book{secret: keys.Secret{Credentials: keys.Seed{seed}}, salts: map[Holder]string{}}
	for _, salt := range salts {
		b.add(change{Operator, checkedSalt(Operator, salt)})
	}
	return b
}

func TestNeighbourCanNeitherForgeAReplacementNorUndoOne(t *testing.T) {
	restored, newest := bookOf(1, "first"), bookOf(1, "first", "second")
	if got := restored.withCopy(newest.copy()); got == nil || got.Operator() != newest.Operator() {
		t.Error("a restored book does not learn from its newest copy")
	}
	for name, copied := range map[string][]byte{
		"an old copy":      restored.copy(),
		"another order":    bookOf(1, "second", "first").copy(),
		"another's copy":   bookOf(2, "third").copy(),
		"an altered copy":  bytes.Replace(newest.copy(), []byte("operator"), []byte("everyone"), 1),
		"a lengthened one": append(newest.copy(), bookOf(1, "third").Notes()...),
	} {
		if newest.withCopy(copied) != nil {
			t.Errorf("%s is taken", name)
		}
	}
	since := bookOf(1, "first", "made after the restore")
	if got := since.withCopy(newest.copy()); got == nil || got.Operator() != since.Operator() {
		t.Error("a replacement that was made after the restore does not stand")
	}
}

func TestReplacementWaitsForALinkedNeighboursDisk(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b")})
	mesh.Run(2 * time.Second)
	a, b := mesh.Host("a"), mesh.Host("b")
	b.Do(func(n *node.Node) { NewCopies(n.Env, func(*Book) {}).Share(bookOf(2)) })
	book, kept := bookOf(1, "first"), []byte(nil)
	a.Do(func(n *node.Node) {
		copies := NewCopies(n.Env, func(*Book) {})
		copies.Share(book)
		copies.AwaitCopy(func() { kept = b.Disk.Copy().Get(copiesTable, copyKey(a.ID)) })
	})
	mesh.Run(copyWait / 2)
	if !bytes.Equal(kept, book.copy()) {
		t.Errorf("when the wait ended, the neighbour had %q", kept)
	}
}
