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

// BundlePurpose marks the signature of a bundle.
const BundlePurpose keys.Purpose = "bundle"

const (
	// MaxBundles is the most bytes in a packet of bundles. A proof holds one such packet.
	MaxBundles = 4 << 10
	// MaxBundlePayload leaves room for a bundle's envelope.
	MaxBundlePayload = MaxBundles - 128
	// maxSource is enough for the citation of any run.
	maxSource = 2 << 10
)

// Bundle is something that its origin has signed for junctions to flood. A packet on
// wire.PortBundles is bundles end to end, and the host that sends it answers for their signatures.
type Bundle struct {
	// Statement's body is Sequence and Payload.
	signing.Statement
	// Sequence counts the bundles of one incarnation.
	Sequence uint64
	Payload  []byte
	// Raw is the whole bundle, as its origin wrote it.
	Raw []byte
}

// NewBundle returns the bytes of a bundle that the author has signed.
func NewBundle(author signing.Author, sequence uint64, payload []byte) []byte {
	var body, w wire.Writer
	body.Uint(sequence)
	body.Raw(payload)
	s := author.Sign(BundlePurpose, body)
	w.Uint(s.Manifest)
	wire.PutID(&w, s.Host)
	s.Incarnation.Put(&w)
	w.Bytes(body)
	w.Raw(s.Signature[:])
	return w
}

// Read reads the next bundle of a packet. It does not check the signature.
func (b *Bundle) Read(r *wire.Reader) {
	start := r.Offset()
	b.Purpose, b.Manifest, b.Host, b.Incarnation, b.Body = BundlePurpose, r.Uint(), readHost(r), signing.ReadIncarnation(r), r.Bytes(MaxBundles)
	r.Fill(b.Signature[:])
	body := wire.NewReader(b.Body)
	b.Sequence, b.Payload, b.Raw = body.Uint(), body.Rest(), r.Since(start)
	if body.Err() != nil {
		r.Fail("a bundle has no number")
	}
}

// carriesSource reports whether a routed packet travels with its Source, once it has been forwarded.
func (p *Packet) carriesSource() bool { return p.Entry.Port() == wire.PortBundles }

// ForgedBundle returns the proof that a packet's origin sent a bundle with a bad signature, at an offset in the payload.
func ForgedBundle(source, packet []byte, offset int) blame.Proof {
	var w wire.Writer
	w.Raw(source)
	w.Bytes(packet)
	w.Count(offset)
	return blame.Proof{Kind: blame.ProofForgedBundle, Evidence: w}
}

// CheckForgedBundle checks that a host signed for a packet of its own, with a bundle in it that the stated origin did not sign.
func CheckForgedBundle(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	cited := readCitation(r)
	packet, ok := ParsePacket(r.Bytes(maxPacket))
	offset, inner := r.Below(MaxBundles), wire.NewReader(cited.leaf)
	leaf := readSentLeaf(inner)
	if err := errors.Join(r.Finish(), inner.Finish()); err != nil {
		return blame.Refuted(err)
	}
	if !ok || !packet.carriesSource() || leaf.tag != tagOwn || !leaf.entries.has(&packet.Entry) {
		return blame.Refuted(ErrNoOffence)
	}
	// The bundles are read from the first on, or a voter could hide a false one inside its own and so frame every junction.
	var b Bundle
	bundles := wire.NewReader(packet.Payload())
	for bundles.Offset() < offset && bundles.Err() == nil {
		b.Read(bundles)
	}
	found := bundles.Offset() == offset
	b.Read(bundles)
	if !found || bundles.Err() != nil {
		return blame.Refuted(ErrNoOffence)
	}
	return convict(chain, &cited.header, func() string {
		if signedUnder(chain, &cited.header, &b.Statement) {
			return ""
		}
		return fmt.Sprintf("passed on replies in the name of %s, which that host did not sign", name(chain, b.Host))
	})
}
