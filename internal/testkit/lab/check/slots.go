package check

import (
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// slot is one slot as the agents of honest hosts saw it. A compromised host may tell its own agents anything.
type slot struct {
	*history.Slot
	// heard holds the motions that they got, and outcomes the saved and failed results.
	heard    []history.Hearing
	outcomes []*outcome
	// saved is the first saved outcome, or nil.
	saved *outcome
	// tallies holds what its valid evidence says. More than one is a violation.
	tallies []Outcome
	// counts holds the hosts in its first tally, which was signed no earlier than signedAfter.
	counts      wire.Bits
	signedAfter history.Time
	// wrong keeps a slot from being counted twice in rounds.wrong.
	wrong bool
}

type outcome struct {
	history.Result
	// known is when the first agent got it.
	known history.Time
}

// verified is the verifier's answer for one piece of evidence.
type verified struct {
	Outcome
	err error
}

// checkSlots checks the promises that hold of each slot, whatever the schedule called for.
func (j *judge) checkSlots() {
	j.slots = make([][]*slot, len(j.plan.Authorities))
	if len(j.slots) == 0 {
		return
	}
	j.result.measured("rounds.wrong", "rounds.verified")
	unverified := 0
	// A batch at a time, so that a long run's ballots are never all in memory.
	for batch := range slices.Chunk(j.record.Slots, 256) {
		answers := inParallel(batch, func(s *history.Slot) []verified { return j.verifyAll(s.Evidence) })
		for i, recorded := range batch {
			s := j.honestView(recorded)
			j.slots[s.ID.Authority] = append(j.slots[s.ID.Authority], s)
			j.checkEvidence(s, answers[i])
			j.checkOneOutcome(s)
			j.checkOneMotionShown(s)
			switch {
			case len(s.tallies) > 0:
				j.result.count("rounds.verified", 1)
			case s.saved != nil && len(s.Evidence) == 0:
				unverified++
			}
			if s.ID.Authority != 0 { // Only checkSurvivors needs them again.
				s.tallies = nil
			}
		}
	}
	if unverified > 0 {
		j.excuse(unsignedTally, unverified)
		j.result.note("The record has no signed copy of %d saved tallies, so their ballots were not checked.", unverified)
	}
	j.checkSurvivors()
}

func inParallel[In, Out any](items []In, work func(In) Out) []Out {
	out := make([]Out, len(items))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, item := range items {
		group.Go(func() error { out[i] = work(item); return nil })
	}
	_ = group.Wait() // No job fails.
	return out
}

func (j *judge) verifyAll(evidence []history.Evidence) []verified {
	answers := make([]verified, len(evidence))
	for i, e := range evidence {
		answers[i].Outcome, answers[i].err = j.verifier.Outcome(e.Bytes)
	}
	return answers
}

func (j *judge) honestView(recorded *history.Slot) *slot {
	s := &slot{Slot: recorded}
	for _, h := range recorded.Heard {
		h.Hosts = slices.DeleteFunc(slices.Clone(h.Hosts), func(host int32) bool { return !j.truth.honest(int(host), h.First) })
		if len(h.Hosts) > 0 {
			s.heard = append(s.heard, h)
		}
	}
	for _, result := range recorded.Results {
		o := &outcome{Result: history.Result{Verdict: result.Verdict, Reason: result.Reason}, known: history.Never}
		for _, got := range result.Got {
			if j.truth.honest(j.hostOf(got.Agent), got.At) {
				o.Got, o.known = append(o.Got, got), min(o.known, got.At)
			}
		}
		if len(o.Got) == 0 || o.Verdict.State == history.Overdue {
			continue
		}
		s.outcomes = append(s.outcomes, o)
		if o.Verdict.State == history.Saved && (s.saved == nil || o.known < s.saved.known) {
			s.saved = o
		}
	}
	return s
}

func (j *judge) slotName(s *slot) string {
	return fmt.Sprintf("%s, slot %d", j.plan.Authorities[s.ID.Authority].Name, s.ID.Number)
}

// sameMotion reports whether two motions may be one, given that an agent is not always told which it was.
func sameMotion(a, b history.Motion) bool {
	return a.ID == "" || b.ID == "" || a.ID == b.ID && (a.Opener == b.Opener || a.Opener < 0 || b.Opener < 0)
}

func sameVerdict(a, b history.Verdict) bool {
	same := sameMotion(a.Motion, b.Motion)
	a.Motion = b.Motion
	return same && a == b
}

func sameTally(a, b Outcome) bool {
	return a.Slot == b.Slot && sameVerdict(a.Verdict, b.Verdict) && maps.Equal(a.Ballots, b.Ballots)
}

func (j *judge) checkEvidence(s *slot, answers []verified) {
	for i, answer := range answers {
		told := s.Evidence[i]
		// Valid evidence counts whoever gave it; bad evidence only if an honest host stood behind it.
		trusted := slices.ContainsFunc(s.outcomes, func(o *outcome) bool {
			return o.Verdict == told.Verdict && slices.ContainsFunc(o.Got, func(r history.Receipt) bool { return j.hostOf(r.Agent) == told.Host })
		})
		valid := answer.err == nil && answer.Slot == s.ID
		switch {
		case !trusted:
		case answer.err != nil:
			j.result.violate("T1", "", 1, "%s: the outcome that host %s gave does not verify: %v", j.slotName(s), j.plan.Hosts[told.Host], answer.err)
		case !valid || answer.Verdict.State != told.Verdict.State ||
			told.Verdict.State == history.Saved && !sameVerdict(answer.Verdict, told.Verdict):
			j.wrong(s, "host %s told its agent %+v, but the evidence says %+v of slot %d",
				j.plan.Hosts[told.Host], told.Verdict, answer.Verdict, answer.Slot.Number)
		}
		if valid && answer.Verdict.State == history.Saved &&
			!slices.ContainsFunc(s.tallies, func(t Outcome) bool { return sameTally(t, answer.Outcome) }) {
			s.tallies = append(s.tallies, answer.Outcome)
			j.checkTally(s, answer.Outcome)
		}
	}
}

func (j *judge) wrong(s *slot, format string, args ...any) {
	if !s.wrong {
		s.wrong = true
		j.result.violate("T1", "rounds.wrong", 1, "%s: %s", j.slotName(s), fmt.Sprintf(format, args...))
	}
}

func (j *judge) checkTally(s *slot, tally Outcome) {
	counted := slices.Sorted(maps.Keys(tally.Ballots))
	if !isQuorum(j.plan, counted, tally.Electorate) {
		j.result.violate("T1", "", 1, "%s: the saved tally has no quorum: %d of %d agents, on %d of %d hosts", j.slotName(s),
			len(counted), len(tally.Electorate), countHosts(j.plan, counted), countHosts(j.plan, tally.Electorate))
	}

	known := j.record.End
	if s.saved != nil {
		known = s.saved.known
	}
	j.checkVerdict(s, tally, known)
	// The authority cannot have signed before the last vote that it counts was cast.
	signedAfter := -history.Never
	cast := map[int]bool{}
	for _, vote := range s.Votes {
		if choice, ok := tally.Ballots[int(vote.Agent)]; ok && choice == vote.Choice && !cast[int(vote.Agent)] {
			cast[int(vote.Agent)] = true
			if choice != plan.Silent && j.truth.honest(j.hostOf(vote.Agent), known) {
				signedAfter = max(signedAfter, min(vote.At, known))
			}
		}
	}
	s.signedAfter = signedAfter
	shown := s.shown(tally.Verdict.Motion)
	for _, agent := range counted {
		who, choice := j.plan.Agents[agent], tally.Ballots[agent]
		s.counts.Add(who.Host)
		switch {
		case who.Role != plan.Voter || who.Authority != s.ID.Authority:
			j.wrong(s, "the tally counts %s, which is not in the electorate", who.Name)
		case j.truth.unrecorded[who.Host] || !j.truth.honest(who.Host, known):
		case cast[agent] && choice != plan.Silent && !shown.Has(who.Host):
			j.wrong(s, "the tally of %q counts a vote that %s cast on another motion", tally.Verdict.Motion.ID, who.Name)
		case cast[agent]:
		case choice != plan.Silent:
			j.wrong(s, "the tally counts a vote of %q that %s did not cast", choice.Name(), who.Name)
		case slices.Contains(s.Counted, int32(agent)) && j.truth.healthy(known-j.plan.Scenario.Voting.Deadline, known).has(who.Host):
			j.wrong(s, "the tally says that %s cast no vote, but it was told that its vote was counted", who.Name)
		}
	}
	j.checkNoCulpritCounted(s, tally, known)
}

// shown returns the hosts whose agents got the motion.
func (s *slot) shown(motion history.Motion) (hosts wire.Bits) {
	for _, h := range s.Heard {
		if sameMotion(h.Motion, motion) {
			for _, host := range h.Hosts {
				hosts.Add(int(host))
			}
		}
	}
	return hosts
}

// checkOneMotionShown catches a host whose agents could not know which motion their votes would count for.
func (j *judge) checkOneMotionShown(s *slot) {
	first := map[int32]history.Motion{}
	for _, h := range s.heard {
		for _, host := range h.Hosts {
			other, seen := first[host]
			if seen && j.truth.honest(int(host), j.record.End) {
				j.result.violate("T1", "", 1, "%s: host %s showed its agents two motions, %+v and %+v", j.slotName(s), j.plan.Hosts[host], other, h.Motion)
				return
			}
			first[host] = h.Motion
		}
	}
}

func (j *judge) checkOneOutcome(s *slot) {
	if len(s.tallies) > 1 {
		j.result.violate("T2", "rounds.lost", 1, "%s has %d different saved tallies with valid signatures", j.slotName(s), len(s.tallies))
		return
	}
	digests := slices.DeleteFunc(slices.Clone(s.Digests), func(d history.Digest) bool { return !j.truth.honest(d.Host, d.At) })
	if i := slices.IndexFunc(digests, func(d history.Digest) bool { return d.Tally != digests[0].Tally }); i >= 0 {
		j.result.violate("T2", "rounds.lost", 1, "%s: hosts %s and %s gave saved tallies with different hashes",
			j.slotName(s), j.plan.Hosts[digests[0].Host], j.plan.Hosts[digests[i].Host])
		return
	}
	var saved history.Verdict
	switch {
	case s.saved != nil:
		saved = s.saved.Verdict
	case len(s.tallies) > 0:
		saved = s.tallies[0].Verdict
	default:
		return
	}
	for _, o := range s.outcomes {
		switch who := j.plan.Agents[o.Got[0].Agent].Name; {
		case o.Verdict.State == history.Saved && !sameVerdict(o.Verdict, saved):
			j.result.violate("T2", "rounds.lost", 1, "%s has two saved tallies: %+v, and %+v as %s was told", j.slotName(s), saved, o.Verdict, who)
			return
		case o.Verdict.State == history.Failed && sameMotion(o.Verdict.Motion, saved.Motion):
			j.result.violate("T3", "", 1, "%s has two outcomes: it was saved, and %s was told at %s that it failed (%s)",
				j.slotName(s), who, clock(o.Got[0].At), o.Reason)
			return
		}
	}
}

// checkSurvivors looks for each of the first authority's tallies among the copies made after the last kill.
func (j *judge) checkSurvivors() {
	last := j.record.LastKill
	if last == nil {
		j.result.note("The run ended without its last kill, so the survival of tallies was not checked.")
		return
	}
	j.result.measured("rounds.lost")
	copies := map[history.SlotID][]history.Evidence{}
	for _, c := range last.Copies {
		if !slices.Contains(last.Killed, c.Evidence.Host) {
			copies[c.Slot] = append(copies[c.Slot], c.Evidence)
		}
	}
	answers := inParallel(j.slots[0], func(s *slot) []verified { return j.verifyAll(copies[s.ID]) })
	for i, s := range j.slots[0] {
		if s.saved == nil || s.saved.known > j.record.End {
			continue
		}
		valid := slices.DeleteFunc(answers[i], func(a verified) bool { return a.err != nil || a.Slot != s.ID })
		changed := slices.ContainsFunc(valid, func(a verified) bool {
			return !sameVerdict(a.Verdict, s.saved.Verdict) || len(s.tallies) > 0 && !sameTally(a.Outcome, s.tallies[0])
		})
		if changed {
			j.result.violate("T2", "rounds.lost", 1, "%s: a survivor's outcome differs from the tally that was saved", j.slotName(s))
		} else if len(valid) == 0 {
			j.result.violate("T2", "rounds.lost", 1, "%s: no survivor could produce the saved tally once %d hosts were killed", j.slotName(s), len(last.Killed))
		}
	}
}
