package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

const (
	// maxBatch bounds the signatures that are checked at once, and so what one forgery can spoil.
	maxBatch = 128
	// allowanceDepth is how much of an origin's allowance may come at once.
	allowanceDepth = 2 * time.Second
	// forgeryCost is how long an inlet's bundles are ignored after a forgery, and forgeryDepth how much of that is let off.
	forgeryCost, forgeryDepth = 50 * time.Millisecond, 500 * time.Millisecond
)

// check verifies bundles together, but for those of a sender that has lied.
func (s *sorter) check(due []*bundle) {
	for len(due) > 0 {
		size := 1
		for size < min(len(due), maxBatch) && !s.doubts(due[0].parcel.by) && !s.doubts(due[size].parcel.by) {
			size++
		}
		batch, checks := s.screen(due[:size])
		s.judge(batch, s.mesh.manifest.Suite.VerifyBatch(checks))
		due = due[size:]
	}
}

func (s *sorter) doubts(w *way) bool {
	return w.forgeries != 0 || len(w.path) > 0 && s.quarantined.Has(int(w.end()))
}

// screen returns the bundles that are worth a check, and those checks.
func (s *sorter) screen(batch []*bundle) ([]*bundle, []keys.Signed) {
	checks := make([]keys.Signed, 0, len(batch))
	batch = slices.DeleteFunc(batch, func(b *bundle) bool {
		if b.parcel.by.isMuted(s.now) {
			s.skipped = true
			b.release()
			return true
		}
		statement := b.Statement()
		signed, err := statement.Signed(s.chain)
		if err != nil {
			s.blame(b)
		}
		if err != nil || !s.mesh.manifest.Trusts(b.Host, signed.Key) { // Nobody would pay for the check of a retired key.
			b.release()
			return true
		}
		b.checked, checks = &checked{&statement, signed.Key}, append(checks, signed)
		return false
	})
	return batch, checks
}

func (s *sorter) judge(batch []*bundle, verdicts []bool) {
	s.stats.Checked += uint64(len(batch))
	for i, b := range batch {
		if b.release(); !verdicts[i] {
			s.blame(b)
			continue
		}
		by := b.parcel.by
		by.spent.Spend(b.Host, s.now, s.mesh.price(len(b.Raw)))
		by.limitsUntil = max(by.limitsUntil, s.now+by.spent[b.Host].Debt(s.now)-allowanceDepth)
		if b.Incarnation.Compare(b.origin.incarnation) > 0 {
			s.strangers = append(s.strangers, b)
		} else {
			s.admit(b)
		}
	}
}

// blame charges a forgery to the way that it came by, and has its sender convicted. That fails
// only if the sender has spoilt its own seal or has a true waybill, and so has sent nothing but noise.
func (s *sorter) blame(b *bundle) {
	s.stats.Forged++
	if !b.parcel.by.isMuted(s.now) && !s.mayBeExcused(b) {
		s.forgeries = append(s.forgeries, b)
	}
	b.parcel.by.forgeries.Spend(s.now, forgeryCost)
}

// mayBeExcused judges a plea only under the present manifest. Any other is the sender's choice, and would have to be rebuilt.
func (s *sorter) mayBeExcused(b *bundle) bool {
	if b.Manifest != s.mesh.manifest.Number {
		return b.parcel.Pleads(&b.Bundle)
	}
	excused, err := b.parcel.Excused(s.chain, &b.Bundle)
	return excused || err != nil
}

// meet is admit for a stranger, once the host has said whether its incarnation is live.
func (s *sorter) meet(b *bundle, live bool) {
	if o := b.origin; b.Incarnation.Compare(o.incarnation) > 0 {
		if o.newest > 0 {
			*o = origin{spent: o.spent}
		}
		o.incarnation, o.ended = b.Incarnation, !live
	}
	s.admit(b)
}

// admit delivers and spreads a bundle whose signature is good. Only now does it count as seen, or cost its origin anything.
func (s *sorter) admit(b *bundle) {
	o := b.origin
	if s.mesh.isSpent(&b.Bundle, o) {
		return
	}
	o.seen.Add(b.Sequence)
	o.newest = max(o.newest, b.Sequence)
	if b.mine {
		s.taken = append(s.taken, b)
	}
	switch {
	// A host that is no junction is sent others' bundles only by one that has another manifest, and then stands in.
	case b.mine && !s.mesh.isJunction:
	case o.spent.Debt(s.now) < allowanceDepth:
		o.spent.Spend(s.now, s.mesh.price(len(b.Raw)))
		s.spread(b)
	default:
		s.stats.Limited++
	}
}
