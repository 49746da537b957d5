package draw

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	// floodBytes is what one voting host's three replies in a round may put on every link, when they are flooded.
	floodBytes = 600
	// floodShare is the part of a link that a period of floods may take. They all fall in the period's first part.
	floodShare = 0.2
	// messageShare is the part of a link's room for messages that they may take while nothing is wrong.
	messageShare = 0.5
)

// voting is a drawn [voting] section.
type voting struct {
	authorities, hosts int
	period             time.Duration
	text               string
}

func (d *drawing) voting(hosts int) voting {
	v := voting{
		authorities: d.within(d.size.authorities), hosts: min(hosts, d.within(d.size.electorate)),
		period: oneOf(d, time.Second, 2*time.Second, 2*time.Second, 2*time.Second, 3*time.Second),
	}
	deadline, lowestYes := max(v.period, 2*time.Second), d.share(0, 60)
	think := oneOf(d, 0, 0, d.millis(10, 100), d.millis(100, 600))
	v.text = fmt.Sprintf(`
[voting]
authorities = %d
agents_per_authority = %d
hosts_per_authority = %d
placement = %q
period = %q
deadline = %q
aligned = %t
yes_share = [%.2f, %.2f]
think_time = [%q, %q]
votes_by = %q
silent_share = %.2f
`, v.authorities, v.hosts+oneOf(d, 0, 0, d.IntN(2*v.hosts)), v.hosts, oneOf(d, scenario.PlaceSpread, scenario.PlaceRegional),
		v.period, deadline, d.oneIn(2), lowestYes, lowestYes+d.share(5, 40), oneOf(d, 0, think/2), think,
		oneOf(d, scenario.VotesAtRandom, scenario.VotesAtRandom, scenario.VotesByDistance), oneOf(d, 0, 0, d.share(1, 15)))
	return v
}

// links writes the topology and the [mesh] section. Some links are thinner and longer than the rest,
// but each can carry a period of floods. It returns the lowest rate that can, in Mbit/s.
func (d *drawing) links(m *mesh, v voting, path string) (slowest int, err error) {
	needed := float64(v.authorities*v.hosts*floodBytes*8) / v.period.Seconds() / floodShare
	rates := slices.DeleteFunc(slices.Clone(d.size.megabits), func(rate int) bool { return float64(rate)*1e6 < needed })
	if len(rates) == 0 {
		return 0, errUnfair
	}
	usual, delay, oddShare := d.IntN(len(rates)), oneOf(d, 1, 2, 2, 5, 10), oneOf(d, 0, 0.05, 0.2)
	d.line("\n[mesh]\ntopology = %q\nlink_delay = \"%dms\"\nlink_jitter = %q\nlink_rate = \"%dMbit\"\nmanifest = 2",
		TopologyFile, delay, oneOf(d, 0, d.millis(1, delay)), rates[usual])
	table := []byte("from,to,delay,rate\n")
	for _, link := range m.links {
		odd := ","
		if d.Float64() < oddShare {
			odd = fmt.Sprintf("%v,%dMbit", d.millis(delay, 4*delay), rates[d.IntN(usual+1)])
		}
		table = fmt.Appendf(table, "h%d,h%d,%s\n", link[0]+1, link[1]+1, odd)
	}
	return rates[0], os.WriteFile(path, table, 0o644)
}

// traffic adds a [traffic] section, at a rate that leaves room on the busiest link.
func (d *drawing) traffic(path string) error {
	localShare := d.share(40, 90)
	d.line("\n[traffic]\nsize = [%d, %d]\nflows_per_host = %d\nlocal_share = %.2f\nlocal_hops = %d\nfar_share = %.2f\nskew = %.2f\nburst = %d\nexpiry = \"%ds\"",
		oneOf(d, 16, 64), oneOf(d, 128, 256, 256, 1000), d.within(between{2, 15}), localShare, d.within(between{2, 5}),
		oneOf(d, 0, d.share(1, 20)), d.share(0, 130), oneOf(d, 1, 1, 2, 5), d.within(between{6, 10}))
	wanted := d.within(d.size.logged)
	s, err := scenario.Parse(path, []byte(d.text.String()), []string{fmt.Sprint("traffic.logged_per_host=", wanted)})
	if err != nil {
		return err
	}
	d.line("logged_per_host = %d", int(float64(wanted)*min(1, messageShare/busiestLink(plan.New(s)))))
	return nil
}

// busiestLink returns the largest share of its room that any link needs in a burst, with messages on shortest paths.
func busiestLink(p *plan.Plan) (share float64) {
	traffic, load := p.Scenario.Traffic, map[[2]int]float64{}
	bitsEach := 8 * (float64(traffic.Size[0]+traffic.Size[1])/2 + check.Version2.Message)
	var tree graph.Tree
	for i, flow := range p.Flows {
		if i == 0 || flow.From != p.Flows[i-1].From {
			tree = p.Graph.BFS(flow.From)
		}
		for at := flow.To; at != flow.From; at = tree.Parent[at] {
			load[[2]int{tree.Parent[at], at}] += flow.Rate * bitsEach * p.BurstFactor()
		}
	}
	for _, l := range p.Links {
		share = max(share, max(load[[2]int{l.A, l.B}], load[[2]int{l.B, l.A}])/(check.Version2.Share*float64(l.Carries())))
	}
	return share
}
