package gather_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	period = 2 * time.Second
	steps  = 3
)

func newMesh(body manifest.Body, seed uint64) *routetest.Mesh {
	return routetest.NewRelayed(body, seed, func(n *node.Node) { n.Gather = gather.New(n.Env) })
}

// poll runs rounds of three calls, each of which needs replies from a quorum.
type poll struct {
	*routetest.Mesh
	openers []core.HostID
	voters  [][]core.HostID
	// think says how long a voter takes over the first call of a round.
	think func(voter core.HostID) time.Duration
	// heard holds the voters that each authority has heard from in the last period.
	heard []wire.Bits
}

// newPoll places authorities and voters as the lab would for the main job, with these settings changed.
func newPoll(t testing.TB, topology string, sets ...string) *poll {
	t.Helper()
	s, err := scenario.Load("../../../../scenarios/first-rounds.toml", append(sets, "mesh.topology=../topologies/"+topology))
	if err != nil {
		t.Fatal(err)
	}
	p := &poll{think: func(core.HostID) time.Duration { return 0 }}
	body := routetest.Body(t, "../../../../topologies/"+topology)
	for _, a := range plan.New(s).Authorities {
		var voters []core.HostID
		for _, host := range a.Electorate {
			voters = append(voters, core.HostID(host))
		}
		routetest.AddAuthority(&body, voters[0], voters)
		p.openers, p.voters = append(p.openers, voters[0]), append(p.voters, voters)
	}
	p.Mesh = newMesh(body, uint64(s.Seed))
	for _, edge := range p.Graph.Edges() {
		p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Jitter = 500 * time.Microsecond
	}
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) {
			wait := time.Millisecond
			if in.Payload[0] == 0 {
				wait += p.think(h.ID)
			}
			h.Node.Env.After(wait, func() { in.Reply(in.Payload) })
		})
	}
	return p
}

func (p *poll) quorum(authority int) int { return 2*len(p.voters[authority])/3 + 1 }

// reachable returns the voters that honest paths join to an authority.
func (p *poll) reachable(authority int) []core.HostID {
	distance := p.Honest().BFS(int(p.openers[authority])).Distance
	return slices.DeleteFunc(slices.Clone(p.voters[authority]), func(v core.HostID) bool { return distance[v] < 0 })
}

// run lets one period pass. It returns how long each winnable round took, shortest first; a missed one took the period.
func (p *poll) run() (took []time.Duration) {
	start := p.Now()
	ends := slices.Repeat([]time.Duration{period}, len(p.openers))
	p.heard = make([]wire.Bits, len(p.openers))
	for a, opener := range p.openers {
		p.Hosts[opener].Do(func(n *node.Node) {
			if n.Env.Standing.Quarantined(opener) {
				return // Real relays refuse its floods.
			}
			series := n.Gather.NewSeries(manifest.AuthorityID(a), n.Env.Now()+period)
			p.call(series, a, 0, func() { ends[a] = min(p.Now()-start, period) })
		})
	}
	p.Run(period)
	for a, end := range ends {
		if len(p.reachable(a)) >= p.quorum(a) {
			took = append(took, end)
		}
	}
	slices.Sort(took)
	return took
}

func (p *poll) call(series *gather.Series, authority, step int, done func()) {
	if step == steps {
		done()
		return
	}
	var call *gather.Call
	var replied wire.Bits
	count := 0
	call = series.Call(gather.Request{
		Payload: []byte{byte(step)}, Voters: p.voters[authority], Slow: step == 0,
		Wanted: func(voter core.HostID) bool { return !replied.Has(int(voter)) },
		OnReply: func(from core.HostID, payload []byte) {
			p.heard[authority].Add(int(from))
			// Attackers give no votes.
			if replied.Has(int(from)) || p.Conduct[from] != nil || int(payload[0]) != step {
				return
			}
			replied.Add(int(from))
			count++
			if count == p.quorum(authority) {
				call.Stop()
				p.call(series, authority, step+1, done)
			}
		},
	})
}

func (p *poll) stats() (sum gather.Stats) {
	for _, h := range p.Hosts {
		if h.Node != nil {
			s := h.Node.Gather.Stats()
			sum.Retries += s.Retries
			sum.FloodedReplies += s.FloodedReplies
		}
	}
	return sum
}

// central returns the n hosts of highest betweenness.
func (p *poll) central(n int) (hosts []core.HostID) {
	score := p.Graph.Betweenness()
	for range n {
		v := slices.Index(score, slices.Max(score))
		hosts, score[v] = append(hosts, core.HostID(v)), -1
	}
	return hosts
}

// siege returns all of the first opener's neighbours but the one that leads to most voters.
func (p *poll) siege() []core.HostID {
	around := p.Chain.Latest().Neighbours(p.openers[0])
	reach := func(open core.HostID) int {
		return len(p.Graph.Without(func(v int) bool { return v != int(open) && slices.Contains(around, core.HostID(v)) }).BFS(int(open)).Order)
	}
	open := slices.MaxFunc(around, func(a, b core.HostID) int { return reach(a) - reach(b) })
	return slices.DeleteFunc(slices.Clone(around), func(host core.HostID) bool { return host == open })
}

func (p *poll) random(n int) (hosts []core.HostID) {
	for _, v := range p.Rand.Perm(len(p.Hosts))[:n] {
		hosts = append(hosts, core.HostID(v))
	}
	return hosts
}

func (p *poll) corrupt(hosts []core.HostID, conduct routetest.Conduct) {
	for _, host := range hosts {
		p.Conduct[host] = conduct
	}
}

// attack is a way for relays to misbehave.
type attack struct {
	name    string
	conduct func(p *poll) routetest.Conduct
}

func dropping(when func(p *poll, packet *core.Packet) bool) func(*poll) routetest.Conduct {
	return func(p *poll) routetest.Conduct {
		return func(_ core.HostID, packet *core.Packet) time.Duration {
			if when(p, packet) {
				return routetest.Drop
			}
			return 0
		}
	}
}

func isReply(p *core.Packet) bool {
	return p.Port == core.PortBundles || p.Payload[0] == gather.KindReply
}

var attacks = []attack{
	{"drop all", dropping(func(*poll, *core.Packet) bool { return true })},
	{"drop replies", dropping(func(_ *poll, p *core.Packet) bool { return isReply(p) })},
	{"pass floods and a fifth", dropping(func(m *poll, p *core.Packet) bool { return !p.Flooded && m.Rand.IntN(5) > 0 })},
	{"pick victims", dropping(func(_ *poll, p *core.Packet) bool { return !p.Flooded && p.Origin%2 == 0 })},
	{"delay", func(*poll) routetest.Conduct {
		return func(core.HostID, *core.Packet) time.Duration { return 700 * time.Millisecond }
	}},
	{"forge trails", func(m *poll) routetest.Conduct {
		return func(relay core.HostID, p *core.Packet) time.Duration {
			if !p.Flooded {
				return routetest.Drop
			}
			if p.Port == core.PortBundles {
				return 0
			}
			// Vouch for a way through other attackers, wherever the flood really came from.
			forged := m.Graph.Cheapest(int(p.Origin), func(_, to int) int {
				if m.Conduct[core.HostID(to)] != nil {
					return 0
				}
				return 1
			}).Path(int(relay))
			p.Path = nil
			for _, v := range forged {
				p.Path = append(p.Path, core.HostID(v))
			}
			return 0
		}
	}},
	{"drop four replies in five", dropping(func(m *poll, p *core.Packet) bool { return isReply(p) && m.Rand.IntN(5) > 0 })},
	{"drop half", dropping(func(m *poll, _ *core.Packet) bool { return m.Rand.IntN(2) > 0 })},
	{"pass only openers' floods", dropping(func(m *poll, p *core.Packet) bool {
		return !p.Flooded || isReply(p) || !slices.Contains(m.openers, p.Origin)
	})},
}
