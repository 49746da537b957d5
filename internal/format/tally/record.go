package tally

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Value is what a slot's voters may agree on: to save a tally, or that every round in the slot failed.
type Value struct {
	Slot Slot
	// Motion is the tally's. For a failure it is any that was opened in the slot, and only informs.
	Motion *Motion
	// Tally is nil for a failure, or else the opener's reason for it.
	Tally *Tally
	// Ceded turns a failure into something that is no outcome: the term leaves the slot
	// to the next. Voters who have stopped may agree to that, and to nothing else that is new.
	Ceded bool
}

var cededHash = keys.Hash{1}

// Saved reports whether the value is a tally to save.
func (v *Value) Saved() bool { return v.Tally != nil && !v.Tally.Failed() }

// Hash identifies the value within its slot. All failures are one value, whose hash is zero.
func (v *Value) Hash() keys.Hash {
	switch {
	case v.Saved():
		return v.Tally.Hash
	case v.Ceded:
		return cededHash
	}
	return keys.Hash{}
}

// Put appends the value.
func (v *Value) Put(w *wire.Writer) {
	v.Slot.Put(w)
	v.Motion.Put(w)
	PutOptional(w, v.Tally)
	w.Bool(v.Ceded)
}

// ReadValue reads what Put wrote.
func ReadValue(r *wire.Reader) *Value {
	v := &Value{Slot: ReadSlot(r), Motion: ReadMotion(r), Tally: ReadOptional(r, ReadTally), Ceded: r.Bool()}
	// A round that was opened under a term which had already stopped is failed by a later one.
	opened := v.Motion.Slot
	if !v.Saved() && opened.Term < v.Slot.Term {
		opened.Term = v.Slot.Term
	}
	if opened != v.Slot || (v.Ceded && v.Saved()) {
		r.Fail("the motion belongs to another slot, or its tally is both saved and ceded")
	}
	return v
}

// VerifySigned checks the opener's signatures, and that a tally names a quorum. It does no pairing.
func (v *Value) VerifySigned(chain *manifest.Chain) error {
	if _, err := Of(chain, v.Slot); err != nil {
		return err
	}
	if err := v.Motion.Verify(chain); err != nil || v.Tally == nil {
		return err
	}
	return v.Tally.VerifySigned(chain, v.Motion)
}

// EndorseDigest is what a host signs to endorse a value in a view. View 0 is the opener's.
func (a Agreement) EndorseDigest(view uint64, value keys.Hash) keys.Hash {
	return a.digest("endorse", func(w *wire.Writer) {
		w.Uint(view)
		w.Raw(value[:])
	})
}

// Lock is a value that a quorum endorsed in some view. No other value has one in that view.
type Lock struct {
	Value
	View     uint64
	Endorsed Certificate
}

// Put appends the lock.
func (l *Lock) Put(w *wire.Writer) {
	l.Value.Put(w)
	w.Uint(l.View)
	l.Endorsed.Put(w)
}

// ReadLock reads what Put wrote.
func ReadLock(r *wire.Reader) *Lock {
	l := &Lock{Value: *ReadValue(r), View: ReadView(r), Endorsed: ReadCertificate(r)}
	if l.View == 0 && !l.Saved() {
		r.Fail("only closers certify a failure")
	}
	return l
}

// Rank orders locks by view. No lock at all has rank 0.
func (l *Lock) Rank() uint64 {
	if l == nil {
		return 0
	}
	return l.View + 1
}

// Claims returns the sums that must be right in a lock that passed VerifySigned.
func (l *Lock) Claims(a Agreement) ([]keys.Claim, error) {
	endorsed, err := a.quorumClaim("endorsement", l.Endorsed, a.EndorseDigest(l.View, l.Hash()))
	if !l.Saved() {
		return []keys.Claim{endorsed}, err
	}
	return append(a.SumClaims(l.Motion.Hash, l.Tally.Sums), endorsed), err
}

// Verify checks everything in the lock.
func (l *Lock) Verify(chain *manifest.Chain) error {
	if err := l.VerifySigned(chain); err != nil {
		return err
	}
	claims, err := l.prepare(chain, l.Claims)
	return check(chain, claims, err)
}

// prepare does the rest of a verification after VerifySigned, but for the pairings, and returns the claims that need them.
func (v *Value) prepare(chain *manifest.Chain, list func(Agreement) ([]keys.Claim, error)) ([]keys.Claim, error) {
	a, err := Of(chain, v.Slot)
	if err != nil {
		return nil, err
	}
	claims, err := list(a)
	if err != nil {
		return nil, err // A refused certificate leaves a blank claim, which must not reach a batch.
	}
	return claims, nil
}

// CommitDigest is what a host signs once a lock is on its disk. It covers the
// endorsement certificate's very bytes, so a voter need not check them first: if
// they are wrong, so is every Record that its commitment could be part of.
func (a Agreement) CommitDigest(l *Lock) keys.Hash {
	return a.digest("commit", func(w *wire.Writer) {
		value := l.Hash()
		w.Uint(l.View)
		w.Raw(value[:])
		l.Endorsed.Put(w)
	})
}

// Record is a slot's outcome, with all that is needed to check it from the manifests.
type Record struct {
	Lock
	Committed Certificate
}

// Put appends the record.
func (r *Record) Put(w *wire.Writer) {
	r.Lock.Put(w)
	r.Committed.Put(w)
}

// Encode returns the record as it is stored, sent and exported.
func (r *Record) Encode() []byte { return Encode(r) }

// ReadRecord reads what Put wrote.
func ReadRecord(r *wire.Reader) *Record {
	return &Record{Lock: *ReadLock(r), Committed: ReadCertificate(r)}
}

// DecodeRecord reads what Encode wrote, or the record in what EvidenceOf wrote. It checks no signature.
func DecodeRecord(data []byte) (*Record, error) {
	evidence, err := DecodeEvidence(data)
	return evidence.Record, err
}

// Claims returns the sums that must be right in a record that passed VerifySigned.
func (r *Record) Claims(a Agreement) ([]keys.Claim, error) {
	claims, err := r.Lock.Claims(a)
	if err != nil {
		return nil, err
	}
	if r.Ceded {
		return nil, invalid("the slot was left to the next electorate, which is no outcome")
	}
	committed, err := a.quorumClaim("commitment", r.Committed, a.CommitDigest(&r.Lock))
	return append(claims, committed), err
}

// Verify returns nil only if a quorum of the record's term decided it. Boundaries.Judge says whether that term held the slot.
func (r *Record) Verify(chain *manifest.Chain) error { return VerifyRecords(chain, []*Record{r})[0] }

// VerifyRecords gives Verify's verdict on each record, faster if they are all true.
func VerifyRecords(chain *manifest.Chain, records []*Record) []error {
	verdicts, claims := make([]error, len(records)), make([][]keys.Claim, len(records))
	for i, r := range records {
		verdicts[i] = r.VerifySigned(chain)
		if verdicts[i] == nil {
			claims[i], verdicts[i] = r.prepare(chain, r.Claims)
		}
	}
	if len(records) == 1 || check(chain, slices.Concat(claims...), nil) != nil {
		for i := range records {
			verdicts[i] = check(chain, claims[i], verdicts[i])
		}
	}
	return verdicts
}
