package tally

import (
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Assent is one host's share of a certificate: an endorsement, a commitment, a
// view change, an answer to a recovering host, or a stop. The digest says which.
type Assent struct {
	Slot   Slot
	Digest keys.Hash
	Share  keys.Share

	Statement core.Statement
}

// NewAssent makes an unsigned assent. A host speaks as a whole with the key of its seat 0.
func (a Agreement) NewAssent(signer keys.Signer, digest keys.Hash) *Assent {
	return &Assent{Slot: a.Slot, Digest: digest, Share: signer.SignShare([]int{0}, digest)}
}

// Sign sets Statement.
func (s *Assent) Sign(sign Sign) {
	var w wire.Writer
	s.Slot.Put(&w)
	w.Raw(s.Digest[:])
	w.Raw(s.Share[:])
	s.Statement = sign(PurposeAssent, w)
}

// Put appends the signed assent.
func (s *Assent) Put(w *wire.Writer) { s.Statement.Put(w) }

// ReadAssent reads what Put wrote.
func ReadAssent(r *wire.Reader) *Assent {
	s := &Assent{}
	s.Statement = ReadBody(r, PurposeAssent, func(r *wire.Reader) {
		s.Slot = ReadSlot(r)
		r.Fill(s.Digest[:])
		r.Fill(s.Share[:])
	})
	return s
}

// Certificate is the sum of some members' assents to one digest.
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

// AddAssents adds up assents to one digest by distinct members. It does not check their shares.
func (a Agreement) AddAssents(assents []*Assent) (c Certificate, err error) {
	shares := make([]keys.Share, len(assents))
	for i, assent := range assents {
		member, ok := a.Member(assent.Statement.Host)
		if !ok {
			return c, invalid("host %d has no vote", assent.Statement.Host)
		}
		c.Members.Add(member)
		shares[i] = assent.Share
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

// check finishes a verification: it takes the results of a Claims method, and does the pairings.
func check(chain *manifest.Chain, claims []keys.Claim, err error) error {
	if err == nil && !chain.Latest().Suite.Check(claims...) {
		return invalid("a sum of signatures is not that of the voters that it names")
	}
	return err
}

// Handover is the old quorum's word that it has endorsed nothing from a slot on,
// and never will, so that the next term may begin there.
type Handover struct {
	// Slot names the term that stops, and the first slot that it leaves alone.
	Slot      Slot
	Successor uint64 // The next term.
	Stopped   Certificate
	// Only is set if the old term gives up this one slot, and says nothing of others. It is
	// the lock of a ceded Value, of which just View and Endorsed travel; Stopped is then the commitment to it.
	Only *Lock
}

// StopDigest is what a host signs to stop at this slot.
func (a Agreement) StopDigest(successor uint64) keys.Hash {
	return a.digest("stop", func(w *wire.Writer) { w.Uint(successor) })
}

// NextTerm returns the term that follows one of an authority's, or 0 if the chain has none.
func NextTerm(chain *manifest.Chain, authority manifest.AuthorityID, term uint64) uint64 {
	for _, next := range chain.Terms(authority) {
		if next > term {
			return next
		}
	}
	return 0
}

// Put appends the handover.
func (h *Handover) Put(w *wire.Writer) {
	h.Slot.Put(w)
	w.Uint(h.Successor)
	h.Stopped.Put(w)
	if w.Bool(h.Only != nil); h.Only != nil {
		w.Uint(h.Only.View)
		h.Only.Endorsed.Put(w)
	}
}

// ReadHandover reads what Put wrote.
func ReadHandover(r *wire.Reader) *Handover {
	h := &Handover{Slot: ReadSlot(r), Successor: r.Uint(), Stopped: ReadCertificate(r)}
	if r.Bool() {
		h.Only = &Lock{Value: Value{Slot: h.Slot, Ceded: true}, View: ReadView(r), Endorsed: ReadCertificate(r)}
		if h.Only.View == 0 {
			r.Fail("only closers cede a slot")
		}
	}
	return h
}

// Verify checks that a quorum of the old term stopped in favour of the term that follows it.
func (h *Handover) Verify(chain *manifest.Chain) error {
	a, err := Of(chain, h.Slot)
	if err != nil {
		return err
	}
	if _, err := chain.Term(h.Slot.Authority, h.Successor); errors.Is(err, manifest.ErrCannotJudge) {
		return err
	}
	if h.Successor != NextTerm(chain, h.Slot.Authority, h.Slot.Term) {
		return invalid("term %d does not follow term %d", h.Successor, h.Slot.Term)
	}
	digest := a.StopDigest(h.Successor)
	if h.Only != nil {
		digest = a.CommitDigest(h.Only)
	}
	claim, err := a.quorumClaim("stop", h.Stopped, digest)
	return check(chain, []keys.Claim{claim}, err)
}
