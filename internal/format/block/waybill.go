package block

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// purposeSeals marks what a junction signs once for the parcels that it sends together: the hashes of their waybills' contents.
const purposeSeals keys.Purpose = "seals"

const (
	// MaxSealed is the most parcels under one signature.
	MaxSealed = 16
	// MaxMarks is the most bundles in one.
	MaxMarks    = 64
	markSize    = 12
	maxSeals    = 128 + MaxSealed*hashSize
	maxContents = hashSize + MaxMarks*markSize
)

// Mark stands for a bundle in a waybill: it is the start of the bundle's hash. A collision can excuse a forger, but blames nobody.
type Mark [markSize]byte

// Waybill shows a third host which bundles a junction has put in a parcel. A junction of version 5 passed those on
// unchecked if it cited the waybill, and what it signed then must not convict it.
type Waybill struct {
	signing.Statement
	// signed is the statement's bytes, and contents the hash of all that the parcel held, and then the marks.
	signed, contents []byte
}

func (w *Waybill) readSeals(r *wire.Reader) {
	start := r.Offset()
	if w.Statement, w.signed = signing.ReadStatement(r, purposeSeals), r.Since(start); len(w.signed) > maxSeals {
		r.Fail("seals of %d bytes", len(w.signed))
	}
}

// Size returns the bytes that it adds to a parcel, at most.
func (w *Waybill) Size() int { return len(w.signed) + 2 + len(w.contents) }

// IsSealed reports whether the statement, if it is genuine, covers the contents.
func (w *Waybill) IsSealed() bool {
	seal := keys.Sum(w.contents)
	for listed := range slices.Chunk(w.Body, hashSize) {
		if slices.Equal(listed, seal[:]) {
			return true
		}
	}
	return false
}

// Lists reports whether the waybill has a bundle's mark.
func (w *Waybill) Lists(mark Mark) bool {
	for at := hashSize; at+markSize <= len(w.contents); at += markSize {
		if Mark(w.contents[at:]) == mark {
			return true
		}
	}
	return false
}
