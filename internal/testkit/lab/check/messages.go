package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// messageSteps is about the most steps in which a report shows what became of the messages.
const messageSteps = 120

func (j *judge) checkMessages() {
	r := j.result
	if !slices.ContainsFunc(j.record.Flows, func(f history.Flow) bool { return len(f.Told[history.Offered]) > 0 }) {
		if len(j.plan.Flows) > 0 {
			r.note("The scenario has traffic, but the record has no messages.")
		}
		return
	}
	r.measured("messages.lost", "messages.duplicated", "messages.reordered", "messages.altered", "messages.owed_missed", "messages.expired_with_room")
	logged, step := 0, max(time.Second, (j.plan.Scenario.Duration/messageSteps).Truncate(time.Second))
	for from := time.Duration(0); from < j.plan.Scenario.Duration; from += step {
		r.Messages = append(r.Messages, MessageStep{From: from, Until: min(from+step, j.plan.Scenario.Duration)})
	}
	j.surveyRooms()
	for i := range j.record.Flows {
		f, flow := &j.record.Flows[i], j.plan.Flows[i]
		if j.unrecorded(flow) {
			continue
		}
		// Offered is what the schedule called for, so a load generator that falls behind lowers the share delivered.
		var measured history.Ranges
		measured.Add(history.Range{From: j.plan.DueBefore(i, 0), To: j.plan.DueBefore(i, history.Never)})
		givenUp := f.Told[history.Undeliverable].Union(f.Told[history.NeverArrived])
		taken := f.Told[history.Queued].Union(f.Told[history.Acknowledged], f.Told[history.Consumed])
		for key, numbers := range map[string]history.Ranges{
			"messages.offered":       measured,
			"messages.acknowledged":  f.Told[history.Acknowledged].Union(f.Told[history.Consumed]),
			"messages.delivered":     f.Delivered,
			"messages.undeliverable": givenUp,
			"messages.refused":       f.Told[history.Refused].Minus(taken),
		} {
			r.count(key, numbers.Intersect(measured).Count())
		}
		j.countSteps(i, givenUp, f.Told[history.Refused].Minus(taken))
		logged += f.Delivered.Intersect(measured).Count() * (flow.Hops + 1)
		r.MessageLatency.Merge(f.Latency, 0)
		j.checkFlow(i, taken, givenUp)
	}
	for _, stray := range j.record.Strays {
		if j.truth.honest(stray.To, stray.At) && (stray.From < 0 || j.truth.honest(stray.From, stray.At)) {
			r.violate("M1", "messages.altered", 1, "at %s the agent on host %s got a payload that its stated sender never sent it",
				clock(stray.At), j.plan.Hosts[stray.To])
		}
	}
	r.ratio("messages.delivered_share", r.Figures["messages.delivered"], r.Figures["messages.offered"])
	r.ratio("messages.logged_per_host", float64(logged), float64(len(j.plan.Hosts))*j.plan.Scenario.Duration.Seconds())
	if r.MessageLatency.Count() > 0 {
		r.quantiles("messages.latency_ms", func(share float64) float64 { return ms(r.MessageLatency.Quantile(share)) })
	}
	j.measureFlowRecovery()
}

func (j *judge) countSteps(flow int, givenUp, refused history.Ranges) {
	for i := range j.result.Messages {
		step := &j.result.Messages[i]
		due := history.Ranges{{From: j.plan.DueBefore(flow, step.From), To: j.plan.DueBefore(flow, step.Until)}}
		step.Offered += due.Count()
		step.Delivered += due.Intersect(j.record.Flows[flow].Delivered).Count()
		step.Undeliverable += due.Intersect(givenUp).Count()
		step.Refused += due.Intersect(refused).Count()
	}
}

func (j *judge) unrecorded(flow plan.Flow) bool {
	return j.truth.unrecorded[flow.From] || j.truth.unrecorded[flow.To]
}

// checkFlow holds a flow to the promises, as far as both its ends were honest.
func (j *judge) checkFlow(i int, taken, givenUp history.Ranges) {
	r, f, flow := j.result, &j.record.Flows[i], j.plan.Flows[i]
	name := fmt.Sprintf("from host %s to host %s", j.plan.Hosts[flow.From], j.plan.Hosts[flow.To])
	firstAttack := history.Never
	for _, s := range slices.Concat(j.truth.compromised[flow.From], j.truth.compromised[flow.To]) {
		firstAttack = min(firstAttack, s.from)
	}
	promised := history.Ranges{{From: 0, To: 1 << 40}}
	if firstAttack == history.Never {
		r.violate("M1", "messages.duplicated", f.Duplicated, "%d messages %s were delivered again", f.Duplicated, name)
		r.violate("M1", "messages.reordered", f.Reordered, "%d messages %s were delivered after later ones", f.Reordered, name)
	} else { // Only messages that had expired by then were never in an intruder's hands.
		promised[0].To = j.plan.DueBefore(i, firstAttack-j.plan.Scenario.Traffic.Expiry-settleTime)
		j.excuse(intrudersMessages, f.Told[history.Offered].Minus(promised).Minus(f.Delivered).Count())
	}
	violate := func(kind violationKind, numbers history.Ranges, what string) {
		numbers = numbers.Intersect(promised)
		if len(numbers) > 0 {
			r.add(kind, numbers.Count(), fmt.Sprintf("%d messages %s %s; the first is number %d, due at %s",
				numbers.Count(), name, what, numbers[0].From, clock(j.plan.Due(i, numbers[0].From))))
		}
	}
	violate(violationKind{promise: "M1", figure: "messages.altered"}, f.Delivered.Minus(f.Told[history.Offered]), "were delivered, but never sent")
	violate(violationKind{promise: "M2", figure: "messages.lost"}, taken.Minus(f.Delivered).Minus(givenUp), "were queued, and then neither delivered nor reported")
	denied := f.Told[history.Refused].Minus(taken).Union(f.Told[history.NeverArrived])
	violate(violationKind{promise: "M2"}, denied.Intersect(f.Delivered), "were delivered, although the sender was told that they were not")

	var owed, byVersion2 history.Ranges
	for _, report := range f.GivenUp {
		if j.hadRoom(Owed, i, report.At) {
			owed.Add(report.Range)
		} else {
			j.excuse(noRoom, history.Ranges{report.Range}.Intersect(promised).Count())
		}
		if j.hadRoom(Version2, i, report.At) {
			byVersion2.Add(report.Range)
		}
	}
	r.count("messages.expired_with_room", byVersion2.Intersect(promised).Count())
	missed := violationKind{promise: "M2", figure: "messages.owed_missed", timed: true}
	violate(missed, owed, "were reported undeliverable after 5 s with a healthy path that had room")
	violate(missed, j.refusedWithRoom(i, promised.Minus(taken)), "were refused after 5 s with a healthy path that had room")
}

// measureFlowRecovery finds the longest time, after the first event, in which a flow had
// a healthy path and a message due, and delivered nothing.
func (j *judge) measureFlowRecovery() {
	if len(j.truth.effects) == 0 {
		return
	}
	var longest time.Duration
	measured := false
	for i, flow := range j.plan.Flows {
		if j.unrecorded(flow) {
			continue
		}
		for _, stall := range j.stalls(i) {
			stall.from = max(stall.from, j.truth.effects[0].From)
			if measured && stall.until-stall.from <= longest {
				continue
			}
			since := history.Never // When the flow last gained a healthy path.
			times := append(j.truth.changesIn(stall.from, stall.until), stall.until)
			for k, at := range times[:len(times)-1] {
				if j.truth.healthy(at, at).joins(flow.From, flow.To) {
					since = min(since, at)
					longest, measured = max(longest, times[k+1]-since), true
				} else {
					since = history.Never
				}
			}
		}
	}
	if measured {
		j.result.Figures["routing.recover_ms"] = ms(longest)
	}
}

// stalls returns a flow's recorded stalls, and the one that it was still in when the load ended.
func (j *judge) stalls(i int) spans {
	f := &j.record.Flows[i]
	var stalls spans
	for _, s := range f.Stalls {
		end := time.Duration(s.EndMs) * time.Millisecond
		stalls = append(stalls, span{end - time.Duration(s.LengthMs)*time.Millisecond, end})
	}
	next := 0
	if n := len(f.Delivered); n > 0 {
		next = f.Delivered[n-1].To
	}
	if from := j.plan.Due(i, next); from < j.plan.Scenario.Duration {
		if n := len(stalls); n > 0 {
			from = max(from, stalls[n-1].until)
		}
		stalls = append(stalls, span{from, j.plan.Scenario.Duration})
	}
	return stalls
}
