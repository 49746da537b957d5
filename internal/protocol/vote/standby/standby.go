// Package standby says which of an authority's hosts may open a slot. A slot's number names its
// owner, a host that wants slots claims them ahead, and a slot goes to its first claimant, counted
// from the owner. Safety does not rest on any of this. docs/standbys.md has the rules.
package standby

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// MaxAhead is how many slots ahead a proposal may name its own.
	MaxAhead = 3
	// maxSlots bounds a claim. An honest one reaches at most a turn of the hosts past MaxAhead.
	maxSlots = 2 * manifest.MaxOpeners
)

// Claim lists the slots that a host wants, in place of all that it claimed before.
// It travels as a flood, which carries that host's signature.
type Claim struct {
	Authority manifest.AuthorityID
	// Incarnation and Serial order one host's claims, since floods can overtake each other.
	Incarnation core.Incarnation
	Serial      uint64
	Slots       []uint64
}

// Encode returns the claim's bytes.
func (c *Claim) Encode() []byte {
	var w wire.Writer
	wire.PutID(&w, c.Authority)
	c.Incarnation.Put(&w)
	w.Uint(c.Serial)
	wire.PutList(&w, c.Slots, (*wire.Writer).Uint)
	return w
}

// Decode reads what Encode wrote.
func Decode(data []byte) (Claim, error) {
	r := wire.NewReader(data)
	c := Claim{wire.ID[manifest.AuthorityID](r), core.ReadIncarnation(r), r.Uint(), wire.List(r, maxSlots, (*wire.Reader).Uint)}
	return c, r.Finish()
}

// Claims holds the newest claim of each of one authority's hosts.
type Claims map[core.HostID]Claim

// Note keeps a claim, unless its host has made a newer one.
func (all Claims) Note(host core.HostID, c Claim) {
	held := all[host]
	if cmp.Or(c.Incarnation.Compare(held.Incarnation), cmp.Compare(c.Serial, held.Serial)) > 0 {
		all[host] = c
	}
}

// Holder returns the first host in a slot's order that has claimed it.
func (all Claims) Holder(order []core.HostID, slot uint64) (core.HostID, bool) {
	for _, host := range order {
		if slices.Contains(all[host].Slots, slot) {
			return host, true
		}
	}
	return 0, false
}

// Outranked reports whether a host ahead of opener has claimed the slot. Voters then refuse its motion.
// They ask no more than that, so a voter that missed a claim, or an outcome, still follows the right host.
func (all Claims) Outranked(order []core.HostID, slot uint64, opener core.HostID) bool {
	holder, claimed := all.Holder(order, slot)
	return claimed && slices.Index(order, holder) < slices.Index(order, opener)
}

// Order returns an authority's hosts in their order for a slot: the owner, and then those after it in the manifest.
func Order(openers []core.HostID, slot uint64) []core.HostID {
	owner := slot % uint64(len(openers))
	return slices.Concat(openers[owner:], openers[:owner])
}

// FirstClaimable returns the first slot that a claim made now reaches in time. A third of the deadline
// is one round trip, in a mesh where rounds can be saved at all.
func FirstClaimable(a *manifest.Authority, now time.Time) uint64 {
	return a.SlotAt(now.Add(min(a.Deadline/3, a.Period))) + 1
}

// NextOwned returns the first slot, from a given one on, of which host is the owner.
func NextOwned(openers []core.HostID, from uint64, host core.HostID) uint64 {
	return from + uint64(slices.Index(Order(openers, from), host))
}
