package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// fenced is a mesh in which host 0 opens for hosts 0 to 2 on a loop of 24 hosts. The others only make it large, and are down.
type fenced struct {
	*routetest.Mesh
	// got has the bytes of floods that each host has been given.
	got map[core.HostID]int
}

const opener, voter, far, loop = 0, 1, 12, 24

// newFenced makes the smallest mesh that has fences.
func newFenced() *fenced { return newFencedAmong(256) }

func newFencedAmong(hosts int) *fenced {
	edges := ""
	for host := range loop {
		edges += fmt.Sprintf(" h%d-h%d", host, (host+1)%loop)
	}
	for host := loop; host < hosts; host++ {
		edges += fmt.Sprintf(" h%d-h%d", map[bool]int{true: far, false: host - 1}[host == loop], host)
	}
	body := sim.Layout(edges)
	body.Agents, body.Authorities = nil, nil
	routetest.AddAuthority(&body, opener, []core.HostID{0, 1, 2})
	f := &fenced{got: map[core.HostID]int{}}
	f.Mesh = routetest.NewRelayed(body, 1, func(n *node.Node) {
		n.Env.Ports[core.PortClaim] = func(p core.Packet) { f.got[n.Env.Self] += len(p.Payload) }
	})
	for _, h := range f.Hosts[loop:] {
		h.Crash()
	}
	return f
}

// flood has a host flood so many payloads, each of some bytes, at a steady pace.
func (f *fenced) flood(from core.HostID, class core.Class, count, bytes int, gap time.Duration) {
	for range count {
		f.Hosts[from].Do(func(n *node.Node) { n.Env.Net.Flood(nil, core.PortClaim, class, make([]byte, bytes)) })
		f.Run(gap)
	}
}

func TestLiarGetsOnlyASmallFixedShareOfOtherRegions(t *testing.T) {
	tooltest.Slow(t)
	const seconds = 30
	for from, most := range map[core.HostID]int{voter: 2 << 10, opener: 10 << 10} {
		f := newFenced()
		for range seconds * 10 {
			for _, class := range []core.Class{core.ClassRound, core.ClassMessage, core.ClassAudit} {
				f.flood(from, class, 1, 2000, time.Second/30)
			}
		}
		if near, beyond := f.got[2]/seconds, f.got[far]/seconds; near < 2*most || beyond > most {
			t.Errorf("host %d flooded %d bytes a second at home, and %d abroad", from, near, beyond)
		}
	}
}

func TestFloodsOfAnHonestHostInTroubleAllCrossTheFence(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		from         core.HostID
		count, bytes int
		gap          time.Duration
	}{
		"a closer's calls and lists":      {voter, 10, 1000, time.Second / 5},
		"round after round, with lists":   {opener, 240, 1000, time.Second / 4},
		"one round on the largest motion": {opener, 6, 9 << 10, time.Second / 3},
	} {
		f := newFenced()
		if f.flood(c.from, core.ClassRound, c.count, c.bytes, c.gap); f.got[far] != c.count*c.bytes {
			t.Errorf("%s: %d of %d came", name, f.got[far]/c.bytes, c.count)
		}
	}
}

// tree returns the code of a tree that goes the long way round the loop, and on through the hosts up to last.
func (f *fenced) tree(last int) []byte {
	m := f.Chain.Latest()
	paths := m.Mesh().Without(func(v int) bool { return v == voter }).BFS(opener)
	var hosts wire.Bits
	for host := 2; host <= last; host++ {
		hosts.Add(host)
	}
	return block.EncodeTree(m, opener, paths, hosts)
}

func TestOnlyTheHostsOfADetourCarryAnOpenersFullShareAbroad(t *testing.T) {
	tooltest.Slow(t)
	const count, bytes = 80, 9 << 10
	const hosts = 300 // That is more than a home and the longest route.
	for name, c := range map[string]struct {
		from    core.HostID
		last    int
		crosses bool
	}{
		"a way round":            {opener, loop - 1, true},
		"a tree of all the mesh": {opener, hosts - 1, false},
		"a voter's tree":         {loop - 1, loop - 1, false},
	} {
		f := newFencedAmong(hosts)
		course := block.Course{Tree: f.tree(c.last)}
		for range count {
			f.Hosts[c.from].Do(func(n *node.Node) { n.Env.Net.Cast(course, core.PortClaim, core.ClassRound, make([]byte, bytes)) })
			f.Run(time.Second / 2)
		}
		if came := f.got[far] / bytes; c.crosses && came < count || !c.crosses && came > count/2 {
			t.Errorf("%s: %d of %d came", name, came, count)
		}
	}
}

// replaceOpener gives all running hosts a manifest in which another host opens.
func (f *fenced) replaceOpener() {
	last := f.Chain.Latest()
	draft := last.Next(sim.Epoch.Add(f.Now()), "")
	draft.Authorities[0].Openers, draft.Authorities[0].Proposers = []manifest.HostID{2}, nil
	draft.SetTerms(last)
	draft.Sign(last.Suite.NewSigner(f.Operator.Signing))
	longer := tooltest.Must(f.Chain.Extend(draft.Encode()))
	for _, h := range f.Hosts[:loop] {
		h.Install(longer)
	}
	f.Run(time.Second)
}

func TestOutgoingOpenerKeepsItsShareAbroad(t *testing.T) {
	tooltest.Slow(t)
	f := newFenced()
	f.replaceOpener()
	if f.flood(opener, core.ClassRound, 120, 1000, time.Second/4); f.got[far] != 120*1000 {
		t.Errorf("%d of 120 came", f.got[far]/1000)
	}
}

func TestNewManifestLetsNoOldFloodOutOfItsRegion(t *testing.T) {
	f := newFenced()
	var kept block.Packet
	f.Hosts[opener].Do(func(n *node.Node) {
		kept = n.Relay.SignFlood(block.Course{Bound: block.InRing}, core.PortClaim, core.ClassRound, []byte("old"))
	})
	f.replaceOpener()
	f.Hosts[opener].Do(func(n *node.Node) { n.Relay.Enqueue(voter, kept) })
	if f.Run(time.Second); f.got[2] == 0 || f.got[far] > 0 {
		t.Errorf("%d bytes came at home, and %d abroad", f.got[2], f.got[far])
	}
}

// Others cause a host's answers, by searching for it.
func TestAnswersToSearchesShutNoneOfTheirHostsOwnFloodsOut(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct {
		from  core.HostID
		class core.Class
	}{{opener, core.ClassRound}, {voter, core.ClassRound}, {voter, core.ClassMessage}} {
		f, answered := newFenced(), 0
		f.Hosts[far].Node.Env.Ports[core.PortAnswer] = func(p core.Packet) { answered += len(p.Payload) }
		const seconds = 90
		for range seconds / 2 {
			for range 8 {
				f.Hosts[c.from].Do(func(n *node.Node) { n.Env.Net.Flood(nil, core.PortAnswer, c.class, make([]byte, 1900)) })
				f.Run(time.Second / 4)
			}
			f.flood(c.from, c.class, 1, 400, 0)
		}
		if f.Run(time.Second); f.got[2] != 400*seconds/2 || f.got[far] != f.got[2] || answered/seconds > 2<<10 {
			t.Errorf("of host %d's %d floods of class %d, %d came at home and %d abroad, beside %d bytes of answers a second",
				c.from, seconds/2, c.class, f.got[2]/400, f.got[far]/400, answered/seconds)
		}
	}
}
