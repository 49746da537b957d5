package judge

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

// sameOutcome compares what was decided. Two hosts may hold different certificates for it.
func sameOutcome(a, b *verify.Outcome) bool {
	if !a.Saved || !b.Saved {
		return a.Saved == b.Saved
	}
	return a.ID == b.ID && a.Opener == b.Opener && bytes.Equal(a.Body, b.Body) && slices.Equal(a.Options, b.Options) &&
		a.Winner == b.Winner && a.Expires.Equal(b.Expires) && maps.Equal(a.Ballots, b.Ballots)
}

// oneOutcome: all evidence for a slot, from any host at any time, shows the same.
func (r *run) oneOutcome(v *Verdict) {
	first := map[record.Slot]record.Result{}
	for _, result := range r.Results {
		o := r.evidence(result.Evidence).Outcome
		if o == nil {
			continue
		}
		earlier, ok := first[result.Slot]
		if !ok {
			first[result.Slot] = result
			continue
		}
		v.want(earlier.Evidence == result.Evidence || sameOutcome(o, r.evidence(earlier.Evidence).Outcome),
			"%v: %s has %v, and %s a different %v", result.Slot, r.name(earlier.Host), what(earlier), r.name(result.Host), what(result))
	}
}

// failedStaysFailed: a round that any host calls failed is never saved, before or after, even if the host has no evidence.
func (r *run) failedStaysFailed(v *Verdict) {
	for _, result := range r.Results {
		if result.State == client.Failed {
			o := r.tallies[result.Slot]
			v.want(o == nil || result.Evidence == 0 && result.ID != "" && result.ID != o.ID, "%v is saved, but %s said %v", result.Round, r.name(result.Host), what(result))
		}
	}
}

// oneTallyAnID: an id is saved once at most, whatever has been pruned and whoever has lost a disk.
func (r *run) oneTallyAnID(v *Verdict) {
	slots := map[string][]record.Slot{}
	for slot, o := range r.tallies {
		slots[o.ID] = append(slots[o.ID], slot)
	}
	for id, saved := range slots {
		v.want(len(saved) == 1, "%s is saved in %v", id, saved)
	}
}

// neverDenied: once any host has said "saved", no host calls the slot empty, archived or failed, whatever its disk.
func (r *run) neverDenied(v *Verdict) {
	for _, result := range r.Results {
		saved, ok := r.firstSave[result.Slot]
		if !ok || result.Source == record.Followed || result.Called < saved {
			continue
		}
		denied := result.State == client.Empty || result.State == client.Archived && !r.mayBePruned(result.Slot, result.At) || result.State == client.Failed
		v.want(!denied, "%v was saved at %v, but %s said %v", result.Slot, saved, r.name(result.Host), what(result))
	}
}

// emptyStaysEmpty: a slot that any host calls empty saves no tally, before or after, whatever the clocks do.
func (r *run) emptyStaysEmpty(v *Verdict) {
	for _, result := range r.Results {
		if result.State == client.Empty {
			at, saved := r.firstSave[result.Slot]
			v.want(!saved, "%v was saved at %v, but %s said %v", result.Slot, at, r.name(result.Host), what(result))
		}
	}
}

// idleIsEmpty: no earlier blackout or jump of the clocks keeps a voter from calling the slot after the load empty.
func (r *run) idleIsEmpty(v *Verdict) {
	for _, a := range r.site.Authorities {
		slot := record.Slot{Authority: a.Name, Number: a.SlotAt(r.idleFrom) + 1}
		for _, voter := range r.honestVoters(a.Name) {
			result := r.listed[hostSlot{voter, slot}]
			squatted := a.Name == site.Rogue && result.Evidence != 0
			v.want(result.State == client.Empty || squatted, "%v came after the load, but at the end %s says %v", slot, r.name(voter), what(result))
		}
	}
}

// kept: after all faults, every honest voter gives every tally.
func (r *run) kept(v *Verdict) {
	for slot := range r.firstSave {
		if v.excuses(outsideLoad, r.afterTheLoad(slot)) {
			continue
		}
		for _, voter := range r.honestVoters(slot.Authority) {
			result := r.listed[hostSlot{voter, slot}]
			v.wantOr(result.State == client.Saved, pruned, r.archivedForGood(result), "%v was saved, but at the end %s says %v", slot, r.name(voter), what(result))
		}
	}
}

// allRoundsEnd: after all faults, every honest voter has an outcome for each slot in which a round opened.
// The slot may be empty instead, unless a quorum was seen to hear of the round. An empty slot reads archived once it is pruned.
func (r *run) allRoundsEnd(v *Verdict) {
	opened, remembered, heard := map[record.Slot]bool{}, map[record.Slot]bool{}, r.heard()
	withdrawn := r.withdrawn(heard)
	for _, p := range r.Proposals {
		if p.Number != 0 && r.site.Hosts[p.Host].Honest() {
			opened[p.Slot] = opened[p.Slot] || r.isQuorumAlways(r.site.Authority(p.Authority), func(voter int) bool { return heard[hostRound{voter, p.Round}] })
			remembered[p.Slot] = remembered[p.Slot] || (!r.lostWithItsDisk(p) && !r.diedUnheard(p, heard) && !withdrawn[hostRound{p.Host, p.Round}])
		}
	}
	for slot, widelyHeard := range opened {
		for _, voter := range r.honestVoters(slot.Authority) {
			result := r.listed[hostSlot{voter, slot}]
			empty := result.State == client.Empty || result.State == client.Archived && !remembered[slot] && r.mayBePruned(slot, result.At)
			if !v.excuses(pruned, result.Evidence == 0 && r.archivedForGood(result)) {
				v.wantOr(result.Evidence != 0, unheard, empty && !widelyHeard, "%v had a round, but at the end %s says %v", slot, r.name(voter), what(result))
			}
		}
	}
}

// withdrawn returns the rounds that their opener has failed for its own disk, and of which no agent heard. They never left it.
func (r *run) withdrawn(heard map[hostRound]bool) map[hostRound]bool {
	all := map[hostRound]bool{}
	for _, result := range r.Results {
		if result.State == client.Failed && result.Evidence == 0 && strings.HasPrefix(result.Reason, "the opener's disk") {
			all[hostRound{result.Host, result.Round}] = true
		}
	}
	for shown := range heard {
		maps.DeleteFunc(all, func(by hostRound, _ bool) bool { return by.Round == shown.Round })
	}
	return all
}

// diedUnheard reports whether no agent heard of a round, and its opener was killed before its deadline. It may not have reached a disk.
func (r *run) diedUnheard(p record.Proposal, heard map[hostRound]bool) bool {
	for host := range r.site.Hosts {
		if heard[hostRound{host, p.Round}] {
			return false
		}
	}
	return r.hit(p.Host, p.Called, p.Answered+r.site.Authority(p.Authority).Deadline, record.Fault.Kills)
}

// lostWithItsDisk reports whether a round's opener lost its disk before it could reach a quorum to close the round.
func (r *run) lostWithItsDisk(p record.Proposal) bool {
	a := r.site.Authority(p.Authority)
	for at := p.Answered; at < r.LoadEnded && !r.reachesQuorum(r.partsDuring(at, at+a.Deadline), p.Host, a); at += time.Second {
		if r.lostDisk(p.Host, p.Answered, at+a.Deadline) {
			return true
		}
	}
	return false
}

type hostRound struct {
	host int
	record.Round
}

func (r *run) heard() map[hostRound]bool {
	heard := map[hostRound]bool{}
	for _, m := range r.Motions {
		heard[hostRound{m.Host, m.Round}] = true
	}
	return heard
}

// followedOnce: across its host's restarts and disks, a follower gets each tally once, and no failure or alarm twice.
func (r *run) followedOnce(v *Verdict) {
	outcomes := func(key hostSlot) (n int) {
		for _, result := range r.followed[key] {
			if result.Evidence != 0 {
				n++
			}
		}
		return n
	}
	for slot, at := range r.firstSave {
		for _, voter := range r.honestVoters(slot.Authority) {
			n := outcomes(hostSlot{voter, slot})
			if !v.excuses(outsideLoad, n == 0 && (r.beforeTheLoad(slot) || r.afterTheLoad(slot))) {
				v.wantOr(n == 1, pruned, n == 0 && r.mayMiss(voter, slot), "%v, saved at %v: the follower on %s got it %d times", slot, at, r.name(voter), n)
			}
		}
	}
	for key := range r.followed {
		if _, saved := r.firstSave[key.Slot]; !saved {
			v.want(outcomes(key) < 2, "%v: the follower on %s got its failure %d times", key.Slot, r.name(key.host), outcomes(key))
		}
	}
	for _, gap := range r.Gaps {
		if v.excuses(lateFailure, r.failuresExplain(gap)) {
			continue
		}
		v.wantOr(false, prunedGap, r.pruningExplains(gap), "at %v %s told a follower of a gap from slot %d to %v; for pruning: %t", gap.At, r.name(gap.Host), gap.First, gap.Last, gap.Pruned)
	}
	had := map[[2]int]bool{}
	for _, alarm := range r.Alarms {
		key := [2]int{alarm.Host, alarm.Evidence}
		v.want(!had[key], "the follower on %s got the same alarm about %s again at %v", r.name(alarm.Host), alarm.Accused, alarm.At)
		had[key] = true
	}
}
