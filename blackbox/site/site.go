// Package site lays out a network for the outside check, enrols it with the operator's commands, and
// starts its hosts. It knows the product only as an operator does: by its manual and its programs.
package site

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// Spec says what network to lay out.
type Spec struct {
	Machines        []string // names or addresses
	HostsPerMachine int
	Authorities     int
	SeatsPerMachine int      // hosts that each machine gives to each electorate
	Attacks         []string // one intruder for each
	AttackEvery     time.Duration
	FirstPort       int    // a machine uses three ports for each of its hosts
	Bind            string // where hosts listen, if not on their machine's address
	Proxied         bool   // hosts leave their manifest address to a proxy
	LogLevel        string // of the hosts, if not their default
	Seed            uint64

	// Span, if set, makes the site wide: the operator changes the manifest and prunes for this long.
	Span      time.Duration
	Rogue     string // the attack of the rogue authority's intruder
	Archivers bool   // the mesh prunes itself too
}

// Site is the ground truth about a network. Hosts are referred to by their place in Hosts.
type Site struct {
	Identity    string
	Seed        uint64
	Machines    int
	Hosts       []Host
	Authorities []Authority
	Span        time.Duration
	Changes     []Change // the first is manifest 2
	Archivers   []int
}

// Host is one process, with its agents.
type Host struct {
	Name       string
	Machine    int
	Address    string // in the manifest
	Listen     string
	API        string
	Neighbours []int
	Agents     []Agent // the first one also proposes and sends messages
	Viewer     string  // a credential
	Operator   string  // another
	Rotates    bool    // it holds a next key
	With       string  // the intruder that it colludes with
	Attack     string  // empty for an honest host
	After      time.Duration
}

// Agent is a name with its credential.
type Agent struct{ Name, Credential string }

// Authority is an electorate and its rules. All agents of a voting host have seats.
type Authority struct {
	Name             string
	Voters           []int
	Proposers        []int
	Period, Deadline time.Duration
	WinPercent       int
}

// SlotAt returns the number of the slot in which a time falls.
func (a *Authority) SlotAt(t time.Time) uint64 { return uint64(t.UnixNano() / int64(a.Period)) }

// SlotStart returns when a slot begins.
func (a *Authority) SlotStart(number uint64) time.Time {
	return time.Unix(0, int64(number)*int64(a.Period))
}

// Honest reports whether the host runs the plain daemon.
func (h *Host) Honest() bool { return h.Attack == "" }

// Authority returns the authority of that name, or nil.
func (s *Site) Authority(name string) *Authority {
	for i := range s.Authorities {
		if s.Authorities[i].Name == name {
			return &s.Authorities[i]
		}
	}
	return nil
}

// Index returns the place of the host of that name, or -1.
func (s *Site) Index(name string) int {
	return slices.IndexFunc(s.Hosts, func(h Host) bool { return h.Name == name })
}

const proposers = 3

// LayOut makes a ring with a random chord from each host, and cuts it into an arc for each machine.
// Electorates draw equally on all machines, so that one machine is well under a third of each.
func LayOut(spec Spec) (*Site, error) {
	machines := len(spec.Machines)
	seats := machines * spec.SeatsPerMachine
	if machines < 4 || spec.Authorities < 1 || spec.SeatsPerMachine < 1 || spec.SeatsPerMachine > spec.HostsPerMachine {
		return nil, fmt.Errorf("need 4 machines or more, an authority, and from 1 to %d seats a machine", spec.HostsPerMachine)
	}
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	s := &Site{Seed: spec.Seed, Machines: machines, Span: spec.Span}
	for i := range machines * spec.HostsPerMachine {
		s.Hosts = append(s.Hosts, layOutHost(spec, i))
	}
	for i := range s.Hosts {
		s.link(i, (i+1)%len(s.Hosts))
		s.link(i, random.IntN(len(s.Hosts)))
	}
	var names []string
	for a := range spec.Authorities {
		names = append(names, fmt.Sprint("a", a))
	}
	if s.Wide() {
		names = append(names, wideAuthorities...)
	}
	for a, name := range names {
		authority := Authority{Name: name, Period: 2 * time.Second, Deadline: 2 * time.Second, WinPercent: 50}
		if a%2 == 1 { // Rounds that overlap, and a higher bar.
			authority.Period, authority.WinPercent = time.Second, 60
		}
		if name == Shared || name == Rogue { // A turn comes round often enough to be timed between faults.
			authority.Period = time.Second
		}
		for seat := range seats {
			place := (a*spec.SeatsPerMachine + seat/machines) % spec.HostsPerMachine
			authority.Voters = append(authority.Voters, (a+seat)%machines*spec.HostsPerMachine+place)
		}
		authority.Proposers = authority.Voters[:proposers]
		s.Authorities = append(s.Authorities, authority)
	}
	if !s.Wide() {
		return s, s.placeIntruders(spec)
	}
	return s, errors.Join(s.placeRogue(spec), s.placeIntruders(spec), s.drawChanges(spec, random))
}

func layOutHost(spec Spec, i int) Host {
	machine := i / spec.HostsPerMachine
	port := spec.FirstPort + 3*(i%spec.HostsPerMachine)
	at := func(port int) string { return net.JoinHostPort(spec.Machines[machine], strconv.Itoa(port)) }
	h := Host{Name: fmt.Sprint("h", i), Machine: machine, Address: at(port), Listen: at(port), API: at(port + 1)}
	if spec.Proxied {
		h.Listen = at(port + 2)
	}
	for n := range 1 + i%3 { // Uneven, so that a quorum of hosts is not always one of agents.
		h.Agents = append(h.Agents, Agent{Name: fmt.Sprintf("%s-%d", h.Name, n)})
	}
	return h
}

func (s *Site) link(a, b int) {
	if a != b && !slices.Contains(s.Hosts[a].Neighbours, b) {
		s.Hosts[a].Neighbours = append(s.Hosts[a].Neighbours, b)
		s.Hosts[b].Neighbours = append(s.Hosts[b].Neighbours, a)
	}
}

// fits reports whether a host may become an intruder: it proposes nothing, and has none but its partner for a neighbour.
// A forged relay is sure to be proved only among honest neighbours.
func (s *Site) fits(i, partner int) bool {
	return s.Hosts[i].Honest() &&
		!slices.ContainsFunc(s.Hosts[i].Neighbours, func(n int) bool { return n != partner && !s.Hosts[n].Honest() }) &&
		!slices.ContainsFunc(s.Authorities, func(a Authority) bool { return slices.Contains(a.Proposers, i) })
}

func (s *Site) placeIntruders(spec Spec) error {
	for n, attack := range spec.Attacks {
		voters := slices.Clone(s.Authorities[n%len(s.Authorities)].Voters)
		slices.Reverse(voters)
		at := slices.IndexFunc(voters, func(v int) bool { return s.fits(v, -1) })
		if at < 0 {
			return fmt.Errorf("no voter is left for the attack %s", attack)
		}
		s.Hosts[voters[at]].Attack, s.Hosts[voters[at]].After = attack, time.Duration(n+1)*spec.AttackEvery
		if attack == smother {
			if err := s.pairUp(voters[at]); err != nil {
				return err
			}
		}
	}
	return nil
}

const siteFile = "site.json"

// Load reads the site that Enrol wrote to dir.
func Load(dir string) (*Site, error) {
	data, err := os.ReadFile(filepath.Join(dir, siteFile))
	if err != nil {
		return nil, err
	}
	s := new(Site)
	if err := json.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("%s in %s: %w", siteFile, dir, err)
	}
	return s, nil
}
