package manifest

import (
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const purposeClearance keys.Purpose = "clearance"

// Clearance is a running host's word that it has asked the mesh, and that the machines which
// a manifest takes out of it have no roles, messages or last copies left. It holds for that manifest alone.
type Clearance struct {
	Host      HostID
	Signature keys.Signature
}

// Clear signs a clearance for the draft, which follows last. Operators sign afterwards.
func (d *Draft) Clear(last *Manifest, host HostID, signer keys.Signer) {
	d.Clearance, d.Signatures = &Clearance{host, signer.Sign(d.clearanceDigest(last))}, nil
}

func (b *Body) clearanceDigest(last *Manifest) keys.Hash {
	uncleared := *b
	uncleared.Clearance = nil
	hash := uncleared.Hash()
	return last.Digest(purposeClearance, hash[:])
}

// checkClearance takes the word of a host of the last manifest, which is nil for the first.
func (b *Body) checkClearance(last *Manifest) error {
	c := b.Clearance
	if c == nil {
		return nil
	}
	if last == nil || !last.Active(c.Host) || !last.Suite.Verify(last.Hosts[c.Host].Key, b.clearanceDigest(last), c.Signature) {
		return errors.New("its clearance is for another draft, or no host of the mesh has signed it")
	}
	return nil
}

func (b *Body) putClearance(w *wire.Writer) {
	if w.Bool(b.Clearance != nil); b.Clearance != nil {
		wire.PutID(w, b.Clearance.Host)
		w.Raw(b.Clearance.Signature[:])
	}
}

func (b *Body) readClearance(r *wire.Reader) {
	if r.Bool() {
		b.Clearance = &Clearance{Host: wire.ID[HostID](r)}
		r.Fill(b.Clearance.Signature[:])
	}
}
