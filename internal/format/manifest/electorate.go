package manifest

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// Electorate is an authority's voters, grouped by host. Seats are numbered
// through the members in order, and within a member by agent.
type Electorate struct {
	*Authority
	ID      AuthorityID
	Members []Member // In rising order of host.
	// Seats holds every seat's key, for ballots.
	Seats keys.Roster
	// Hosts holds each member's first seat key, for what a host signs as a whole.
	Hosts keys.Roster
}

// HostIDs returns the members' hosts, in a slice that the caller may change.
func (e *Electorate) HostIDs() []HostID {
	hosts := make([]HostID, len(e.Members))
	for i, member := range e.Members {
		hosts[i] = member.Host
	}
	return hosts
}

// Member is one voting host.
type Member struct {
	Host      HostID
	Agents    []AgentID // Agent k signs with the host's seat key k.
	FirstSeat int       // The electorate's number for this member's seat 0.
}

// Outline returns an authority's electorate without its keys, for counting.
func (b *Body) Outline(id AuthorityID) *Electorate {
	e := &Electorate{Authority: &b.Authorities[id], ID: id}
	voters := slices.Clone(e.Voters)
	slices.SortStableFunc(voters, func(x, y AgentID) int { return cmp.Compare(b.Agents[x].Host, b.Agents[y].Host) })
	for seat, agent := range voters {
		if host := b.Agents[agent].Host; seat == 0 || host != e.Members[len(e.Members)-1].Host {
			e.Members = append(e.Members, Member{Host: host, FirstSeat: seat})
		}
		member := &e.Members[len(e.Members)-1]
		member.Agents = voters[member.FirstSeat : seat+1 : seat+1]
	}
	return e
}

func newElectorate(m *Manifest, id AuthorityID) *Electorate {
	m.judges.Store(true)
	e := m.Outline(id)
	seats, hosts := make([]keys.SeatKey, 0, len(e.Voters)), make([]keys.SeatKey, 0, len(e.Members))
	for _, member := range e.Members {
		hosts = append(hosts, m.Hosts[member.Host].Seats[0].Key)
		for _, seat := range m.Hosts[member.Host].Seats[:len(member.Agents)] {
			seats = append(seats, seat.Key)
		}
	}
	e.Seats = m.Suite.NewRoster(seats)
	e.Hosts = e.Seats
	if len(hosts) != len(seats) {
		e.Hosts = m.Suite.NewRoster(hosts)
	}
	return e
}

// Member returns a host's position in Members.
func (e *Electorate) Member(host HostID) (int, bool) {
	return slices.BinarySearchFunc(e.Members, host, func(m Member, host HostID) int { return cmp.Compare(m.Host, host) })
}

// Quorum reports whether so many members, holding so many agents, are more than two thirds by both counts.
func (e *Electorate) Quorum(members, agents int) bool {
	return Supermajority(members, len(e.Members)) && Supermajority(agents, len(e.Voters))
}

// Supermajority reports whether part is more than two thirds of all.
func Supermajority(part, all int) bool { return 3*part > 2*all }

// Wins reports whether so many votes exceed the winning share of all the electorate's agents.
func (e *Electorate) Wins(votes int) bool { return 1000*votes > e.WinPermille*len(e.Voters) }

// VotesIn reports whether host has an agent in the authority's electorate, without building the Electorate.
func (b *Body) VotesIn(host HostID, id AuthorityID) bool {
	return slices.ContainsFunc(b.Authorities[id].Voters, func(agent AgentID) bool { return b.Agents[agent].Host == host })
}

// Spare returns how many more members could be lost, those with most agents first, and still
// leave a quorum of those that are present. It is negative if they are no quorum as it is.
func (e *Electorate) Spare(present func(member int) bool) int {
	var held []int
	for at, member := range e.Members {
		if present(at) {
			held = append(held, len(member.Agents))
		}
	}
	return Spare(held, len(e.Members), len(e.Voters))
}

// Spare is Electorate.Spare for so many members and voters, given the agents of each present member. It sorts held.
func Spare(held []int, members, voters int) int {
	agents := 0
	for _, n := range held {
		agents += n
	}
	slices.Sort(held)
	spare := min(-1, len(held)-(2*members/3+1))
	for lost := 0; Supermajority(len(held), members) && Supermajority(agents, voters); lost++ {
		spare = lost
		held, agents = held[:len(held)-1], agents-held[len(held)-1]
	}
	return spare
}
