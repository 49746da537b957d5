package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// timeoutMargin covers scheduling noise, which does not shrink with the mesh.
	timeoutMargin = 25 * time.Millisecond
	// A timeout takes at most one part in timeoutShare of a round, since relays that hold replies can stretch any estimate.
	timeoutShare = 5
	// Floods are not held for a tree that takes over one part in slowestHeldStep of the time left: they may be quicker.
	slowestHeldStep = 3
	// maxLists is how many lists of the missing a call may send. The waits between them double.
	maxLists = 4
	// maxRepliesEach is how many different replies one voter may make a caller handle. Two make a proof.
	maxRepliesEach = 4
	// lateRepliesFor is how long after its deadline a call still passes replies on.
	lateRepliesFor = 2 * time.Second
)

// Call is a request in progress.
type Call struct {
	g       *Gatherer
	series  *Series
	request Request
	step    int
	message CallMessage
	tree    *namedTree
	// voters leaves out this host, and any that is quarantined or not in the mesh.
	voters []core.HostID
	// sent holds what each voter has sent, by the hash of its content.
	sent    map[core.HostID][]keys.Hash
	began   time.Duration
	timer   core.Timer
	stopped bool

	arrivals
}

// Call sends a request. It lists the missing voters until Stop is called or the deadline passes.
func (s *Series) Call(request Request) *Call {
	g, env, atlas := s.g, s.g.env, s.g.atlases.Current()
	g.lastNumber++
	g.stats.Calls++
	c := &Call{g: g, series: s, request: request, step: min(s.calls, stepsTimed-1), began: env.Now()}
	c.message = CallMessage{
		Incarnation: env.Incarnation, Number: g.lastNumber, Authority: s.electorate.authority, Expect: request.Expect, Payload: request.Payload,
	}
	if s.last != nil {
		c.tree = s.last.tree
	}
	if s.last != nil && s.last.stopped {
		c.message.Ends = s.last.message.Number
	}
	everyone := slices.Concat(request.Voters, request.Listeners)
	for _, host := range everyone {
		if atlas.Manifest.Active(host) && host != env.Self && !atlas.Removed(int(host)) {
			c.message.Audience.Add(int(host))
		}
	}
	if slices.Contains(everyone, env.Self) {
		env.After(0, func() {
			g.handle(&Incoming{Caller: env.Self, Incarnation: env.Incarnation, Payload: request.Payload, g: g, own: c})
		})
	}
	if len(c.message.Audience) == 0 || !atlas.Has(int(env.Self)) {
		return c
	}
	if len(request.Voters) > 0 {
		c.awaitReplies(atlas)
	}
	c.flood()
	c.sendByBypasses()
	return c
}

func (c *Call) awaitReplies(atlas *route.Atlas) {
	g, s := c.g, c.series
	c.sent = make(map[core.HostID][]keys.Hash, len(c.request.Voters))
	for _, voter := range c.request.Voters {
		if c.message.Audience.Has(int(voter)) && !atlas.Convicted(int(voter)) {
			c.voters, c.sent[voter] = append(c.voters, voter), nil
		}
	}
	c.chooseWays(atlas)
	s.last, s.calls = c, s.calls+1
	c.timer = g.env.After(c.timeout(), c.list)

	tag := c.message.Tag()
	g.calls[tag] = c
	g.env.After(max(0, s.left()), func() {
		c.Stop()
		c.review()
		g.env.After(lateRepliesFor, func() { delete(g.calls, tag) })
	})
}

// chooseWays names the call's tree, and says which voters flood their replies, and when.
func (c *Call) chooseWays(atlas *route.Atlas) {
	g, s, e, m := c.g, c.series, c.series.electorate, &c.message
	late := s.left() < s.span()/2 && g.env.Overload() == 0
	if s.calls == 0 {
		// A voter that the quorum can do without causes no timeout, but must not lose its vote.
		c.tree, m.Flood, m.FloodAll = g.nameTree(atlas, e, m.Audience), slices.Clone(e.unrouted), e.treeFails() || late
		return
	}
	if !s.last.message.floodsAtOnce() && s.last.leanedOnFloods() {
		g.enterFloodMode(e)
	}
	// There is no time for a second timeout, nor for one in the second half of a series.
	m.FloodAll = e.flooding() || late
	step := e.roundTrip + e.work[c.step] + timeoutMargin
	switch served := s.last.isQuorum(s.last.routed.Count()); {
	case e.treeFails() && !served:
		// The floods go on, so a better tree can only gain time.
		if 2*s.last.routed.Count() < s.last.heard.Count() { // Otherwise the rest may only be on a long detour.
			s.last.weigh(false)
		}
		c.tree = g.nameTree(atlas, e, m.Audience)
	case m.FloodAll && (served || e.flooding()) && step < min(s.longestTimeout(), s.left()/slowestHeldStep):
		// If the tree serves again, the next call comes before any flood has left.
		m.Hold = min(step, s.left()/timeoutShare)
	}
}

// flood sends the call or its list. Each host that carries it pays a frame and
// a signature check, so while all is well it keeps to the tree.
func (c *Call) flood() {
	g, s, e, m := c.g, c.series, c.series.electorate, &c.message
	m.Age, m.Lasts = c.age(), s.left()
	if c.tree != nil {
		m.Manifest, m.Tree = c.tree.manifest, c.tree.code
		calm := g.env.Now() >= g.evidence.troubledUntil && !m.FloodAll && len(e.unrouted) == 0 && m.Attempt == 0
		if len(c.request.Voters) == 0 { // No list will follow, so the tree must just have reached everyone.
			calm = calm && s.routed.Count() == len(s.last.voters)
		}
		m.DownTree = calm && c.tree.holds(m.Audience)
	}
	var scope wire.Bits
	if !m.DownTree {
		among := slices.Clone(m.Audience)
		among.Add(int(g.env.Self))
		scope = g.atlases.Current().Scope(among, nil)
	}
	sent := g.env.Net.Flood(scope, core.PortGather, core.ClassRound, m.Encode())
	// A closer with a backlog can use up its allowance of floods. A list repeats any other call, but nothing would repeat an outcome.
	if !sent && len(c.request.Voters) == 0 && s.left() > 0 {
		g.env.After(max(s.longestTimeout()/2, timeoutMargin), c.flood)
	}
}

// Stop ends the lists. Late replies are still passed on.
func (c *Call) Stop() {
	if c.stopped || c.timer == nil {
		return
	}
	c.stopped, c.lasted, c.needed = true, c.age(), c.heard.Count()
	c.timer.Stop()
	c.g.env.After(min(c.lasted, c.series.longestTimeout())+reviewMargin, c.review)
}

func (c *Call) age() time.Duration { return c.g.env.Now() - c.began }

// timeout returns how long the replies may take before the missing are listed.
func (c *Call) timeout() time.Duration {
	e, wait := c.series.electorate, c.series.longestTimeout()
	if e.roundTrip > 0 && !c.message.FloodAll {
		wait = min(wait, e.roundTrip*3/2+e.work[c.step]+timeoutMargin)
	}
	// The replies may be waiting in this host's own queues.
	return max(wait, timeoutMargin) + c.message.Hold + min(c.g.env.Overload(), c.series.longestTimeout()/2)
}

// streaming reports whether the tree has brought more than a few replies in the last third of the call's age.
func (c *Call) streaming() bool {
	earlier, _ := slices.BinarySearch(c.took, c.age()*2/3)
	return len(c.took)-earlier > len(c.voters)/20
}

// list floods the list of the missing.
func (c *Call) list() {
	env, s, m := c.g.env, c.series, &c.message
	if s.left() <= 0 || m.Attempt == maxLists {
		return
	}
	// Floods would only slow a tree that is still delivering. It gets as long again as the cap,
	// which says nothing of how fast the mesh is, and on an overloaded host all the time that it needs.
	age, limit := c.age(), s.longestTimeout()
	if slow := env.Overload() > 0 || (m.Attempt == 0 && age >= limit && age < 2*limit); slow && c.streaming() {
		c.timer = env.After(limit/4, c.list)
		return
	}
	c.timer = env.After(max(c.timeout(), s.span()/8)<<m.Attempt, c.list)
	missing := slices.DeleteFunc(slices.Clone(c.voters), func(voter core.HostID) bool { return !c.wants(voter) })
	if len(missing) == 0 {
		return // A reply may yet fail its check.
	}
	m.Attempt++
	m.Audience, m.Flood, m.Hold = route.SetOf(missing), nil, 0
	m.Transit = c.timeout() / 2
	// Voters that are still thinking after a third of the time could not afford another list.
	m.FloodAll = s.electorate.flooding() || s.left() < s.span()*2/3
	c.g.stats.Retries++
	env.Log.Debug("replies are missing", "authority", m.Authority, "step", c.step, "list", m.Attempt, "after", c.age(), "missing", len(missing))
	c.flood()
}

func (c *Call) wants(voter core.HostID) bool {
	if c.request.Wanted == nil {
		return len(c.sent[voter]) == 0
	}
	return c.request.Wanted(voter)
}

func (c *Call) deliver(from core.HostID, payload []byte) {
	if c.request.OnReply != nil {
		c.request.OnReply(from, payload)
	}
}

func (g *Gatherer) takeRouted(p core.Packet) {
	var b Bundle
	if b.Decode(g.macs.check(p)) == nil && len(b.Entries) == 1 {
		g.take(p, &b, &b.Entries[0])
	}
}

func (g *Gatherer) takeFlooded(p core.Packet) {
	g.evidence.noteTrail(p.Path, g.env.Now())
	var b Bundle
	if len(g.calls) == 0 || b.Decode(p.Payload) != nil {
		return
	}
	for i := range b.Entries {
		g.take(p, &b, &b.Entries[i])
	}
}

// take counts an entry whose origin is certain.
func (g *Gatherer) take(p core.Packet, b *Bundle, e *Entry) {
	c := g.calls[e.Tag]
	if c == nil || e.Caller != g.env.Self {
		return
	}
	sent, asked := c.sent[p.Origin]
	if !asked {
		return
	}
	c.noteArrival(p, e.Held)
	content, _ := e.split()
	id := keys.Sum(content)
	if len(sent) < maxRepliesEach && !slices.Contains(sent, id) {
		c.sent[p.Origin] = append(sent, id)
		g.Deliver(c, p.Origin, c.request.Expect.restore(p.Origin, b, e))
	}
}
