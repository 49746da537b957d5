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
	// winnerInReach says that votes which give a winner could arrive in time for the last two steps.
	winnerInReach bool
	// excuse says why the round is not owed, if it is not.
	excuse *excuse
}

// member is a voting host in one round.
type member struct {
	agents int
	think  time.Duration
	// These are the one-way times of its path: bare, sending and onAverage.
	wire, delay, meanDelay time.Duration
	// silent is set if one of its agents does not vote.
	silent  bool
	choices []plan.Choice
}

// fits reports whether its think time and three round trips take at most two thirds of the deadline.
func (m member) fits(deadline time.Duration) bool { return 3*(m.think+3*2*m.delay) <= 2*deadline }

// possible reports whether a host that took no time of its own could meet the deadline. It gives one ballot,
// and must wait for a silent agent through the round's first half. Two and a half round trips follow.
func (m member) possible(deadline time.Duration) bool {
	return m.ballotIn(deadline)+4*m.meanDelay <= deadline
}

// ballotIn returns the least age of the round at which the opener has its ballot.
func (m member) ballotIn(deadline time.Duration) time.Duration {
	given := m.meanDelay + m.think
	if m.silent {
		given = max(given, deadline/2)
	}
	return given + m.meanDelay
}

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
	d.excuse = othersTurn
	return d, winnable && j.proposed(holder, round) && (j.refusedOpenly(round, holder) || !j.gaveWay(holder, round, acting))
}

// winnable reports whether the host, had it opened the round, had a healthy quorum in reach and time to hear it.
func (j *judge) winnable(round plan.Round, opener int) (debt, bool) {
	authority, deadline := j.plan.Authorities[round.Authority], j.plan.Scenario.Voting.Deadline
	opens := j.plan.Opens(round)
	d := debt{authority: round.Authority, acting: opener, view: j.truth.healthy(opens, opens+deadline)}
	switch {
	case !d.view.has(opener):
		d.excuse = openerUnhealthy
		return d, false
	case !d.view.reachesQuorum(opener, round.Authority):
		d.excuse = noQuorum
		return d, false
	}

	var planned plan.Count
	byHost := map[int]member{}
	for i, vote := range j.plan.Votes(round) {
		if host := j.plan.Agents[authority.Voters[i]].Host; d.view.joins(d.acting, host) {
			planned.Add(vote.Choice)
			m := byHost[host]
			byHost[host] = member{
				agents: m.agents + 1, think: max(m.think, vote.Think), silent: m.silent || vote.Choice == plan.Silent,
				wire: d.view.delay(d.acting, host, bare), delay: d.view.delay(d.acting, host, sending), meanDelay: d.view.delay(d.acting, host, onAverage),
				choices: append(m.choices, vote.Choice),
			}
		}
	}
	d.settled = j.plan.Settles(&planned, len(authority.Voters))
	enough := func(hosts, agents int) bool {
		return overTwoThirds(hosts, len(authority.Electorate)) && overTwoThirds(agents, len(authority.Voters))
	}

	members := make([]member, 0, len(byHost))
	for _, m := range byHost {
		members = append(members, m)
		if m.fits(deadline) && m.possible(deadline) {
			d.hosts, d.agents = d.hosts+1, d.agents+m.agents
		}
	}
	quorumTrip := func(delay func(member) time.Duration) (trip time.Duration) {
		slices.SortFunc(members, func(a, b member) int { return cmp.Compare(delay(a), delay(b)) })
		for hosts, agents := 0, 0; !enough(hosts, agents); hosts++ {
			trip, agents = 2*delay(members[hosts]), agents+members[hosts].agents
		}
		return trip
	}
	d.floor = quorumTrip(func(m member) time.Duration { return m.wire })

	var inReach plan.Count
	latest := deadline - 2*quorumTrip(func(m member) time.Duration { return m.meanDelay })
	for _, m := range members {
		if min(m.ballotIn(deadline), deadline/2+m.meanDelay) <= latest { // It need not wait for the second half's votes.
			for _, choice := range m.choices {
				inReach.Add(choice)
			}
		}
	}
	d.winnerInReach = j.plan.Winner(&inReach, len(authority.Voters)) != ""
	d.excuse = tooFar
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
		case begun && len(s.heard) == 1 && j.holdsOn(authority, s.heard[0], at):
			return s.heard[0].Motion.Opener
		}
	}
	return j.plan.Authorities[authority].Hosts[0]
}

// holdsOn reports whether the opener of a round that is not saved is still acting. It has three quarters of the deadline
// to find a quorum. After that, a compromised one keeps the authority only by opening the present slot too, which no voter can refuse it.
func (j *judge) holdsOn(authority int, round history.Hearing, at history.Time) bool {
	opener, voting := round.Motion.Opener, j.plan.Scenario.Voting
	opensAgain := func(s *slot) bool {
		return slices.ContainsFunc(s.heard, func(h history.Hearing) bool {
			return h.Motion.Opener == opener && h.First+voting.Period/2 > at && h.First < at+voting.Period/2
		})
	}
	switch age := at - round.First; {
	case opener < 0 || age > voting.Deadline:
		return false
	case age <= voting.Deadline*3/4:
		return true
	}
	return !j.truth.honest(opener, at) && slices.ContainsFunc(j.slots[authority], opensAgain)
}
