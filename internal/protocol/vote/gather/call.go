package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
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
	// tree is nil if no replies are to come up one.
	tree *tree.Tree
	// voters leaves out this host, and any that is quarantined or not in the mesh.
	voters []core.HostID
	seats  seats
	// sent holds what each voter has sent, by the hash of its content.
	sent    map[core.HostID][]keys.Hash
	began   time.Duration
	timer   core.Timer
	stopped bool
	// cutoff is the age from which every missing voter floods its reply.
	cutoff time.Duration
	// listedAt is the age at the first list, or 0.
	listedAt time.Duration
	// ordered holds the voters that have been told to flood their replies, and afar those that may do so beyond the region. narrowed says that the region has been tried, and widened that a list has left it.
	ordered, afar     wire.Bits
	narrowed, widened bool
	// spared holds the voters behind slow links, if the call is not sent to them.
	spared wire.Bits
	// mends counts the trees that have lost links under it.
	mends int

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
	c.countSeats()
	c.chooseWays()
	c.chooseReach()
	c.spareSlowLinks()
	c.askNearest()
	if len(request.Voters) > 0 {
		c.awaitReplies()
	} else if !c.message.Wide && !scope.Of(atlas.Manifest).Spread(s.electorate.authority) {
		env.After(s.tellFarAfter(), c.tellFar)
	}
	c.cast(c.course())
	return c
}

// chooseWays names the call's tree, and says which voters flood their replies.
func (c *Call) chooseWays() {
	s, m, last := c.series, &c.message, c.series.last
	// Those whom the tree has missed must not lose their vote. A later step needs them only if the rest are few.
	if missed := s.electorate.missed; last == nil || !c.isAmple(without(route.SetOf(c.voters), missed)) {
		m.Flood = slices.Clone(missed)
	}
	if last != nil {
		if last.stopped && !last.takesRoll() {
			m.Ends = last.message.Number
		}
		s.flooding = s.flooding || last.neededFloods() && !last.keepsUp(last.lacks(last.routed))
		for voter := range last.rescued {
			if !last.routed.Has(int(voter)) {
				m.Flood.Add(int(voter))
			}
		}
	}
	if len(c.voters) > 0 && (last == nil || s.tree != nil && s.tree.Manifest != c.g.env.Manifest() || !s.flooding && c.g.trees.Broken(s.tree)) {
		s.chooseTree(c.voters, m.Audience)
	}
	if s.hushed() {
		m.Flood, s.flooding, s.braced, s.suspect = nil, false, false, false
	}
	// While floods carry a series, its first call's replies are enough to try the tree with.
	if s.tree != nil && s.tree.Manifest == c.g.env.Manifest() && (last == nil || !s.flooding || last.treeMayWin()) {
		c.tree = s.tree
	}
	if len(c.voters) == 0 {
		m.Flood = nil
	}
	if s.flooding || (s.braced || s.suspect) && len(c.voters) > 0 {
		m.FloodAll, m.Flood, s.suspect = true, nil, false
	}
}

// treeMayWin reports whether the next step may end sooner with this call's tree beside its floods, since a tree waits for no beat.
// The silence between its replies and theirs must bring no list.
func (c *Call) treeMayWin() bool {
	return c.tree != nil && 3*c.routed.Count() >= 2*c.quorum() && c.series.longestTimeout() > core.FloodWait(c.g.env.Manifest())
}

// spareSlowLinks keeps a later step from the voters behind slow links, if the last had a quorum without them. They still vote, and are told the outcome.
// A host may vote in so many authorities that all their calls would fill its link. A list goes to them all the same.
func (c *Call) spareSlowLinks() {
	last := c.series.last
	if last == nil || len(c.voters) == 0 {
		return
	}
	behind := scope.Of(c.g.env.Manifest()).BehindSlow(c.g.env.Self, c.voters)
	if c.isQuorum(without(last.heard, behind)) {
		c.spared, c.message.Flood = behind, without(c.message.Flood, behind)
	}
}

func without(hosts, others wire.Bits) wire.Bits {
	hosts = slices.Clone(hosts)
	for v := range others.All() {
		hosts.Remove(v)
	}
	return hosts
}

// course keeps a call to its tree while all is well, since each host that carries it pays a frame and a signature check.
// If the tree has missed somebody, or no list would follow a loss, the call also takes the other links, with their next frames.
func (c *Call) course() (course block.Course) {
	e, m := c.series.electorate, &c.message
	if course.Fast = len(c.spared) > 0; c.tree != nil {
		course.Tree = c.tree.Code
	}
	switch {
	// Messages wait long at each hop, and a voter may have no other way to the outcome. A closer's cannot wait at all: the motion may be opened again at once.
	case len(c.voters) == 0 && c.series.tree != nil && (c.tree == nil || len(e.missed) > 0):
		course.Beside = block.Soon
	case c.tree == nil || m.FloodAll || !c.tree.Holds(m.Audience) || m.Wide && len(m.Flood) > 0: // Wide replies follow their call, so it must be ahead.
	case c.request.Slow && c.series.beganLate:
	case c.request.Slow && e.usual[0] > e.roundTrip+c.series.longestTimeout(): // Voters think so long that a list would come too late for those who never heard.
	case len(m.Flood) > 0:
		course.Beside = block.Soon
	case len(c.voters) == 0:
		course.Beside = block.Slowly
	default:
		course.Beside = block.Never
	}
	if course.Beside != block.AtOnce && len(c.voters) > 0 {
		course.Depth, course.Hold = c.tree.Depth, e.quickest*holdPercent/100
	}
	// A host with a newer manifest cannot read the tree, and goes by the ring.
	bound := c.g.courseFrom(scope.Reach{Authority: m.Authority}, m.Audience)
	if course.Beside != block.Never {
		bound = c.bound(e.stranded || c.series.last != nil && c.series.last.stranded)
	}
	course.Bound, course.Reach, course.Scope, course.LastResort = bound.Bound, bound.Reach, bound.Scope, bound.LastResort
	return course
}

func (c *Call) awaitReplies() {
	g, s, tag := c.g, c.series, c.message.Tag()
	c.sent, c.rescued = make(map[core.HostID][]keys.Hash, len(c.voters)), map[core.HostID]time.Duration{}
	for _, voter := range c.voters {
		c.sent[voter] = nil
	}
	c.stranded, c.raced = s.last != nil && s.last.stranded, c.message.FloodAll
	s.last, s.calls, g.calls[tag], s.electorate.newest = c, s.calls+1, c, s
	c.setTimeout()
	if c.step == 0 && !scope.Of(g.env.Manifest()).Spread(c.message.Authority) {
		g.env.After(max(0, s.left()*7/8), c.reviewReach)
	}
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
	c.noteOrders()
	sent := c.g.env.Net.Cast(course, core.PortGather, core.ClassRound, c.abridged().Encode())
	// A closer with a backlog can use up its allowance of floods. A list repeats any other call, but nothing would repeat an outcome.
	if !sent && len(c.request.Voters) == 0 && s.left() > 0 {
		c.g.env.After(max(s.longestTimeout()/2, timeoutMargin), func() { c.cast(c.bound(course.LastResort)) })
	}
}

// abridged returns the message without its audience, if that is all the authority's members that can be called.
func (c *Call) abridged() *CallMessage {
	m, atlas := c.message, c.g.atlases.Current()
	members := scope.Of(atlas.Manifest).Members(m.Authority)
	for v := range members.All() {
		if !m.Audience.Has(v) && v != int(c.g.env.Self) && !atlas.Removed(v) {
			return &m
		}
	}
	if members.Holds(m.Audience) && m.Attempt == 0 && len(members) > 0 {
		m.Audience, m.Term = nil, atlas.Manifest.Authorities[m.Authority].Term
	}
	return &m
}

// Stop ends the lists. Late replies are still passed on.
func (c *Call) Stop() {
	if c.stopped || c.timer == nil {
		return
	}
	c.stopped, c.lasted = true, c.age()
	c.timer.Stop()
	c.g.env.After(min(max(c.lasted, 2*c.slowestTrip()-c.lasted), c.series.longestTimeout())+reviewMargin, c.review)
}

// slowestTrip returns the longest that the tree's links need for a voter that is still missing, by their declared figures.
func (c *Call) slowestTrip() (trip time.Duration) {
	if c.tree == nil || len(c.tree.Manifest.Lines) == 0 {
		return 0
	}
	for _, voter := range c.voters {
		if !c.heard.Has(int(voter)) && !c.spared.Has(int(voter)) {
			trip = max(trip, c.tree.RoundTrip(voter))
		}
	}
	return trip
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
		if came != nil {
			g.takeSounding(origin, l.Tag)
		}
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
	c.noteArrival(origin, came, e)
	content, _ := e.split()
	if id := keys.Sum(content); len(sent) < maxRepliesEach && !slices.Contains(sent, id) {
		c.sent[origin] = append(sent, id)
		g.Deliver(c, origin, c.request.Expect.restore(batch, e))
	}
}
