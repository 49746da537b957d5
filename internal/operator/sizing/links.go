package sizing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const secondsAMonth = 30 * secondsADay

// Link gives rates in bits a second, for its busier direction. They include TLS, TCP and IP.
type Link struct {
	A string `json:"a"`
	B string `json:"b"`
	// Rate is 0 if it is unknown. Carries is the part of it that the socket's window lets hosts use.
	Rate    int64 `json:"rate"`
	Carries int64 `json:"carries"`
	// Idle bounds its load with no rounds and no messages, or on a thin spur is the mean.
	// Calm is its mean load with a round in every slot, and Attacked that while those are flooded.
	Idle     int64 `json:"idle"`
	Calm     int64 `json:"calm"`
	Attacked int64 `json:"attacked"`
	// These are the bytes of 30 days, both ways together. The calm ones include the messages.
	IdleAMonth float64 `json:"idle_a_month"`
	CalmAMonth float64 `json:"calm_a_month"`
	// Needs is the least rate that carries the floods in time, beside the idle load and a host that catches up.
	Needs             int64 `json:"needs"`
	NeedsWithMessages int64 `json:"needs_with_messages"`
	// Backup is set for a thin link that rounds avoid, since thick ones join its ends. NeedsToStandIn is then its Needs once those have failed.
	Backup         bool  `json:"backup"`
	NeedsToStandIn int64 `json:"needs_to_stand_in,omitempty"`

	ends [2]int
	// audits is Idle, but for a thin spur that seldom rounds keep from resting.
	audits int64
}

func bits(bytes float64) int64 { return int64(min(8*bytes, 1<<62)) }

func (r *Report) sizeLinks(n *network, d demand, given Given) {
	catchUp := n.catchUpBytes(d.kept)
	for _, link := range given.Links {
		at, backup := n.graph.EdgeIndex(link.A, link.B), n.graph.Backup(link.A, link.B)
		idle, background := d.idle[at], (d.idle[at]+catchUp[at])/usable
		// At best a host's messages spread evenly over its links, so the end with fewer links sets the load.
		messages := given.messageBytes() / float64(min(len(n.graph.Neighbours(link.A)), len(n.graph.Neighbours(link.B))))
		usual, resting, back := idleMean*idle, idle, idle
		if n.graph.ThinSpur(link.A, link.B) {
			resting, back = restingSpurBytes*float64(max(1, n.graph.MainLinks(link.A), n.graph.MainLinks(link.B))), restingSpurBytes
			if !d.calm.carriesRounds(at) && messages == 0 {
				usual, background = resting, (resting+catchUp[at])/usable
			}
		}
		floods, standIn := pace(d.second.busier(at), d.burst.busier(at), d.links[at])+background, 0.0
		rate, delay := given.shape(link)
		if backup { // Its own delay then adds to each trip.
			left := max(d.links[at]-times(2*(repliesPerRound*detour+timeoutTrips), delay), d.links[at]/8)
			floods, standIn, messages = idle/usable, pace(d.second.standIn[at], d.burst.standIn[at], left)+background, 0
		}
		if !link.HasDelay && delay == 0 {
			r.UnknownDelays++
		}
		r.Links = append(r.Links, Link{
			A: n.Hosts[link.A].Name, B: n.Hosts[link.B].Name, Rate: rate, Carries: Carries(rate, delay), ends: [2]int{link.A, link.B},
			audits: bits(idle), Idle: bits(resting), Calm: bits(usual + d.calm.busier(at)), Attacked: bits(usual + d.second.busier(at)),
			IdleAMonth: (resting + back) * secondsAMonth, CalmAMonth: (2*usual + d.calm.bytes(2*at) + d.calm.bytes(2*at+1) + messages) * secondsAMonth,
			Needs: bits(floods), NeedsWithMessages: bits(floods + messages/usable), Backup: backup, NeedsToStandIn: bits(standIn),
		})
	}
	slices.SortStableFunc(r.Links, func(x, y Link) int {
		return cmp.Or(cmp.Compare(share(y.Needs, y.Carries), share(x.Needs, x.Carries)), cmp.Compare(y.Needs, x.Needs))
	})
	needed := n.neededLinks(r.Links)
	for _, link := range r.Links {
		r.judgeLink(link, needed[n.graph.EdgeIndex(link.ends[0], link.ends[1])])
	}
}

// judgeLink holds a link to its floods unless it is a thin one that rounds can do without. Any link must carry a calm mesh.
func (r *Report) judgeLink(link Link, needed bool) {
	what := fmt.Sprintf("link %s - %s has %s", link.A, link.B, Rate(link.Rate))
	if link.Carries < link.Rate {
		what += ", of which its delay lets hosts use " + Rate(link.Carries)
	}
	lacks := func(needs int64) bool { return share(needs, link.Carries) > 1 }
	idle, calm := int64(float64(link.audits)/usable), int64(float64(link.Calm)/usable)
	switch messages := link.NeedsWithMessages - link.Needs + idle; {
	case lacks(idle):
		r.Problems = append(r.Problems, what+", and an idle mesh needs "+Rate(idle))
	case lacks(link.Needs) && needed:
		r.Problems = append(r.Problems, what+", and floods need "+Rate(link.Needs))
	case lacks(calm):
		r.Problems = append(r.Problems, what+", and calm rounds need "+Rate(calm))
	case lacks(messages):
		r.Problems = append(r.Problems, what+", and the messages alone need "+Rate(messages))
	case lacks(link.Needs):
		r.Warnings = append(r.Warnings, what+", and floods need "+Rate(link.Needs)+". Attacked rounds must do without it")
	case lacks(link.NeedsWithMessages):
		r.Warnings = append(r.Warnings, what+", and floods and messages together need "+Rate(link.NeedsWithMessages))
	case lacks(link.NeedsToStandIn):
		r.Warnings = append(r.Warnings, what+", and as a backup would need "+Rate(link.NeedsToStandIn)+" to take over all floods")
	}
}

// neededLinks marks all links but the thin ones that are too slow for their floods, by EdgeIndex.
// It marks those too, in the region of an authority that would not have most of its voters without them.
func (n *network) neededLinks(links []Link) []bool {
	needed := slices.Repeat([]bool{true}, n.graph.EdgeIndexes())
	for _, l := range links {
		needed[n.graph.EdgeIndex(l.ends[0], l.ends[1])] = l.Rate >= manifest.ThinRate || share(max(l.Needs, l.NeedsToStandIn), l.Carries) <= 1
	}
	partOf := make([]int, len(n.Hosts))
	for part, hosts := range n.graph.WithoutEdges(func(a, b int) bool { return !needed[n.graph.EdgeIndex(a, b)] }).Components() {
		for _, host := range hosts {
			partOf[host] = part
		}
	}
	for id, a := range n.Authorities {
		joined := n.AgentsByHost(manifest.AuthorityID(id))
		maps.DeleteFunc(joined, func(host, _ int) bool { return partOf[host] != partOf[a.Openers[0]] })
		if hosts, agents := count(joined); !n.isMost(id, hosts, agents) {
			for _, w := range n.regions[id].ways {
				needed[n.graph.EdgeIndex(w.from, w.to)] = true
			}
		}
	}
	return needed
}
