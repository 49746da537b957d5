package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// agentsEach is how many agents every host has. Not all of them vote.
const agentsEach = 3

func firstAgent(host core.HostID) manifest.AgentID { return manifest.AgentID(host * agentsEach) }

// drawNetwork draws 4 to 10 voting hosts and up to 2 others, on a tree with some
// more links, so that meshes with cut vertices and dense ones both occur.
func drawNetwork(random *rand.Rand) (body manifest.Body) {
	voters := pick(random, 4, 4, 4, 4, 4, 4, 5, 5, 5, 6, 7, 7, 7, 4+random.IntN(7))
	hosts := voters + pick(random, 0, 0, 1, 2)
	period := pick(random, time.Second, 2*time.Second)
	for id := range core.HostID(hosts) {
		body.Hosts = append(body.Hosts, manifest.Host{Name: fmt.Sprint(id), Address: "sim:0", Seats: make([]manifest.Seat, agentsEach)})
		for seat := range agentsEach {
			body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint(id, ".", seat), Host: id})
		}
	}
	body.Authorities = []manifest.Authority{drawAuthority(random, "main", period, 0, voters, hosts)}
	if random.IntN(5) == 0 {
		body.Authorities = append(body.Authorities, drawAuthority(random, "second", pick(random, period, period, 2*time.Second), hosts-voters, hosts, hosts))
	}
	if random.IntN(8) == 0 {
		body.Archivers = []core.HostID{0, core.HostID(hosts - 1)}
	}
	order := random.Perm(hosts)
	link := func(a, b int) {
		if a != b {
			body.Links = append(body.Links, manifest.Link{A: core.HostID(order[a]), B: core.HostID(order[b])})
		}
	}
	for at := 1; at < hosts; at++ {
		link(at, max(0, at-1-random.IntN(2)))
	}
	link(0, hosts-1)
	for range random.IntN(hosts + 1) {
		link(random.IntN(hosts), random.IntN(hosts))
	}
	return body
}

// drawAuthority draws one in which the hosts numbered from first up to end vote.
func drawAuthority(random *rand.Rand, name string, period time.Duration, first, end, hosts int) manifest.Authority {
	a := manifest.Authority{Name: name, Period: period, Deadline: pick(random, period, period, time.Second, 2*time.Second)}
	a.WinPermille, a.Caps = pick(random, 500, 500, 500, 750), manifest.DefaultCaps
	a.Tolerance = pick(random, 0, 1, 1, 3)
	uneven := random.IntN(4) == 0
	for id := core.HostID(first); int(id) < end; id++ {
		for seat := range manifest.AgentID(agentsEach) {
			if seat == 0 || uneven && random.IntN(2) == 0 {
				a.Voters = append(a.Voters, firstAgent(id)+seat)
			}
		}
	}
	for _, id := range random.Perm(hosts)[:pick(random, 1, 2, 3, 3)] {
		a.Openers = append(a.Openers, core.HostID(id))
	}
	return a
}

// cast says which hosts may do what. It is the ground truth that no host knows.
type cast struct {
	colluders []core.HostID
	// unsteady hosts are honest, but count towards f: they are cloned, and their disks and clocks go back together.
	unsteady []core.HostID
	// forgetful is the one host that may lose its disk without counting towards f hosts. Its clock stays right.
	forgetful core.HostID
	// overrun says that the colluders are not bounded, so that only Q1, Q2 and the messages' promises hold.
	overrun bool
}

func drawCast(random *rand.Rand, body *manifest.Body) (c cast) {
	var order []core.HostID
	for _, id := range random.Perm(len(body.Hosts)) {
		order = append(order, core.HostID(id))
	}
	if random.IntN(3) > 0 {
		at := slices.Index(order, body.Authorities[0].Openers[0])
		order[0], order[at] = order[at], order[0]
	}
	c.forgetful, order = order[len(order)-1], order[:len(order)-1]
	c.overrun = random.IntN(10) == 0
	if c.overrun {
		c.colluders = order[:1+random.IntN(len(order)-1)]
		c.unsteady = order[len(c.colluders):][:random.IntN(2)]
		return c
	}
	for _, host := range order[:pick(random, 0, 1, len(order), len(order), len(order))] {
		with := c
		if random.IntN(6) == 0 {
			with.unsteady = append(slices.Clip(c.unsteady), host)
		} else {
			with.colluders = append(slices.Clip(c.colluders), host)
		}
		if with.tolerated(body) {
			c = with
		}
	}
	return c
}

func (c *cast) colludes(host core.HostID) bool { return slices.Contains(c.colluders, host) }

func (c *cast) faulty(host core.HostID) bool {
	return c.colludes(host) || slices.Contains(c.unsteady, host)
}

func (c *cast) mayForget(host core.HostID) bool { return host == c.forgetful || c.faulty(host) }

// tolerated reports whether the faulty are under a third of each electorate by hosts, or by agents with the forgetful one among them.
func (c *cast) tolerated(body *manifest.Body) bool {
	for id := range body.Authorities {
		s := shareOf(body, manifest.AuthorityID(id), c.faulty)
		withForgetful := shareOf(body, manifest.AuthorityID(id), c.mayForget)
		if 3*s.hosts >= s.allHosts && 3*withForgetful.agents >= s.allAgents {
			return false
		}
	}
	return true
}

// bearsLostDisks reports whether the faulty are under a third of each electorate by hosts, so that any disks may be replaced in turn.
func (c *cast) bearsLostDisks(body *manifest.Body) bool {
	for id := range body.Authorities {
		if s := shareOf(body, manifest.AuthorityID(id), c.faulty); 3*s.hosts >= s.allHosts {
			return false
		}
	}
	return true
}

// share is a part of an electorate. The checkers count for themselves, so that a wrong quorum in the hosts' code shows.
type share struct{ hosts, allHosts, agents, allAgents int }

func shareOf(body *manifest.Body, id manifest.AuthorityID, chosen func(core.HostID) bool) (s share) {
	var some, all wire.Bits
	for _, agent := range body.Authorities[id].Voters {
		host := body.Agents[agent].Host
		all.Add(int(host))
		if chosen(host) {
			some.Add(int(host))
			s.agents++
		}
	}
	s.hosts, s.allHosts, s.allAgents = some.Count(), all.Count(), len(body.Authorities[id].Voters)
	return s
}

// referees reports whether it has a third of the hosts in common with every quorum.
func (s share) referees() bool { return 3*(s.hosts-(s.allHosts-1)/3) >= s.allHosts }

func (b *book) share(chosen func(core.HostID) bool) share {
	return shareOf(&b.Manifest.Body, b.Slot.Authority, chosen)
}

func (s share) quorum() bool { return s.hosts > 2*s.allHosts/3 && s.agents > 2*s.allAgents/3 }
