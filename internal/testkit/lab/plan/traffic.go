package plan

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// Flow is a stream of messages, numbered from 0, between the Messengers of two hosts.
// Flows drawn between the same two hosts are one Flow with the sum of their rates:
// the mesh orders messages by sender, so that is the stream whose order must be checked.
type Flow struct {
	From, To int
	// Hops is the length of a shortest path. A message is logged at Hops+1 hosts.
	Hops int
	// Rate is the mean number of messages a second, bursts included.
	Rate float64
}

// HeaderBytes is the start of a payload that holds its flow and number. No payload is shorter.
const HeaderBytes = 8

// Every burstCycle seconds, counted from the start of the warm-up, the last second is a burst.
const burstCycle = 10

func (p *Plan) planFlows() {
	traffic := p.Scenario.Traffic
	logged := 0.0
	for from := range p.Hosts {
		tree := p.Graph.BFS(from)
		first := len(p.Flows)
		for rank, to := range p.destinations(from, tree.Order[1:], tree.Distance) {
			// Whole weights keep the plan the same where math.Pow differs in its last bit.
			weight := math.Ceil(1e6*math.Pow(float64(rank+1), -traffic.Skew) - 0.001)
			weight = max(weight, 1)
			logged += weight * float64(tree.Distance[to]+1)
			if i := slices.IndexFunc(p.Flows[first:], func(f Flow) bool { return f.To == to }); i >= 0 {
				p.Flows[first+i].Rate += weight
			} else {
				p.Flows = append(p.Flows, Flow{From: from, To: to, Hops: tree.Distance[to], Rate: weight})
			}
		}
	}
	for i := range p.Flows {
		p.Flows[i].Rate *= traffic.LoggedPerHost * float64(len(p.Hosts)) / logged
	}
}

// fitFlowsToLinks shrinks each flow whose widest path is thinner than the scenario's FullLoadAt, in proportion.
func (p *Plan) fitFlowsToLinks() {
	full := p.Scenario.Traffic.FullLoadAt
	if full == 0 {
		return
	}
	// Links join the hosts into groups, thickest first. The one that joins a flow's ends is the thinnest of its widest path.
	group := make([]int, len(p.Hosts))
	for host := range group {
		group[host] = host
	}
	for _, l := range slices.SortedStableFunc(slices.Values(p.Links), func(x, y Link) int { return cmp.Compare(y.Rate, x.Rate) }) {
		a, b := group[l.A], group[l.B]
		if a == b {
			continue
		}
		for i, f := range p.Flows {
			if from, to := group[f.From], group[f.To]; (from == a && to == b) || (from == b && to == a) {
				p.Flows[i].Rate *= min(1, float64(l.Rate)/float64(full))
			}
		}
		for host := range group {
			if group[host] == b {
				group[host] = a
			}
		}
	}
}

// destinations draws where one host's flows go, busiest first. others holds the other hosts, nearest first.
func (p *Plan) destinations(from int, others, distance []int) []int {
	if len(others) == 0 {
		return nil
	}
	traffic, random := p.Scenario.Traffic, p.random(forFlows, from, 0)
	near := slices.DeleteFunc(slices.Clone(others), func(h int) bool { return distance[h] > traffic.LocalHops })
	near = shuffled(random, near)
	hub := -1 // The nearest authority's host other than this one.
	for _, a := range p.Authorities {
		if home := a.Hosts[0]; home != from && (hub < 0 || distance[home] < distance[hub]) {
			hub = home
		}
	}
	to := make([]int, traffic.FlowsPerHost)
	for i := range to {
		switch draw := random.Float64(); {
		case draw < traffic.FarShare:
			to[i] = others[random.IntN(len(others))]
		case draw < traffic.LocalShare || hub < 0:
			to[i] = near[i%len(near)]
		default:
			to[i] = hub
		}
	}
	return to
}

// Due returns when a flow's message is to be sent. Message n falls at a random point of the n-th
// interval at the flow's rate, so the times rise with n, and any one is known without the others.
func (p *Plan) Due(flow, n int) time.Duration {
	within := float64(p.key(forSchedule, flow, n)>>11) / (1 << 53)
	seconds := (float64(n) + within) / p.Flows[flow].Rate
	if burst := p.Scenario.Traffic.Burst; burst != 1 {
		const calm = burstCycle - 1
		cycles := math.Floor(seconds / burstCycle)
		// work is what this cycle has offered so far, in seconds at the calm rate.
		work := (seconds - cycles*burstCycle) * (calm + burst) / burstCycle
		if work > calm {
			work = calm + (work-calm)/burst
		}
		seconds = cycles*burstCycle + work
	}
	const never = 1e9
	return time.Duration(min(seconds, never)*float64(time.Second)) - p.Scenario.Warmup
}

// DueBefore returns how many of a flow's messages are due before t. Nothing is due after the run's duration.
func (p *Plan) DueBefore(flow int, t time.Duration) int {
	t = min(t, p.Scenario.Duration)
	seconds := max(0, (t + p.Scenario.Warmup).Seconds())
	if burst := p.Scenario.Traffic.Burst; burst != 1 {
		const calm = burstCycle - 1
		cycles := math.Floor(seconds / burstCycle)
		rest := seconds - cycles*burstCycle
		seconds = (cycles + (min(rest, calm)+max(0, rest-calm)*burst)/(calm+burst)) * burstCycle
	}
	n := max(0, int(seconds*p.Flows[flow].Rate)-1) // Short of the answer, whatever the rounding.
	for p.Due(flow, n) < t {
		n++
	}
	return n
}

// AppendPayload appends the payload of a flow's message to dst.
func (p *Plan) AppendPayload(dst []byte, flow, n int) []byte {
	size := p.Scenario.Traffic.Size
	state := p.key(forPayload, flow, n)
	length := max(HeaderBytes, size[0]+int(state%uint64(size[1]-size[0]+1)))
	end := len(dst) + length
	dst = slices.Grow(dst, length+8)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(flow))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(n))
	for len(dst) < end {
		dst = binary.LittleEndian.AppendUint64(dst, mix(state))
		state += golden
	}
	return dst[:end]
}

// Header returns the flow and number that a payload claims, or false if it names no flow.
func (p *Plan) Header(payload []byte) (flow, n int, ok bool) {
	if len(payload) < HeaderBytes {
		return 0, 0, false
	}
	flow, n = int(binary.LittleEndian.Uint32(payload)), int(binary.LittleEndian.Uint32(payload[4:]))
	return flow, n, flow < len(p.Flows)
}

// BurstFactor returns the rate during a burst, as a multiple of the mean.
func (p *Plan) BurstFactor() float64 {
	burst := p.Scenario.Traffic.Burst
	return burst * burstCycle / (burstCycle - 1 + burst)
}
