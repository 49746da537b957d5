package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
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

func (p *parcel) isSigned() bool { return p.Signed && p.Own.Host == p.sender }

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

// listing returns a cited waybill that has a mark, or nil. Bundles lie in the order of their waybills.
func (p *parcel) listing(mark block.Mark) *block.Waybill {
	for range p.Cited {
		if w := p.Cited[p.lastCited]; w.Lists(mark) {
			return w
		}
		p.lastCited = (p.lastCited + 1) % len(p.Cited)
	}
	return nil
}

// takeOnTrust spreads the bundles that waybills answer for. It returns those that still need their own check.
func (s *sorter) takeOnTrust(arrived []*bundle) (rest []*bundle) {
	if s.now < s.waryUntil {
		return arrived
	}
	var listed, sample []*bundle
	var waybills []*block.Waybill
	for len(arrived) > 0 {
		from, fromWaybill, p := len(listed), len(waybills), arrived[0].parcel
		for ; len(arrived) > 0 && arrived[0].parcel == p; arrived = arrived[1:] {
			switch b := arrived[0]; {
			case !s.isListed(b):
				rest = append(rest, b)
			case s.random.IntN(sampleBytes) < max(len(b.Raw), leastBytes):
				sample = append(sample, b)
			default:
				listed, waybills = append(listed, b), appendNew(waybills, b.cited, b.earlier)
			}
		}
		if len(listed)-from <= len(waybills)-fromWaybill {
			rest, listed, waybills = append(rest, listed[from:]...), listed[:from], waybills[:fromWaybill]
		}
	}
	sample, checks := s.screen(sample)
	forged := s.verifyWith(waybills, sample, checks)
	for _, b := range listed {
		sound := !slices.Contains(forged, b.cited) && !slices.Contains(forged, b.earlier)
		if !sound || s.now < s.waryUntil || !s.trust(b) || b.mine {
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
func (s *sorter) isListed(b *bundle) bool {
	by, m := b.parcel.by, s.mesh.manifest
	if b.cited == nil || s.doubts(by) || by.manifest != m {
		return false
	}
	b.earlier = b.parcel.listing(b.mark())
	return b.earlier != nil && b.Manifest == m.Number && b.cited.Manifest == m.Number && b.earlier.Manifest == m.Number &&
		s.mesh.beyond(by).Has(int(b.earlier.Host)) && !s.quarantined.Has(int(b.earlier.Host))
}

// verifyWith returns the waybills that are false. It judges a screened sample of bundles in the same batch.
func (s *sorter) verifyWith(waybills []*block.Waybill, sample []*bundle, checks []keys.Signed) (forged []*block.Waybill) {
	places := make([]int, len(waybills))
	for i, w := range waybills {
		signed, _ := w.Signed(s.chain) // A blank one fails.
		if places[i] = slices.Index(checks, signed); places[i] < 0 {
			places[i], checks = len(checks), append(checks, signed)
			s.stats.Waybills++
		}
	}
	if len(checks) == 0 {
		return nil
	}
	verdicts := s.mesh.manifest.Suite.VerifyBatch(checks)
	s.judge(sample, verdicts)
	for i, w := range waybills {
		if !verdicts[places[i]] || !w.IsSealed() {
			forged = append(forged, w)
		}
	}
	return forged
}

// trust spreads a bundle unchecked, unless there is anything unusual about its number or its origin's pace.
func (s *sorter) trust(b *bundle) bool {
	o := b.origin
	last := b.recent()
	inTurn := (o.newest == 0 || b.Incarnation == o.incarnation) && b.Sequence > last.sequence && b.Sequence <= o.newest+maxUnchecked
	if !inTurn || s.mesh.isSpent(&b.Bundle, o) || o.trusted.Debt(s.now) >= allowanceDepth {
		return false
	}
	o.trusted.Spend(s.now, s.mesh.price(len(b.Raw)))
	last.sequence, last.mark, b.trusted = b.Sequence, b.mark(), true
	s.stats.Trusted++
	s.spread(b)
	b.release()
	return true
}

// excuses reports whether a forgery's sender had it from the junction before, and may have missed it in good faith.
func (s *sorter) excuses(b *bundle) (excused, likely bool) {
	p := b.parcel
	excused, err := p.Excused(s.chain, b.mark())
	if !excused && err == nil {
		return false, false
	}
	s.waryUntil = s.now + waryFor
	return true, p.by.excused.Take(s.now, waryFor/maxExcused, maxExcused)
}
