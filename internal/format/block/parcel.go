package block

import (
	"bytes"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxParcel is the most bytes in a parcel, which is the payload of a sealed packet on wire.PortBundles. A proof holds one.
const MaxParcel = 15 << 10

// noNumber begins a parcel. No bundle begins with it.
var noNumber = []byte{0x80, 0}

// Item is a part of a parcel: a docket and its bodies, or else one bundle of the parcel's own sender.
type Item struct {
	// Docket is empty for a bundle.
	Docket Docket
	// Bodies has an entry for each that the docket lists. It is empty for one that crosses the same way in another item.
	Bodies [][]byte
}

// Docketed returns the item in which an author lists some bundles.
func Docketed(author signing.Author, sequence uint64, bodies ...[]byte) Item {
	sums := make([]keys.Hash, len(bodies))
	for i, body := range bodies {
		sums[i] = keys.Sum(body)
	}
	return Item{NewDocket(author, sequence, sums), bodies}
}

// BeginParcel returns a parcel with no items, in a buffer that may have held another.
func BeginParcel(buffer []byte) []byte { return append(buffer[:0], noNumber...) }

// NewParcel returns a parcel of some items.
func NewParcel(items ...Item) []byte {
	parcel := BeginParcel(nil)
	for i := range items {
		parcel = items[i].AppendTo(parcel)
	}
	return parcel
}

// AppendTo adds the item to a parcel.
func (it *Item) AppendTo(parcel wire.Writer) []byte {
	parcel.Bytes(it.Docket.Raw)
	for _, body := range it.Bodies {
		parcel.Bytes(body)
	}
	return parcel
}

// ReadParcel returns a reader at a parcel's first item.
func ReadParcel(payload []byte) *wire.Reader {
	r := wire.NewReader(payload)
	if len(payload) > MaxParcel || !bytes.Equal(r.Raw(len(noNumber)), noNumber) {
		r.Fail("no parcel")
	}
	return r
}

// Read reads the next item, and reports whether there was one. It checks no signature or hash, and uses the memory of Bodies again.
func (it *Item) Read(r *wire.Reader) bool {
	if r.Err() != nil || r.Left() == 0 {
		return false
	}
	it.Docket, it.Bodies = Docket{}, it.Bodies[:0]
	if raw := r.Bytes(maxDocket); len(raw) > 0 {
		var err error
		if it.Docket, err = DecodeDocket(raw); err != nil {
			r.Fail("%v", err)
		}
	}
	for range max(1, it.Docket.Len()) {
		it.Bodies = append(it.Bodies, r.Bytes(MaxBundle))
	}
	return r.Err() == nil
}

// FalseParcel returns the proof that a sealed packet's item, given by its number, is one that no honest host sends.
func FalseParcel(raw []byte, seal *PacketSeal, item int) blame.Proof {
	var w wire.Writer
	PutSealed(&w, raw, seal)
	w.Count(item)
	return blame.Proof{Kind: blame.ProofFalseParcel, Evidence: w}
}

// CheckFalseParcel checks that proof. A sealer answers for a docket's signature, and for sending just what it lists. Whether that is true is for the docket's signer.
func CheckFalseParcel(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	packet, number := ReadSealed(r), r.Below(MaxParcel)
	if err := r.Finish(); err != nil {
		return blame.Refuted(err)
	}
	// Items are read from the first on, or a voter could hide a false one inside its bundle and so frame every junction.
	var it Item
	items := ReadParcel(packet.Payload())
	for range number + 1 {
		if packet.Entry.Port() != wire.PortBundles || !it.Read(items) {
			return blame.Refuted(ErrNoOffence)
		}
	}
	seal := packet.Seal.Statement()
	return convictSigner(chain, &seal, func() string { return it.offence(chain, &seal) })
}

func (it *Item) offence(chain *manifest.Chain, seal *signing.Statement) string {
	d := &it.Docket
	if d.Len() == 0 {
		if b, err := DecodeBundle(it.Bodies[0]); err == nil && b.Host != seal.Host {
			return fmt.Sprintf("sent replies in the name of %s under no docket", name(chain, b.Host))
		}
		return falseBundle(chain, seal.Manifest, it.Bodies[0])
	}
	for i, body := range it.Bodies {
		if len(body) > 0 && keys.Sum(body) != d.Sum(i) {
			return fmt.Sprintf("passed on replies under a docket of %s, which does not list them", name(chain, d.Host))
		}
	}
	if s := d.Statement(); mayHaveChecked(chain, seal.Manifest, &s) {
		return ""
	}
	return fmt.Sprintf("passed on replies under a docket in the name of %s, which that host did not sign", name(chain, d.Host))
}
