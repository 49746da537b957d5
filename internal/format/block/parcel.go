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

const (
	// MaxParcel is the most bytes in a parcel. A proof holds one.
	MaxParcel = 15 << 10
	// MaxCited is the most waybills in a parcel.
	MaxCited = 16
	// MaxLoad is the most bytes of those and its bundles.
	MaxLoad = MaxParcel - maxSeals - 3
)

// sealsFollow begins a parcel that is sealed. It is no number, so no bundle begins with it.
var sealsFollow = []byte{0x80, 0}

// Load is what a parcel carries: bundles, and the waybills of the parcels in which they came to its sender.
type Load struct {
	Cited   []*Waybill
	Bundles [][]byte
	// Sums has the hash of each bundle.
	Sums []keys.Hash
}

func (l *Load) putCited(w *wire.Writer) {
	w.Count(len(l.Cited))
	for _, cited := range l.Cited {
		w.Raw(cited.signed)
		w.Bytes(cited.contents)
	}
}

// contents returns those of its waybill.
func (l *Load) contents() []byte {
	w := wire.Borrow()
	defer w.Return()
	l.putCited(w)
	contents := make([]byte, hashSize, hashSize+len(l.Sums)*markSize)
	for i := range l.Sums {
		w.Raw(l.Sums[i][:])
		contents = append(contents, l.Sums[i][:markSize]...)
	}
	all := keys.Sum(*w)
	copy(contents, all[:])
	return contents
}

// Seal signs for at most MaxSealed loads. It returns how each of their parcels begins.
func Seal(author signing.Author, loads ...Load) []byte {
	seals := make([]byte, 0, len(loads)*hashSize)
	for i := range loads {
		seal := keys.Sum(loads[i].contents())
		seals = append(seals, seal[:]...)
	}
	s := author.Sign(purposeSeals, seals)
	return slices.Concat(sealsFollow, s.Encode())
}

// AppendTo completes a parcel that Seal has begun.
func (l *Load) AppendTo(parcel wire.Writer) []byte {
	l.putCited(&parcel)
	for _, bundle := range l.Bundles {
		parcel.Raw(bundle)
	}
	return parcel
}

// NewParcel returns bundles under a signature of their own.
func NewParcel(author signing.Author, cited []*Waybill, bundles ...[]byte) []byte {
	load := Load{Cited: cited, Bundles: bundles}
	for _, bundle := range bundles {
		load.Sums = append(load.Sums, keys.Sum(bundle))
	}
	return load.AppendTo(Seal(author, load))
}

// Parcel is the start of a packet's payload on wire.PortBundles. Its sender answers for the signature of
// each bundle that follows, unless a waybill excuses it. A host's own bundles need no such start.
type Parcel struct {
	// Signed says that there is one. Own then has the sender's statement, and lists the bundles after Complete.
	Signed bool
	Own    Waybill
	Cited  []*Waybill
}

// Read checks no signature. It returns a reader at the first bundle.
func (p *Parcel) Read(payload []byte) *wire.Reader {
	r := wire.NewReader(payload)
	if p.Signed = bytes.HasPrefix(payload, sealsFollow); !p.Signed {
		return r
	}
	r.Raw(len(sealsFollow))
	p.Own.readSeals(r)
	p.Cited = make([]*Waybill, r.Count(MaxCited))
	for i := range p.Cited {
		p.Cited[i] = &Waybill{}
		p.Cited[i].readSeals(r)
		p.Cited[i].contents = r.Bytes(maxContents)
	}
	return r
}

// Complete makes the parcel's own waybill from the hashes of all its bundles, and reports whether that IsSealed.
func (p *Parcel) Complete(sums []keys.Hash) bool {
	p.Own.contents = (&Load{Cited: p.Cited, Sums: sums}).contents()
	return len(sums) <= MaxMarks && p.Own.IsSealed()
}

// Pleads reports whether a cited waybill might excuse a bundle. It checks no signature, and looks up no manifest.
func (p *Parcel) Pleads(b *Bundle) bool { return len(p.pleas(b)) > 0 }

// pleas returns the cited waybills that list a bundle. No junction ever took one on trust under another manifest's waybill.
func (p *Parcel) pleas(b *Bundle) []*Waybill {
	sum := keys.Sum(b.Raw)
	return slices.DeleteFunc(slices.Clone(p.Cited), func(w *Waybill) bool { return w.Manifest != b.Manifest || !w.Lists(Mark(sum[:])) })
}

// Excused reports whether a cited waybill shows that the sender had a bundle from the junction before it.
func (p *Parcel) Excused(chain *manifest.Chain, b *Bundle) (bool, error) {
	genuine := slices.DeleteFunc(p.pleas(b), func(w *Waybill) bool { return !w.IsSealed() || !p.mayHaveChecked(chain, &w.Statement) })
	if len(genuine) == 0 {
		return false, nil
	}
	m, err := chain.At(b.Manifest)
	if err != nil {
		return false, err
	}
	mesh := m.Graph()
	return slices.ContainsFunc(genuine, func(w *Waybill) bool { return slices.Contains(mesh.Chained(int(w.Host)), int(p.Own.Host)) }), nil
}

func (p *Parcel) mayHaveChecked(chain *manifest.Chain, s *signing.Statement) bool {
	return signedUnder(chain, &Header{Manifest: p.Own.Manifest}, s)
}

// ForgedParcel returns the proof that a parcel's sender passed on a bundle with a bad signature, at an offset.
func ForgedParcel(payload []byte, offset int) blame.Proof {
	var w wire.Writer
	w.Bytes(payload)
	w.Count(offset)
	return blame.Proof{Kind: blame.ProofForgedParcel, Evidence: w}
}

// CheckForgedParcel checks that a host sealed a bundle which the stated origin did not sign, and for which it has no excuse.
func CheckForgedParcel(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	payload, offset := r.Bytes(MaxParcel), r.Below(MaxParcel)
	if err := r.Finish(); err != nil {
		return blame.Refuted(err)
	}
	var p Parcel
	forged, sums := bundleAt(p.Read(payload), offset)
	if forged == nil || !p.Complete(sums) {
		return blame.Refuted(ErrNoOffence)
	}
	key, err := p.Own.Verify(chain)
	if err != nil {
		return blame.Failed(fmt.Errorf("the parcel of host %d: %w", p.Own.Host, err))
	}
	if statement := forged.Statement(); p.mayHaveChecked(chain, &statement) {
		return blame.Refuted(ErrNoOffence)
	}
	switch excused, err := p.Excused(chain, forged); {
	case err != nil:
		return blame.Failed(err)
	case excused:
		return blame.Refuted(ErrNoOffence)
	}
	return blame.Proved(blame.Finding{Host: p.Own.Host, Key: key, Offence: fmt.Sprintf("%s, in its incarnation %v", forged.offence(chain), p.Own.Incarnation)})
}
