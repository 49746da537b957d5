// Package sizing holds the load of a network against its links and machines. The load is that of
// an attack: every authority opens a round at one instant, and every reply is flooded through its region.
// Delays and disks take their part of each deadline, and the links and cores must do that work in the rest.
package sizing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

const secondsADay, secondsAYear = 24 * 3600, 365 * 24 * 3600

// Given is what the operator knows beyond the manifest.
type Given struct {
	// Links has the rates and delays that the topology gives, by the body's host numbers. Rate and Delay stand in for the rest.
	Links []topology.Link
	Rate  int64
	Delay time.Duration
	// Think is the longest that an agent takes to vote.
	Think time.Duration
	// Messages is how many each host logs in a second, relayed ones included, of PayloadBytes each.
	Messages, PayloadBytes int
	// Machines is by host name. The one under "" stands in for the rest.
	Machines map[string]*Machine
	Room     Room
}

func (g Given) machine(host string) *Machine { return cmp.Or(g.Machines[host], g.Machines[""]) }

func (g Given) shape(link topology.Link) (rate int64, delay time.Duration) {
	if link.HasDelay {
		return cmp.Or(link.Rate, g.Rate), link.Delay
	}
	return cmp.Or(link.Rate, g.Rate), g.Delay
}

func (g Given) messageBytes() float64 {
	return float64(g.Messages) * (float64(g.PayloadBytes) + messageBytes)
}

// Report lists links, hosts and authorities with the most loaded first.
type Report struct {
	Links       []Link      `json:"links"`
	Hosts       []Host      `json:"hosts"`
	Authorities []Authority `json:"authorities"`
	// UnknownDelays counts the links that are taken to have no delay, since none is given.
	UnknownDelays int `json:"unknown_delays"`
	// Problems says what cannot carry a period of floods, or the messages in a calm one.
	// Warnings says where messages would have to give way, and which thin links and far voters an attacked round must do without.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
}

// Host gives CPU in reference cores.
type Host struct {
	Name  string `json:"name"`
	Links int    `json:"links"`
	// Junction is set if it checks the dockets of flooded replies.
	Junction bool `json:"junction"`
	// Calm and Attacked are what it uses on average, without messages.
	Calm     float64 `json:"calm"`
	Attacked float64 `json:"attacked"`
	// Has is what its work can use of its machine, or 0 if that is unknown. Needs is the least that carries the floods in time.
	Has               float64 `json:"has"`
	Needs             float64 `json:"needs"`
	NeedsWithMessages float64 `json:"needs_with_messages"`
	// WritesAYear is in bytes.
	WritesAYear float64 `json:"writes_a_year"`
	// GrowsAYear is the bytes of history that it keeps for good.
	GrowsAYear float64 `json:"grows_a_year"`
	// HistoryADay is the bytes that it copies for each day that it lacks. CopySeconds is how long its fastest link takes over them, or 0 if a rate is unknown.
	HistoryADay float64 `json:"history_a_day"`
	CopySeconds float64 `json:"copy_seconds"`
}

// demand is what the links and hosts are asked for.
type demand struct {
	// calm and second are the loads of an average second, without floods and with them. burst is that of one flooded round of every authority.
	calm, second, burst *load
	// idle is in bytes a second for each link, and kept for each host.
	idle, kept []float64
	budgets
}

// New sizes a network. Hosts need no keys.
func New(body *manifest.Body, given Given) Report {
	n, r := newNetwork(body, given), Report{Problems: []string{}, Warnings: []string{}}
	var longest time.Duration
	for i := range body.Authorities {
		longest = max(longest, body.Authorities[i].Deadline)
	}
	aSecond := func(a *manifest.Authority) float64 { return 1 / a.Period.Seconds() }
	busy := n.busyShare()
	d := demand{
		calm: n.load(time.Second, busy, false, aSecond), second: n.load(time.Second, busy, true, aSecond),
		burst: n.load(longest, activeShare, true, func(*manifest.Authority) float64 { return 1 }),
		idle:  n.idleBytes(), kept: n.keptBytes(),
		budgets: r.splitDeadlines(n, given),
	}
	r.sizeLinks(n, d, given)
	r.sizeHosts(n, d, given)
	return r
}

// pace returns how fast something must work to keep up, and to get through a burst in time.
func pace(aSecond, burst float64, within time.Duration) float64 {
	return max(aSecond/usable, burst/within.Seconds())
}

// sizeHosts holds a core to floods and messages together, since messages give way only once rounds have been late.
func (r *Report) sizeHosts(n *network, d demand, given Given) {
	messages := float64(given.Messages)
	messageCores := min(1, messages/steadyMessages)*messagingCores + 2*given.messageBytes()/1024*perKiB.Seconds()
	spare := d.spareBytes(n, given)
	disks, grows := given.Room.Lacking(&n.Body), growthAYear(&n.Body)
	for id, entry := range n.Hosts {
		cores := pace(d.second.cpu[id].Seconds(), d.burst.cpu[id].Seconds(), d.hosts[id])
		written := d.diskBytes(id, given)
		host := Host{
			Name: entry.Name, Links: len(n.graph.Neighbours(id)), Junction: n.junctions.Has(id),
			Calm: d.calm.cpu[id].Seconds(), Attacked: d.second.cpu[id].Seconds(),
			Needs: cores, NeedsWithMessages: cores + messageCores/usable, WritesAYear: written * secondsAYear,
			GrowsAYear: grows[id], HistoryADay: d.kept[id] * secondsADay, CopySeconds: d.kept[id] * secondsADay / spare[id],
		}
		if m := given.machine(entry.Name); m != nil {
			host.Has = m.Speed() * m.gain(d.second.beside[id].Seconds(), d.second.cpu[id].Seconds()+messageCores)
			if written > usable*m.WriteBytesS {
				disks = append(disks, fmt.Sprintf("host %s writes %.2f MB/s to its disk, and needs %.2f", entry.Name, m.WriteBytesS/1e6, written/usable/1e6))
			}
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
		} else if share(host.NeedsWithMessages, host.Has) > 1 {
			r.Problems = append(r.Problems, fmt.Sprintf("%s, and floods and messages together need %.2f", what, host.NeedsWithMessages))
		}
	}
	r.Problems = append(r.Problems, disks...)
}

// diskBytes returns what a host writes in a second. Any of its messages may be one that it sends, and so syncs.
func (d demand) diskBytes(host int, given Given) float64 {
	l, messages := d.second, float64(given.Messages)
	rounds := l.work[host].Votes*diskPerRoundVoted + l.opens[host]*diskPerRoundOpened + batched(max(0, l.sees[host]-l.work[host].Votes), 1)*diskPerRoundRelayed
	return diskIdleASecond + rounds + batched(messages, messageSyncsASecond)*diskPerMessageSync + messages*(diskPerMessage+float64(given.PayloadBytes))
}

// spareBytes returns what each host's fastest link lets it copy in a second beside its idle traffic. A link of unknown rate has no limit.
func (d demand) spareBytes(n *network, given Given) []float64 {
	spare := slices.Repeat([]float64{1}, len(n.Hosts))
	for _, link := range given.Links {
		left := math.Inf(1)
		if carries := Carries(given.shape(link)); carries > 0 {
			left = backgroundPart*float64(carries)/8 - d.idle[n.graph.EdgeIndex(link.A, link.B)]
		}
		spare[link.A], spare[link.B] = max(spare[link.A], left), max(spare[link.B], left)
	}
	return spare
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
