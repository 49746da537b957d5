// Package sizing holds the load of a network against its links and machines. The load is
// the most that an attack can force: a period in which every reply of every round is flooded.
package sizing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

const secondsAYear = 365 * 24 * 3600

// Given is what the operator knows beyond the manifest.
type Given struct {
	// Links has the rates and delays that the topology gives, by the body's host numbers. Rate and Delay stand in for the rest.
	Links []topology.Link
	Rate  int64
	Delay time.Duration
	// Messages is how many each host logs in a second, relayed ones included, of PayloadBytes each.
	Messages, PayloadBytes int
	// Machines is by host name. The one under "" stands in for the rest.
	Machines map[string]*Machine
}

// Report lists links and hosts with the most loaded first.
type Report struct {
	Links []Link `json:"links"`
	Hosts []Host `json:"hosts"`
	// Problems says what cannot carry a period of floods, or the messages in a calm one. Warnings says where messages would have to give way.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
}

// Link gives rates in bits a second, each way.
type Link struct {
	A string `json:"a"`
	B string `json:"b"`
	// Rate is 0 if it is unknown. Needs is the least rate that carries the floods, with a margin.
	Rate              int64 `json:"rate"`
	Needs             int64 `json:"needs"`
	NeedsWithMessages int64 `json:"needs_with_messages"`
}

// Host gives CPU in reference cores.
type Host struct {
	Name  string `json:"name"`
	Links int    `json:"links"`
	// Has is 0 if the machine is unknown. Needs is the least that carries the floods, with a margin.
	Has               float64 `json:"has"`
	Needs             float64 `json:"needs"`
	NeedsWithMessages float64 `json:"needs_with_messages"`
	// WritesAYear is in bytes.
	WritesAYear float64 `json:"writes_a_year"`
}

// New sizes a network. Hosts need no keys.
func New(body *manifest.Body, given Given) Report {
	l, r := newLoad(body), Report{Problems: []string{}, Warnings: []string{}}
	r.sizeLinks(l, given)
	r.sizeHosts(l, given)
	r.checkDelays(l, given)
	return r
}

func (r *Report) sizeLinks(l *load, given Given) {
	for _, link := range given.Links {
		floods := l.links[l.graph.EdgeIndex(link.A, link.B)].bytes
		// At best a host's messages spread evenly over its links, so the end with fewer links sets the load.
		messages := float64(given.Messages) * (float64(given.PayloadBytes) + messageBytes) / float64(min(len(l.graph.Neighbours(link.A)), len(l.graph.Neighbours(link.B))))
		r.Links = append(r.Links, Link{
			A: l.Hosts[link.A].Name, B: l.Hosts[link.B].Name, Rate: cmp.Or(link.Rate, given.Rate),
			Needs: int64(8 * floods / usable), NeedsWithMessages: int64(min(8*(floods+messages)/usable, 1<<62)),
		})
	}
	slices.SortStableFunc(r.Links, func(x, y Link) int {
		return cmp.Or(cmp.Compare(share(y.Needs, y.Rate), share(x.Needs, x.Rate)), cmp.Compare(y.Needs, x.Needs))
	})
	for _, link := range r.Links {
		what := fmt.Sprintf("link %s - %s has %s", link.A, link.B, Rate(link.Rate))
		if share(link.Needs, link.Rate) > 1 {
			r.Problems = append(r.Problems, what+", and floods need "+Rate(link.Needs))
		} else if calm := link.NeedsWithMessages - link.Needs; share(calm, link.Rate) > 1 {
			r.Problems = append(r.Problems, what+", and the messages alone need "+Rate(calm))
		} else if share(link.NeedsWithMessages, link.Rate) > 1 {
			r.Warnings = append(r.Warnings, what+", and floods and messages together need "+Rate(link.NeedsWithMessages))
		}
	}
}

func (r *Report) sizeHosts(l *load, given Given) {
	messages := float64(given.Messages)
	messageCores := min(1, messages/floodFlushes)*messagingCores + messages*perMessage.Seconds()
	var disks []string
	for id, entry := range l.Hosts {
		cores, written := l.roundCores(id), l.hosts[id].voted*diskPerRoundVoted+messages*diskPerMessage
		host := Host{
			Name: entry.Name, Links: len(l.graph.Neighbours(id)),
			Needs: cores / usable, NeedsWithMessages: (cores + messageCores) / usable, WritesAYear: written * secondsAYear,
		}
		if machine := cmp.Or(given.Machines[entry.Name], given.Machines[""]); machine != nil {
			host.Has = machine.Speed()
			disks = append(disks, machine.diskProblems(entry.Name, l.hosts[id].deadline, written)...)
		}
		r.Hosts = append(r.Hosts, host)
	}
	slices.SortStableFunc(r.Hosts, func(x, y Host) int {
		return cmp.Or(cmp.Compare(share(y.Needs, y.Has), share(x.Needs, x.Has)), cmp.Compare(y.Needs, x.Needs))
	})
	for _, host := range r.Hosts {
		what := fmt.Sprintf("host %s, with %d links, has %.2f of a server core", host.Name, host.Links, host.Has)
		if share(host.Needs, host.Has) > 1 {
			r.Problems = append(r.Problems, fmt.Sprintf("%s, and floods need %.2f", what, host.Needs))
		} else if calm := host.NeedsWithMessages - host.Needs; share(calm, host.Has) > 1 {
			r.Problems = append(r.Problems, fmt.Sprintf("%s, and the messages alone need %.2f", what, calm))
		} else if share(host.NeedsWithMessages, host.Has) > 1 {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s, and floods and messages together need %.2f", what, host.NeedsWithMessages))
		}
	}
	r.Problems = append(r.Problems, disks...)
}

// checkDelays finds the hosts whose rounds the links' delays alone would make late under attack.
func (r *Report) checkDelays(l *load, given Given) {
	delays := make([]time.Duration, l.graph.EdgeIndexes())
	for _, link := range given.Links {
		delays[l.graph.EdgeIndex(link.A, link.B)] = given.Delay
		if link.HasDelay {
			delays[l.graph.EdgeIndex(link.A, link.B)] = link.Delay
		}
	}
	if !slices.ContainsFunc(delays, func(d time.Duration) bool { return d > 0 }) {
		return
	}
	for id := range l.Authorities {
		a := &l.Authorities[id]
		voters := l.AgentsByHost(manifest.AuthorityID(id))
		for _, opener := range a.Openers {
			tree := l.graph.Cheapest(int(opener), func(from, to int) int { return int(delays[l.graph.EdgeIndex(from, to)].Microseconds()) })
			farthest := slices.MaxFunc(slices.Sorted(maps.Keys(voters)), func(x, y int) int { return tree.Distance[x] - tree.Distance[y] })
			oneWay := time.Duration(tree.Distance[farthest]) * time.Microsecond
			if needs := time.Duration(2 * roundTrips * float64(oneWay) / usable); needs > a.Deadline {
				r.Problems = append(r.Problems, fmt.Sprintf("authority %s has a deadline of %v, and needs %v, since %s is %v from its host %s",
					a.Name, a.Deadline, needs.Round(time.Millisecond), l.Hosts[farthest].Name, oneWay, l.Hosts[opener].Name))
			}
		}
	}
}

// share is 0 for a capacity that is unknown.
func share[T int64 | float64](needs, has T) float64 {
	if has == 0 {
		return 0
	}
	return float64(needs) / float64(has)
}

// Rate writes a rate in bits a second for people.
func Rate(bits int64) string {
	if bits < 1e6 {
		return fmt.Sprintf("%.0f kbit/s", float64(bits)/1e3)
	}
	return fmt.Sprintf("%.1f Mbit/s", float64(bits)/1e6)
}
