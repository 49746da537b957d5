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

const purposeDocket keys.Purpose = "docket"

const (
	// MaxListed is the most bundles in a docket.
	MaxListed = 48
	// MaxListedBytes is the most that they take together, by ListedSize, so that a docket and its bodies fit a parcel.
	MaxListedBytes = 12 << 10
	maxDocket      = 128 + MaxListed*hashSize
)

// ListedSize returns what a bundle adds to a parcel that holds its docket.
func ListedSize(bundle []byte) int { return hashSize + 2 + len(bundle) }

// Docket is a host's word that it has itself checked some bundles, its bodies. It lists their full hashes.
type Docket struct {
	Stamp
	sums []byte
	// Raw is the whole docket, as its signer wrote it.
	Raw []byte
}

// NewDocket signs for 1 to MaxListed bundles, given by their hashes.
func NewDocket(author signing.Author, sequence uint64, sums []keys.Hash) Docket {
	d := Docket{Stamp: stampOf(author, sequence)}
	for i := range sums {
		d.sums = append(d.sums, sums[i][:]...)
	}
	s := author.Sign(purposeDocket, d.body())
	w := make(wire.Writer, 0, 128+len(d.sums))
	d.putSigner(&w)
	w.Raw(s.Body)
	w.Raw(s.Signature[:])
	d.Raw = w
	return d
}

// DecodeDocket reads a docket's Raw. It does not check the signature.
func DecodeDocket(raw []byte) (Docket, error) {
	r, d := wire.NewReader(raw), Docket{Raw: raw}
	d.readSigner(r)
	d.Sequence, d.sums = r.Uint(), r.Raw(r.Count(MaxListed)*hashSize)
	if r.Raw(len(keys.Signature{})); len(d.sums) == 0 {
		r.Fail("an empty docket")
	}
	return d, r.Finish()
}

// Len returns the number of its bodies.
func (d *Docket) Len() int { return len(d.sums) / hashSize }

// Sum returns the hash of body i.
func (d *Docket) Sum(i int) keys.Hash { return keys.Hash(d.sums[i*hashSize:]) }

func (d *Docket) body() []byte {
	w := make(wire.Writer, 0, 12+len(d.sums))
	w.Uint(d.Sequence)
	w.Count(d.Len())
	w.Raw(d.sums)
	return w
}

// Statement returns what its signer has signed, if it is genuine.
func (d *Docket) Statement() signing.Statement { return d.statement(purposeDocket, d.body(), d.Raw) }

// FalseDocket returns the proof that a docket lists something other than a true bundle.
func FalseDocket(docket, body []byte) blame.Proof {
	var w wire.Writer
	w.Bytes(docket)
	w.Bytes(body)
	return blame.Proof{Kind: blame.ProofFalseDocket, Evidence: w}
}

// CheckFalseDocket checks that proof. The signer has no plea, since a docket speaks of its own checks alone.
func CheckFalseDocket(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	d, err := DecodeDocket(r.Bytes(maxDocket))
	body := r.Bytes(MaxBundle)
	if err := errors.Join(r.Finish(), err); err != nil {
		return blame.Refuted(err)
	}
	if sum := keys.Sum(body); !hasChunk(d.sums, sum[:]) {
		return blame.Refuted(ErrNoOffence)
	}
	s := d.Statement()
	return convictSigner(chain, &s, func() string { return falseBundle(chain, d.Manifest, body) })
}

// convictSigner proves a deed against a statement's signer, unless there is none.
func convictSigner(chain *manifest.Chain, s *signing.Statement, offence func() string) blame.Verdict {
	key, err := s.Verify(chain)
	if err != nil {
		return blame.Failed(fmt.Errorf("the %s of host %d: %w", s.Purpose, s.Host, err))
	}
	deed := offence()
	if deed == "" {
		return blame.Refuted(ErrNoOffence)
	}
	return blame.Proved(blame.Finding{Host: s.Host, Key: key, Offence: fmt.Sprintf("%s, in its incarnation %v", deed, s.Incarnation)})
}

// falseBundle says what is wrong with a bundle for which a host has signed under a manifest, if anything is.
func falseBundle(chain *manifest.Chain, under uint64, raw []byte) string {
	b, err := DecodeBundle(raw)
	if err != nil {
		return "passed off other bytes as a voter's replies"
	}
	if s := b.Statement(); mayHaveChecked(chain, under, &s) {
		return ""
	}
	return b.offence(chain)
}

// mayHaveChecked reports whether a host that had a manifest could have found a statement true.
func mayHaveChecked(chain *manifest.Chain, under uint64, s *signing.Statement) bool {
	return signedUnder(chain, &Header{Manifest: under}, s)
}
