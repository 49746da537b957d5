package verify

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// An index is one host's word that nothing is left out. That word ends where a manifest that the host had not seen replaced its key, or
// let other voters begin. A later index takes over the word for all those that it names, directly or through others.

// heads returns, for each signed index, the last ones that lead back to it.
func (a *Archive) heads() map[*index][]*index {
	signed, byDigest, named := a.signed(), map[string]*index{}, map[string]bool{}
	for _, x := range signed {
		byDigest[x.digest], named[string(x.GetPrevious())] = x, true
	}
	heads := map[*index][]*index{}
	for _, head := range signed {
		for x := head; x != nil && !named[head.digest]; x = byDigest[string(x.GetPrevious())] {
			heads[x] = append(heads[x], head)
		}
	}
	return heads
}

// vouchesBelow returns how far an index's word goes for the slots of a file.
func (x *index) vouchesBelow(c *Coverage) uint64 {
	id, known := x.chain.Latest().AuthorityByName(c.Authority)
	if !known {
		return c.Below
	}
	below := min(c.Below, archiveindex.UnseenFrom(x.chain, id, x.Manifest))
	if x.Replaced {
		below = min(below, x.chain.Latest().Authorities[id].SlotAt(x.ReplacedAt))
	}
	return below
}

// Outdated returns the slots of the files so far added for which only a replaced key vouches, or a host that had not heard of their voters.
func (a *Archive) Outdated() (outdated []*qmeshv1.SlotRange) {
	heads, vouchers := a.heads(), map[fileName][]*index{}
	for _, x := range a.signed() {
		for _, file := range x.GetFiles() {
			vouchers[nameOf(file.GetCovers())] = heads[x]
		}
	}
	for _, c := range a.files {
		from := c.From
		for _, x := range vouchers[c.name()] {
			from = max(from, x.vouchesBelow(c))
		}
		if !c.late && len(vouchers[c.name()]) > 0 && from < c.Below {
			outdated = append(outdated, &qmeshv1.SlotRange{Authority: c.Authority, FromSlot: from, BelowSlot: c.Below})
		}
	}
	return outdated
}

// undatedBy returns a manifest that has replaced a signer's key and whose file is lacking, if a late date of that would leave the archive whole.
func (a *Archive) undatedBy(only string) (number uint64) {
	hopeful := *a
	hopeful.indexes = slices.Clone(a.indexes)
	for at, x := range a.indexes {
		if x.Undated > 0 {
			inUse := *x
			inUse.Replaced, hopeful.indexes[at], number = false, &inUse, x.Undated
		}
	}
	if number == 0 {
		return 0
	}
	if i, err := hopeful.Inventory(only); err != nil || !i.Whole() {
		return 0
	}
	return number
}

// vouchesUntil returns an index's date, or that of its key's replacement if that is earlier.
func (x *index) vouchesUntil() time.Time {
	if x.Replaced {
		return slices.MinFunc([]time.Time{x.Date, x.ReplacedAt}, time.Time.Compare)
	}
	return x.Date
}

// VouchedUntil is LastSigned, but no later than the replacement of the key that signed.
func (a *Archive) VouchedUntil() (date time.Time) {
	for _, x := range a.signed() {
		date = x.vouchesUntil()
	}
	return date
}
