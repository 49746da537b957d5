package tally

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxReason is the longest reason that an opener may give for a failure.
const MaxReason = 512

// Tally is the one thing that an opener signs about its round's end: the sum of
// a quorum's ballots, or the reason why it has none. Its statement holds only
// the hash of the sums, which keeps proofs small.
type Tally struct {
	Slot   Slot
	Motion keys.Hash
	// Sums is empty if the opener gave up, and Reason then says why.
	Sums   []Sum
	Reason string

	Statement signing.Statement
	Hash      keys.Hash
}

// Failed reports whether the opener spent its signature on giving up.
func (t *Tally) Failed() bool { return len(t.Sums) == 0 }

// Sign sets Statement and Hash.
func (t *Tally) Sign(sign Sign) {
	var w, sums wire.Writer
	putSums(&sums, t.Sums)
	hash := keys.Sum(sums)
	t.Slot.Put(&w)
	w.Raw(t.Motion[:])
	w.Raw(hash[:])
	w.Text(t.Reason)
	t.Statement = sign(PurposeTally, w)
	t.Hash = identify(&t.Statement)
}

// Put appends the signed tally and its sums.
func (t *Tally) Put(w *wire.Writer) {
	t.Statement.Put(w)
	putSums(w, t.Sums)
}

// ReadTally reads what Put wrote.
func ReadTally(r *wire.Reader) *Tally {
	t := &Tally{}
	var hash keys.Hash
	t.Statement = ReadBody(r, PurposeTally, func(r *wire.Reader) {
		t.Slot = ReadSlot(r)
		r.Fill(t.Motion[:])
		r.Fill(hash[:])
		t.Reason = r.Text(MaxReason)
	})
	start := r.Offset()
	t.Sums = readSums(r, manifest.MaxElectorate)
	if keys.Sum(r.Since(start)) != hash {
		r.Fail("the sums are not those that the tally names")
	}
	t.Hash = identify(&t.Statement)
	return t
}

// VerifySigned checks all of a tally but its sums of signatures, which SumClaims
// covers: the motion's opener signed it, and it counts a quorum or gives up. The
// motion must have passed Verify.
func (t *Tally) VerifySigned(chain *manifest.Chain, m *Motion) error {
	if t.Slot != m.Slot || t.Motion != m.Hash || !SameSigner(&t.Statement, &m.Statement) {
		return invalid("the tally is not by the incarnation that opened the motion, or not about it")
	}
	a, err := Of(chain, t.Slot)
	if err != nil {
		return err
	}
	if !t.Failed() {
		count := a.Count(t, m)
		if count.Choices == nil {
			return invalid("the tally gives a seat two votes, or one that is not among the %d options", len(m.Options))
		}
		if seats := count.Counted(); seats != a.Agents(count.Members) {
			return invalid("the tally counts only some of a host's seats")
		}
		if !a.IsQuorum(count.Members) {
			return invalid("the tally counts %d of %d hosts, with %d of %d agents, which is no quorum",
				count.Members.Count(), len(a.Members), count.Counted(), len(a.Voters))
		}
	}
	office, err := m.Office(chain)
	if err != nil {
		return err
	}
	return office.signedInTerm(chain, &t.Statement)
}
