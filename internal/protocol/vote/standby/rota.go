package standby

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/term"
)

// The refusals that tell an opener of a rival.
const (
	RefusedForClaim = "another host has claimed the slot"
	RefusedForRival = "it follows another round in this slot"
)

const waitsForOwnSlot = "this host's last round lost to a rival, so it waits for a slot that it owns"

// Round is a slot that has a round and no outcome.
type Round struct {
	// Cause is the round that this host follows, and Seen holds all that it knows of.
	Cause *tally.Value
	Seen  []*tally.Value
	// Own is set if this incarnation opened it. Refusals then holds the voters' reasons.
	Own      bool
	Refusals map[int]string
	// Endorsed is set once this host holds a lock.
	Endorsed bool
}

// Rounds shows a rota the authority's open slots.
type Rounds interface {
	// In returns the zero Round if the slot is not open.
	In(number uint64) Round
	All() []Round
}

// Rota is this host's part in the turns of an authority's hosts.
type Rota struct {
	env      *core.Env
	gatherer *gather.Gatherer
	id       manifest.AuthorityID
	terms    *term.Terms
	history  *history.Log
	rounds   Rounds

	omissions omissions
	// claims are those that openers go by. Voters go by timely, which leaves out each slot that was claimed too late.
	claims, timely Claims
	repeater       core.Timer
	repeats        pace.Allowance
	// untold holds the slots that this host has claimed among the openers alone.
	untold []uint64
	// waiting is set while a proposal here waits for any slot.
	waiting bool
	// named is the last slot for which a proposal here has waited by name.
	named uint64
	// claimedFor is the id of a refused question, while this host's claims are only for that.
	claimedFor string
	// yielded is the last slot that this host has yielded, among those that its claim no longer lists.
	yielded uint64
	// answeredIn is the last slot in which this host has answered a claim on that same slot.
	answeredIn uint64
	// askedIn is the last slot that this host has asked the other openers to yield, from firstAsked to lastAsked.
	askedIn               uint64
	firstAsked, lastAsked time.Time
	// tookBack is the last slot that this host has asked for after it had yielded it.
	tookBack uint64
	// saved is the newest round that any host has saved, or nil.
	saved *tally.Motion
	// lostIn, unless 0, is a slot in which a rival cost this host its round, and savedIn the last in which it saved one.
	lostIn, savedIn uint64
	// wideUntil is the slot from which claims keep to the region again.
	wideUntil uint64
}

// NewRota returns an authority's rota.
func NewRota(env *core.Env, gatherer *gather.Gatherer, id manifest.AuthorityID, terms *term.Terms, log *history.Log, rounds Rounds) *Rota {
	return &Rota{
		env: env, gatherer: gatherer, id: id, terms: terms, history: log, rounds: rounds,
		claims: Claims{}, timely: Claims{}, omissions: omissions{byOpener: map[core.HostID]int{}},
	}
}

// ForgetKey drops what a host did before it had a new key. It may be an intruder's doing.
func (r *Rota) ForgetKey(host core.HostID) {
	delete(r.claims, host)
	delete(r.timely, host)
	delete(r.omissions.byOpener, host)
}

// LastSaved returns the newest round that any host has saved, or nil.
func (r *Rota) LastSaved() *tally.Motion { return r.saved }

// hasTurns is mayOpen, except for a host whose key keeps running twice.
func (r *Rota) hasTurns(host core.HostID) bool {
	return r.terms.MayOpen(host) && !r.env.Presence.RepeatedTwin(host)
}

// order returns the hosts that may open a slot, those with the better right first.
func (r *Rota) order(number uint64) []core.HostID {
	var ahead, behind []core.HostID
	for _, host := range Order(r.terms.Openers(), number) {
		if r.hasTurns(host) {
			ahead = append(ahead, host)
		} else if r.terms.MayOpen(host) {
			behind = append(behind, host)
		}
	}
	return append(ahead, behind...)
}

// Outranked is all that a voter asks about turns.
func (r *Rota) Outranked(number uint64, opener core.HostID) bool {
	return r.timely.Outranked(r.order(number), number, opener)
}

// Outranks reports whether a host has a better claim on a slot than its opener, made in time or not.
func (r *Rota) Outranks(host core.HostID, number uint64, opener core.HostID) bool {
	order := r.order(number)
	holder, _ := r.claims.Holder(order, number)
	return holder == host && r.claims.Outranked(order, number, opener)
}

// GiveWay withdraws this host's claim on a slot in which it can find no quorum.
func (r *Rota) GiveWay(number uint64) {
	r.claim(slices.DeleteFunc(slices.Clone(r.claims[r.env.Self].Slots), func(held uint64) bool { return held == number }))
	r.lose(number)
}

// Acting returns the host that needs no claim for a slot: the one that opened the newest round, unless that found no
// quorum, and then the one that saved last. Failing those, it is the first in good standing.
func (r *Rota) Acting(number uint64) core.HostID {
	newest, _ := r.history.Held(r.history.LastUsed(r.terms.Present() + 1))
	motion := newest.Motion
	if r.foundNoQuorum(motion, number) {
		motion = r.saved
	}
	if motion != nil && r.hasTurns(motion.Opener()) {
		return motion.Opener()
	}
	return r.firstInGoodStanding()
}

func (r *Rota) firstInGoodStanding() core.HostID {
	openers := r.terms.Openers()
	return openers[max(0, slices.IndexFunc(openers, r.hasTurns))]
}

// needsOwnSlot reports whether a rival has cost this host a round, as a late or hidden claim can. Its proposals then wait for a slot that it owns.
func (r *Rota) needsOwnSlot() bool {
	return len(r.terms.Openers()) > 1 && r.lostIn > r.savedIn
}

func (r *Rota) owns(number uint64) bool {
	return NextOwned(r.terms.Openers(), number, r.env.Self) == number
}

// sparesOwnSlot reports whether a round in a slot would be over in time for a retry in the next that this host owns.
func (r *Rota) sparesOwnSlot(number uint64) bool {
	spec, own := r.terms.Spec(), NextOwned(r.terms.Openers(), number, r.env.Self)
	return own == number || spec.SlotStart(own).Sub(spec.SlotStart(number)) >= spec.Deadline
}

// foundNoQuorum reports whether a round, which may be nil, is newer than the last saved one and will have had its time to gather
// ballots when a given slot begins, and has no tally. One with a tally is only slow. But a host that is taking over must have its
// own endorsed, since ballots that leak past a dropper can make a tally at the last moment.
func (r *Rota) foundNoQuorum(m *tally.Motion, number uint64) bool {
	if m == nil || r.saved == nil || m.Slot.Number <= r.saved.Slot.Number {
		return false
	}
	open := r.rounds.In(m.Slot.Number)
	tallied := open.Cause != nil && open.Cause.Saved() && (!open.Own || open.Endorsed || r.savedLast())
	return r.terms.Spec().SlotStart(number).Sub(m.Opened) > r.terms.Spec().Deadline*3/4 && !tallied
}

// savedLast reports whether this host saved the last round. It may ask for a slot even while another is acting, since that one may be stalling.
func (r *Rota) savedLast() bool {
	return r.saved != nil && r.saved.Opener() == r.env.Self
}

// NotMyTurn says why a slot is not this host's to open, or returns "". A proposal that has named the slot gains nothing by waiting.
func (r *Rota) NotMyTurn(number uint64, named bool) string {
	self, order := r.env.Self, r.order(number)
	holder, claimed := r.claims.Holder(order, number)
	switch {
	case claimed && holder != self:
		return fmt.Sprintf("host %s has claimed slot %d", r.env.Manifest().Hosts[holder].Name, number)
	case r.needsOwnSlot() && (!claimed || !r.owns(number)) && (!named || !r.sparesOwnSlot(number)):
		return waitsForOwnSlot
	case !claimed && r.Acting(number) != self && !r.savedLast():
		return "this host is a standby, and must claim a slot ahead"
	}
	return ""
}

// AwaitTurn claims what a proposal needs that cannot open yet: the one slot that it names, or with 0 the
// slots up to this host's own. The latter needs no claim while this host has the authority to itself.
func (r *Rota) AwaitTurn(wanted uint64) {
	present, first := r.terms.Present(), FirstClaimable(r.terms.Spec(), r.env.Wall())
	r.waiting, r.named, r.claimedFor = r.waiting || wanted == 0, max(r.named, wanted), ""
	if wanted == 0 && r.Acting(present) == r.env.Self && r.NotMyTurn(present, false) == "" && r.NotMyTurn(present+1, false) == "" && len(r.claims[r.env.Self].Slots) == 0 {
		return
	}
	from := max(wanted, first)
	own := NextOwned(r.terms.Openers(), from, r.env.Self)
	last := own
	if wanted != 0 {
		last = wanted
	}
	if r.needsOwnSlot() {
		from = own
	}
	held := r.claims[r.env.Self].Slots
	slots := slices.DeleteFunc(slices.Clone(held), func(number uint64) bool {
		return number < present || number > present+Reach
	})
	for number := from; number <= last; number++ {
		slots = append(slots, number)
	}
	slots = slices.Compact(slices.Sorted(slices.Values(slots)))
	if !slices.Equal(slots, held) {
		r.extend(slots)
	}
}

// TakeTurn notes that this host has opened the present slot. After a loss it claims its own too, in case the rival spoils this one.
func (r *Rota) TakeTurn(m *tally.Motion) {
	if r.needsOwnSlot() && !r.owns(m.Slot.Number) {
		r.AwaitTurn(0)
	}
	r.waiting, r.lostIn = false, 0
	r.giveBackAfter(max(m.Slot.Number, r.named))
}

// giveBackAfter gives back the claimed slots after a given one, but not this host's own, which it will need if its round is lost.
func (r *Rota) giveBackAfter(last uint64) {
	held := r.claims[r.env.Self].Slots
	kept := slices.DeleteFunc(slices.Clone(held), func(number uint64) bool { return number > last && !r.owns(number) })
	if len(kept) < len(held) {
		r.claim(kept)
	}
}

// ClaimNext claims the next slot that can be claimed, for a proposer that was refused the present one and may come again.
// One that has just had its turn must come again first. It may be handing over, and its claim would then keep a slot empty.
func (r *Rota) ClaimNext(question string) {
	if r.savedIn+1 == r.terms.Present() {
		return
	}
	alone := !r.waiting && (r.named <= r.terms.Present() || r.claimedFor == question)
	r.AwaitTurn(FirstClaimable(r.terms.Spec(), r.env.Wall()))
	if r.waiting = false; alone {
		r.claimedFor = question
	}
}

// Release gives back the slots that this host has claimed ahead. Call it when no proposal waits any longer.
func (r *Rota) Release() {
	r.waiting, r.named = false, 0
	present, own := r.terms.Present(), r.claims[r.env.Self]
	switch {
	case !r.claimsAhead():
		own.Slots = nil
		r.claims[r.env.Self] = own
	case slices.Contains(own.Slots, present):
		r.claim([]uint64{present})
	default:
		r.claim(nil)
	}
}

// NoteResult releases this host's claims once they have served, and notices when a rival has cost it a round.
func (r *Rota) NoteResult(result *history.Result) {
	r.noteOmission(result)
	self := r.env.Self
	if result.State == history.Saved && result.Slot <= r.terms.Present()+1 && (r.saved == nil || result.Slot > r.saved.Slot.Number) {
		r.saved = result.Motion
	}
	if decided := result.State == history.Saved && !result.Count.Inconclusive; decided && r.claimedFor != "" && result.Motion.ID == r.claimedFor {
		r.Release() // Another host has had the question decided, so its proposer will not come again.
	}
	switch {
	case result.Slot+MaxAhead < r.terms.Spec().SlotAt(r.env.Wall().Add(-r.terms.Spec().Deadline)): // It is history.
	case result.State == history.Saved && result.Motion.Opener() == self:
		r.savedIn = result.Slot
		if !r.waiting && r.named <= r.terms.Present() {
			r.Release()
		}
	case result.State == history.Saved && result.Rival != nil && result.Rival.Opener() == self:
		r.lose(result.Slot)
	default:
		refusals := slices.Collect(maps.Values(r.rounds.In(result.Slot).Refusals))
		if slices.Contains(refusals, RefusedForClaim) || slices.Contains(refusals, RefusedForRival) {
			r.lose(result.Slot)
		} else if result.Motion != nil && r.Outranks(self, result.Slot, result.Motion.Opener()) {
			r.noteUnheard()
		}
	}
}

// lose notes that a rival has cost this host a slot, and gives back those that it will therefore not open.
func (r *Rota) lose(number uint64) {
	r.lostIn = number
	if r.needsOwnSlot() {
		r.giveBackAfter(number)
	}
	r.noteUnheard()
}
