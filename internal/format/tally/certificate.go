package tally

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// SignedShare is one host's share of a certificate: an endorsement, a commitment, a
// view change, an answer to a recovering host, or a stop. The digest says which.
type SignedShare struct {
	Slot   Slot
	Digest keys.Hash
	Share  keys.Share

	Statement signing.Statement
}

// NewSignedShare makes one whose statement is not signed yet. A host speaks as a whole with the key of its seat 0.
func (a Agreement) NewSignedShare(signer keys.Signer, digest keys.Hash) *SignedShare {
	return &SignedShare{Slot: a.Slot, Digest: digest, Share: signer.SignShare([]int{0}, digest)}
}

// Sign sets Statement.
func (s *SignedShare) Sign(sign Sign) {
	var w wire.Writer
	s.Slot.Put(&w)
	w.Raw(s.Digest[:])
	w.Raw(s.Share[:])
	s.Statement = sign(PurposeSignedShare, w)
}

// Put appends the signed share.
func (s *SignedShare) Put(w *wire.Writer) { s.Statement.Put(w) }

// ReadSignedShare reads what Put wrote.
func ReadSignedShare(r *wire.Reader) *SignedShare {
	s := &SignedShare{}
	s.Statement = ReadBody(r, PurposeSignedShare, func(r *wire.Reader) {
		s.Slot = ReadSlot(r)
		r.Fill(s.Digest[:])
		r.Fill(s.Share[:])
	})
	return s
}

// Certificate is the sum of some members' signed shares to one digest.
type Certificate struct {
	Members wire.Bits // Positions in the electorate's Members.
	Sum     keys.Share
}

// Put appends the certificate.
func (c *Certificate) Put(w *wire.Writer) {
	w.Bytes(c.Members)
	w.Raw(c.Sum[:])
}

// ReadCertificate reads what Put wrote.
func ReadCertificate(r *wire.Reader) (c Certificate) {
	c.Members = r.Bits(manifest.MaxElectorate)
	r.Fill(c.Sum[:])
	return c
}

// AddSignedShares adds up signed shares to one digest by distinct members. It does not check their shares.
func (a Agreement) AddSignedShares(signedShares []*SignedShare) (c Certificate, err error) {
	shares := make([]keys.Share, len(signedShares))
	for i, signedShare := range signedShares {
		member, ok := a.Member(signedShare.Statement.Host)
		if !ok {
			return c, invalid("host %d has no vote", signedShare.Statement.Host)
		}
		c.Members.Add(member)
		shares[i] = signedShare.Share
	}
	c.Sum, err = a.Manifest.Suite.Add(shares...)
	return c, err
}

// Claim returns what must be true of a certificate on digest.
func (a Agreement) Claim(c Certificate, digest keys.Hash) keys.Claim {
	return keys.Claim{Roster: a.Hosts, Seats: c.Members, Digest: digest, Sum: c.Sum}
}

// quorumClaim is Claim for a certificate that must come from a quorum.
func (a Agreement) quorumClaim(name string, c Certificate, digest keys.Hash) (keys.Claim, error) {
	if !a.IsQuorum(c.Members) {
		return keys.Claim{}, invalid("the %s certificate has %d of %d hosts, which is no quorum", name, c.Members.Count(), len(a.Members))
	}
	return a.Claim(c, digest), nil
}

// ErrFalseSum is the verdict on a claim that is not true.
var ErrFalseSum = invalid("a sum of signatures is not that of the voters that it names")

// check finishes a verification: it takes the results of a Claims method, and does the pairings.
func check(chain *manifest.Chain, claims []keys.Claim, err error) error {
	if err == nil && !chain.Latest().Suite.Check(claims...) {
		return ErrFalseSum
	}
	return err
}
