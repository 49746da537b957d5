package check

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

const (
	// thinRate is the most bits a second of a thin link.
	thinRate = 2_000_000
	// farHops is how far a far host is from every attacker, at least.
	farHops = 6
	// gbAMonth turns bytes a second into GB in 30 days.
	gbAMonth = 30 * 24 * 3600 / 1e9
)

// LinkUse is a link's mean load in the measured part, with TLS, TCP and IP.
type LinkUse struct {
	A string `json:"a"`
	B string `json:"b"`
	// Kind is "spur" for a link of the mesh's lowest rate that is a host's only one, and "backup" for a thin link whose ends thick ones join.
	Kind string  `json:"kind,omitempty"`
	Rate float64 `json:"rate_kbit"`
	AToB float64 `json:"a_to_b_kbit"`
	BToA float64 `json:"b_to_a_kbit"`
}

func kbit(bytes float64) float64 { return bytes * 8 / 1000 }

// linkLoads returns the bytes a second of each link within a span, from A and from B.
func (j *judge) linkLoads(within span) [][2]float64 {
	of := func(u history.LinkUse) origin { return origin{host: direction(j.plan.Graph, u.From, u.To), at: u.At} }
	samples := byProcess(j.record.LinkUse, of)
	bytes := growth(samples, of, func(u history.LinkUse) int64 { return u.Sent.Bytes }, within)
	segments := growth(samples, of, func(u history.LinkUse) int64 { return u.Sent.Segments }, within)
	sent := func(from, to int) tcpmodel.Sent {
		way := direction(j.plan.Graph, from, to)
		return tcpmodel.Sent{Bytes: int64(bytes[way]), Segments: int64(segments[way])}
	}
	loads, seconds := make([][2]float64, len(j.plan.Links)), (within.until - within.from).Seconds()
	for i, l := range j.plan.Links {
		there, back := sent(l.A, l.B), sent(l.B, l.A)
		loads[i] = [2]float64{float64(there.OnLine(back)) / seconds, float64(back.OnLine(there)) / seconds}
	}
	return loads
}

// linkKinds returns each link's LinkUse.Kind.
func (j *judge) linkKinds() []string {
	var thick [][2]int
	lowest := j.plan.Links[0].Rate
	for _, l := range j.plan.Links {
		lowest = min(lowest, l.Rate)
		if l.Rate > thinRate {
			thick = append(thick, [2]int{l.A, l.B})
		}
	}
	pieceOf := map[int]int{}
	for piece, hosts := range graph.New(len(j.plan.Hosts), thick).Components() {
		for _, host := range hosts {
			pieceOf[host] = piece
		}
	}
	kinds := make([]string, len(j.plan.Links))
	for i, l := range j.plan.Links {
		if l.Rate <= thinRate && pieceOf[l.A] == pieceOf[l.B] {
			kinds[i] = "backup"
		} else if l.Rate == lowest && min(len(j.plan.Graph.Neighbours(l.A)), len(j.plan.Graph.Neighbours(l.B))) == 1 {
			kinds[i] = "spur"
		}
	}
	return kinds
}

func (j *judge) measureLinks() {
	if len(j.record.LinkUse) == 0 {
		return
	}
	r, kinds, whole := j.result, j.linkKinds(), span{0, j.plan.Scenario.Duration}
	samples := map[string][]float64{}
	add := func(key string, value float64) { samples[key] = append(samples[key], value) }
	fullness := func(link int, load [2]float64) float64 {
		return 8 * max(load[0], load[1]) / float64(j.plan.Links[link].Rate)
	}
	for i, load := range j.linkLoads(whole) {
		l := j.plan.Links[i]
		r.Links = append(r.Links, LinkUse{j.plan.Hosts[l.A], j.plan.Hosts[l.B], kinds[i], float64(l.Rate) / 1000, kbit(load[0]), kbit(load[1])})
		add("links.full", fullness(i, load))
		if kinds[i] == "spur" {
			add("links.spur_kbit", kbit(max(load[0], load[1])))
			add("links.spur_gb_a_month", (load[0]+load[1])*gbAMonth)
		}
	}
	calm := whole
	for _, e := range j.truth.effects {
		calm.until = min(calm.until, e.From)
	}
	if calm.until < whole.until {
		calm.until = calm.until.Truncate(j.plan.Scenario.Voting.Period) // The next sample holds some of the event.
	}
	if calm.until > 0 {
		loads := j.linkLoads(calm)
		for i, load := range loads {
			if kinds[i] == "backup" {
				add("links.calm_backup_full", fullness(i, load))
			}
		}
		j.measureFarHosts(loads)
	}
	for key, values := range samples {
		for _, value := range values {
			r.Figures[key+".mean"] += value / float64(len(values))
		}
		r.Figures[key+".max"] = slices.Max(values)
	}
}

// measureFarHosts compares what hosts far from the first attack send and get while it lasts with what they did in the calm.
func (j *judge) measureFarHosts(calm [][2]float64) {
	r, duration := j.result, j.plan.Scenario.Duration
	first := slices.IndexFunc(j.truth.effects, func(e history.Effect) bool { return j.truth.event(e).Do.IsAttack() && e.From < duration })
	if first < 0 {
		return
	}
	attack := j.truth.effects[first]
	hops := j.plan.Graph.BFS(attack.Hosts...).Distance
	atFarHosts := func(loads [][2]float64) (bytes float64) {
		for i, l := range j.plan.Links {
			for _, host := range []int{l.A, l.B} {
				if hops[host] >= farHops {
					bytes += loads[i][0] + loads[i][1]
				}
			}
		}
		return bytes
	}
	before, during := atFarHosts(calm), atFarHosts(j.linkLoads(span{attack.From, min(attack.Until, duration)}))
	far := len(slices.DeleteFunc(slices.Clone(hops), func(n int) bool { return n < farHops }))
	r.count("links.far_hosts", far)
	r.ratio("links.far_bytes_before", before, float64(far))
	r.ratio("links.far_bytes_during", during, float64(far))
	r.ratio("links.far_growth", during, before)
}
