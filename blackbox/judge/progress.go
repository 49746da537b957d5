package judge

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
)

// readable: any healthy host that reaches a quorum gives a saved tally, once the slot's deadline is past.
func (r *run) readable(v *Verdict) {
	for _, result := range r.Results {
		if result.Source != record.Read {
			continue
		}
		a, saved := r.site.Authority(result.Authority), r.firstSave[result.Slot]
		if result.Called > saved+a.Deadline && v.owes(r.reachesQuorum(r.partsDuring(result.Called, result.At), result.Host, a), noQuorum) {
			v.wantOr(result.State == client.Saved, pruned, r.archivedForNow(result), "%v was saved at %v, but %s, asked at %v, said %v",
				result.Slot, saved, r.name(result.Host), result.Called, what(result))
		}
	}
}

// toldByDeadline: a running host that showed a motion says saved, failed or overdue by its deadline, cut off or not.
func (r *run) toldByDeadline(v *Verdict) {
	for _, m := range r.Motions {
		if due := max(m.At, m.Deadline) + reportSlack; due < r.LoadEnded && v.owes(r.running(m.Host, m.At, due), notRunning) {
			results := r.followed[hostSlot{m.Host, m.Slot}]
			v.want(len(results) > 0 && results[0].At <= due, "%v: %s had said nothing at %v", m.Round, r.name(m.Host), due)
		}
	}
}

// lateMarked: a running host marks a tally late if it reports it after the deadline, and not if before.
func (r *run) lateMarked(v *Verdict) {
	for _, m := range r.Motions {
		for _, result := range r.followed[hostSlot{m.Host, m.Slot}] {
			past := result.At - m.Deadline
			if result.State == client.Saved && result.ID == m.ID && past.Abs() > reportSlack && v.owes(r.running(m.Host, m.At, result.At), notRunning) {
				v.want(result.Late == (past > 0), "%v was due at %v, and %s said %v; late: %t", m.Round, m.Deadline, r.name(m.Host), what(result), result.Late)
			}
		}
	}
}

// winnable calls do for each round whose opener was joined to a healthy quorum until the deadline.
// It leaves out slots that another of the authority's hosts also opened, or that belonged to one: see uncontested.
func (r *run) winnable(v *Verdict, do func(record.Proposal)) {
	openers := map[record.Slot]int{}
	for _, p := range r.Proposals {
		openers[p.Slot]++
	}
	for _, p := range r.Proposals {
		before := r.tallies[record.Slot{Authority: p.Authority, Number: p.Number - 1}]
		saved := r.tallies[p.Slot]
		if p.Number == 0 || openers[p.Slot] > 1 || before != nil && before.Opener != r.name(p.Host) || saved != nil && saved.Opener != r.name(p.Host) {
			continue
		}
		if p.Again || p.Authority == site.Rogue { // Voters refuse the first, and a hidden claim can cost the second: see standbySaves.
			continue
		}
		a := r.site.Authority(p.Authority)
		if v.owes(r.reachesQuorum(r.partsDuring(p.Answered, p.Answered+a.Deadline), p.Host, a), noQuorum) {
			do(p)
		}
	}
}

// winnableSaved: such a round is saved, and its opener knows that by the deadline.
func (r *run) winnableSaved(v *Verdict) {
	r.winnable(v, func(p record.Proposal) {
		said := words(r.followed[hostSlot{p.Host, p.Slot}])
		v.want(len(said) > 0 && said[0].State == client.Saved && !said[0].Late, "%v opened at %v, and %s said %v", p.Round, p.Answered, r.name(p.Host), said)
	})
}

// winnerFound: if the agents of the hosts that are joined to its opener voted for a winner, such a round's tally has it.
// They vote as soon as they get a motion, so a vote that their host called late counts here too.
func (r *run) winnerFound(v *Verdict) {
	cast := r.votesCast()
	r.winnable(v, func(p record.Proposal) {
		o := r.tallies[p.Slot]
		if o == nil || o.Ordered {
			return
		}
		a := r.electorate(o)
		healthy, agents, votes := r.partsDuring(p.Answered, p.Answered+a.Deadline), 0, map[string]int{}
		for _, voter := range a.Voters {
			for _, agent := range r.site.Hosts[voter].Agents {
				agents++
				if calls := cast[agentRound{agent.Name, p.Round}]; len(calls) > 0 && healthy.joined(p.Host, voter) {
					votes[calls[0].Option]++
				}
			}
		}
		for option, n := range votes {
			if option != "" && 100*n > a.WinPercent*agents {
				v.want(o.Winner == option, "%v opened at %v: %d of %d agents voted %s, but its tally has %v for %v", p.Round, p.Answered, n, agents, option, o.Votes, o.Options)
			}
		}
	})
}

// votersReached: every healthy voter that is joined to the opener of such a round has its tally soon after.
func (r *run) votersReached(v *Verdict) {
	r.winnable(v, func(p record.Proposal) {
		saved, ok := r.firstSave[p.Slot]
		due := max(saved, p.Deadline) + tallySpread
		if !ok || due > r.LoadEnded {
			return
		}
		healthy := r.partsDuring(p.Answered, due)
		for _, voter := range r.votersOf(p.Slot) {
			if v.owes(healthy.joined(p.Host, voter), notJoined) {
				told := slices.ContainsFunc(r.followed[hostSlot{voter, p.Slot}], func(result record.Result) bool {
					return result.State == client.Saved && result.At <= due
				})
				v.want(told, "%v was saved at %v, and %s did not know at %v", p.Round, saved, r.name(voter), due)
			}
		}
	})
}

// takeover: while any of an authority's hosts is joined to a healthy quorum, tallies keep coming.
func (r *run) takeover(v *Verdict) {
	if len(r.Proposals) == 0 {
		return
	}
	for i := range r.site.Authorities {
		a := &r.site.Authorities[i]
		var saves []time.Duration
		for slot, at := range r.firstSave {
			if slot.Authority == a.Name {
				saves = append(saves, at)
			}
		}
		for from := r.Proposals[0].Called; from+takeover < r.LoadEnded; from += time.Second {
			healthy := r.partsDuring(from, from+takeover)
			if v.owes(slices.ContainsFunc(a.Proposers, func(host int) bool { return r.reachesQuorum(healthy, host, a) }), noQuorum) {
				v.want(slices.ContainsFunc(saves, func(at time.Duration) bool { return from <= at && at <= from+takeover }),
					"%s saved nothing from %v to %v", a.Name, from, from+takeover)
			}
		}
	}
}

// recovers: after all faults each honest host can vote, and none has refused a call that the manual allows.
func (r *run) recovers(v *Verdict) {
	for host, h := range r.site.Hosts {
		if h.Honest() {
			view := record.View{NotReady: "it was not asked"}
			if at := slices.IndexFunc(r.Views, func(view record.View) bool { return view.Host == host }); at >= 0 {
				view = r.Views[at]
			}
			v.want(view.NotReady == "", "%s cannot vote at the end: %s", h.Name, view.NotReady)
		}
	}
	for _, refusal := range r.Errors {
		v.want(false, "%s", refusal)
	}
}

// overdueEnds: a host that said "overdue" gives an outcome once it has been joined to a quorum for as long as a takeover may last.
// A voter that has restarted since then needs a quorum of the others.
func (r *run) overdueEnds(v *Verdict) {
	decided := map[record.Slot]bool{}
	for _, result := range r.Results {
		decided[result.Slot] = decided[result.Slot] || result.Evidence != 0
	}
	for key, said := range r.followed {
		if said[0].State != client.Overdue {
			continue
		}
		// A host whose clock is ahead may call a slot overdue that has not begun for the others.
		a := r.site.Authority(key.Authority)
		began := a.SlotStart(key.Number).Sub(r.Start)
		from := max(said[0].At, began)
		for from < r.LoadEnded && !r.reachesSpareQuorum(r.partsDuring(from, from+takeover), key.host, a, min(said[0].At, began), from) {
			from += time.Second
		}
		due := from + takeover
		if v.owes(due < r.LoadEnded, noSpareQuorum) && !v.excuses(diskLost, r.lostDisk(key.host, said[0].At, due)) &&
			!v.excuses(pruned, decided[key.Slot] && r.mayBePruned(key.Slot, due)) {
			ended := slices.ContainsFunc(said, func(result record.Result) bool { return result.Evidence != 0 && result.At <= due })
			v.want(ended, "%v: %s was joined to a quorum from %v, and said only %v", key.Slot, r.name(key.host), from, words(said))
		}
	}
}
