package quarantine

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The first byte of a packet on core.PortProof. Both kinds travel one hop.
const (
	packetOffer   = 1
	packetHolding = 2
)

// maxTags fills a packet. A host with more culprits is offered the rest again, and drops them unchecked.
const maxTags = core.MaxPayload/len(tag{}) - 1

// tag is enough of a culprit's key to tell it from all others.
type tag [16]byte

func tagOf(key keys.Public) tag { return tag(key[:len(tag{})]) }

// Offer is a proof on its way to a neighbour. It names the culprit, so that a repeat costs no check.
type Offer struct {
	Vouch   core.Statement
	Proof   core.Proof
	culprit tag
}

func (o *Offer) size() int { return len(o.Vouch.Body) + len(o.Proof.Evidence) }

// EncodeOffer returns the packet that passes a proof to a neighbour.
func EncodeOffer(culprit keys.Public, vouch *core.Statement, p core.Proof) []byte {
	w := wire.Writer{packetOffer}
	w.Raw(culprit[:len(tag{})])
	vouch.Put(&w)
	w.Raw(proof.Encode(p))
	return w
}

// DecodeOffer reads what EncodeOffer wrote. The result aliases packet.
func DecodeOffer(packet []byte) (o Offer, err error) {
	r := wire.NewReader(packet)
	if r.Byte() != packetOffer {
		r.Fail("not an offer")
	}
	r.Fill(o.culprit[:])
	o.Vouch = core.ReadStatement(r, proof.PurposeVouch)
	if err := r.Err(); err != nil {
		return o, err
	}
	o.Proof, err = proof.Decode(r.Rest())
	return o, err
}

// EncodeHolding returns the packet that lists the culprits a host knows, and asks for the others.
func EncodeHolding(culprits []keys.Public) []byte {
	w := wire.Writer{packetHolding}
	wire.PutList(&w, culprits[:min(len(culprits), maxTags)], func(w *wire.Writer, key keys.Public) { w.Raw(key[:len(tag{})]) })
	return w
}

func readHolding(r *wire.Reader) ([]tag, error) {
	tags := wire.List(r, maxTags, func(r *wire.Reader) (t tag) {
		r.Fill(t[:])
		return t
	})
	return tags, r.Finish()
}
