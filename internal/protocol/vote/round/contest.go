package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// A partition can hide a claim from the acting host, which then opens the slot. The claimant cannot tell that from a rogue that
// ignores it, so it gives way only to the voters' word: once those who follow the rival leave it no quorum, it has nothing to lose.

// rivalNoticeGap bounds how often late claims can make each voter send a notice.
const rivalNoticeGap = time.Minute

// contest is what a host knows of two openers that want one slot.
type contest struct {
	// refused is the last motion that this host refused for a claim, and asked the call that brought it.
	refused *tally.Motion
	asked   request
	// taken holds the members that have told this host that they follow a rival.
	taken wire.Bits
}

func motionCall(m *tally.Motion) *quorum.Call {
	return &quorum.Call{Kind: quorum.CallMotion, Slot: m.Slot, Value: &tally.Value{Slot: m.Slot, Motion: m}}
}

// onClaim tells a claimant whom this host follows instead. That goes back the way that the claim came, since other links may still be down.
func (a *authority) onClaim(p core.Packet, c standby.Claim) {
	a.rota.OnClaim(p, c)
	sl := a.slots[a.currentSlot()]
	if sl == nil || !p.Flooded {
		return
	}
	m := sl.voting.followed
	if m != nil && a.rota.Outranks(p.Origin, sl.Slot.Number, m.Opener()) && a.rivalNotices.Take(p.Origin, a.env.Now(), rivalNoticeGap, 1) {
		a.env.Net.Send(p.Path.Reversed(), core.PortRound, core.ClassRound, quorum.Notice(a.env, a.address(motionCall(m))))
	}
	sl.followIfFree()
}

// followIfFree takes a refused motion up again, once the claim against it has been withdrawn.
func (sl *slot) followIfFree() {
	if m := sl.contest.refused; m != nil && !sl.auth.rota.Outranked(sl.Slot.Number, m.Opener()) {
		sl.contest.refused = nil
		sl.auth.onSlotCall(sl.contest.asked, motionCall(m))
	}
}

// onFollower takes a voter's word that it follows a round.
func (a *authority) onFollower(from core.HostID, v *tally.Value) {
	if v.Motion.Opener() == a.env.Self || !a.rota.Outranks(a.env.Self, v.Slot.Number, v.Motion.Opener()) {
		return
	}
	sl, _ := a.hear(from, v)
	if sl == nil || sl.opening != nil {
		return
	}
	if member, votes := sl.Member(from); votes {
		sl.contest.taken.Add(member)
	}
	if !sl.quorumWithout(sl.contest.taken) {
		a.rota.GiveWay(sl.Slot.Number)
		sl.followIfFree()
	}
}

func (sl *slot) quorumWithout(members wire.Bits) bool {
	var others wire.Bits
	for other := range sl.Members {
		if !members.Has(other) {
			others.Add(other)
		}
	}
	return sl.IsQuorum(others)
}
