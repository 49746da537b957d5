package quarantine

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The first byte of a packet on core.PortProof. Only the canvass's travel further than to a neighbour.
const (
	packetOffer        = 1
	packetQuestion     = 2 // A nonce, and the first 8 bytes of each culprit's key that the sender knows.
	packetNoOtherProof = 3 // A statement of the question's hash.
	packetLackedProof  = 4 // An offer.
)

// maxCulpritsNamed keeps a question within one packet.
const maxCulpritsNamed = core.MaxPayload/8 - 2

// Offer is a proof on its way to a neighbour. It names the culprit, so that a repeat costs no check.
type Offer struct {
	Vouch   core.Statement
	Proof   core.Proof
	culprit keys.Public
}

func (o *Offer) size() int { return len(o.Vouch.Body) + len(o.Proof.Evidence) }

// EncodeOffer returns the packet that passes a proof to a neighbour.
func EncodeOffer(culprit keys.Public, vouch *core.Statement, p core.Proof) []byte {
	w := wire.Writer{packetOffer}
	w.Raw(culprit[:])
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
