package gather

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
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
	// everyone is the audience of the call itself. voters leaves out this host, and any that is quarantined or not in the mesh.
	everyone wire.Bits
	voters   []core.HostID
	// sent holds what each voter has sent, by the hash of its content.
	sent    map[core.HostID][]keys.Hash
	began   time.Duration
	timer   core.Timer
	stopped bool
	// The last list, or the call, asked missed voters when routes had brought routedBefore.
	missed, routedBefore int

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
	c.everyone, c.heardAt = c.message.Audience, map[core.HostID]time.Duration{}
	c.missed = max(1, len(c.voters))
	c.chooseWays(atlas)
	s.first, s.last, s.calls = cmp.Or(s.first, c), c, s.calls+1
	c.timer = g.env.After(c.timeout(), c.list)

	tag := c.message.Tag()
	g.calls[tag] = c
	g.env.After(max(0, s.left()), func() {
		if c == s.last {
			s.end()
		}
		c.Stop()
		c.review()
		g.env.After(lateRepliesFor, func() { delete(g.calls, tag) })
	})
}

// flood sends the call or its list. Each host that carries it pays a frame and a signature check, so while all is well
// it keeps to the tree. A call that orders no floods keeps near that, and so does an overloaded caller's first list.
func (c *Call) flood() {
	g, s, e, m := c.g, c.series, c.series.electorate, &c.message
	m.Age, m.Lasts = c.age(), s.left()
	if c.tree != nil {
		m.Manifest, m.Tree = c.tree.manifest, c.tree.code
		m.DownTree = !m.FloodAll && !m.AlsoBack && !e.treeMissed && c.tree.holds(m.Audience)
	}
	var scope wire.Bits
	atlas, among := g.atlases.Current(), slices.Clone(m.Audience)
	among.Add(int(g.env.Self))
	switch {
	// No list would follow if a relay dropped an outcome. So that also takes the links beside the tree, at the pace of messages.
	// It takes all links if some voter has not been heard at all, and so may not know to ask for it.
	case len(c.request.Voters) == 0 && m.DownTree && s.first != nil && s.first.heard.Count() == len(s.first.voters):
		scope = atlas.Scope(among, c.tree.near.Has)
	case len(c.request.Voters) == 0, !m.DownTree && m.ordersFloods(), m.Attempt > 1, m.AlsoBack && g.env.Overload() == 0:
		scope = atlas.Scope(among, nil)
	case !m.DownTree:
		scope = atlas.Scope(among, c.tree.near.Has)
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
	c.stopped, c.lasted = true, c.age()
	c.timer.Stop()
	c.g.env.After(min(c.lasted, c.series.longestTimeout())+reviewMargin, c.review)
}

func (c *Call) age() time.Duration { return c.g.env.Now() - c.began }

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
	c.noteArrival(p, e)
	content, _ := e.split()
	id := keys.Sum(content)
	if len(sent) < maxRepliesEach && !slices.Contains(sent, id) {
		c.sent[p.Origin] = append(sent, id)
		g.Deliver(c, p.Origin, c.request.Expect.restore(p.Origin, b, e))
	}
}
