package gather

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// maxHeldCalls bounds the calls kept for each caller. The oldest makes room.
	maxHeldCalls = 256
	// maxHeldBytes bounds their payloads. An opener has heldBytesEach more for each of its authorities.
	maxHeldBytes, heldBytesEach = 256 << 10, 64 << 10
	// holdFor is how long a call is remembered after its replies have ceased to be of use.
	holdFor = 5 * time.Second
)

// caller is what a host keeps about another's calls, whoever they are for.
type caller struct {
	incarnation core.Incarnation
	// held is in the order of arrival. The calls whose numbers are in forgotten have left it, so they are replays.
	held      []heardCall
	forgotten pace.Window
	// floods is what this host may flood for it as an opener, by authority. servedAt is when it last had a spare turn.
	floods   map[manifest.AuthorityID]pace.Allowance
	servedAt time.Duration
}

type heardCall struct {
	number uint64
	tag    Tag
	// leave is that of the newest attempt.
	leave
	attempt int
	// in is nil unless the call is to this host.
	in *Incoming
}

func (c *caller) find(tag Tag) *heardCall {
	for i := len(c.held) - 1; i >= 0; i-- {
		if c.held[i].tag == tag {
			return &c.held[i]
		}
	}
	return nil
}

// forget lets go of the calls that pass a test.
func (c *caller) forget(test func(heardCall) bool) {
	c.held = slices.DeleteFunc(c.held, func(heard heardCall) bool {
		if test(heard) {
			c.forgotten.Add(heard.number)
		}
		return test(heard)
	})
}

// Incoming is a call as a voter gets it.
type Incoming struct {
	// Caller made the call, in this Incarnation.
	Caller      core.HostID
	Incarnation core.Incarnation
	Payload     []byte
	// Hint may be set before Reply. It only spares the caller work, so it goes by routes, and never in a flood.
	Hint []byte

	g      *Gatherer
	caller *caller
	own    *Call // Set instead of caller, for this host's own call.
	latest CallMessage
	// route leads up the call's tree, or is nil. bypass is the way back by which the call came, if that crosses a removed host.
	route, bypass core.Path
	reroutes      int

	reply    []byte
	answered bool
	// heardAt is when the call came, and took how long after that the reply was ready.
	heardAt, took time.Duration
	// held is how long after heardAt the last copy was ready to leave.
	held               time.Duration
	mustFlood, widened bool
	// floods counts the times that the reply was flooded, the last of them at floodedAt.
	floods    int
	floodedAt time.Duration
}

func (g *Gatherer) hear(p core.Packet) {
	m, err := DecodeCall(slices.Clone(p.Payload)) // Or a small call that is held would keep its whole frame in memory.
	if err != nil {
		return
	}
	m.Audience = m.Addressees(g.env.Manifest())
	c, now := g.callerOf(p.Origin, m.Incarnation), g.env.Now()
	if c == nil || (c.forgotten.Has(m.Number) && c.find(m.Tag()) == nil) {
		return
	}
	g.reader.changed[p.Origin] = c
	defer g.trim(p.Origin, c)
	if ended := c.find(tagOf(m.Incarnation, m.Ends)); ended != nil {
		ended.until = min(ended.until, now)
	}
	heard := c.find(m.Tag())
	if heard == nil {
		heard = g.remember(c, heardCall{number: m.Number, tag: m.Tag(), leave: leave{until: now + m.Lasts}})
	}
	if ordered := m.ordered(); len(ordered) > 0 && m.Attempt >= heard.attempt {
		heard.voters, heard.ring, heard.others, heard.attempt = ordered, p.Ring, g.regionOf(p.Origin, &m), m.Attempt
		g.noteOrder(p.Origin, &m)
	}
	if heard.in != nil {
		heard.in.reroute(&m, p.Up)
		heard.in.hearList(&m, p.Path)
		return
	}
	if !m.Audience.Has(int(g.env.Self)) {
		return
	}
	in := &Incoming{Caller: p.Origin, Incarnation: m.Incarnation, Payload: m.Payload, g: g, caller: c, latest: m, heardAt: now - m.Age, route: p.Up, widened: m.widens(g.env.Self)}
	if m.Sounding {
		if heard.in = in; g.opens(p.Origin, m.Authority) && m.Audience.Count() <= sounded {
			in.SendBy(in.route, nil)
		}
		return
	}
	// If only a list gets here, the tree is broken.
	in.mustFlood = m.FloodAll || m.Flood.Has(int(g.env.Self)) || m.Attempt > 0
	if in.route == nil && !in.mustFlood {
		in.route = p.Path.Reversed()
	}
	in.noteTrail(p.Path)
	if m.Attempt == 0 && g.opens(p.Origin, m.Authority) {
		g.learnFromOpener(p, &m)
	}
	heard.in = in
	g.handle(in)
}

func (g *Gatherer) opens(host core.HostID, id manifest.AuthorityID) bool {
	return int(id) < len(g.env.Manifest().Authorities) && slices.Contains(g.Openers(id), host)
}

// noteTrail keeps the way of a call that a removed host brought first. No flood of replies goes that way.
func (in *Incoming) noteTrail(came core.Path) {
	if in.g.crossesRemoved(came) {
		in.bypass = came.Reversed()
	}
}

// makeRoom forgets the call that ends first. The oldest may be that of a slow round among quick ones.
func (c *caller) makeRoom() {
	first := slices.MinFunc(c.held, func(a, b heardCall) int { return cmp.Compare(a.until, b.until) })
	c.forget(func(held heardCall) bool { return held.tag == first.tag })
}

func (c *caller) heldBytes() (size int) {
	for _, heard := range c.held {
		if size += len(heard.voters) + heard.ring.Named(); heard.in != nil {
			size += len(heard.in.Payload) + len(heard.in.latest.Payload) + len(heard.in.latest.Audience)
		}
	}
	return size
}

// trim holds a caller to its share of memory.
func (g *Gatherer) trim(host core.HostID, c *caller) {
	if c.heldBytes() <= maxHeldBytes {
		return
	}
	share := maxHeldBytes
	for id := range g.env.Manifest().Authorities {
		if g.opens(host, manifest.AuthorityID(id)) {
			share += heldBytesEach
		}
	}
	for c.heldBytes() > share {
		c.makeRoom()
	}
}

func (g *Gatherer) remember(c *caller, heard heardCall) *heardCall {
	if len(c.held) == maxHeldCalls {
		c.makeRoom()
	}
	if g.sweeper == nil {
		g.sweeper = g.env.After(holdFor, g.sweep)
	}
	c.held = append(c.held, heard)
	return &c.held[len(c.held)-1]
}

// hearList acts on a list of the missing. A voter that is still thinking, or whose
// reply has only just left, floods nothing before the cutoff: only it can tell these from loss.
func (in *Incoming) hearList(m *CallMessage, came core.Path) {
	if m.Attempt <= in.latest.Attempt {
		return
	}
	if m.widens(in.g.env.Self) && !in.widened { // No copy that has left may go so far.
		in.widened, in.floods = true, 0
	}
	in.latest, in.mustFlood = *m, in.mustFlood || m.FloodAll
	bypassed := in.bypass != nil
	in.noteTrail(came)
	if !in.answered || !in.ofUse() {
		return
	}
	if !bypassed {
		in.SendBy(in.bypass, in.reply)
	}
	if m.FloodAll || in.took < m.ReadyBy {
		in.flood()
	}
}

// callerOf returns nil for an incarnation older than one that has called.
func (g *Gatherer) callerOf(host core.HostID, incarnation core.Incarnation) *caller {
	c := g.callers[host]
	switch {
	case c == nil:
		c = &caller{incarnation: incarnation, floods: map[manifest.AuthorityID]pace.Allowance{}}
		g.callers[host] = c
	case incarnation.Compare(c.incarnation) > 0:
		c.incarnation, c.held, c.forgotten = incarnation, nil, pace.Window{}
	case incarnation != c.incarnation:
		return nil
	}
	return c
}

// sweep lets go of old calls.
func (g *Gatherer) sweep() {
	g.sweeper = nil
	for _, c := range g.callers {
		c.forget(func(held heardCall) bool { return held.until+holdFor <= g.env.Now() })
		if len(c.held) > 0 && g.sweeper == nil {
			g.sweeper = g.env.After(holdFor, g.sweep)
		}
	}
}

// Reply sends payload to the caller, now and again if the caller misses it. It
// may be called long after the call came. A second reply replaces the first.
// The payload must not exceed MaxPayload, nor change afterwards.
func (in *Incoming) Reply(payload []byte) { in.g.Reply(in, payload) }

func (in *Incoming) send(payload []byte) {
	g := in.g
	if in.own != nil {
		g.env.After(0, func() { g.Deliver(in.own, g.env.Self, payload) })
		return
	}
	in.reply, in.answered, in.took = payload, true, g.env.Now()-in.heardAt
	in.held, in.floods = in.took, 0
	routed := in.SendBy(in.route, payload)
	in.SendBy(in.bypass, payload)
	if in.mustFlood || !routed {
		in.flood()
	}
}

// Route returns this host's path to the caller, or nil if its reply is only flooded.
func (in *Incoming) Route() core.Path { return in.route }

// SendBy sends one copy of a reply along a path to the caller, and reports whether it left.
func (in *Incoming) SendBy(path core.Path, payload []byte) bool {
	if path == nil {
		return false
	}
	return in.g.env.Net.Send(path, core.PortGather, core.ClassRound, in.g.macs.add(in.Caller, in.alone(payload, in.Hint)))
}

// ofUse reports whether the caller still wants replies, as far as this host has heard.
func (in *Incoming) ofUse() bool {
	heard := in.caller.find(in.latest.Tag())
	wanted := heard != nil && in.g.env.Now() < heard.until && in.latest.Audience.Has(int(in.g.env.Self))
	return wanted && !in.g.env.Standing.Quarantined(in.Caller)
}
