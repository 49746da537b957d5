package archiveindex

import (
	"slices"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Late reports whether a file's range is empty. The file then holds the one outcome of the slot at which the range begins.
func Late(covers *qmeshv1.SlotRange) bool { return covers.GetFromSlot() == covers.GetBelowSlot() }

// Slots returns the slots of which a file with this range speaks.
func Slots(covers *qmeshv1.SlotRange) *qmeshv1.SlotRange {
	return &qmeshv1.SlotRange{Authority: covers.GetAuthority(), FromSlot: covers.GetFromSlot(), BelowSlot: max(covers.GetBelowSlot(), covers.GetFromSlot()+1)}
}

// Of returns those of some ranges that are an authority's.
func Of(ranges []*qmeshv1.SlotRange, authority string) []*qmeshv1.SlotRange {
	return slices.DeleteFunc(slices.Clone(ranges), func(r *qmeshv1.SlotRange) bool { return r.GetAuthority() != authority })
}

// Has reports whether one of some ranges holds an authority's slot.
func Has(ranges []*qmeshv1.SlotRange, authority string, slot uint64) bool {
	return slices.ContainsFunc(ranges, func(r *qmeshv1.SlotRange) bool {
		return r.GetAuthority() == authority && r.GetFromSlot() <= slot && slot < r.GetBelowSlot()
	})
}

// Without returns some ranges less the slots of another.
func Without(ranges []*qmeshv1.SlotRange, hole *qmeshv1.SlotRange) (rest []*qmeshv1.SlotRange) {
	for _, r := range ranges {
		if r.GetAuthority() != hole.GetAuthority() || r.GetBelowSlot() <= hole.GetFromSlot() || r.GetFromSlot() >= hole.GetBelowSlot() {
			rest = append(rest, r)
			continue
		}
		rest = append(rest,
			&qmeshv1.SlotRange{Authority: r.GetAuthority(), FromSlot: r.GetFromSlot(), BelowSlot: hole.GetFromSlot()},
			&qmeshv1.SlotRange{Authority: r.GetAuthority(), FromSlot: hole.GetBelowSlot(), BelowSlot: r.GetBelowSlot()})
	}
	return slices.DeleteFunc(rest, func(r *qmeshv1.SlotRange) bool { return r.GetFromSlot() >= r.GetBelowSlot() })
}
