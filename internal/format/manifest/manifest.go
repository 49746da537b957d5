// Package manifest describes a network: its hosts, links, agents and
// authorities, in numbered editions that the operator signs and chains by hash.
package manifest

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// Identifiers are positions in a manifest's lists. Later manifests retire
// entries and append new ones, so an identifier means the same for ever.
type (
	// HostID indexes Manifest.Hosts.
	HostID uint32
	// AgentID indexes Manifest.Agents.
	AgentID uint32
	// AuthorityID indexes Manifest.Authorities.
	AuthorityID uint32
)

// Limits of the format.
const (
	MaxHosts       = 1 << 14
	MaxDegree      = 64
	MaxAgents      = 1 << 20
	MaxAuthorities = 1 << 12
	MaxElectorate  = 1 << 12 // Agents in one electorate.
	MaxSeats       = 512     // Agents of one host in one electorate.
	MaxOpeners     = 8
	MaxOperators   = 32
	MaxArchivers   = 16
	MaxSteps       = 256 // Options of an amount.
	MaxName        = 128
	MaxNote        = 1024
	MaxBytes       = 64 << 20

	maxSignerChanges = 4096
)

// Body is what the operator signs.
type Body struct {
	// FirstLayout marks a manifest that is written as release 1 wrote them. It can hold no caps
	// but the defaults, no archivers or rotations, no operators' names and only one address for each host.
	FirstLayout bool

	Network   keys.Hash // Zero in the first manifest, whose hash is the network's identity.
	Number    uint64    // From 1.
	Previous  keys.Hash
	Issued    time.Time // To the second. A host with an empty disk takes this time to have passed.
	Note      string
	Operators []keys.Public
	// OperatorNames says who holds each of Operators. It may be empty.
	OperatorNames []string
	Threshold     int // How many of Operators must sign this manifest, and the next.

	Settings    Settings
	Hosts       []Host
	Links       []Link
	Agents      []Agent
	Authorities []Authority
	// Archivers are the hosts that keep every authority's outcomes, in rising order.
	Archivers []HostID
	// Rotations are in the order of their hosts. A host with a new key has been readmitted unless it is among them.
	Rotations []Rotation

	// Trial marks a network that switches nothing real, and may have electorates that cannot recover from a lost disk.
	Trial  bool
	Switch Switch
	// ArchiveKeep, unless 0, is how long voters keep a round that is archived.
	ArchiveKeep time.Duration
	Feeders     []Feeder
	// Grants are in the order of their authorities, agents and orders.
	Grants []Grant
	// Ends are in the order in which manifests have named them.
	Ends []End
	// Clearance is nil unless a host has cleared this manifest.
	Clearance *Clearance

	// Lines has the links that have a declared rate or delay.
	Lines map[Link]Line
	// Avoided are the hosts that the operators want routes to go around, in rising order. They keep their votes.
	Avoided []HostID

	history history
	decoded bool      // The history is that of a file.
	last    *Manifest // In a draft that Next made, the manifest that it follows.
}

// Settings are the parts of the protocol that all hosts must agree on.
type Settings struct {
	// Version is the format version in force.
	Version byte
	// Witnesses is how many hosts audit each host.
	Witnesses int
	// AuditOneIn says that witnesses replay one block in this many.
	AuditOneIn int
}

// Version is the newest format that this build speaks, and that of a new network.
const Version = 4

// DefaultSettings suit most first manifests.
var DefaultSettings = Settings{Version: Version, Witnesses: 5, AuditOneIn: 100}

// Host is one machine of the mesh.
type Host struct {
	Name    string
	Address string // Where its neighbours reach it, as host:port, with commas between several.
	Key     keys.Public
	Seal    keys.SealKey
	Seats   []Seat
	Retired bool // Retired or revoked: no longer part of the mesh.
	Revoked bool // It must go at once, whatever only it holds.
}

// Addresses returns the host's addresses, the preferred one first.
func (h *Host) Addresses() []string { return strings.Split(h.Address, ",") }

// ListenAddress returns where the host listens by default. With several addresses, that is every interface, at the port of the first.
func (h *Host) ListenAddress() string {
	first, _, several := strings.Cut(h.Address, ",")
	if !several {
		return first
	}
	return first[max(0, strings.LastIndexByte(first, ':')):]
}

// Seat is the key for a host's k-th agent in any electorate.
type Seat struct {
	Key        keys.SeatKey
	Possession keys.Share
}

// Link joins two neighbours. A is less than B.
type Link struct{ A, B HostID }

// Agent is a program that uses one host's API. Names are unique in a network.
type Agent struct {
	Name    string
	Host    HostID
	Retired bool
}

// Authority opens rounds.
type Authority struct {
	Name string
	// Term is the number of the manifest that last changed who opens, who votes,
	// with which keys or by which rules. That manifest alone judges the term's rounds.
	Term      uint64
	Openers   []HostID  // The first host, then its standbys.
	Proposers []AgentID // Agents, each on one of Openers, that may propose.
	Voters    []AgentID // The electorate, in rising order.
	// Slot s begins at Offset + s*Period after the Unix epoch. Neither ever changes.
	Period, Offset time.Duration
	// Deadline is how long a round may take from its opening.
	Deadline time.Duration
	// WinPermille is the share of all the electorate's agents that an option must exceed: 500 or more.
	WinPermille int
	Retired     bool
	// ForcedFrom, unless 0, is the operator's override: this term begins at that
	// slot, without the last term's quorum having certified that it stops there.
	ForcedFrom uint64
	Caps
}

// Caps bound what an authority's motions may ask for. A change to them begins a new term.
type Caps struct {
	// MaxValidity is the longest that a tally may stay in force.
	MaxValidity time.Duration
	// MaxSteps is the most options that an amount may have.
	MaxSteps int
	// Tolerance is how many steps apart an amount's bounds may lie, for the lower to win.
	Tolerance int
}

// DefaultCaps apply where a manifest says nothing.
var DefaultCaps = Caps{MaxValidity: time.Hour, MaxSteps: 128, Tolerance: 1}

// OrDefault returns DefaultCaps for the zero value, and otherwise fills in a missing validity or number of steps.
func (c Caps) OrDefault() Caps {
	c = cmp.Or(c, DefaultCaps)
	c.MaxValidity, c.MaxSteps = cmp.Or(c.MaxValidity, DefaultCaps.MaxValidity), cmp.Or(c.MaxSteps, DefaultCaps.MaxSteps)
	return c
}

// SlotAt returns the slot that t lies in.
func (a *Authority) SlotAt(t time.Time) uint64 {
	return uint64(max(0, t.UnixNano()-int64(a.Offset)) / int64(a.Period))
}

// SlotStart returns when a slot begins.
func (a *Authority) SlotStart(slot uint64) time.Time {
	return time.Unix(0, int64(a.Offset)+int64(slot)*int64(a.Period))
}

// Manifest is a checked edition. It never changes, and is safe for concurrent use.
type Manifest struct {
	Body
	Hash  keys.Hash
	Suite keys.Suite

	network    keys.Hash
	signatures []Approval
	head       []byte
	size       int         // Of its content, in bytes.
	judges     atomic.Bool // One of its electorates has been asked for.
	partial    bool        // It came from an excerpt, and has only names and keys.

	mesh        atomic.Pointer[Mesh]
	neighbours  [][]HostID
	hostByKey   func() map[keys.Public]HostID
	hostByName  func() map[string]HostID
	agentByName func() map[string]AgentID
	electorates []func() *Electorate
}

func (m *Manifest) index() {
	m.neighbours = make([][]HostID, len(m.Hosts))
	for _, link := range m.Links { // Links are sorted, so each list comes out sorted too.
		m.neighbours[link.A] = append(m.neighbours[link.A], link.B)
		m.neighbours[link.B] = append(m.neighbours[link.B], link.A)
	}
	m.hostByKey = lazyIndex[HostID](&m.Hosts, func(h *Host) keys.Public { return h.Key })
	m.hostByName = lazyIndex[HostID](&m.Hosts, func(h *Host) string { return h.Name })
	m.agentByName = lazyIndex[AgentID](&m.Agents, func(a *Agent) string { return a.Name })
	for id := range m.Authorities {
		m.electorates = append(m.electorates, sync.OnceValue(func() *Electorate { return newElectorate(m, AuthorityID(id)) }))
	}
}

func lazyIndex[ID ~uint32, T any, K comparable](list *[]T, key func(*T) K) func() map[K]ID {
	return sync.OnceValue(func() map[K]ID {
		index := make(map[K]ID, len(*list))
		for id := range *list {
			index[key(&(*list)[id])] = ID(id)
		}
		return index
	})
}

// NetworkID returns the network's identity: the hash of its first manifest.
func (m *Manifest) NetworkID() keys.Hash { return m.network }

// File returns the signed manifest whole.
func (m *Manifest) File() []byte { return (&Draft{m.Body, m.signatures}).Encode() }

// SignedBy names those of its operators, and of the last manifest's, whose signatures it has.
func (m *Manifest) SignedBy(last *Manifest) (names []string) {
	for _, a := range m.signatures {
		before, was := last.operatorName(a.Operator)
		now, is := m.operatorName(a.Operator)
		// A manifest may give any name to any key, so a name that the last one gave to another does not count.
		if slices.Contains(last.OperatorNames, now) {
			now = ""
		}
		if (was || is) && m.Suite.Verify(a.Operator, m.Hash, a.Signature) {
			names = append(names, cmp.Or(before, now, a.Operator.String()))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// operatorName returns the name of a key, if it has one, and whether it is an operator's.
func (b *Body) operatorName(key keys.Public) (string, bool) {
	at := slices.Index(b.Operators, key)
	if at >= 0 && at < len(b.OperatorNames) {
		return b.OperatorNames[at], true
	}
	return "", at >= 0
}

// Digest binds body to this manifest, the format version in force and a purpose, for signing.
func (m *Manifest) Digest(purpose keys.Purpose, body []byte) keys.Hash {
	return digest(m.network, m.Hash, m.Settings.Version, purpose, body)
}

// BranchVersion is the first format whose signatures cover the hash of the manifest that they name. If two
// manifests are signed with one number, what a host says under one then verifies nowhere under the other.
const BranchVersion = 2

func digest(network, manifest keys.Hash, version byte, purpose keys.Purpose, body []byte) keys.Hash {
	if version < BranchVersion {
		return keys.Digest(network, version, purpose, body)
	}
	return keys.Digest(manifest, version, purpose, body)
}

// Active reports whether id is a host, and not retired.
func (b *Body) Active(id HostID) bool { return int(id) < len(b.Hosts) && !b.Hosts[id].Retired }

// Neighbours returns a host's neighbours in rising order, or nil for an unknown or retired host.
func (m *Manifest) Neighbours(id HostID) []HostID {
	if int(id) >= len(m.neighbours) {
		return nil
	}
	return m.neighbours[id]
}

// Linked reports whether two hosts are neighbours.
func (m *Manifest) Linked(a, b HostID) bool {
	return slices.Contains(m.Neighbours(a), b)
}

// Trusts reports whether a host is part of the mesh, with this key.
func (m *Manifest) Trusts(host HostID, key keys.Public) bool {
	return m.Active(host) && m.Hosts[host].Key == key
}

// HostByKey finds a host, retired or not.
func (m *Manifest) HostByKey(key keys.Public) (HostID, bool) {
	id, ok := m.hostByKey()[key]
	return id, ok
}

// HostByName finds a host, retired or not.
func (m *Manifest) HostByName(name string) (HostID, bool) {
	id, ok := m.hostByName()[name]
	return id, ok
}

// AgentByName finds an agent, retired or not.
func (m *Manifest) AgentByName(name string) (AgentID, bool) {
	id, ok := m.agentByName()[name]
	return id, ok
}

// AuthorityByName finds an authority, retired or not.
func (m *Manifest) AuthorityByName(name string) (AuthorityID, bool) {
	for id := range m.Authorities {
		if m.Authorities[id].Name == name {
			return AuthorityID(id), true
		}
	}
	return 0, false
}

// Electorate returns an authority's electorate, or nil if there is no such authority.
func (m *Manifest) Electorate(id AuthorityID) *Electorate {
	if int(id) >= len(m.electorates) {
		return nil
	}
	return m.electorates[id]()
}
