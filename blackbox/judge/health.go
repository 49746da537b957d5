package judge

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/verify"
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

// rekeying reports whether the hosts that rotate their keys were doing so at any time from from to to. Each restarts to take up its key.
func (r *run) rekeying(from, to time.Duration) bool {
	return slices.ContainsFunc(r.Published, func(p record.Publication) bool {
		return len(r.site.Changes[p.Manifest-2].Rotate) > 0 && p.Signed <= to && from <= p.Answered+recovery
	})
}

// running reports whether a host's process, disk and clock were left alone. It may have been cut off.
func (r *run) running(host int, from, to time.Duration) bool {
	return r.troubled(from, to, record.Partition, record.OneWay)[r.site.Hosts[host].Machine] == 0 && (!r.site.Hosts[host].Rotates || !r.rekeying(from, to))
}

// parts labels each host with the part of the mesh that it was in throughout some time, or with 0 if it was
// not honest and healthy. A path of honest, healthy hosts joins any two with the same label.
type parts []int

// troubles is all that parts depend on.
type troubles struct {
	machines string
	rekeying bool
}

func (p parts) joined(a, b int) bool { return p[a] != 0 && p[a] == p[b] }

func (r *run) partsDuring(from, to time.Duration) parts {
	troubled, rekeying := r.troubled(from, to), r.rekeying(from, to)
	key := troubles{string(troubled), rekeying}
	if known, ok := r.parts[key]; ok {
		return known
	}
	r.parts[key] = r.label(func(host int) bool {
		h := &r.site.Hosts[host]
		return h.Honest() && troubled[h.Machine] == 0 && (!h.Rotates || !rekeying)
	})
	return r.parts[key]
}

// label finds the parts of the mesh that the chosen hosts make up by themselves.
func (r *run) label(chosen func(host int) bool) parts {
	labels := make(parts, len(r.site.Hosts))
	var spread func(host, label int)
	spread = func(host, label int) {
		if labels[host] == 0 && chosen(host) {
			labels[host] = label
			for _, next := range r.site.Hosts[host].Neighbours {
				spread(next, label)
			}
		}
	}
	for host := range labels {
		spread(host, host+1)
	}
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

// reachesQuorum reports whether a host is joined to a quorum under every manifest, since an outsider cannot know which is in force.
func (r *run) reachesQuorum(p parts, host int, a *site.Authority) bool {
	return r.isQuorumAlways(a, func(voter int) bool { return p.joined(host, voter) })
}

// reachesSpareQuorum is reachesQuorum without the largest of the joined voters that may have restarted from from to to.
func (r *run) reachesSpareQuorum(p parts, host int, a *site.Authority, from, to time.Duration) bool {
	spare := -1
	for _, voter := range a.Voters {
		if p.joined(host, voter) && !r.running(voter, from, to) && (spare < 0 || len(r.site.Hosts[voter].Agents) > len(r.site.Hosts[spare].Agents)) {
			spare = voter
		}
	}
	return r.isQuorumAlways(a, func(voter int) bool { return voter != spare && p.joined(host, voter) })
}

func (r *run) isQuorumAlways(a *site.Authority, chosen func(voter int) bool) bool {
	for manifest := range r.site.Newest() {
		if !r.isQuorum(r.site.Under(a, manifest+1), chosen) {
			return false
		}
	}
	return true
}

// electorate returns the authority as it was when it decided.
func (r *run) electorate(o *verify.Outcome) *site.Authority {
	return r.site.Under(r.site.Authority(o.Authority), o.Manifest)
}

// lostDisk reports whether a host started from an old or empty disk at any time from from to to.
func (r *run) lostDisk(host int, from, to time.Duration) bool {
	return r.hit(host, from, to, record.Fault.LosesDisk)
}

// hit reports whether a host's machine had a fault of some kind at any time from from to to.
func (r *run) hit(host int, from, to time.Duration, kind func(record.Fault) bool) bool {
	return slices.ContainsFunc(r.faults, func(f record.Fault) bool {
		return kind(f) && slices.Contains(f.Machines, r.site.Hosts[host].Machine) && f.From.Sub(r.Start) <= to && from <= f.To.Sub(r.Start)
	})
}

// byIntruder reports whether an opener is an intruder in one of the authority's own hosts, which may ask what it likes.
func (r *run) byIntruder(authority, opener string) bool {
	host := r.site.Index(opener)
	return slices.Contains(r.site.Authority(authority).Proposers, host) && !r.site.Hosts[host].Honest()
}

// honestVoters returns those that any manifest seats.
func (r *run) honestVoters(authority string) (voters []int) {
	a := r.site.Authority(authority)
	for _, voter := range slices.Concat(a.Voters, r.site.Under(a, r.site.Newest()).Voters) {
		if r.site.Hosts[voter].Honest() && !slices.Contains(voters, voter) {
			voters = append(voters, voter)
		}
	}
	return voters
}
