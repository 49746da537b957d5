package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

var verdicts = map[qmeshv1.Verdict]verify.Verdict{client.Won: verify.Won, client.Undecided: verify.Undecided, client.Inconclusive: verify.Inconclusive}

// signed: a host that says "saved", or gives evidence, has evidence that verifies and says the same.
func (r *run) signed(v *Verdict) {
	for _, result := range r.Results {
		if result.State != client.Saved && result.Evidence == 0 {
			continue
		}
		e := r.evidence(result.Evidence)
		o := e.Outcome
		ok := o != nil && o.Authority == result.Authority && o.Slot == result.Number && o.Saved == (result.State == client.Saved)
		if ok && o.Saved {
			ok = o.ID == result.ID && o.Winner == result.Winner && o.Verdict == verdicts[result.Verdict] &&
				slices.EqualFunc(o.Votes, result.Votes, func(a int, b uint32) bool { return a == int(b) })
		}
		v.want(ok, "%v: %s says %v, which its evidence does not show. %s", result.Round, r.name(result.Host), what(result), e.Error)
	}
}

// counted reports whether a tally holds a host's ballot.
func (r *run) counted(o *verify.Outcome, host int) bool {
	_, ok := o.Ballots[r.site.Hosts[host].Agents[0].Name]
	return ok
}

// quorum: one of the authority's hosts opened the tally, and it holds whole ballots of a quorum and nothing else.
func (r *run) quorum(v *Verdict) {
	for slot, o := range r.tallies {
		a := r.electorate(o)
		seats, whole := 0, true
		for _, voter := range a.Voters {
			for _, agent := range r.site.Hosts[voter].Agents {
				_, ok := o.Ballots[agent.Name]
				whole = whole && ok == r.counted(o, voter)
				if ok {
					seats++
				}
			}
		}
		v.want(slices.Contains(a.Proposers, r.site.Index(o.Opener)) && whole && seats == len(o.Ballots) &&
			r.isQuorum(a, func(voter int) bool { return r.counted(o, voter) }),
			"%v: opened by %s, with %d votes, %d of them from its electorate; whole ballots: %t", slot, o.Opener, len(o.Ballots), seats, whole)
	}
}

// winner: the counts follow from the ballots, and an option wins with more than its share of all agents.
func (r *run) winner(v *Verdict) {
	for slot, o := range r.tallies {
		if o.Ordered {
			continue // See amount.
		}
		a := r.electorate(o)
		agents, winner, votes := 0, "", make([]int, len(o.Options))
		for _, voter := range a.Voters {
			agents += len(r.site.Hosts[voter].Agents)
		}
		for _, option := range o.Ballots {
			if i := slices.Index(o.Options, option); i >= 0 {
				votes[i]++
				if 100*votes[i] > a.WinPercent*agents {
					winner = option
				}
			}
		}
		v.want(winner == o.Winner && slices.Equal(votes, o.Votes), "%v: says %q by %v, but its ballots give %q by %v of %d", slot, o.Winner, o.Votes, winner, votes, agents)
	}
}

// trueVerdict: a tally without a winner is undecided only if the absent and the silent could not have made one.
func (r *run) trueVerdict(v *Verdict) {
	for slot, o := range r.tallies {
		a := r.electorate(o)
		agents, blank, backers := 0, 0, map[string]int{}
		for _, voter := range a.Voters {
			agents += len(r.site.Hosts[voter].Agents)
		}
		most := 0
		for _, option := range o.Ballots {
			if option == "" {
				blank++
				continue
			}
			if o.Ordered {
				option = o.Options[0] // Every vote backs the lowest step.
			}
			backers[option]++
			most = max(most, backers[option])
		}
		unheard, want := agents-len(o.Ballots)+len(o.Silent), verify.Undecided
		if o.Winner != "" {
			want = verify.Won
		} else if 100*(most+unheard) > a.WinPercent*agents {
			want = verify.Inconclusive
		}
		v.want(o.Verdict == want && o.Abstained == blank-len(o.Silent), "%v: is %q with %d abstaining, but has %v, and %d of %d agents unheard", slot, o.Verdict, o.Abstained, o.Votes, unheard, agents)
	}
}

type agentRound struct {
	agent string
	record.Round
}

func (r *run) votesCast() map[agentRound][]record.Vote {
	cast := map[agentRound][]record.Vote{}
	for _, vote := range r.Votes {
		key := agentRound{vote.Agent, vote.Round}
		cast[key] = append(cast[key], vote)
	}
	return cast
}

// trueVotes: in an honest host's ballot, each agent has the vote that it was told was counted, and none
// that it did not cast on that motion, or that was late or refused. An abstention is a vote, and silence is none.
func (r *run) trueVotes(v *Verdict) {
	cast := r.votesCast()
	for slot, o := range r.tallies {
		for _, voter := range r.honestVoters(slot.Authority) {
			for _, agent := range r.site.Hosts[voter].Agents {
				option, ok := o.Ballots[agent.Name]
				if !ok {
					continue
				}
				votes := cast[agentRound{agent.Name, record.Round{Slot: slot, ID: o.ID}}]
				silent := slices.Contains(o.Silent, agent.Name)
				explained, contradicted := silent && option == "", false
				for _, vote := range votes {
					explained = explained || vote.Option == option && vote.Status != client.Late && vote.Status != client.Refused
					contradicted = contradicted || (silent || vote.Option != option) && vote.Status == client.Counted
				}
				v.want(explained && !contradicted, "%v: holds %q for %s (silent: %t), whose calls were %v", slot, option, agent.Name, silent, votes)
			}
		}
	}
}

// voteReplies: the first vote stands, so no two different ones are counted.
func (r *run) voteReplies(v *Verdict) {
	intruders := map[string]bool{}
	for _, h := range r.site.Hosts {
		for _, agent := range h.Agents {
			intruders[agent.Name] = !h.Honest()
		}
	}
	for key, votes := range r.votesCast() {
		if len(votes) < 2 || intruders[key.agent] {
			continue
		}
		options := map[string]bool{}
		for _, vote := range votes {
			if vote.Status == client.Counted {
				options[vote.Option] = true
			}
		}
		v.want(len(options) < 2, "%v: %s was told that each of %v was counted", key.Round, key.agent, options)
	}
}

func (r *run) proposalsByID() map[string][]record.Proposal {
	byID := map[string][]record.Proposal{}
	for _, p := range r.Proposals {
		byID[p.ID] = append(byID[p.ID], p)
	}
	return byID
}

// trueMotions: what agents vote on, and what is saved, was proposed with that body in that slot.
// A host that does not know an id to be saved opens it again, so a repeat counts, unless it was given the earlier round.
func (r *run) trueMotions(v *Verdict) {
	byID := r.proposalsByID()
	for _, p := range r.Repeats {
		if p.Number != 0 && !p.Repeated {
			byID[p.ID] = append(byID[p.ID], p)
		}
	}
	proposed := func(round record.Round, body string) bool {
		return slices.ContainsFunc(byID[round.ID], func(p record.Proposal) bool {
			return p.Authority == round.Authority && p.Body == body && (p.Number == round.Number || p.Number == 0)
		})
	}
	for _, m := range slices.Concat(r.Motions, r.Polled) {
		v.want(proposed(m.Round, m.Body) || r.byIntruder(m.Authority, m.Opener), "%v: %s shows a motion that nobody proposed", m.Round, r.name(m.Host))
	}
	for slot, o := range r.tallies {
		v.want(proposed(record.Round{Slot: slot, ID: o.ID}, string(o.Body)) || r.byIntruder(o.Authority, o.Opener), "%v: saves %s, which nobody proposed", slot, o.ID)
	}
}

// trueExpiry: a tally expires as long after its deadline as its proposer asked, or else one more deadline.
func (r *run) trueExpiry(v *Verdict) {
	for _, p := range r.Proposals {
		if o := r.tallies[p.Slot]; o != nil && o.ID == p.ID && o.Opener == r.name(p.Host) && r.site.Hosts[p.Host].Honest() {
			after := o.Expires.Sub(r.Start) - p.Deadline
			v.want(after == cmp.Or(p.ValidFor, r.site.Authority(p.Authority).Deadline), "%v expires %v after its deadline", p.Round, after)
		}
	}
}

// noCulpritCounted: a tally leaves out each host whose proof the opener had reported before the proposal.
func (r *run) noCulpritCounted(v *Verdict) {
	r.noKnownCulpritCounted(v)
	byID := r.proposalsByID()
	for slot, o := range r.tallies {
		proposed := time.Duration(0)
		for _, p := range slices.Backward(byID[o.ID]) {
			if p.Number == slot.Number || p.Number == 0 {
				proposed = p.Called
			}
		}
		for _, alarm := range r.Alarms {
			culprit := r.site.Index(alarm.Accused)
			if !alarm.Twin && alarm.At < proposed && r.name(alarm.Host) == o.Opener && slices.Contains(r.site.Authority(slot.Authority).Voters, culprit) {
				v.want(!r.counted(o, culprit), "%v: proposed at %v, counts %s, whose proof %s held at %v", slot, proposed, alarm.Accused, o.Opener, alarm.At)
			}
		}
	}
}

// noKnownCulpritCounted: whatever the opener knows, a voter endorses no tally that needs the hosts whose proofs it holds.
// So the voters for which it stood at the opening are a quorum.
func (r *run) noKnownCulpritCounted(v *Verdict) {
	proofTimes := r.proofTimes()
	for slot, o := range r.tallies {
		saved := r.firstSave[slot]
		since := min(o.Opened.Sub(r.Start), saved) - reportSlack
		healthy := r.partsDuring(since, saved)
		known := map[int][]int{}
		for accused, times := range proofTimes {
			for voter, at := range times {
				if at <= since && healthy[voter] != 0 {
					known[voter] = append(known[voter], r.site.Index(accused))
				}
			}
		}
		if len(known) > 0 {
			v.want(r.isQuorum(r.electorate(o), func(voter int) bool { return r.standsWithout(o, known[voter]) }),
				"%v: needs the ballots of culprits, though too many of its voters held their proofs at %v", slot, since)
		}
	}
}

// standsWithout reports whether a tally keeps its quorum, verdict and amount if some hosts are taken as absent.
func (r *run) standsWithout(o *verify.Outcome, absent []int) bool {
	a := r.electorate(o)
	stays := func(voter int) bool { return r.counted(o, voter) && !slices.Contains(absent, voter) }
	if !slices.ContainsFunc(a.Voters, func(voter int) bool { return r.counted(o, voter) && !stays(voter) }) {
		return true
	}
	var cast []int
	agents, unheard, votes := 0, 0, make([]int, len(o.Options))
	for _, voter := range a.Voters {
		for _, agent := range r.site.Hosts[voter].Agents {
			agents++
			if !stays(voter) || slices.Contains(o.Silent, agent.Name) {
				unheard++
			} else if option := slices.Index(o.Options, o.Ballots[agent.Name]); option >= 0 {
				cast = append(cast, option)
				votes[option]++
			}
		}
	}
	needed, most := agents*a.WinPercent/100+1, slices.Max(votes)
	same := o.Winner == "" || most >= needed
	if o.Ordered {
		amount, winner := bounds(o.Options, cast, unheard, needed)
		most, same = len(cast), winner == o.Winner && (o.Amount == nil || amount.AtLeast == o.Amount.AtLeast)
	}
	return r.isQuorum(a, stays) && same && (o.Verdict != verify.Undecided || most+unheard < needed)
}
