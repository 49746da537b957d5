package judge

import (
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
)

// arrival is how long a call may take to reach a healthy host.
const arrival = 100 * time.Millisecond

// twoTurns is the manual's 2k slots.
func twoTurns(a *site.Authority) time.Duration { return 2 * time.Duration(len(a.Proposers)) * a.Period }

// eachQueue calls do with the proposals of each honest host of the authorities whose hosts all propose.
func (r *run) eachQueue(do func(a *site.Authority, host int, calls []record.Proposal)) {
	for _, name := range []string{site.Shared, site.Rogue} {
		a := r.site.Authority(name)
		for _, host := range a.Proposers {
			if r.site.Hosts[host].Honest() {
				do(a, host, slices.DeleteFunc(slices.Clone(r.Proposals), func(p record.Proposal) bool { return p.Authority != name || p.Host != host }))
			}
		}
	}
}

// getsSlot: the first proposal in a healthy host's queue opens within 2k slots, whatever the other hosts do.
// If the host's last round failed, they count from that round's deadline.
func (r *run) getsSlot(v *Verdict) {
	r.eachQueue(func(a *site.Authority, host int, calls []record.Proposal) {
		for _, p := range calls {
			since := p.Called
			for _, other := range calls {
				if other.Number == 0 || other.Answered >= p.Answered {
					continue
				}
				since = max(since, other.Answered)
				if o := r.tallies[other.Slot]; o == nil || o.ID != other.ID {
					since = max(since, other.Deadline)
				}
			}
			due := since + twoTurns(a) + reportSlack
			if !p.Abandoned && !passed(p, calls) && v.owes(r.reachesQuorum(r.partsDuring(p.Called, min(due, p.Answered)), host, a), noQuorum) {
				v.want(p.Number != 0 && p.Answered <= due, "%s was first in the queue of %s from %v, and at %v got slot %d. %s", p.ID, r.name(host), since, p.Answered, p.Number, p.Error)
			}
		}
	})
}

// passed reports whether a proposal was refused as it must be, once an urgent one had gone ahead of it.
func passed(p record.Proposal, calls []record.Proposal) bool {
	return strings.HasPrefix(p.Error, "aborted") && !p.Urgent && slices.ContainsFunc(calls, func(q record.Proposal) bool {
		return q.Urgent && q.Number != 0 && p.Called < q.Called+arrival && q.Called < p.Answered
	})
}

// standbySaves: each healthy host keeps saving its own motions. A hidden claim may cost it one round, but not the next.
func (r *run) standbySaves(v *Verdict) {
	r.eachQueue(func(a *site.Authority, host int, calls []record.Proposal) {
		limit := 2*(twoTurns(a)+a.Deadline) + reportSlack
		for _, p := range calls {
			if p.Called+limit < r.LoadEnded && v.owes(r.reachesQuorum(r.partsDuring(p.Called, p.Called+limit), host, a), noQuorum) {
				saved := slices.ContainsFunc(calls, func(q record.Proposal) bool {
					o, at := r.tallies[q.Slot], r.firstSave[q.Slot]
					return o != nil && o.ID == q.ID && p.Called <= at && at <= p.Called+limit
				})
				v.want(saved, "%s: %s saved none of its motions from %v to %v", a.Name, r.name(host), p.Called, p.Called+limit)
			}
		}
	})
}

// uncontested: while all hosts of an honest authority are joined to a quorum, each round that one opens is saved in time.
// So is one round of any slot that several such hosts open, whatever has befallen the authority's other hosts.
func (r *run) uncontested(v *Verdict) {
	rivals := map[record.Slot][]record.Proposal{}
	for _, p := range r.Proposals {
		if p.Number != 0 && p.Authority != site.Rogue && !p.Again {
			rivals[p.Slot] = append(rivals[p.Slot], p)
		}
	}
	for slot, opened := range rivals {
		a := r.site.Authority(slot.Authority)
		troubled := func(p record.Proposal) bool {
			return !r.reachesQuorum(r.partsDuring(p.Answered, p.Answered+a.Deadline), p.Host, a)
		}
		if len(opened) > 1 && !v.excuses(noQuorum, slices.ContainsFunc(opened, troubled)) {
			v.want(slices.ContainsFunc(opened, r.savedInTime), "%v was opened %d times from %v, by healthy hosts, and not saved in time", slot, len(opened), opened[0].Answered)
		}
	}

	a := r.site.Authority(site.Shared)
	for _, p := range r.Proposals {
		if p.Authority != a.Name || p.Number == 0 {
			continue
		}
		healthy := r.partsDuring(p.Answered-a.Deadline, p.Answered+a.Deadline)
		if !v.excuses(noQuorum, slices.ContainsFunc(a.Proposers, func(host int) bool { return !r.reachesQuorum(healthy, host, a) })) {
			v.want(r.savedInTime(p), "%v opened at %v, and %s said %v", p.Round, p.Answered, r.name(p.Host), words(r.followed[hostSlot{p.Host, p.Slot}]))
		}
	}
}

// savedInTime reports whether the first that a proposal's host said of its slot is that it saved that motion, and not late.
func (r *run) savedInTime(p record.Proposal) bool {
	said := r.followed[hostSlot{p.Host, p.Slot}]
	return len(said) > 0 && said[0].State == client.Saved && said[0].ID == p.ID && !said[0].Late
}

// queueOrder: of two proposals that wait on a running host, the earlier opens first. If only the later is urgent, the earlier never opens.
func (r *run) queueOrder(v *Verdict) {
	r.eachQueue(func(_ *site.Authority, host int, calls []record.Proposal) {
		for _, p := range calls {
			for _, q := range calls {
				together := p.Called+arrival < q.Called && q.Called+arrival < p.Answered
				if together && p.Number != 0 && q.Number != 0 && v.owes(r.running(host, p.Called, max(p.Answered, q.Answered)), notRunning) {
					v.want(q.Number > p.Number && (p.Urgent || !q.Urgent), "%v (urgent: %t) came at %v, and %v (urgent: %t) at %v", p.Round, p.Urgent, p.Called, q.Round, q.Urgent, q.Called)
				}
			}
		}
	})
}

// abandoned: a proposal whose caller gave up while another was still ahead of it is never shown to any agent.
func (r *run) abandoned(v *Verdict) {
	shown := map[string]bool{}
	for _, m := range r.Motions {
		shown[m.ID] = true
	}
	r.eachQueue(func(_ *site.Authority, host int, calls []record.Proposal) {
		for _, p := range calls {
			behind := slices.ContainsFunc(calls, func(q record.Proposal) bool { return q.Called+arrival < p.Called && p.Answered+arrival < q.Answered })
			if p.Abandoned && behind && v.owes(r.running(host, p.Called, p.Answered), notRunning) {
				v.want(!shown[p.ID], "%s was given up at %v, and opened all the same", p.ID, p.Answered)
			}
		}
	})
}
