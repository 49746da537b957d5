package judge

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

// troubled marks the machines that had a fault, or were recovering from one, at any time from from to to.
func (r *run) troubled(from, to time.Duration, ignored ...string) []byte {
	marks := make([]byte, r.site.Machines)
	for _, fault := range r.faults {
		if fault.From.Sub(r.Start) <= to && from <= fault.To.Sub(r.Start)+recovery && !slices.Contains(ignored, fault.Kind) {
			for _, machine := range fault.Machines {
				marks[machine] = 1
			}
		}
	}
	return marks
}

// running reports whether a host's process, disk and clock were left alone. It may have been cut off.
func (r *run) running(host int, from, to time.Duration) bool {
	return r.troubled(from, to, record.Partition, record.OneWay)[r.site.Hosts[host].Machine] == 0
}

// parts labels each host with the part of the mesh that it was in throughout some time, or with 0 if it was
// not honest and healthy. A path of honest, healthy hosts joins any two with the same label.
type parts []int

func (p parts) joined(a, b int) bool { return p[a] != 0 && p[a] == p[b] }

func (r *run) partsDuring(from, to time.Duration) parts {
	troubled := r.troubled(from, to)
	if known, ok := r.parts[string(troubled)]; ok {
		return known
	}
	labels := make(parts, len(r.site.Hosts))
	var spread func(host, label int)
	spread = func(host, label int) {
		if h := &r.site.Hosts[host]; labels[host] == 0 && h.Honest() && troubled[h.Machine] == 0 {
			labels[host] = label
			for _, next := range h.Neighbours {
				spread(next, label)
			}
		}
	}
	for host := range labels {
		spread(host, host+1)
	}
	r.parts[string(troubled)] = labels
	return labels
}

// isQuorum reports whether the chosen voters are more than 2/3 of the hosts, with more than 2/3 of the agents.
func (r *run) isQuorum(a *site.Authority, chosen func(voter int) bool) bool {
	hosts, agents, allAgents := 0, 0, 0
	for _, voter := range a.Voters {
		seats := len(r.site.Hosts[voter].Agents)
		allAgents += seats
		if chosen(voter) {
			hosts++
			agents += seats
		}
	}
	return 3*hosts > 2*len(a.Voters) && 3*agents > 2*allAgents
}

func (r *run) reachesQuorum(p parts, host int, a *site.Authority) bool {
	return r.isQuorum(a, func(voter int) bool { return p.joined(host, voter) })
}

func (r *run) honestVoters(authority string) []int {
	return slices.DeleteFunc(slices.Clone(r.site.Authority(authority).Voters), func(v int) bool { return !r.site.Hosts[v].Honest() })
}
