package block

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Junctions of versions 5 and 6 signed for the bundles in each parcel. No host does now, but stored proofs hold such parcels.

// purposeSeals marks what a junction signed once for the parcels that it sent together: the hashes of their waybills' contents.
const purposeSeals keys.Purpose = "seals"

const (
	maxWaybillParcel = 15 << 10
	maxCited         = 16
	// maxMarks is the most bundles in a parcel. A mark is the start of a bundle's hash: a collision can excuse a forger, but blames nobody.
	maxMarks, markSize = 64, 12
	maxSeals           = 128 + 16*hashSize
	maxContents        = hashSize + maxMarks*markSize
)

// waybill shows a third host which bundles a junction has put in a parcel. A junction of version 5 passed those on
// unchecked if it cited the waybill, and what it signed then must not convict it.
type waybill struct {
	signing.Statement
	// signed is the statement's bytes, and contents the hash of all that the parcel held, and then the marks.
	signed, contents []byte
}

func (w *waybill) readSeals(r *wire.Reader) {
	start := r.Offset()
	if w.Statement, w.signed = signing.ReadStatement(r, purposeSeals), r.Since(start); len(w.signed) > maxSeals {
		r.Fail("seals of %d bytes", len(w.signed))
	}
}

// isSealed reports whether the statement, if it is genuine, covers the contents.
func (w *waybill) isSealed() bool {
	seal := keys.Sum(w.contents)
	return hasChunk(w.Body, seal[:])
}

func (w *waybill) lists(sum keys.Hash) bool {
	return hasChunk(w.contents[min(hashSize, len(w.contents)):], sum[:markSize])
}

func hasChunk(chunks, wanted []byte) bool {
	for chunk := range slices.Chunk(chunks, len(wanted)) {
		if bytes.Equal(chunk, wanted) {
			return true
		}
	}
	return false
}

// waybillParcel is the start of such a parcel. Its sender answers for the signature of each bundle that follows, unless a waybill excuses it.
type waybillParcel struct {
	own   waybill
	cited []waybill
}

// read checks no signature. It returns a reader at the first bundle.
func (p *waybillParcel) read(payload []byte) *wire.Reader {
	r := wire.NewReader(payload)
	if !bytes.HasPrefix(payload, noNumber) {
		return r
	}
	r.Raw(len(noNumber))
	p.own.readSeals(r)
	p.cited = make([]waybill, r.Count(maxCited))
	for i := range p.cited {
		p.cited[i].readSeals(r)
		p.cited[i].contents = r.Bytes(maxContents)
	}
	return r
}

// complete makes the parcel's own waybill from the hashes of all its bundles, and reports whether that is sealed.
func (p *waybillParcel) complete(sums []keys.Hash) bool {
	var all wire.Writer
	all.Count(len(p.cited))
	for i := range p.cited {
		all.Raw(p.cited[i].signed)
		all.Bytes(p.cited[i].contents)
	}
	var marks []byte
	for i := range sums {
		all.Raw(sums[i][:])
		marks = append(marks, sums[i][:markSize]...)
	}
	sum := keys.Sum(all)
	p.own.contents = slices.Concat(sum[:], marks)
	return len(sums) <= maxMarks && p.own.isSealed()
}

// excused reports whether a cited waybill shows that the sender had a bundle from the junction before it.
// No junction ever took one on trust under another manifest's waybill.
func (p *waybillParcel) excused(chain *manifest.Chain, b *Bundle) (bool, error) {
	genuine := slices.DeleteFunc(slices.Clone(p.cited), func(w waybill) bool {
		return w.Manifest != b.Manifest || !w.lists(keys.Sum(b.Raw)) || !w.isSealed() || !mayHaveChecked(chain, p.own.Manifest, &w.Statement)
	})
	if len(genuine) == 0 {
		return false, nil
	}
	m, err := chain.At(b.Manifest)
	if err != nil {
		return false, err
	}
	mesh := m.Graph()
	return slices.ContainsFunc(genuine, func(w waybill) bool { return slices.Contains(mesh.Chained(int(w.Host)), int(p.own.Host)) }), nil
}

// CheckForgedParcel checks that a host sealed a bundle which the stated origin did not sign, and for which it has no excuse.
func CheckForgedParcel(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	payload, offset := r.Bytes(maxWaybillParcel), r.Below(maxWaybillParcel)
	if err := r.Finish(); err != nil {
		return blame.Refuted(err)
	}
	var p waybillParcel
	forged, sums := bundleAt(p.read(payload), offset)
	if forged == nil || !p.complete(sums) {
		return blame.Refuted(ErrNoOffence)
	}
	key, err := p.own.Verify(chain)
	if err != nil {
		return blame.Failed(fmt.Errorf("the parcel of host %d: %w", p.own.Host, err))
	}
	if statement := forged.Statement(); mayHaveChecked(chain, p.own.Manifest, &statement) {
		return blame.Refuted(ErrNoOffence)
	}
	switch excused, err := p.excused(chain, forged); {
	case err != nil:
		return blame.Failed(err)
	case excused:
		return blame.Refuted(ErrNoOffence)
	}
	return blame.Proved(blame.Finding{Host: p.own.Host, Key: key, Offence: fmt.Sprintf("%s, in its incarnation %v", forged.offence(chain), p.own.Incarnation)})
}
