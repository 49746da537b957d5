package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Quarantine is the story of one proved host.
type Quarantine struct {
	Host    int
	Offence string
	// At is when the first honest host held a proof, and Spread how much later the last connected one did.
	At     history.Time
	Spread time.Duration
	// Removed says that some honest host had cut its links at the end, and not just confined it.
	Removed bool
}

// conviction is who held a proof against one host.
type conviction struct {
	offence string
	// holders lists the honest ones, earliest first. heldAt has each host's time, or Never.
	holders []history.Moment
	heldAt  []history.Time
	// debuts holds the first honest holder of each different proof.
	debuts []history.Moment
}

func (j *judge) checkProofs() {
	r := j.result
	r.measured("quarantine.honest", "quarantine.guilty", "quarantine.guilty_missed")
	j.gatherProofs()
	var detect, spread []float64
	for _, culprit := range slices.Sorted(maps.Keys(j.proved)) {
		c := j.proved[culprit]
		first := c.holders[0]
		// Each proof is judged apart, since a guilty host may be readmitted and then wronged.
		unjust := func(m history.Moment) bool { return !j.truth.compromised[culprit].touch(m.At-settleTime, m.At+j.slack) }
		if i := slices.IndexFunc(c.debuts, unjust); i >= 0 {
			r.violate("Q1", "quarantine.honest", 1, "honest host %s was quarantined for %s, first by host %s at %s",
				j.plan.Hosts[culprit], c.offence, j.plan.Hosts[c.debuts[i].Host], clock(c.debuts[i].At))
		} else {
			r.count("quarantine.guilty", 1)
		}
		j.checkSpread(culprit, c)
		q := Quarantine{Host: culprit, Offence: c.offence, At: first.At, Spread: j.spread(c)}
		spread = append(spread, ms(q.Spread))
		r.Quarantines = append(r.Quarantines, q)
	}

	offences := slices.SortedStableFunc(slices.Values(j.record.Offences), func(a, b history.Offence) int { return cmp.Compare(a.At, b.At) })
	judged, missed := map[int]bool{}, map[int]bool{}
	for _, offence := range offences {
		provedAt := history.Never
		if c := j.proved[offence.Host]; c != nil {
			provedAt = c.holders[0].At
		}
		if judged[offence.Host] || !j.owesProof(offence, min(offence.At+proofTime, max(offence.At, provedAt))) {
			continue
		}
		judged[offence.Host] = true
		if provedAt != history.Never && provedAt+j.slack >= offence.At {
			detect = append(detect, ms(max(0, provedAt-offence.At)))
		}
		if due := offence.At + proofTime; due <= j.record.End && provedAt > due {
			missed[offence.Host] = true
			r.overrun("Q1", "quarantine.guilty_missed", "host %s did %s at %s, and no honest host held a proof by %s",
				j.plan.Hosts[offence.Host], j.plan.Scenario.Events[offence.Event].Do, clock(offence.At), clock(due))
		}
	}
	for host := range j.plan.Hosts {
		offended := slices.ContainsFunc(offences, func(o history.Offence) bool { return o.Host == host })
		if offended && j.proved[host] == nil && !missed[host] {
			j.excuse(unprovable, 1)
		}
	}
	r.distribution("quarantine.detect_ms", detect)
	r.distribution("quarantine.spread_ms", spread)
}

// gatherProofs verifies every proof that an honest host held, and fills j.proved.
func (j *judge) gatherProofs() {
	type answer struct {
		culprit int
		err     error
	}
	answers := inParallel(j.record.Proofs, func(p *history.Proof) (a answer) {
		a.culprit, a.err = j.verifier.Proof(p.Bytes)
		return a
	})
	j.proved = map[int]*conviction{}
	for i, proof := range j.record.Proofs {
		holders := slices.DeleteFunc(slices.Clone(proof.Holders), func(m history.Moment) bool { return !j.truth.honest(m.Host, m.At) })
		if len(holders) == 0 {
			continue
		}
		holder, culprit := j.plan.Hosts[holders[0].Host], j.plan.Hosts[proof.Culprit]
		if a := answers[i]; a.err != nil {
			j.result.violate("Q1", "", 1, "host %s's proof against host %s does not verify offline: %v", holder, culprit, a.err)
		} else if a.culprit != proof.Culprit {
			j.result.violate("Q1", "", 1, "host %s quarantined host %s with a proof against host %s", holder, culprit, j.plan.Hosts[a.culprit])
		}
		if j.proved[proof.Culprit] == nil {
			j.proved[proof.Culprit] = &conviction{offence: proof.Offence, heldAt: slices.Repeat([]history.Time{history.Never}, len(j.plan.Hosts))}
		}
		c := j.proved[proof.Culprit]
		c.debuts = append(c.debuts, slices.MinFunc(holders, earlier))
		for _, m := range holders {
			c.heldAt[m.Host] = min(c.heldAt[m.Host], m.At)
		}
	}
	// An agent is told of a proof once. If its host was compromised then, it is not told again when that host comes back clean.
	for _, proof := range j.record.Proofs {
		for _, m := range proof.Holders {
			if c := j.proved[proof.Culprit]; c != nil && !j.truth.honest(m.Host, m.At) {
				c.heldAt[m.Host] = min(c.heldAt[m.Host], max(j.truth.nextReadmission(m.Host, m.At), slices.MinFunc(c.debuts, earlier).At))
			}
		}
	}
	for _, c := range j.proved {
		for host, at := range c.heldAt {
			if at != history.Never {
				c.holders = append(c.holders, history.Moment{Host: host, At: at})
			}
		}
		slices.SortStableFunc(c.holders, earlier)
	}
}

func earlier(a, b history.Moment) int { return cmp.Compare(a.At, b.At) }

// spread returns how long the proof took from its first holder to the last host still joined to that one.
func (j *judge) spread(c *conviction) time.Duration {
	first := c.holders[0]
	last := first.At
	for host, at := range c.heldAt {
		at = min(at, j.record.End)
		if at > last && !j.truth.unrecorded[host] && j.truth.healthy(first.At, at).joins(first.Host, host) {
			last = at
		}
	}
	return last - first.At
}

// checkSpread demands the proof of every host that has been joined to a holder for settleTime.
// The clock starts when a piece of the mesh first gets the proof, and again when anything heals.
// A readmission retires the culprit's key, and from then on nobody needs the proof.
func (j *judge) checkSpread(culprit int, c *conviction) {
	until := min(j.record.End, j.truth.nextReadmission(culprit, c.holders[0].At))
	starts := j.truth.changesIn(c.holders[0].At, until)
	for _, holder := range c.holders {
		starts = append(starts, holder.At)
	}
	slices.Sort(starts)
	type piece struct {
		*view
		part int
	}
	checked := map[piece]bool{}
	for _, from := range starts {
		due := from + settleTime
		if due > until {
			return
		}
		v := j.truth.healthy(from, due)
		for _, holder := range c.holders {
			if holder.At > from {
				break
			}
			part := v.partOf[holder.Host]
			if part == nowhere || checked[piece{v, part}] {
				continue
			}
			checked[piece{v, part}] = true
			late := slices.DeleteFunc(slices.Clone(v.parts[part]), func(host int) bool { return c.heldAt[host] <= due || j.truth.unrecorded[host] })
			if len(late) > 0 {
				j.result.overrun("Q2", "", "%d hosts, such as %s, lacked the proof against host %s at %s, after 5 s joined to host %s, which held it",
					len(late), j.plan.Hosts[late[0]], j.plan.Hosts[culprit], clock(due), j.plan.Hosts[holder.Host])
				return
			}
		}
	}
}

// owesProof reports whether honest hosts were in a position to prove the offence, from then until the given time.
func (j *judge) owesProof(o history.Offence, until history.Time) bool {
	do := j.plan.Scenario.Events[o.Event].Do
	if !do.OwesProof() || j.truth.faulty[o.Host].touch(o.At, until) && !j.outlivesCulprit(o, until) {
		return false
	}
	// A ballot goes to the opener alone, which listens only for that round.
	if do == scenario.EquivocateBallot && len(o.Shown) == 1 && !j.truth.carries(o.Host, o.Shown[0], o.At, o.At+j.plan.Scenario.Voting.Deadline/4) {
		return false
	}
	v, neighbours := j.truth.healthy(o.At, until), j.plan.Graph.Neighbours(o.Host)
	shown := o.Shown
	if len(shown) == 0 {
		shown = neighbours
	}
	holders := map[int]int{} // By piece of the mesh.
	for _, host := range shown {
		if v.has(host) {
			holders[v.partOf[host]]++
		}
	}
	if j.plan.Scenario.Events[o.Event].Only == scenario.OnlyDockets { // No colluder can cover for a false docket.
		return len(holders) > 0
	}
	switch do {
	case scenario.TamperRelay, scenario.InjectRelay:
		return len(holders) > 0 && !slices.ContainsFunc(neighbours, func(n int) bool { return j.truth.compromised[n].touch(o.At, until) })
	case scenario.EquivocateBallot, scenario.EquivocateTally, scenario.ForkLog:
		return slices.ContainsFunc(slices.Collect(maps.Values(holders)), func(n int) bool { return n >= min(2, len(shown)) })
	default:
		return len(holders) > 0
	}
}

// outlivesCulprit reports whether all evidence of an offence had arrived before its host failed. Those who hold it need
// nothing more from that host, as long as it keeps its key. A falsified log shows only in an audit, which the host must answer.
func (j *judge) outlivesCulprit(o history.Offence, until history.Time) bool {
	arrived := o.At + j.plan.Scenario.Voting.Deadline/4
	return j.plan.Scenario.Events[o.Event].Do != scenario.FalsifyLog && !j.truth.faulty[o.Host].touch(o.At, arrived) &&
		j.truth.nextReadmission(o.Host, o.At) > until && !j.truth.revoked[o.Host].touch(o.At, until) &&
		!slices.ContainsFunc(o.Shown, func(host int) bool { return j.truth.linkDown[j.truth.link(o.Host, host)].touch(o.At, arrived) })
}

func (j *judge) checkTwins() {
	j.result.measured("twins.alarms", "twins.missed", "twins.false")
	alarmed, wronged := map[int]bool{}, map[int]bool{}
	for _, alarm := range j.record.Twins {
		if !j.truth.honest(alarm.Host, alarm.At) {
			continue
		}
		alarmed[alarm.Subject] = true
		if !wronged[alarm.Subject] && !j.mayHaveRunTwice(alarm.Subject, alarm.At+j.slack) {
			wronged[alarm.Subject] = true
			j.result.violate("twins", "twins.false", 1, "host %s is honest and ran once, but host %s raised a twin alarm against it at %s",
				j.plan.Hosts[alarm.Subject], j.plan.Hosts[alarm.Host], clock(alarm.At))
		}
	}
	j.result.count("twins.alarms", len(alarmed))
	for _, e := range j.truth.effects {
		do := j.truth.event(e).Do
		if do != scenario.Clone && do != scenario.TwoFaced {
			continue
		}
		hadTime := e.Until-e.From >= startTime && e.From+settleTime <= j.record.End
		v := j.truth.healthy(e.From, e.From+settleTime)
		for _, host := range e.Hosts {
			switch {
			case alarmed[host]:
			case !hadTime || !j.seenTwice(v, host, do):
				j.excuse(unseenTwin, 1)
			default:
				j.result.overrun("twins", "twins.missed", "host %s ran twice from %s (%s), in sight of a healthy neighbour, and no alarm went off",
					j.plan.Hosts[host], clock(e.From), do)
			}
		}
	}
}

// mayHaveRunTwice reports whether the host had been cloned or compromised by the given time.
func (j *judge) mayHaveRunTwice(host int, by history.Time) bool {
	return slices.ContainsFunc(j.truth.effects, func(e history.Effect) bool {
		do := j.truth.event(e).Do
		return e.From <= by && (do == scenario.Clone || do.IsAttack()) && slices.Contains(e.Hosts, host)
	})
}

// seenTwice reports whether healthy hosts that are joined meet both of a host's processes. Clones share
// all links. Two faces take them in turn, as the fleet deals them, so at a cut vertex each may have a side to itself.
func (j *judge) seenTwice(v *view, host int, do scenario.Action) bool {
	var faces [2][]int
	for _, link := range j.plan.Links {
		if link.A == host || link.B == host {
			face := len(faces[0]) - len(faces[1])
			faces[face] = append(faces[face], link.A+link.B-host)
		}
	}
	if do == scenario.Clone || len(faces[1]) == 0 {
		return slices.ContainsFunc(j.plan.Graph.Neighbours(host), v.has)
	}
	return slices.ContainsFunc(faces[0], func(a int) bool {
		return slices.ContainsFunc(faces[1], func(b int) bool { return v.joins(a, b) })
	})
}
