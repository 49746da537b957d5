package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// check verifies bundles together, but for those of a sender that has lied. So many of the repeats had come when they were due.
func (f *Flooder) check(due []*bundle, repeats int) {
	for len(due) > 0 {
		size := 1
		for size < min(len(due), maxBatch) && !f.doubts(due[0].parcel.by) && !f.doubts(due[size].parcel.by) {
			size++
		}
		batch, checks := f.screen(due[:size])
		suite := f.env.Manifest().Suite
		due = due[size:]
		if len(batch) < largeBatch {
			f.judge(batch, checks, suite.VerifyBatch(checks))
			continue
		}
		var verdicts []bool
		f.checking = true
		f.env.Work(core.Urgent, func() { verdicts = suite.VerifyBatch(checks) }, func() {
			f.checking = false
			f.judge(batch, checks, verdicts)
			f.check(due, repeats)
			f.sendAll()
		})
		return
	}
	again, skipped := f.repeats, f.skipped
	f.repeats, f.skipped = slices.Clone(again[repeats:]), false
	for i := 0; skipped && i < len(again); i++ {
		f.receive(again[i].Packet)
	}
}

func (f *Flooder) doubts(w *way) bool {
	return w.forgeries != 0 || len(w.path) > 0 && f.env.Standing.Quarantined(w.end())
}

// screen returns the bundles that are worth a check, and those checks. One that is trusted is no news by any other way, so it is never skipped.
func (f *Flooder) screen(batch []*bundle) ([]*bundle, []keys.Signed) {
	now, checks := f.env.Now(), make([]keys.Signed, 0, len(batch))
	batch = slices.DeleteFunc(batch, func(b *bundle) bool {
		if !b.trusted && b.parcel.by.forgeries.Debt(now) > forgeryDepth {
			f.skipped = true
			f.release(b)
			return true
		}
		b.batch = b.Statement()
		signed, err := b.batch.Signed(f.env.Chain)
		if err != nil {
			f.blame(b, now)
		}
		if err != nil || !f.env.Manifest().Trusts(b.Host, signed.Key) { // Nobody would pay for the check of a retired key.
			f.release(b)
			return true
		}
		checks = append(checks, signed)
		return false
	})
	return batch, checks
}

func (f *Flooder) judge(batch []*bundle, checks []keys.Signed, verdicts []bool) {
	m, now := f.env.Manifest(), f.env.Now()
	f.stats.Checked += uint64(len(batch))
	for i, b := range batch {
		f.release(b)
		if !verdicts[i] {
			f.blame(b, now)
		} else if m.Trusts(b.Host, checks[i].Key) {
			f.admit(b, now)
		}
	}
}

// blame charges a forgery to the way that it came by, and has its sender convicted. That fails
// only if the sender has spoilt its own waybill, and so has sent nothing but noise.
func (f *Flooder) blame(b *bundle, now time.Duration) {
	f.stats.Forged++
	excused, likely := f.excuses(b, now)
	if likely {
		return
	}
	p := b.parcel
	told := p.by.forgeries.Debt(now) > forgeryDepth
	p.by.forgeries.Spend(now, forgeryCost)
	if !excused && !told && !f.env.Standing.Quarantined(p.Origin) {
		f.env.Standing.Report(block.ForgedParcel(p.Payload, b.offset))
	}
}

// admit delivers and spreads a bundle whose signature is good. Only now does it count as seen, or cost its origin anything.
func (f *Flooder) admit(b *bundle, now time.Duration) {
	price, o := f.mesh.price(len(b.Raw)), core.Entry(f.origins, b.Host)
	b.parcel.by.spent.Spend(b.Host, now, price)
	if f.mesh.isSpent(&b.Bundle, o) {
		return
	}
	if b.Incarnation != o.incarnation && o.newest > 0 {
		*o = origin{spent: o.spent, trusted: o.trusted}
	}
	o.seen.Add(b.Sequence)
	o.incarnation, o.newest = b.Incarnation, max(o.newest, b.Sequence)
	if !f.env.Presence.Observe(&b.batch) {
		return
	}
	mine := slices.Contains(b.hosts, f.env.Self)
	// A host that is no junction is sent others' bundles only by one that has another manifest, and then stands in.
	if !b.trusted && (f.mesh.isJunction || !mine) {
		if o.spent.Debt(now) < allowanceDepth {
			o.spent.Spend(now, price)
			f.spread(b)
		} else {
			f.stats.Limited++
		}
	}
	if mine {
		f.reader.Take(&b.batch, b.Payload)
	}
}
