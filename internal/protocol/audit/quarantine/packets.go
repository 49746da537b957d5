package quarantine

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// packetOffer is the first byte of a packet on core.PortProof that holds a proof.
const packetOffer = 1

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
