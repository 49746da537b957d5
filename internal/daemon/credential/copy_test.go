package credential

import (
	"bytes"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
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
	if got := restored.WithCopy(newest.Copy()); got == nil || got.Operator() != newest.Operator() {
		t.Error("a restored book does not learn from its newest copy")
	}
	for name, copied := range map[string][]byte{
		"an old copy":      restored.Copy(),
		"another order":    bookOf(1, "second", "first").Copy(),
		"another's copy":   bookOf(2, "third").Copy(),
		"an altered copy":  bytes.Replace(newest.Copy(), []byte("operator"), []byte("everyone"), 1),
		"a lengthened one": append(newest.Copy(), bookOf(1, "third").Notes()...),
	} {
		if newest.WithCopy(copied) != nil {
			t.Errorf("%s is taken", name)
		}
	}
	since := bookOf(1, "first", "made after the restore")
	if got := since.WithCopy(newest.Copy()); got == nil || got.Operator() != since.Operator() {
		t.Error("a replacement that was made after the restore does not stand")
	}
}
