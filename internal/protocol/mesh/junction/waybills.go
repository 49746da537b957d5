package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A busy junction checks a few waybills in place of many bundles. It takes a bundle on trust if the junction before
// and the one before that have both signed for it. So a lone forger is stopped and convicted as if all were checked.
// Two junctions in a row can pass a forgery off. It shuts out no true bundle, since it counts neither as seen nor
// against an allowance that checked bundles need. A secret sample soon finds one, and the junction then checks all.

const (
	// One bundle is checked all the same for each sampleBytes, and a small one counts as leastBytes.
	sampleBytes, leastBytes = 32 << 10, 512
	// maxUnchecked is how far a bundle on trust may be ahead of the last of its origin's that was checked.
	maxUnchecked = 32
	// waryFor is how long a junction takes nothing on trust, after a forgery that a waybill excused.
	waryFor = time.Minute
	// maxExcused is how many of those one way may bring in that time. An honest junction's sample misses so many once in 10^14.
	maxExcused = 2048
)

// parcel is a packet of bundles.
type parcel struct {
	core.Packet
	by *way
	block.Parcel
}

func (p *parcel) isSigned() bool { return p.Signed && p.Own.Host == p.Origin }

// cite lets a parcel's news go on with its waybill, unless that would more than double their bytes.
func (p *parcel) cite(news []*bundle, sums []keys.Hash) {
	size := 0
	for _, b := range news {
		size += len(b.Raw)
	}
	if !p.by.toJunction || !p.isSigned() || size == 0 || !p.Complete(sums) || size < p.Own.Size() {
		return
	}
	for _, b := range news {
		b.cited = &p.Own
	}
}

// unchecked is the last bundle with some remainder of its sequence number that was taken on trust.
type unchecked struct {
	sequence uint64
	mark     block.Mark
}

// takeOnTrust spreads the bundles that waybills answer for. It returns those that still need their own check.
func (f *Flooder) takeOnTrust(arrived []*bundle, now time.Duration) (rest []*bundle) {
	if now < f.waryUntil {
		return arrived
	}
	var listed, sample []*bundle
	var waybills []*block.Waybill
	for len(arrived) > 0 {
		from, fromWaybill, p := len(listed), len(waybills), arrived[0].parcel
		for ; len(arrived) > 0 && arrived[0].parcel == p; arrived = arrived[1:] {
			switch b := arrived[0]; {
			case !f.isListed(b):
				rest = append(rest, b)
			case f.env.Rand.IntN(sampleBytes) < max(len(b.Raw), leastBytes):
				sample = append(sample, b)
			default:
				listed, waybills = append(listed, b), appendNew(waybills, b.cited, b.earlier)
			}
		}
		if len(listed)-from <= len(waybills)-fromWaybill {
			rest, listed, waybills = append(rest, listed[from:]...), listed[:from], waybills[:fromWaybill]
		}
	}
	sample, checks := f.screen(sample)
	forged := f.verifyWith(waybills, sample, checks)
	for _, b := range listed {
		sound := !slices.Contains(forged, b.cited) && !slices.Contains(forged, b.earlier)
		if !sound || now < f.waryUntil || !f.trust(b, now) || slices.Contains(b.hosts, f.env.Self) {
			rest = append(rest, b)
		}
	}
	return rest
}

func appendNew(waybills []*block.Waybill, more ...*block.Waybill) []*block.Waybill {
	for _, w := range more {
		if w != nil && !slices.Contains(waybills, w) {
			waybills = append(waybills, w)
		}
	}
	return waybills
}

// isListed reports whether two junctions in a row seem to have signed for a bundle, under the newest manifest.
func (f *Flooder) isListed(b *bundle) bool {
	by, m := b.parcel.by, f.env.Manifest()
	if b.cited == nil || f.doubts(by) || by.manifest != m {
		return false
	}
	for i := 0; i < len(b.parcel.Cited) && b.earlier == nil; i++ {
		if earlier := b.parcel.Cited[i]; earlier.Lists(b.mark()) {
			b.earlier = earlier
		}
	}
	return b.earlier != nil && b.Manifest == m.Number && b.cited.Manifest == m.Number && b.earlier.Manifest == m.Number &&
		f.mesh.beyond(by).Has(int(b.earlier.Host)) && !f.env.Standing.Quarantined(b.earlier.Host)
}

// verifyWith returns the waybills that are false. It judges a screened sample of bundles in the same batch.
func (f *Flooder) verifyWith(waybills []*block.Waybill, sample []*bundle, checks []keys.Signed) (forged []*block.Waybill) {
	places := make([]int, len(waybills))
	for i, w := range waybills {
		signed, _ := w.Signed(f.env.Chain) // A blank one fails.
		if places[i] = slices.Index(checks, signed); places[i] < 0 {
			places[i], checks = len(checks), append(checks, signed)
			f.stats.Waybills++
		}
	}
	if len(checks) == 0 {
		return nil
	}
	verdicts := f.env.Manifest().Suite.VerifyBatch(checks)
	f.judge(sample, checks, verdicts)
	for i, w := range waybills {
		if !verdicts[places[i]] || !w.IsSealed() {
			forged = append(forged, w)
		}
	}
	return forged
}

// trust spreads a bundle unchecked, unless there is anything unusual about its number or its origin's pace.
func (f *Flooder) trust(b *bundle, now time.Duration) bool {
	o := core.Entry(f.origins, b.Host)
	last := &o.unchecked[b.Sequence%maxUnchecked]
	inTurn := (o.newest == 0 || b.Incarnation == o.incarnation) && b.Sequence > last.sequence && b.Sequence <= o.newest+maxUnchecked
	if !inTurn || f.mesh.isSpent(&b.Bundle, o) || o.trusted.Debt(now) >= allowanceDepth {
		return false
	}
	o.trusted.Spend(now, f.mesh.price(len(b.Raw)))
	*last, b.trusted = unchecked{b.Sequence, b.mark()}, true
	f.stats.Trusted++
	f.spread(b)
	f.release(b)
	return true
}

// excuses reports whether a forgery's sender had it from the junction before, and may have missed it in good faith.
func (f *Flooder) excuses(b *bundle, now time.Duration) (excused, likely bool) {
	p := b.parcel
	excused, err := p.Excused(f.env.Chain, b.mark())
	if !excused && err == nil {
		return false, false
	}
	f.waryUntil = now + waryFor
	return true, p.by.excused.Take(now, waryFor/maxExcused, maxExcused)
}
