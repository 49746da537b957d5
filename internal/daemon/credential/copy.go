package credential

import (
	"crypto/hmac"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/escrow"
)

// Copy returns the replacements in the form that neighbours keep: the name of the seed, a MAC under it, and the notes.
func (b *Book) Copy() []byte { return b.seal(b.Notes()) }

func (b *Book) seal(notes string) []byte {
	name, mac := b.Seed(), b.secret.Credentials.Derive("copy "+notes)
	return slices.Concat(name[:], mac[:], []byte(notes))
}

// WithCopy returns the book with the replacements of a copy, or nil if that is not its own or adds none.
// So no neighbour can change their order with an old one.
func (b *Book) WithCopy(copied []byte) *Book {
	notes := string(copied[escrow.Header:])
	if !hmac.Equal(copied, b.seal(notes)) {
		return nil
	}
	if all := b.With(notes); len(all.changes) > len(b.changes) {
		return all
	}
	return nil
}
