package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/verify"
)

// votersOf returns the electorate that saved a slot's tally, or the first if none verified.
func (r *run) votersOf(slot record.Slot) []int {
	if o := r.tallies[slot]; o != nil {
		return r.electorate(o).Voters
	}
	return r.site.Authority(slot.Authority).Voters
}

// termsInOrder: no electorate decides before its manifest was signed, or after a later one has decided an earlier slot.
func (r *run) termsInOrder(v *Verdict) {
	newest := map[string]uint64{}
	for _, o := range slices.SortedFunc(maps.Values(r.tallies), func(a, b *verify.Outcome) int { return cmp.Compare(a.Slot, b.Slot) }) {
		slot := record.Slot{Authority: o.Authority, Number: o.Slot}
		signed := o.Manifest == 1 || slices.ContainsFunc(r.Published, func(p record.Publication) bool { return p.Manifest == o.Manifest && p.Signed < r.firstSave[slot] })
		v.want(signed && o.Manifest >= newest[o.Authority], "%v is by manifest %d, which was signed by then: %t; an earlier slot is by %d", slot, o.Manifest, signed, newest[o.Authority])
		newest[o.Authority] = max(newest[o.Authority], o.Manifest)
	}
}

// changeInForce: once a host with a manifest has been joined to a quorum for as long as a takeover may last, the old
// electorate and keys decide nothing more. So a revoked host is in no later tally.
func (r *run) changeInForce(v *Verdict) {
	for _, p := range r.Published {
		for i := range r.site.Authorities {
			a, from := &r.site.Authorities[i], p.Answered
			if !r.site.Touches(a, p.Manifest) {
				continue
			}
			for from < r.LoadEnded && !r.reachesQuorum(r.partsDuring(from, from+takeover), p.Host, a) {
				from += a.Period
			}
			for slot, o := range r.tallies {
				if slot.Authority == a.Name && o.Opened.Sub(r.Start) > from+takeover {
					v.want(o.Manifest >= p.Manifest, "%s took manifest %d at %v, but %v, saved at %v, is by %d", r.name(p.Host), p.Manifest, p.Answered, slot, r.firstSave[slot], o.Manifest)
				}
			}
		}
	}
}

// manifestSpread: after all faults, lost disks included, each honest host has the last manifest, and has put the stolen host out.
// Each authority has decided under the last one that changed it.
func (r *run) manifestSpread(v *Verdict) {
	stolen := r.name(r.site.Stolen())
	for _, view := range r.Views {
		v.want(view.Manifest == r.site.Newest() && slices.Equal(view.Retired, []string{stolen}), "at the end %s has manifest %d, and calls %v retired", r.name(view.Host), view.Manifest, view.Retired)
	}
	newest := map[string]uint64{}
	for _, o := range r.tallies {
		newest[o.Authority] = max(newest[o.Authority], o.Manifest)
	}
	for _, a := range r.site.Authorities {
		for manifest := uint64(2); manifest <= r.site.Newest(); manifest++ {
			if r.site.Touches(&a, manifest) {
				v.want(newest[a.Name] >= manifest, "%s never saved a tally under manifest %d", a.Name, manifest)
			}
		}
	}
}
