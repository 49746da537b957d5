package block

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// bundleTag begins what a bundle's hash covers.
const bundleTag = "bundle"

const (
	// MaxBundle is the most bytes in one.
	MaxBundle = 4 << 10
	// MaxBundlePayload is for a bundle's payload and leaves, and leaves room for its envelope.
	MaxBundlePayload = MaxBundle - 128
	// MaxBundleLeaves leaves room in a batch for the bundle's own hash.
	MaxBundleLeaves = signing.MaxLeavesBeforeHash
)

// Stamp says who signed a bundle or a docket, and which of that host's it is.
type Stamp struct {
	Manifest    uint64
	Host        manifest.HostID
	Incarnation signing.Incarnation
	// Sequence counts those of one kind and incarnation.
	Sequence uint64
}

func (s *Stamp) putSigner(w *wire.Writer) {
	w.Uint(s.Manifest)
	wire.PutID(w, s.Host)
	s.Incarnation.Put(w)
}

func (s *Stamp) readSigner(r *wire.Reader) {
	s.Manifest, s.Host, s.Incarnation = r.Uint(), readHost(r), signing.ReadIncarnation(r)
}

func stampOf(author signing.Author, sequence uint64) Stamp {
	return Stamp{author.Manifest.Number, author.Host, author.Incarnation, sequence}
}

// statement takes bytes that end with the signature.
func (s *Stamp) statement(purpose keys.Purpose, body, raw []byte) signing.Statement {
	signature := keys.Signature(raw[len(raw)-len(keys.Signature{}):])
	return signing.Statement{Purpose: purpose, Manifest: s.Manifest, Host: s.Host, Incarnation: s.Incarnation, Body: body, Signature: signature}
}

// Bundle is something that its origin has signed for junctions to flood.
type Bundle struct {
	Stamp
	// Leaves are those of the ballots in the payload. The one signature covers them too, as a batch.
	Leaves  []byte
	Payload []byte
	// Raw is the whole bundle, as its origin wrote it.
	Raw []byte
}

// NewBundle returns the bytes of a bundle that the author has signed.
func NewBundle(author signing.Author, sequence uint64, leaves, payload []byte) []byte {
	b := Bundle{Stamp: stampOf(author, sequence), Leaves: leaves, Payload: payload}
	s := author.Sign(signing.PurposeBatch, b.batch())
	w := make(wire.Writer, 0, len(leaves)+len(payload)+128)
	b.putSigner(&w)
	w.Count(len(leaves) / signing.LeafSize)
	w.Raw(leaves)
	w.Uint(sequence)
	w.Bytes(payload)
	w.Raw(s.Signature[:])
	return w
}

// DecodeBundle reads what NewBundle wrote. It does not check the signature.
func DecodeBundle(raw []byte) (b Bundle, err error) {
	r := wire.NewReader(raw)
	b.read(r)
	return b, r.Finish()
}

func (b *Bundle) read(r *wire.Reader) {
	start := r.Offset()
	b.readSigner(r)
	b.Leaves, b.Sequence, b.Payload = r.Raw(r.Count(MaxBundleLeaves)*signing.LeafSize), r.Uint(), r.Bytes(MaxBundle)
	r.Raw(len(keys.Signature{}))
	b.Raw = r.Since(start)
}

func (b *Bundle) batch() []byte {
	w := wire.Borrow()
	defer w.Return()
	w.Text(bundleTag)
	w.Uint(b.Sequence)
	w.Raw(b.Payload)
	return signing.WithHash(b.Leaves, keys.Sum(*w))
}

// Statement returns what the origin of a bundle that was read without error has signed, if it is genuine: a batch of its leaves and its hash.
func (b *Bundle) Statement() signing.Statement {
	return b.statement(signing.PurposeBatch, b.batch(), b.Raw)
}

// ForgedBundle returns the proof that the frame's signer sent a bundle with a bad signature, at an offset in a packet of its own.
func (f *Frame) ForgedBundle(packet *Packet, offset int) blame.Proof {
	var w wire.Writer
	cited := f.citeEntry(tagOwn, &packet.Entry)
	cited.put(&w)
	w.Bytes(packet.Raw)
	w.Count(offset)
	return blame.Proof{Kind: blame.ProofForgedBundle, Evidence: w}
}

// CheckForgedBundle checks that a host signed for a packet of its own, with a bundle in it that the stated origin did not sign.
// Stored proofs have this form. No parcel can make one, since it begins with noNumber.
func CheckForgedBundle(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	cited := readCitation(r)
	packet, ok := ParsePacket(r.Bytes(maxPacket))
	offset, inner := r.Below(MaxBundle), wire.NewReader(cited.leaf)
	leaf := readSentLeaf(inner)
	if err := errors.Join(r.Finish(), inner.Finish()); err != nil {
		return blame.Refuted(err)
	}
	if !ok || packet.Entry.Port() != wire.PortBundles || leaf.tag != tagOwn || !leaf.entries.has(&packet.Entry) {
		return blame.Refuted(ErrNoOffence)
	}
	b, _ := bundleAt(wire.NewReader(packet.Payload()), offset)
	if b == nil {
		return blame.Refuted(ErrNoOffence)
	}
	return convict(chain, &cited.header, func() string {
		if statement := b.Statement(); signedUnder(chain, &cited.header, &statement) {
			return ""
		}
		return b.offence(chain)
	})
}

func (b *Bundle) offence(chain *manifest.Chain) string {
	return fmt.Sprintf("passed on replies in the name of %s, which that host did not sign", name(chain, b.Host))
}

// bundleAt returns the bundle that begins at an offset, if one does, and the hashes of all that can be read.
// They are read from the first on, or a voter could hide a false one inside its own and so frame every junction.
func bundleAt(r *wire.Reader, offset int) (found *Bundle, sums []keys.Hash) {
	for r.Left() > 0 {
		var b Bundle
		start := r.Offset()
		if b.read(r); r.Err() != nil {
			break
		}
		if sums = append(sums, keys.Sum(b.Raw)); start == offset {
			found = &b
		}
	}
	return found, sums
}
