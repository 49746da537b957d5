package tally

import (
	"cmp"
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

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
	// FirstRelease marks a handover that began the next term by itself, with no Boundaries.
	FirstRelease bool
}

// The kinds of handover, as they are encoded.
const (
	handoverOfFirstRelease = iota
	handoverOfOneSlot
	handoverOfTerm
	numHandoverKinds
)

// StopDigest is what a host signs to stop at this slot.
func (a Agreement) StopDigest(chain *manifest.Chain, successor uint64) keys.Hash {
	return a.stopDigest("stop term", successor, chain.Branch(successor))
}

// stopDigest names the successor by its hash too. Were two manifests signed under its number, one stop would otherwise start both terms.
func (a Agreement) stopDigest(purpose keys.Purpose, successor uint64, branch []byte) keys.Hash {
	return a.digest(purpose, func(w *wire.Writer) {
		w.Uint(successor)
		w.Raw(branch)
	})
}

// ClosingDigest is what a host signs to commit to a closer's lock. It is CommitDigest, but one that cedes the slot names the successor as a stop does.
func (a Agreement) ClosingDigest(chain *manifest.Chain, l *Lock) keys.Hash {
	committed := a.CommitDigest(l)
	if !l.Ceded {
		return committed
	}
	branch := chain.Branch(NextTerm(chain, a.Slot.Authority, a.Slot.Term))
	if branch == nil {
		return committed
	}
	return a.digest("cede", func(w *wire.Writer) {
		w.Raw(committed[:])
		w.Raw(branch)
	})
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
	switch {
	case h.Only != nil:
		w.Byte(handoverOfOneSlot)
		w.Uint(h.Only.View)
		h.Only.Endorsed.Put(w)
	case h.FirstRelease:
		w.Byte(handoverOfFirstRelease)
	default:
		w.Byte(handoverOfTerm)
	}
}

// ReadHandover reads what Put wrote.
func ReadHandover(r *wire.Reader) *Handover {
	h := &Handover{Slot: ReadSlot(r), Successor: r.Uint(), Stopped: ReadCertificate(r)}
	kind := r.Below(numHandoverKinds)
	h.FirstRelease = kind == handoverOfFirstRelease
	if kind == handoverOfOneSlot {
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
	if successor, err := chain.Term(h.Slot.Authority, h.Successor); h.FirstRelease && (err != nil || !successor.FirstLayout) {
		return cmp.Or(err, invalid("the first release cannot have begun term %d", h.Successor))
	}
	digest := a.StopDigest(chain, h.Successor)
	if h.Only != nil {
		digest = a.ClosingDigest(chain, h.Only)
	} else if h.FirstRelease {
		digest = a.stopDigest("stop", h.Successor, nil)
	}
	claim, err := a.quorumClaim("stop", h.Stopped, digest)
	return check(chain, []keys.Claim{claim}, err)
}

// Readiness is what a voter must be shown before it stops: the word of a quorum of its term that they
// could stop at a slot, and of a quorum of the next that they are there. It promises nothing, and is never stored.
type Readiness struct {
	Number    uint64
	Old, Next Certificate
}

// ReadyDigest is what a host of the old term or of the next signs for a Readiness. successor is the next term.
func (a Agreement) ReadyDigest(chain *manifest.Chain, successor uint64) keys.Hash {
	return a.stopDigest("ready for term", successor, chain.Branch(successor))
}

// Put appends the readiness.
func (ready *Readiness) Put(w *wire.Writer) {
	w.Uint(ready.Number)
	ready.Old.Put(w)
	ready.Next.Put(w)
}

// ReadReadiness reads what Put wrote.
func ReadReadiness(r *wire.Reader) *Readiness {
	return &Readiness{r.Uint(), ReadCertificate(r), ReadCertificate(r)}
}

// Claims returns what must be true of a readiness to end a term.
func (ready *Readiness) Claims(chain *manifest.Chain, id manifest.AuthorityID, term uint64) (claims []keys.Claim, err error) {
	successor := NextTerm(chain, id, term)
	for i, signed := range []Certificate{ready.Old, ready.Next} {
		a, err := Of(chain, Slot{id, []uint64{term, successor}[i], ready.Number})
		if err != nil {
			return nil, err
		}
		claim, err := a.quorumClaim("readiness", signed, a.ReadyDigest(chain, successor))
		if err != nil {
			return nil, err
		}
		claims = append(claims, claim)
	}
	return claims, nil
}
