package check

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

// startTime lets the hosts of one restart all come up before any is asked whether it can reach another.
const startTime = time.Second

// measureRecovery times standbys taking over, and restarted hosts voting again.
func (j *judge) measureRecovery() {
	var takeovers, rejoins []float64
	for authority := range j.plan.Authorities {
		for _, l := range j.losses(authority) {
			if took, ok := j.takeover(authority, l); ok {
				takeovers = append(takeovers, ms(took))
			}
		}
	}
	if len(j.record.Restarts) > 0 {
		ballots := j.countedBallots()
		for _, restart := range j.record.Restarts {
			if took, ok := j.rejoin(restart, ballots[restart.Host]); ok {
				rejoins = append(rejoins, ms(took))
			}
		}
	}
	j.result.distribution("rounds.takeover_ms", takeovers)
	j.result.distribution("rounds.rejoin_ms", rejoins)
}

// loss is a time in which an authority's acting host may have been unable to act.
type loss struct {
	host int
	span
}

func (j *judge) losses(authority int) []loss {
	var losses []loss
	for _, lost := range j.record.Lost {
		if acting := j.acting(authority, lost.At); slices.Contains(lost.Hosts, acting) {
			losses = append(losses, loss{acting, span{lost.At, history.Never}})
		}
	}
	for _, e := range j.truth.effects {
		acting := j.acting(authority, e.From)
		cutOff := len(e.Links) > 0 && !j.truth.running(e.From, e.From).reachesQuorum(acting, authority)
		struck := len(e.Links) == 0 && slices.Contains(e.Hosts, acting) && !j.truth.event(e).Do.IsAttack()
		if cutOff || struck {
			losses = append(losses, loss{acting, span{e.From, e.Until}})
		}
	}
	for _, host := range j.plan.Authorities[authority].Hosts {
		if c := j.proved[host]; c != nil && j.acting(authority, c.holders[0].At) == host {
			losses = append(losses, loss{host, span{c.holders[0].At, history.Never}})
		}
	}
	return losses
}

func (j *judge) takeover(authority int, l loss) (time.Duration, bool) {
	until, ended := min(l.until, j.plan.Scenario.Duration), false
	for _, s := range j.slots[authority] {
		if s.saved == nil || s.saved.known < l.from {
			continue
		}
		if s.saved.Verdict.Motion.Opener != l.host {
			until, ended = s.saved.known, true
			break
		}
		if len(s.heard) > 0 && s.heard[0].First > l.from { // It came back, or was never lost.
			return 0, false
		}
	}
	v := j.truth.running(l.from, until)
	able := slices.ContainsFunc(j.plan.Authorities[authority].Hosts, func(host int) bool {
		return host != l.host && v.reachesQuorum(host, authority)
	})
	return until - l.from, able && (ended || until-l.from > j.turnaround())
}

// countedBallots returns, for each host, when its agents cast votes that they were told were counted.
func (j *judge) countedBallots() map[int][]history.Time {
	ballots := map[int][]history.Time{}
	for _, s := range j.record.Slots {
		counted := slices.Sorted(slices.Values(s.Counted))
		for _, vote := range s.Votes {
			if _, ok := slices.BinarySearch(counted, vote.Agent); ok {
				host := j.hostOf(vote.Agent)
				ballots[host] = append(ballots[host], vote.At)
			}
		}
	}
	return ballots
}

func (j *judge) rejoin(restart history.Moment, ballots []history.Time) (time.Duration, bool) {
	until, ended := j.plan.Scenario.Duration, false
	for _, at := range ballots {
		if at > restart.At && (!ended || at < until) {
			until, ended = at, true
		}
	}
	v := j.truth.running(min(restart.At+startTime, until), until)
	for a, authority := range j.plan.Authorities {
		if slices.Contains(authority.Electorate, restart.Host) && v.joins(restart.Host, j.acting(a, until)) {
			return until - restart.At, ended || until-restart.At > j.turnaround()
		}
	}
	return 0, false
}
