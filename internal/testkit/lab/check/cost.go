package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// origin says which process a sample is of, and when it was taken.
type origin struct {
	host, process int
	at            history.Time
}

func usageOrigin(u history.Usage) origin      { return origin{u.Host, u.Process, u.At} }
func counterOrigin(c history.Counters) origin { return origin{c.Host, c.Process, c.At} }

// byProcess returns each process's samples in order of time, the process that was sampled first coming first.
func byProcess[S any](samples []S, of func(S) origin) [][]S {
	inOrder := func(a, b S) int { return cmp.Compare(of(a).at, of(b).at) }
	groups := map[[2]int][]S{}
	for _, s := range slices.SortedStableFunc(slices.Values(samples), inOrder) {
		key := [2]int{of(s).host, of(s).process}
		groups[key] = append(groups[key], s)
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b []S) int { return inOrder(a[0], b[0]) })
}

// growth returns by how much a running count rose on each sampled host within a span of time.
func growth[S any](processes [][]S, of func(S) origin, count func(S) int64, within span) map[int]float64 {
	byHost := map[int]float64{}
	for _, samples := range processes {
		// valueAt draws a straight line between the samples on either side.
		valueAt := func(t history.Time) float64 {
			next, _ := slices.BinarySearchFunc(samples, t, func(s S, t history.Time) int { return cmp.Compare(of(s).at, t) })
			a, b := samples[max(0, next-1)], samples[min(next, len(samples)-1)]
			if of(a).at == of(b).at {
				return float64(count(a))
			}
			return float64(count(a)) + float64(count(b)-count(a))*float64(t-of(a).at)/float64(of(b).at-of(a).at)
		}
		first := of(samples[0])
		start := valueAt(within.from)
		if _, restarted := byHost[first.host]; restarted && within.from < first.at && first.at <= within.until {
			start = 0
		}
		byHost[first.host] += valueAt(within.until) - start
	}
	return byHost
}

func total(byHost map[int]float64) (sum float64) {
	for _, value := range byHost {
		sum += value
	}
	return sum
}

func scaled(byHost map[int]float64, by float64) []float64 {
	var values []float64
	for _, value := range byHost {
		values = append(values, value*by)
	}
	return values
}

// measureMachines finds when hosts were short of processor time, which the checks of rounds and messages go by.
func (j *judge) measureMachines() {
	r, duration := j.result, j.plan.Scenario.Duration
	for _, m := range j.record.Machines {
		r.count("hosts", len(m.Hosts))
		r.count("cores", m.Cores)
		if m.Dilation > 1 {
			r.Figures["dilation"] = float64(m.Dilation)
		}
	}
	if j.record.LabCPU > 0 {
		r.ratio("cost.lab_cpu", float64(j.record.LabCPU), float64(duration))
	}
	if usage := j.usage(); usage != nil {
		j.measurePeriods(func(within span) map[int]float64 { return growth(usage, usageOrigin, cpuOf, within) })
	}
}

// usage returns the samples of each process, or nil if none has two.
func (j *judge) usage() [][]history.Usage {
	usage := byProcess(j.record.Usage, usageOrigin)
	if !slices.ContainsFunc(usage, func(samples []history.Usage) bool { return len(samples) > 1 }) {
		return nil
	}
	return usage
}

func cpuOf(u history.Usage) int64 { return int64(u.CPU) }

func (j *judge) measureCost() {
	r, duration, usage := j.result, j.plan.Scenario.Duration, j.usage()
	if usage == nil {
		return
	}
	used := func(count func(history.Usage) int64) map[int]float64 {
		return growth(usage, usageOrigin, count, span{0, duration})
	}
	cpu := used(cpuOf)
	sent := used(func(u history.Usage) int64 { return u.LinkBytes })
	written := used(func(u history.Usage) int64 { return u.DiskBytes })
	rss := map[int]float64{}
	for _, u := range j.record.Usage {
		rss[u.Host] = max(rss[u.Host], float64(u.RSS))
	}
	r.ratio("cost.cpu_per_host", total(cpu), float64(len(cpu))*float64(duration))
	r.Figures["cost.cpu_busiest_host"] = slices.Max(scaled(cpu, 1/float64(duration)))
	r.ratio("cost.cpu_ms_per_round", total(cpu)/float64(time.Millisecond), r.Figures["rounds.due"])
	r.distribution("cost.rss_mib", scaled(rss, 1.0/(1<<20)))
	// No host runs without writing or sending, so all zeros mean that the system does not count them.
	if total(written) > 0 {
		r.distribution("cost.disk_bytes_per_s", scaled(written, 1/duration.Seconds()))
	}
	if byKernel := used(func(u history.Usage) int64 { return u.KernelDiskBytes }); total(byKernel) > 0 {
		r.distribution("cost.kernel_disk_bytes_per_s", scaled(byKernel, 1/duration.Seconds()))
	}
	if emulation := total(used(func(u history.Usage) int64 { return int64(u.Emulation) })); emulation > 0 {
		r.ratio("cost.emulation_share", emulation, total(cpu))
	}
	if queued := used(func(u history.Usage) int64 { return int64(u.Queued) }); total(queued) > 0 {
		sampled := maps.Clone(cpu)
		maps.DeleteFunc(sampled, func(host int, _ float64) bool { return queued[host] == 0 })
		r.ratio("cost.queued_share", total(queued)/max(1, r.Figures["dilation"]), total(sampled)*j.plan.Scenario.Hosts.CPUSlowdown)
	}
	if total(sent) > 0 {
		r.distribution("cost.link_bytes_per_s", scaled(sent, 1/duration.Seconds()))
		r.ratio("cost.bytes_per_round", total(sent), r.Figures["rounds.due"])
	}

	counters := byProcess(j.record.Counters, counterOrigin)
	claimed := func(count func(history.Counters) int64) float64 {
		return total(growth(counters, counterOrigin, count, span{0, duration}))
	}
	if auditCPU := claimed(func(c history.Counters) int64 { return int64(c.AuditCPU) }); auditCPU > 0 {
		r.ratio("cost.audit_cpu_share", auditCPU, total(cpu))
	}
	if auditBytes := claimed(func(c history.Counters) int64 { return c.AuditBytes }); auditBytes > 0 {
		r.ratio("cost.audit_byte_share", auditBytes, claimed(func(c history.Counters) int64 { return c.LinkBytes }))
	}
}

// fullMachine is the share of its cores beyond which a machine's processes mostly wait for each other.
const fullMachine = 0.85

// measurePeriods finds the costliest period, and says so if a machine ran out of CPU.
func (j *judge) measurePeriods(cpuIn func(span) map[int]float64) {
	r, duration := j.result, j.plan.Scenario.Duration
	period, full := min(j.plan.Scenario.Voting.Period, duration), 0
	labCores := r.Figures["cost.lab_cpu"] / float64(len(j.record.Machines))
	for from := time.Duration(0); from+period <= duration; from += period {
		cpu, busiest := cpuIn(span{from, from + period}), 0.0
		r.Figures["cost.cpu_worst_period"] = max(r.Figures["cost.cpu_worst_period"], total(cpu)/float64(len(cpu))/float64(period))
		var exhausted []history.Machine
		for _, m := range j.record.Machines {
			cores := labCores
			for _, host := range m.Hosts {
				cores += cpu[host] / float64(period)
			}
			share := cores / float64(m.Cores*max(1, m.Dilation))
			busiest = max(busiest, share)
			if share >= fullMachine {
				exhausted = append(exhausted, m)
			}
		}
		j.noteExhausted(span{from, from + period}, cpu, exhausted)
		r.Busy = append(r.Busy, busiest)
		if busiest >= fullMachine {
			full++
		}
	}
	r.Figures["cost.machine_worst_period"] = slices.Max(r.Busy)
	if full == 0 {
		return
	}
	finding := fmt.Sprintf("The CPU was full: hosts and agents used over %.0f%% of a machine's cores in %d of %d periods.", 100*fullMachine, full, len(r.Busy))
	if j.plan.Scenario.Overload == scenario.OverloadNone && len(j.stallEnds()) == 0 {
		r.Invalid = finding + ` Times and missed rounds then tell of the machine, not of the mesh. Use more cores or --dilate, or set overload = "passing" if that is the subject.`
	} else {
		r.note("%s", finding)
	}
}
