package check

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

// No mailbox is full with under leastFull bytes, of which each message may take heldOverhead besides its size.
const leastFull, heldOverhead = 4 << 20, 200

// refusedWithRoom returns those of some messages of a flow that were refused without an excuse.
func (j *judge) refusedWithRoom(flow int, among history.Ranges) (owed history.Ranges) {
	f, from := &j.record.Flows[flow], j.plan.Flows[flow].From
	for _, report := range f.Refusals {
		numbers := history.Ranges{report.Range}.Intersect(among)
		if len(numbers) == 0 {
			continue
		}
		if !j.hadRoom(Owed, flow, report.At) {
			j.excuse(noRoom, numbers.Count())
			continue
		}
		if full := numbers.Intersect(f.Told[history.BoxFull]); len(full) > 0 && j.mayBeFull(from, report.At) {
			j.excuse(mailboxFull, full.Count())
			numbers = numbers.Minus(full)
		}
		if j.shortOfCPU(from, report.At) {
			j.excuse(cpuFull, numbers.Count())
		} else {
			owed = owed.Union(numbers)
		}
	}
	return owed
}

// mayBeFull holds a host's word that its mailbox is full against what it can still have held. That is what it had taken within one
// expiry, less what a flow that stayed joined had consumed settleTime before, even at its slowest.
func (j *judge) mayBeFull(host int, at history.Time) bool {
	held := 0
	for i, f := range j.plan.Flows {
		if f.From != host {
			continue
		}
		record, oldest := &j.record.Flows[i], j.oldestAlive(at)
		alive := history.Ranges{{From: j.plan.DueBefore(i, oldest), To: j.plan.DueBefore(i, at)}}.Minus(record.Told[history.Refused])
		if j.truth.healthy(oldest, at).joins(f.From, f.To) {
			done := history.Ranges{{To: j.plan.DueBefore(i, at-record.Latency.Quantile(1)-settleTime)}}
			alive = alive.Minus(done.Intersect(record.Told[history.Consumed]))
		}
		held += alive.Count()
	}
	return float64(held)*(j.meanSize()+heldOverhead) >= leastFull
}

// shortOfCPU reports whether the system showed a host's process or its machine to be out of CPU, in a period within settleTime before at.
func (j *judge) shortOfCPU(host int, at history.Time) bool {
	return j.exhausted[host].touch(at-settleTime, at)
}

// noteExhausted takes what each host used of a core in a period, and which machines were full.
func (j *judge) noteExhausted(period span, cpu map[int]float64, full []history.Machine) {
	for host, used := range cpu {
		if used/float64(period.until-period.from) >= fullMachine ||
			slices.ContainsFunc(full, func(m history.Machine) bool { return slices.Contains(m.Hosts, host) }) {
			j.exhausted[host] = append(j.exhausted[host], period)
		}
	}
}
