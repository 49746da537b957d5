package gather_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// floodsInAdvance counts, from now on, a host's calls that order floods before any reply is missing.
func floodsInAdvance(env *core.Env) *int {
	count := new(int)
	env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) {
		if m.Attempt == 0 && (m.FloodAll || len(m.Flood) > 0) {
			*count++
		}
	}}
	return count
}

// strain makes a host one whose rounds have been slow on full processors.
func strain(h *sim.Host, overload time.Duration) {
	h.Overload, h.Saturated, h.Node.Env.LoadUntil[core.Strained] = overload, true, time.Hour
}

// A slow host is full for as long as each period's rounds last.
func TestFullCallerWhoseRoundsWereQuickListsAtOnceThroughoutAnAttack(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.Host("a").Overload, d.Host("a").Saturated = period/4, true
	for attack := range 2 {
		d.dropRouted("x", "q")
		if took := d.call(d.series("a"), gather.Request{}); took > period/8 {
			t.Errorf("in attack %d, the reply took %v", attack, took)
		}
		d.Run(period)
		strain(d.Host("a"), period/4)
		clear(d.Conduct)
		for range 3 {
			d.round()
		}
	}
}

func TestOverloadedCallerStartsNoFloodForRepliesThatAreOnlyLate(t *testing.T) {
	for _, overload := range []time.Duration{0, period / 4} {
		d := newDetour(t)
		d.round()
		strain(d.Host("a"), overload)
		d.delay(period/10, "x", "q")
		if lists := d.round(); (lists > 0) != (overload == 0) {
			t.Errorf("an overload of %v gave %d lists", overload, lists)
		}
	}
}

func TestOverloadedCloserTriesRoutesFirstAndStillGetsPastDroppers(t *testing.T) {
	for _, overload := range []time.Duration{0, period / 4} {
		d := newDetour(t)
		d.dropRouted("x", "q")
		d.Host("a").Node.Env.Net = everyoneHears{d.Host("a").Node.Env.Net, d.Host("r").ID}
		d.round()
		d.round()
		d.Host("r").Overload = overload
		ordered := floodsInAdvance(d.Host("r").Node.Env)
		if took := d.call(d.series("r"), gather.Request{}); took > period/3+overload || (*ordered > 0) != (overload == 0) {
			t.Errorf("with an overload of %v, %d calls ordered floods, and the reply took %v", overload, *ordered, took)
		}
	}
}

func TestCallerFloodsInAdvanceOnlyIfNoTimeoutFitsAndItIsNotOverloaded(t *testing.T) {
	for _, c := range []struct {
		needed, overload time.Duration
		floods           int
	}{{period, 0, 1}, {period / 2, 0, 0}, {period, period / 4, 0}} {
		d := newDetour(t)
		d.round()
		d.Host("a").Overload = c.overload
		ordered, series := floodsInAdvance(d.Host("a").Node.Env), d.series("a")
		var first *gather.Call
		d.Host("a").Do(func(*node.Node) { first = series.Call(gather.Request{Voters: d.IDs("q")}) })
		d.Run(period / 20)
		first.Brace(c.needed)
		d.call(series, gather.Request{})
		if *ordered != c.floods {
			t.Errorf("%+v: %d calls ordered floods", c, *ordered)
		}
	}
}

// everyoneHears adds a listener to each call.
type everyoneHears struct {
	core.Net
	listener core.HostID
}

func (n everyoneHears) Cast(course block.Course, port core.Port, class core.Class, payload []byte) bool {
	if m, err := gather.DecodeCall(payload); err == nil {
		m.Audience.Add(int(n.listener))
		payload = m.Encode()
	}
	return n.Net.Cast(course, port, class, payload)
}

// In newHopeless floods bring v1 past x, but v2 to v4 and f are down, so nothing can make a quorum. One round has shown that.
func newHopeless() *poll {
	p := newFork()
	for _, host := range p.IDs("v2", "v3", "v4", "f") {
		p.Hosts[host].Crash()
	}
	p.corrupt(p.IDs("x", "y"), func(_ core.HostID, packet *core.Packet) time.Duration {
		if isReply(packet) && !packet.Flooded && packet.Port != core.PortBundles {
			return routetest.Drop
		}
		return 0
	})
	p.run()
	return p
}

func TestOpenerThatNoFloodCanHelpKeepsNoVoterFlooding(t *testing.T) {
	p := newHopeless()
	ordered := floodsInAdvance(p.Host("a").Node.Env)
	for range 3 {
		p.run()
	}
	if *ordered > 0 || !p.heard[0].Has(int(p.Host("v1").ID)) {
		t.Errorf("%d calls ordered floods, and these were heard: %v", *ordered, p.heard[0])
	}
}

// With links of 90 ms the tree is still bringing replies when the cutoff and the overload have both passed.
func TestTreeThatKeepsUpGetsItsExtraTimeFromAnOverloadedCallerToo(t *testing.T) {
	p := newPoll(t, "grid118.csv", sized(1, 100, 1)...)
	opener := p.Hosts[p.openers[0]]
	strain(opener, period/4)
	for _, delay := range []time.Duration{25 * time.Millisecond, 25 * time.Millisecond, 90 * time.Millisecond} {
		for _, edge := range p.Graph.Edges() {
			p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay = delay
		}
		p.run()
	}
	if lists := p.stats().Retries; lists > 0 {
		t.Errorf("it sent %d lists", lists)
	}
}

func TestOverloadPutsOffNoListOnceAWaitForBallotsHasUsedUpTheTime(t *testing.T) {
	for needed, late := range map[time.Duration]bool{period: false, period / 2: true} {
		d := newDetour(t)
		d.round()
		strain(d.Host("a"), period/4)
		series := d.series("a")
		var first *gather.Call
		d.Host("a").Do(func(*node.Node) { first = series.Call(gather.Request{Voters: d.IDs("q")}) })
		d.Run(period / 20)
		first.Brace(needed)
		d.dropRouted("x", "q")
		if took := d.call(series, gather.Request{}); (took > period/4) != late {
			t.Errorf("with %v needed, the reply took %v", needed, took)
		}
	}
}

// Timers ring late on a host that has bursts of work and idle time between them.
func TestHeldRepliesCostARoundOneTimeoutThoughItsCallersTimersRingLate(t *testing.T) {
	tooltest.Slow(t)
	for _, hold := range []time.Duration{350 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond, 800 * time.Millisecond} {
		p := newPoll(t, "grid118.csv", sized(6, 60, 4)...)
		for _, edge := range p.Graph.Edges() {
			p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay = 10 * time.Millisecond
		}
		for _, opener := range p.openers {
			p.Hosts[opener].Overload = period / 4
		}
		p.run()
		p.run()
		p.corrupt(p.central(4), func(_ core.HostID, packet *core.Packet) time.Duration {
			if isReply(packet) {
				return hold
			}
			return 0
		})
		for round := range 3 {
			if took := p.run(); slices.Max(took) > period*4/5 {
				t.Errorf("held for %v, the rounds of period %d took %v", hold, round, took)
			}
		}
	}
}

func TestRelayThatHeldRepliesHasNotEarnedALongTimeoutForItsNextAttack(t *testing.T) {
	p := newFork()
	p.corrupt(p.IDs("x", "y"), func(_ core.HostID, packet *core.Packet) time.Duration {
		if isReply(packet) {
			return 450 * time.Millisecond
		}
		return 0
	})
	p.run()
	clear(p.Conduct)
	for range 3 {
		p.run()
	}
	p.corrupt(p.IDs("x", "y"), func(_ core.HostID, packet *core.Packet) time.Duration {
		if isReply(packet) && packet.Port != core.PortBundles {
			return routetest.Drop
		}
		return 0
	})
	if took := p.timeFirst(); took > period/5 {
		t.Errorf("the round took %v", took)
	}
}

// timeFirst runs a round of the first authority, whether or not honest paths could carry it.
func (p *poll) timeFirst() time.Duration {
	start, took := p.Now(), period
	p.Hosts[p.openers[0]].Do(func(n *node.Node) {
		p.call(n.Gather.NewSeries(0, n.Env.Now()+period), 0, 0, func() { took = p.Now() - start })
	})
	p.Run(period)
	return took
}

// afterALateBallot has a hub hold or drop one ballot of seven on its way to an overloaded opener, and counts the next round's orders to flood.
func afterALateBallot(t *testing.T, held time.Duration) int {
	body := sim.Layout("a-hub hub-far a-v3 a-v4 a-v5 a-v6 a-v7")
	const hub, far = 1, 2
	body.Agents, body.Authorities = nil, nil
	r := &region{t: t, voters: []core.HostID{0, far, 3, 4, 5, 6, 7}}
	routetest.AddAuthority(&body, 0, r.voters)
	r.Mesh = newMesh(body, 1)
	for _, voter := range r.voters {
		r.Hosts[voter].Node.Gather.Handle(func(in *gather.Incoming) { in.Reply(slices.Clone(in.Payload)) })
	}
	r.round(5)
	r.Hosts[0].Overload = period / 4
	r.Conduct[hub] = func(_ core.HostID, p *core.Packet) time.Duration {
		if isReply(p) {
			return held
		}
		return 0
	}
	r.round(5)
	delete(r.Conduct, hub)
	ordered := floodsInAdvance(r.Hosts[0].Node.Env)
	r.round(5)
	return *ordered
}

func TestOverloadedOpenerHasNoBallotFloodedThatWasOnlyLate(t *testing.T) {
	if late, lost := afterALateBallot(t, period/2), afterALateBallot(t, routetest.Drop); late > 0 || lost == 0 {
		t.Errorf("%d calls ordered floods after a late ballot, and %d after a lost one", late, lost)
	}
}
