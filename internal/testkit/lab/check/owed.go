package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// debt is why a round was owed.
type debt struct {
	authority, acting int
	view              *view
	// hosts and agents count the healthy voters that had time to take part.
	hosts, agents int
	// floor is one round trip to the voter that completes the nearest quorum.
	floor time.Duration
	// settled says that the healthy, connected voters alone fix the result.
	settled bool
}

// member is a voting host in one round.
type member struct {
	agents       int
	think, delay time.Duration
}

// fits reports whether its think time and three round trips take at most two thirds of the deadline.
func (m member) fits(deadline time.Duration) bool { return 3*(m.think+3*2*m.delay) <= 2*deadline }

// owed reports whether the mesh had to save the round by its deadline.
func (j *judge) owed(round plan.Round) (debt, bool) {
	acting := j.acting(round.Authority, j.plan.Opens(round))
	d, winnable := j.winnable(round, acting)
	holder := j.turnOf(round, acting)
	if !winnable || holder == acting {
		return d, winnable
	}
	// A healthy standby that has taken the slot for this very round owes it in the acting host's place.
	d, winnable = j.winnable(round, holder)
	return d, winnable && j.proposed(holder, round) && !j.gaveWay(holder, round, acting)
}

// winnable reports whether the host, had it opened the round, had a healthy quorum in reach and time to hear it.
func (j *judge) winnable(round plan.Round, opener int) (debt, bool) {
	authority, deadline := j.plan.Authorities[round.Authority], j.plan.Scenario.Voting.Deadline
	opens := j.plan.Opens(round)
	d := debt{authority: round.Authority, acting: opener, view: j.truth.healthy(opens, opens+deadline)}
	if !d.view.reachesQuorum(d.acting, round.Authority) {
		return d, false
	}

	var planned plan.Count
	byHost := map[int]member{}
	for i, vote := range j.plan.Votes(round) {
		if host := j.plan.Agents[authority.Voters[i]].Host; d.view.joins(d.acting, host) {
			planned.Add(vote.Choice)
			m := byHost[host]
			byHost[host] = member{m.agents + 1, max(m.think, vote.Think), d.view.delay(d.acting, host)}
		}
	}
	d.settled = j.plan.Settles(&planned, len(authority.Voters))
	enough := func(hosts, agents int) bool {
		return overTwoThirds(hosts, len(authority.Electorate)) && overTwoThirds(agents, len(authority.Voters))
	}

	members := make([]member, 0, len(byHost))
	for _, m := range byHost {
		members = append(members, m)
		if m.fits(deadline) {
			d.hosts, d.agents = d.hosts+1, d.agents+m.agents
		}
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.delay, b.delay) })
	for hosts, agents := 0, 0; !enough(hosts, agents); hosts++ {
		d.floor, agents = 2*members[hosts].delay, agents+members[hosts].agents
	}
	return d, enough(d.hosts, d.agents)
}

func (j *judge) whyOwed(d debt) string {
	authority := j.plan.Authorities[d.authority]
	return fmt.Sprintf("from opening to deadline, healthy paths joined its healthy acting host %s to %d of %d voting hosts with %d of %d agents, and a quorum was a %.0f ms round trip away",
		j.plan.Hosts[d.acting], d.hosts, len(authority.Electorate), d.agents, len(authority.Voters), ms(d.floor))
}

// acting returns the host that opened the authority's newest round, among those that were saved or might yet be.
func (j *judge) acting(authority int, at history.Time) int {
	for _, s := range slices.Backward(j.slots[authority]) {
		begun := len(s.heard) > 0 && s.heard[0].First+j.plan.Scenario.Voting.Period/2 <= at
		switch {
		case s.saved != nil && (begun || s.saved.known <= at) && s.saved.Verdict.Motion.Opener >= 0:
			return s.saved.Verdict.Motion.Opener
		case begun && len(s.heard) == 1 && j.mightBeSaved(s.heard[0].Motion.Opener, s.heard[0].First, at):
			return s.heard[0].Motion.Opener
		}
	}
	return j.plan.Authorities[authority].Hosts[0]
}

// mightBeSaved reports whether the hosts could not yet tell that a round would fail. An honest opener's has
// three quarters of its deadline to find a quorum. A compromised one may show a tally, and keep them waiting to the end.
func (j *judge) mightBeSaved(opener int, heard, at history.Time) bool {
	deadline := j.plan.Scenario.Voting.Deadline
	return opener >= 0 && (at-heard <= deadline*3/4 || at-heard <= deadline && !j.truth.honest(opener, at))
}
