package run

import (
	"fmt"
	"net"
	"strconv"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/machines"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// layout says where the hosts run.
type layout struct {
	machineOf []int
	addresses []string       // by host, as its neighbours dial it
	listen    map[int]string // for the hosts of this machine
	ports     []hostproc.Port
}

func (l layout) hostsOn(machine int) (hosts []int) {
	for host, on := range l.machineOf {
		if on == machine {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// layOutAlone puts every host on a free loopback port.
func layOutAlone(p *plan.Plan) (layout, error) {
	l := layout{machineOf: make([]int, len(p.Hosts)), listen: map[int]string{}}
	for host := range p.Hosts {
		port, err := hostproc.ReservePort()
		if err != nil {
			return l, err
		}
		l.ports, l.addresses, l.listen[host] = append(l.ports, port), append(l.addresses, port.Address), port.Address
	}
	return l, nil
}

// layOutSpread gives each machine's hosts the ports that follow its lab's own.
func layOutSpread(p *plan.Plan, s Spread) (layout, error) {
	if len(s.Machines) > len(p.Hosts) {
		return layout{}, fmt.Errorf("%d machines are more than the %d hosts", len(s.Machines), len(p.Hosts))
	}
	l := layout{machineOf: machines.Deal(p.Graph, expectedLoad(p), len(s.Machines)), listen: map[int]string{}}
	used := make([]int, len(s.Machines))
	for host, machine := range l.machineOf {
		used[machine]++
		port := s.FirstPort + used[machine]
		if port > s.LastPort {
			return l, fmt.Errorf("the ports %d-%d are too few: machine %d needs one for its lab and one for each of its hosts", s.FirstPort, s.LastPort, machine)
		}
		l.addresses = append(l.addresses, net.JoinHostPort(s.Machines[machine], strconv.Itoa(port)))
		if machine == s.Index {
			l.listen[host] = s.listenAddress(port)
		}
	}
	return l, nil
}

// What expectedLoad reckons with, in microseconds of CPU. Only the ratios matter.
const (
	costPerLinkSecond  = 3000 // frames, heartbeats and floods
	costPerVote        = 400  // a share, and the agent that casts it
	costPerRoundVoted  = 4000 // checking the certificates
	costPerBallotHeld  = 250  // at the authority
	costPerMessageHop  = 5
	costPerMessageSent = 15 // at each end, with its agent
)

// expectedLoad guesses each host's CPU a second, with that of its agents. It uses
// whole numbers, so that machines of any architecture deal the hosts alike.
func expectedLoad(p *plan.Plan) []int64 {
	load := make([]int64, len(p.Hosts))
	for _, l := range p.Links {
		load[l.A] += costPerLinkSecond
		load[l.B] += costPerLinkSecond
	}
	perSecond := func(perRound int) int64 {
		return int64(perRound) * 1000 / max(1, p.Scenario.Voting.Period.Milliseconds())
	}
	for _, a := range p.Authorities {
		load[a.Hosts[0]] += perSecond(costPerBallotHeld * len(a.Electorate))
		for _, host := range a.Electorate {
			load[host] += perSecond(costPerRoundVoted + costPerVote*len(a.Voters)/len(a.Electorate))
		}
	}
	from, tree := 0, p.Graph.BFS(0)
	for _, flow := range p.Flows {
		if flow.From != from {
			from, tree = flow.From, p.Graph.BFS(flow.From)
		}
		load[flow.From] += int64(flow.Rate * costPerMessageSent)
		load[flow.To] += int64(flow.Rate * costPerMessageSent)
		for _, host := range tree.Path(flow.To) {
			load[host] += int64(flow.Rate * costPerMessageHop)
		}
	}
	return load
}

// buildNetwork makes the keys and the manifests that hosts start with.
func buildNetwork(p *plan.Plan, addresses []string, seed keys.Seed) (*setup.Network, error) {
	network, err := setup.Build(keys.Standard, seed, Body(p, addresses))
	if err != nil {
		return nil, err
	}
	return network, Reissue(network, p.Scenario.Mesh.Manifest)
}

// Reissue extends a network's chain to a number, with manifests that change nothing. Its terms are then older than its manifest, as in any mesh that has been in use.
func Reissue(n *setup.Network, number int) error {
	for last := n.Chain.Latest(); last.Number < uint64(number); last = n.Chain.Latest() {
		draft := last.Next(last.Issued, "Signed before the scenario")
		draft.SetTerms(last)
		draft.Sign(last.Suite.NewSigner(n.Operator.Signing))
		longer, err := n.Chain.Extend(draft.Encode())
		if err != nil {
			return fmt.Errorf("sign manifest %d: %w", draft.Number, err)
		}
		n.Chain = longer
	}
	return nil
}

// Body returns a plan's network. Hosts, agents and authorities keep the plan's numbers.
// It declares each link's rate and delay as they are before any event.
func Body(p *plan.Plan, addresses []string) manifest.Body {
	body := manifest.Body{Note: "A lab's network"}
	for host, name := range p.Hosts {
		body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: addresses[host]})
	}
	for _, l := range p.Links {
		link := manifest.Link{A: manifest.HostID(l.A), B: manifest.HostID(l.B)}
		body.Links = append(body.Links, link)
		body.Declare(link, manifest.Line{Rate: l.Rate, Delay: l.Delay, HasDelay: true})
	}
	for _, agent := range p.Agents {
		body.Agents = append(body.Agents, manifest.Agent{Name: agent.Name, Host: manifest.HostID(agent.Host)})
	}
	for _, a := range p.Authorities {
		body.Authorities = append(body.Authorities, manifest.Authority{
			Name: a.Name, Openers: convert[manifest.HostID](a.Hosts),
			Proposers: convert[manifest.AgentID](a.Proposers), Voters: convert[manifest.AgentID](a.Voters),
			Period: p.Scenario.Voting.Period, Offset: a.Phase, Deadline: p.Scenario.Voting.Deadline,
			Caps: manifest.Caps{MaxSteps: manifest.DefaultCaps.MaxSteps, Tolerance: p.Scenario.Voting.Tolerance},
		})
	}
	return body
}

func convert[To, From ~int | ~uint32](numbers []From) []To {
	converted := make([]To, len(numbers))
	for i, number := range numbers {
		converted[i] = To(number)
	}
	return converted
}
