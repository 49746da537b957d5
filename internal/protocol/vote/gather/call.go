package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
)

const (
	// maxRepliesEach is how many different replies one voter may make a caller handle. Two make a proof.
	maxRepliesEach = 4
	// lateRepliesFor is how long after its deadline a call still passes replies on.
	lateRepliesFor = 2 * time.Second
	// A tree that brings sparePercent of a quorum can lose some more.
	sparePercent = 110
)

// Call is a request in progress.
type Call struct {
	g       *Gatherer
	series  *Series
	request Request
	step    int
	message CallMessage
	// tree is nil if no replies are to come up one.
	tree *tree.Tree
	// voters leaves out this host, and any that is quarantined or not in the mesh.
	voters []core.HostID
	// sent holds what each voter has sent, by the hash of its content.
	sent    map[core.HostID][]keys.Hash
	began   time.Duration
	timer   core.Timer
	stopped bool
	// cutoff is the age from which every missing voter floods its reply.
	cutoff time.Duration
	// listedAt is the age at the first list, or 0.
	listedAt time.Duration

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
	c.message.Attacked = env.Now() < s.electorate.attackedUntil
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
	for _, voter := range request.Voters {
		if c.message.Audience.Has(int(voter)) && !atlas.Convicted(int(voter)) {
			c.voters = append(c.voters, voter)
		}
	}
	c.chooseWays()
	if len(request.Voters) > 0 {
		c.awaitReplies()
	}
	c.cast(c.course())
	return c
}

// chooseWays names the call's tree, and says which voters flood their replies.
func (c *Call) chooseWays() {
	s, m, last := c.series, &c.message, c.series.last
	// Those whom the tree has missed must not lose their vote. A later step needs them only if the rest are few.
	if missed := s.electorate.missed; last == nil || len(c.voters)-missed.Count() < c.quorum()*sparePercent/100 {
		m.Flood = slices.Clone(missed)
	}
	if last != nil {
		if last.stopped {
			m.Ends = last.message.Number
		}
		s.flooding = s.flooding || last.neededFloods() && !last.keepsUp(last.quorum()-len(last.routedAt))
		for voter := range last.rescued {
			if !last.routed.Has(int(voter)) {
				m.Flood.Add(int(voter))
			}
		}
	}
	if len(c.voters) > 0 && (last == nil || s.tree != nil && s.tree.Manifest != c.g.env.Manifest()) {
		s.chooseTree(c.voters, m.Audience)
	}
	// While floods carry a series, its first call's replies are enough to try the tree with.
	if s.tree != nil && s.tree.Manifest == c.g.env.Manifest() && (last == nil || !s.flooding) {
		c.tree = s.tree
	}
	if s.flooding || (s.braced || s.suspect) && len(c.voters) > 0 {
		m.FloodAll, m.Flood, s.suspect = true, nil, false
	}
}

// course keeps a call to its tree while all is well, since each host that carries it pays a frame and a signature check.
// If the tree has missed somebody, or no list would follow a loss, the call also takes the other links with the messages.
func (c *Call) course() (course block.Course) {
	e, m := c.series.electorate, &c.message
	if c.tree != nil {
		course.Tree = c.tree.Code
	}
	switch {
	case c.tree == nil || m.FloodAll || !c.tree.Holds(m.Audience):
	case len(c.voters) == 0 || len(m.Flood) > 0:
		course.Beside = block.Slowly
	default:
		course.Beside = block.Never
	}
	if course.Beside != block.AtOnce && len(c.voters) > 0 {
		course.Depth, course.Hold = c.tree.Depth, e.quickest*holdPercent/100
	}
	if course.Beside != block.Never {
		course.Scope = c.g.Scope(m.Audience, e.stranded || c.series.last != nil && c.series.last.stranded)
	}
	return course
}

func (c *Call) awaitReplies() {
	g, s, tag := c.g, c.series, c.message.Tag()
	c.sent, c.rescued = make(map[core.HostID][]keys.Hash, len(c.voters)), map[core.HostID]time.Duration{}
	for _, voter := range c.voters {
		c.sent[voter] = nil
	}
	c.stranded, c.raced = s.last != nil && s.last.stranded, c.message.FloodAll
	s.last, s.calls, g.calls[tag] = c, s.calls+1, c
	c.setTimeout()
	g.env.After(max(0, s.left()), func() {
		c.Stop()
		c.review()
		g.env.After(lateRepliesFor, func() { delete(g.calls, tag) })
	})
}

// cast sends the call, or its list.
func (c *Call) cast(course block.Course) {
	s, m := c.series, &c.message
	m.Age, m.Lasts = c.age(), s.left()
	sent := c.g.env.Net.Cast(course, core.PortGather, core.ClassRound, m.Encode())
	// A closer with a backlog can use up its allowance of floods. A list repeats any other call, but nothing would repeat an outcome.
	if !sent && len(c.request.Voters) == 0 && s.left() > 0 {
		c.g.env.After(max(s.longestTimeout()/2, timeoutMargin), func() { c.cast(block.Course{Scope: course.Scope}) })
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

// missing returns the voters whose replies are still needed.
func (c *Call) missing() (voters wire.Bits) {
	for _, voter := range c.voters {
		if c.request.Wanted == nil && len(c.sent[voter]) == 0 || c.request.Wanted != nil && c.request.Wanted(voter) {
			voters.Add(int(voter))
		}
	}
	return voters
}

func (c *Call) deliver(from core.HostID, payload []byte) {
	if c.request.OnReply != nil {
		c.request.OnReply(from, payload)
	}
}

func (g *Gatherer) takeLone(origin core.HostID, came core.Path, data []byte) {
	if l, err := DecodeLoneReply(data); err == nil {
		if c := g.calls[l.Tag]; c != nil && c.request.OnHint != nil {
			c.request.OnHint(l.Hint)
		}
		g.take(&core.Statement{Manifest: l.Manifest, Host: origin, Incarnation: l.Incarnation}, came, &l.Entry)
	}
}

// take counts a reply whose origin is certain, and named by its batch. It came by a route, or was flooded if that is nil.
func (g *Gatherer) take(batch *core.Statement, came core.Path, e *Entry) {
	c, origin := g.calls[e.Tag], batch.Host
	if c == nil || e.Caller != g.env.Self {
		return
	}
	sent, asked := c.sent[origin]
	if !asked {
		return
	}
	c.noteArrival(origin, came, e.Held)
	content, _ := e.split()
	if id := keys.Sum(content); len(sent) < maxRepliesEach && !slices.Contains(sent, id) {
		c.sent[origin] = append(sent, id)
		g.Deliver(c, origin, c.request.Expect.restore(batch, e))
	}
}
