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
	// ordered holds the voters that have been told to flood whatever they have, the last of them at the age orderedAt.
	ordered   wire.Bits
	orderedAt time.Duration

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

func (c *Call) awaitReplies() {
	g, s, tag := c.g, c.series, c.message.Tag()
	c.sent, c.rescued = make(map[core.HostID][]keys.Hash, len(c.voters)), map[core.HostID]time.Duration{}
	for _, voter := range c.voters {
		c.sent[voter] = nil
	}
	c.passage.heardAt = c.began
	c.stranded = s.last != nil && s.last.stranded
	s.last, s.calls, g.calls[tag] = c, s.calls+1, c
	c.setTimeout()
	g.env.After(max(0, s.left()), func() {
		c.Stop()
		if !c.young() || c.neededFloods() { // The next round must know.
			c.review()
		}
		g.env.After(lateRepliesFor, func() { delete(g.calls, tag) })
	})
}

// cast sends the call, or its list.
func (c *Call) cast(course block.Course) {
	s, m := c.series, &c.message
	m.Age, m.Lasts = c.age(), s.left()
	c.noteOrders()
	sent := c.g.env.Net.Cast(course, core.PortGather, core.ClassRound, m.Encode())
	// A closer with a backlog can use up its allowance of floods. A list repeats any other call, but nothing would repeat an outcome.
	if !sent && len(c.request.Voters) == 0 && s.left() > 0 {
		c.g.env.After(max(s.longestTimeout()/2, timeoutMargin), func() { c.cast(block.Course{Scope: course.Scope}) })
	}
}

func (c *Call) noteOrders() {
	voters := c.message.Flood
	if c.message.asksForWord() {
		voters = c.message.Audience
	}
	for voter := range voters.All() {
		if !c.ordered.Has(voter) {
			c.ordered.Add(voter)
			c.orderedAt = c.age()
		}
	}
}

// Stop ends the lists. Late replies are still passed on.
func (c *Call) Stop() {
	if c.stopped || c.timer == nil {
		return
	}
	c.stopped, c.lasted = true, c.age()
	c.timer.Stop()
	c.g.env.After(max(min(c.lasted, c.series.longestTimeout()), 2*c.series.electorate.roundTrip-c.lasted)+reviewMargin, c.review)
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
	if e.Form >= Thinking {
		c.thinking.Add(int(origin))
		return
	}
	c.noteArrival(origin, came, e.Held)
	content, _ := e.split()
	if id := keys.Sum(content); len(sent) < maxRepliesEach && !slices.Contains(sent, id) {
		c.sent[origin] = append(sent, id)
		g.Deliver(c, origin, c.request.Expect.restore(batch, e))
	}
}
