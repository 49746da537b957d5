// Package standby says which of an authority's hosts may open a slot. Safety rests on none of this.
//
//  1. A slot's number, modulo the number of hosts, names its owner.
//  2. A host with a proposal that must wait floods a claim, for the slots from the first that it can reach in time up to
//     the next that it owns. It repeats that in the period before each, until the other hosts have answered.
//  3. A slot goes to its first claimant, counted from the owner.
//  4. An unclaimed slot goes to the acting host, which opened the newest round, or saved last if that round found no quorum.
//  5. A host that hears a better claim floods an answer: it yields the slot.
//  6. The opener of the last tally opens at once, unless it has since yielded or seen another's round. Another host opens once that one
//     has yielded, or all have if a round found no quorum. Without an answer it first listens for a rival, since claims are lost in a partition.
//  7. A host that opens gives back the rest of its claim, but for the slot that it owns.
//  8. A host that takes a yield back opens once all others have granted it the slot, or else after it has listened for longer.
//
// A voter applies only rule 3, to the claims that it heard in time, and never waits for a host that might still come.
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
	// Reach is how many slots ahead an honest claim can go: a turn of the hosts past MaxAhead.
	Reach = MaxAhead + manifest.MaxOpeners
	// maxSlots bounds a claim.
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
	// Yields lists the slots that the host has not opened, and leaves to a better claim that it has heard.
	Yields []uint64
	// Grant is zero unless the present slot is among those, and the better claim still stands.
	Grant Grant
}

// Grant says to which host a slot is left. A yield may be older than that host's claim, and a grant cannot be.
type Grant struct {
	Slot uint64
	To   core.HostID
}

// Encode returns the claim's bytes.
func (c *Claim) Encode() []byte {
	var w wire.Writer
	wire.PutID(&w, c.Authority)
	c.Incarnation.Put(&w)
	w.Uint(c.Serial)
	wire.PutList(&w, c.Slots, (*wire.Writer).Uint)
	wire.PutList(&w, c.Yields, (*wire.Writer).Uint)
	w.Uint(c.Grant.Slot)
	wire.PutID(&w, c.Grant.To)
	return w
}

// Decode reads what Encode wrote.
func Decode(data []byte) (Claim, error) {
	r := wire.NewReader(data)
	c := Claim{wire.ID[manifest.AuthorityID](r), core.ReadIncarnation(r), r.Uint(), readSlots(r), readSlots(r), Grant{r.Uint(), wire.ID[core.HostID](r)}}
	return c, r.Finish()
}

func readSlots(r *wire.Reader) []uint64 { return wire.List(r, maxSlots, (*wire.Reader).Uint) }

// addsAfter reports whether a claim wants or yields a slot after the given one that an earlier claim did not.
func (c *Claim) addsAfter(slot uint64, earlier Claim) bool {
	adds := func(now, before []uint64) bool {
		return slices.ContainsFunc(now, func(number uint64) bool { return number > slot && !slices.Contains(before, number) })
	}
	return adds(c.Slots, earlier.Slots) || adds(c.Yields, earlier.Yields)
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

// lead is how long before its slot a claim is made. A third of the deadline is more
// than one round trip, in a mesh where rounds can be saved at all.
func lead(a *manifest.Authority) time.Duration { return min(a.Deadline/3, a.Period) }

// Crossing is how long a message takes one way in such a mesh.
func Crossing(a *manifest.Authority) time.Duration { return lead(a) / 3 }

// FirstClaimable returns the first slot that a claim made now reaches in time.
func FirstClaimable(a *manifest.Authority, now time.Time) uint64 {
	return a.SlotAt(now.Add(lead(a))) + 1
}

// InTime reports whether a voter that hears a claim now may take it that the other openers hear it before the slot begins.
func InTime(a *manifest.Authority, slot uint64, now time.Time) bool {
	return slot > a.SlotAt(now.Add(Crossing(a)))
}

// NextOwned returns the first slot, from a given one on, of which host is the owner.
func NextOwned(openers []core.HostID, from uint64, host core.HostID) uint64 {
	return from + uint64(slices.Index(Order(openers, from), host))
}
