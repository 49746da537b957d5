package gather

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A quorum is the electorate's own: of all its hosts, quarantined or not, and of their agents. The caller counts only if it votes.

// Replies that make sparePercent of a quorum can lose some more.
const sparePercent = 110

// seats is who makes a call's quorum.
type seats struct {
	*manifest.Electorate
	// own has the caller, if it replies to itself. least is how many other hosts a quorum takes at the electorate's mean weight.
	own   wire.Bits
	least int
}

func (c *Call) countSeats() {
	e, self := c.request.Electorate, c.g.env.Self
	if e == nil {
		e = oneSeatEach(c.request.Voters)
	}
	if c.seats.Electorate = e; slices.Contains(c.request.Voters, self) {
		c.seats.own.Add(int(self))
	}
	c.seats.least = max(c.lacks(nil), 1)
}

func oneSeatEach(voters []core.HostID) *manifest.Electorate {
	agents := make([]manifest.AgentID, len(voters))
	e := &manifest.Electorate{Authority: &manifest.Authority{Voters: agents}}
	for seat, host := range voters {
		e.Members = append(e.Members, manifest.Member{Host: host, FirstSeat: seat, Agents: agents[seat : seat+1]})
	}
	return e
}

// weigh counts some voters with the caller.
func (s *seats) weigh(voters wire.Bits) (hosts, agents int) {
	for i := range s.Members {
		if m := &s.Members[i]; voters.Has(int(m.Host)) || s.own.Has(int(m.Host)) {
			hosts, agents = hosts+1, agents+len(m.Agents)
		}
	}
	return hosts, agents
}

func (c *Call) isQuorum(voters wire.Bits) bool {
	return manifest.Supermajority(voters.Count()+1, len(c.seats.Members)) && c.seats.Quorum(c.seats.weigh(voters))
}

// isAmple reports whether some voters are a quorum with some to spare.
func (c *Call) isAmple(voters wire.Bits) bool {
	return c.isQuorum(voters) && voters.Count() >= c.quorum()*sparePercent/100
}

// lacks returns about how many more replies would make a quorum of some voters. It is 0 only if they are one.
func (c *Call) lacks(voters wire.Bits) (more int) {
	hosts, agents := c.seats.weigh(voters)
	otherHosts, otherAgents := len(c.seats.Members)-hosts, len(c.seats.Voters)-agents
	for more < otherHosts && !c.seats.Quorum(hosts+more, agents+more*otherAgents/otherHosts) {
		more++
	}
	return more
}

// quorum is about how many replies make one.
func (c *Call) quorum() int { return c.seats.least }
