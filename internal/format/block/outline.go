package block

import (
	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Outline is what a connection's chain needs of a frame. A copy outlasts the Frame's next Decode, if it has its own Covered.
type Outline struct {
	Header Header
	// Covered lists the packets that the frame says have gone ahead of it.
	Covered Entries
	// Skipped holds the roots of the blocks since the connection's last frame. The caller may keep it.
	Skipped []keys.Hash

	data []byte
	to   manifest.HostID
}

// frame decodes all of it again, for a proof.
func (o *Outline) frame() *Frame {
	f := new(Frame)
	_ = f.Decode(o.data, o.to) // The outline came from these bytes.
	return f
}

// Follows reports whether the frame is the next on its connection after last.
// If it claims to be but its chain does not lead on from last, there is a proof too.
func (o *Outline) Follows(last *Header) (bool, *blame.Proof) {
	h := &o.Header
	if h.Incarnation != last.Incarnation || h.Height <= last.Height || h.Height-last.Height-1 != uint64(len(o.Skipped)) {
		return false, nil
	}
	if Extend(last.Head(), o.Skipped...) == h.Prev {
		return true, nil
	}
	var leaf, evidence wire.Writer
	putLinkLeaf(&leaf, o.Skipped)
	last.Put(&evidence)
	cited := o.frame().cite(0, leaf)
	cited.put(&evidence)
	return true, &blame.Proof{Kind: blame.ProofBrokenLog, Evidence: evidence}
}

// ForgedAhead returns the proof that the frame's signer has covered a false packet. It returns nil if
// the frame does not list it, or is of a manifest under which the packet is true.
func (o *Outline) ForgedAhead(chain *manifest.Chain, envelope *Envelope) *blame.Proof {
	leaf := sentLeaf{entries: o.Covered}
	if leaf.floodOffence(chain, &o.Header, envelope) == "" {
		return nil
	}
	return o.frame().ForgedFlood(envelope)
}
