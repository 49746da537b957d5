package judge

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/verify"
)

func asks(m record.Motion, id, opener, body string, options []string) bool {
	return m.ID == id && m.Opener == opener && m.Body == body && slices.Equal(m.Options, options)
}

// oneMotionASlot: a host shows all its agents the same motion in a slot, on either API and across its restarts.
func (r *run) oneMotionASlot(v *Verdict) {
	first := map[hostSlot]record.Motion{}
	for _, m := range slices.Concat(r.Motions, r.Polled) {
		key := hostSlot{m.Host, m.Slot}
		earlier, ok := first[key]
		if !ok {
			first[key] = m
			continue
		}
		v.want(asks(earlier, m.ID, m.Opener, m.Body, m.Options), "%s showed %v at %v, and another, %v, at %v", r.name(m.Host), earlier.Round, earlier.At, m.Round, m.At)
	}
}

// sameMotion: a tally holds a host's ballot only if it is on the very motion that the host showed, whatever its id.
func (r *run) sameMotion(v *Verdict) {
	for _, m := range slices.Concat(r.Motions, r.Polled) {
		if o := r.tallies[m.Slot]; o != nil && r.counted(o, m.Host) {
			v.want(asks(m, o.ID, o.Opener, string(o.Body), o.Options), "%v: counts %s for %q, but it showed %q", m.Round, r.name(m.Host), o.Body, m.Body)
		}
	}
}

// amount: a tally is ordered if its proposal was, and its counts, bounds and winner follow from the ballots.
func (r *run) amount(v *Verdict) {
	for _, p := range r.Proposals {
		if o := r.tallies[p.Slot]; o != nil && o.ID == p.ID && p.Ordered != o.Ordered && r.site.Hosts[p.Host].Honest() {
			v.want(false, "%v: an amount was asked for: %t, and given: %t", p.Round, p.Ordered, o.Ordered)
		}
	}
	for slot, o := range r.tallies {
		if !o.Ordered {
			continue
		}
		votes, agents := make([]int, len(o.Options)), 0
		var cast []int
		for _, option := range o.Ballots {
			if step := slices.Index(o.Options, option); step >= 0 {
				cast = append(cast, step)
				votes[step]++
			}
		}
		for _, voter := range r.electorate(o).Voters {
			agents += len(r.site.Hosts[voter].Agents)
		}
		want, winner := bounds(o.Options, cast, agents-len(cast)-o.Abstained, agents*r.electorate(o).WinPercent/100+1)
		got := verify.Amount{}
		if o.Amount != nil {
			got = *o.Amount
		}
		v.want(got == want && o.Winner == winner && slices.Equal(votes, o.Votes), "%v: says %q and %v, but its ballots give %q and %v", slot, o.Winner, got, winner, want)
	}
}

// bounds finds the vote that has the needed number at or above it: of those cast, and then with the top step for every agent unheard.
func bounds(steps []string, cast []int, unheard, needed int) (amount verify.Amount, winner string) {
	reached := func(extra []int) (step int, name string) {
		all := slices.Sorted(slices.Values(slices.Concat(cast, extra)))
		if len(all) < needed {
			return 0, ""
		}
		return all[len(all)-needed], steps[all[len(all)-needed]]
	}
	low, least := reached(nil)
	high, most := reached(slices.Repeat([]int{len(steps) - 1}, max(0, unheard)))
	if high-low <= site.Tolerance {
		winner = least
	}
	return verify.Amount{AtLeast: least, AtMost: most, Low: least, High: most, Tolerance: site.Tolerance}, winner
}

// repeatReturns: a healthy host that is asked for a saved id again gives that round back, and says so.
// It may refuse if the round has been pruned.
func (r *run) repeatReturns(v *Verdict) {
	first := map[string]record.Slot{}
	for slot, o := range r.tallies {
		if earlier, ok := first[o.ID]; !ok || slot.Number < earlier.Number {
			first[o.ID] = slot
		}
	}
	for _, p := range r.Repeats {
		slot, ok := first[p.ID]
		a := r.site.Authority(p.Authority)
		if !ok || p.Called < r.firstSave[slot]+a.Deadline+tallySpread || !v.owes(r.reachesQuorum(r.partsDuring(p.Called-recovery, p.Answered), p.Host, a), noQuorum) {
			continue
		}
		excused := r.mayBePruned(slot, p.Answered) && p.Error != ""
		v.wantOr(p.Slot == slot && p.Repeated, pruned, excused, "%s is saved in %v, but at %v %s gave slot %d; repeated: %t. %s", p.ID, slot, p.Called, r.name(p.Host), p.Number, p.Repeated, p.Error)
	}
}
