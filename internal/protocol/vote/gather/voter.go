package gather

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// maxHeldCalls bounds the calls kept for each caller. The oldest makes room.
	maxHeldCalls = 64
	// holdFor is how long a call and its reply are kept after the last attempt that named this host.
	holdFor = 10 * time.Second
	// A caller may order a burst of flooded replies from a voter, and then one
	// in each interval: enough for every step of a round each second.
	orderBurst    = 12
	orderInterval = 300 * time.Millisecond
	// All callers share one more budget, which refills more slowly with each flood
	// that others are making. That holds the mesh to about 1,700 flooded replies a second,
	// or else they slow every round until it orders more. Closers may use only half the burst.
	sharedBurst = 16
	crowdGap    = 150 * time.Microsecond
	// A voter's flooded replies wait a moment to share a packet and its
	// signature, longer if it has just sent one, and longer still after a burst.
	floodLinger   = 3 * time.Millisecond
	floodGap      = 60 * time.Millisecond
	floodBurst    = 8
	floodInterval = 200 * time.Millisecond
	// refloodAfter allows for a flood that a partition or a full queue stopped.
	refloodAfter = 500 * time.Millisecond
	// A routed call costs a signature check on the loop, so each neighbour may bring only so many.
	directBurst    = 128
	directInterval = 5 * time.Millisecond
	// maxWaitingFloods bounds the outbox. A reply that does not fit waits for the next list.
	maxWaitingFloods = 1024
)

// caller is what a voter keeps about one host's calls.
type caller struct {
	key         keys.Public
	incarnation core.Incarnation
	// held is in rising order of number. Calls up to forgotten were pushed out, so they are replays.
	held      []*Incoming
	forgotten uint64
	orders    pace.Allowance
	// scouted is the way back by which its last flooded reply came, at scoutedAt.
	scouted   core.Path
	scoutedAt time.Duration
}

// Incoming is a call as a voter gets it.
type Incoming struct {
	// Caller signed the call, in this Incarnation.
	Caller      core.HostID
	Incarnation core.Incarnation
	Payload     []byte

	g      *Gatherer
	caller *caller
	own    *Call // Set instead of caller, for this host's own call.
	// latest is the newest attempt, and trail the way back to the caller by which it came.
	latest CallMessage
	trail  core.Path
	// named and scouted are the last named route, and the last scout's trail, that the reply took.
	named, scouted core.Path
	// tried holds the routes that it has taken since the last list.
	tried []core.Path
	// direct is the way back by which a routed copy came, if one did.
	direct             core.Path
	reply              ReplyMessage
	answered           bool
	floodAtOnce        bool
	heardAt, keepUntil time.Duration
	sentAt, listedAt   time.Duration
	// The reply is not flooded again before refloodAt, nor sent after a scout before rescoutAt.
	refloodAt, rescoutAt time.Duration
}

func (g *Gatherer) hearDirect(p core.Packet) {
	statement, err := core.DecodeStatement(p.Payload[1:], PurposeDirectCall)
	if err != nil || statement.Host != p.Origin {
		return
	}
	message, err := DecodeCall(statement.Body)
	if err != nil || len(p.Path) < 2 {
		return
	}
	neighbour := p.Path[len(p.Path)-2]
	checks := g.directChecks[neighbour]
	if !checks.Take(g.env.Now(), directInterval, directBurst) {
		return
	}
	if g.directChecks[neighbour] = checks; statement.VerifyCurrent(g.env.Chain) == nil {
		g.hear(p, &message)
	}
}

func (g *Gatherer) hear(p core.Packet, message *CallMessage) {
	if !message.Audience.Has(int(g.env.Self)) || !g.env.Manifest().Active(p.Origin) || len(p.Path) < 2 {
		return
	}
	c := g.callerOf(p.Origin, message.Incarnation)
	if c == nil || message.Number <= c.forgotten {
		return
	}
	now := g.env.Now()
	at, known := slices.BinarySearchFunc(c.held, message.Number, func(in *Incoming, number uint64) int {
		return cmp.Compare(in.reply.Number, number)
	})
	if known {
		c.held[at].hearAgain(p, message)
		return
	}
	in := &Incoming{
		Caller: p.Origin, Incarnation: message.Incarnation, Payload: message.Payload,
		g: g, caller: c, latest: *message, trail: p.Path.Reversed(), heardAt: now, listedAt: now, keepUntil: now + holdFor,
		floodAtOnce: message.Attempt == 0 && message.Flood.Has(int(g.env.Self)),
		reply:       ReplyMessage{Caller: p.Origin, Nonce: message.Incarnation.Nonce, Number: message.Number, Attempt: message.Attempt},
	}
	if !p.Flooded {
		in.direct = in.trail
	}
	if c.held = slices.Insert(c.held, at, in); len(c.held) > maxHeldCalls {
		c.forgotten, c.held = c.held[0].reply.Number, slices.Delete(c.held, 0, 1)
	}
	if g.sweeper == nil {
		g.sweeper = g.env.After(holdFor, g.sweep)
	}
	g.handle(in)
}

func (in *Incoming) hearAgain(p core.Packet, message *CallMessage) {
	switch {
	case message.Attempt > in.latest.Attempt:
		in.latest, in.trail, in.keepUntil = *message, p.Path.Reversed(), in.g.env.Now()+holdFor
		in.listedAt = in.g.env.Now()
		in.resend()
	case !p.Flooded && in.direct == nil:
		if in.direct = p.Path.Reversed(); in.answered {
			in.send(in.direct)
		}
	case p.Flooded && message.Attempt == 0 && in.latest.Tree == nil:
		in.latest.Manifest, in.latest.Tree = message.Manifest, message.Tree // So that a needless bypass ends.
	}
}

// callerOf returns nil for an incarnation older than one that has called.
func (g *Gatherer) callerOf(host core.HostID, incarnation core.Incarnation) *caller {
	c, key := g.callers[host], g.env.Manifest().Hosts[host].Key
	switch {
	case c == nil || c.key != key:
		c = &caller{key: key, incarnation: incarnation}
	case incarnation.Compare(c.incarnation) > 0:
		c = &caller{key: key, incarnation: incarnation, orders: c.orders}
	case incarnation != c.incarnation:
		return nil
	}
	g.callers[host] = c
	return c
}

// sweep lets go of old calls, which pin the frames that they came in.
func (g *Gatherer) sweep() {
	g.sweeper = nil
	for _, c := range g.callers {
		c.held = slices.DeleteFunc(c.held, func(in *Incoming) bool { return in.keepUntil <= g.env.Now() })
		if len(c.held) > 0 && g.sweeper == nil {
			g.sweeper = g.env.After(holdFor, g.sweep)
		}
	}
}

// Reply sends payload to the caller, now and again if the caller misses it. It
// may be called long after the call came. A second reply replaces the first.
// The payload must not exceed MaxPayload, nor change afterwards.
func (in *Incoming) Reply(payload []byte) {
	env := in.g.env
	if in.own != nil {
		env.After(0, func() { in.own.takeOwn(payload) })
		return
	}
	in.reply.Payload, in.g.lastAnswered = payload, in
	in.answered, in.sentAt, in.refloodAt, in.rescoutAt, in.tried = true, env.Now(), 0, 0, nil
	// If the first attempt did not get here, the named route is in doubt.
	if in.named = in.namedRoute(); !in.send(in.named) || in.reply.Attempt > 0 {
		in.send(in.trail)
	}
	if in.latest.Twice.Has(int(env.Self)) {
		in.send(in.secondRoute(in.tried...))
	}
	in.send(in.direct)
	in.takeScoutedWay()
	if in.floodAtOnce {
		in.flood()
	}
}

// resend acts on a list of the missing. A voter that is still thinking, or
// whose reply has only just left, sends nothing: only it can tell these from loss.
func (in *Incoming) resend() {
	env := in.g.env
	if !in.answered || env.Now()-in.sentAt < in.latest.Patience {
		return
	}
	onItsWay := env.Now() < max(in.refloodAt, in.rescoutAt)
	in.tried = nil
	in.takeScoutedWay()
	named := in.namedRoute()
	renamed := !slices.Equal(named, in.named) && in.send(named)
	in.named = named
	if in.latest.Flood.Has(int(env.Self)) && in.flood() || renamed || onItsWay {
		return
	}
	// The trail passes no dead relay, and the second route none that was tried.
	if !slices.Equal(named, in.trail) {
		in.send(in.trail)
	}
	in.send(in.secondRoute(named, in.trail))
}

func (in *Incoming) namedRoute() core.Path {
	m, err := in.g.env.Chain.At(in.latest.Manifest)
	if err != nil || len(in.latest.Tree) == 0 {
		return nil
	}
	return routeInTree(m, in.Caller, in.latest.Tree, in.g.env.Self)
}

// secondRoute returns a route that shares as little as it can with the tried
// ones, or nil if it is one of them. Prices are jittered, so that tries differ.
func (in *Incoming) secondRoute(tried ...core.Path) core.Path {
	env, atlas := in.g.env, in.g.atlases.Current()
	salt := env.Rand.Uint64() | 1
	cost := route.Shunning(func(from, to int) int {
		price := atlas.Cost(from, to)
		if price == graph.Impassable {
			return price
		}
		if in.latest.Avoid.Has(to) {
			price += 500 * route.HopCost
		}
		return price + int(uint64(to+1)*salt>>58)
	}, tried...)
	path := route.Hosts(atlas.Cheapest(int(env.Self), cost).Path(int(in.Caller)))
	if holds(tried, path) {
		return nil
	}
	return path
}

func (in *Incoming) nextCopy() ReplyMessage {
	reply := in.reply
	reply.Held = in.g.env.Now() - in.heardAt
	in.reply.Copy++
	return reply
}

// send sends a copy by a route, unless one has taken it since the last list.
func (in *Incoming) send(path core.Path) bool {
	if path == nil || holds(in.tried, path) || !in.g.env.Net.Send(path, core.PortGather, core.ClassRound, EncodeReplies(in.nextCopy())) {
		return false
	}
	in.tried = append(in.tried, path)
	return true
}

func holds(paths []core.Path, path core.Path) bool {
	return slices.ContainsFunc(paths, func(p core.Path) bool { return slices.Equal(p, path) })
}

// floodOutbox holds the replies that wait to be flooded together.
type floodOutbox struct {
	waiting        []ReplyMessage
	budget, shared pace.Allowance
	crowd          route.Crowd
	nextAt         time.Duration
}

func (in *Incoming) flood() bool {
	g, now := in.g, in.g.env.Now()
	if now < in.refloodAt || g.env.Standing.Quarantined(in.Caller) {
		return false
	}
	burst := sharedBurst
	if !opens(g.env.Manifest(), in.Caller) {
		burst /= 2
	}
	if len(g.outbox.waiting) == maxWaitingFloods || !in.caller.orders.Take(now, orderInterval, orderBurst) ||
		!g.outbox.shared.Take(now, time.Duration(1+g.outbox.crowd.Size(now))*crowdGap, burst) {
		g.stats.FloodsRefused++
		return false
	}
	in.refloodAt = now + in.repeatAfter()
	if g.outbox.waiting = append(g.outbox.waiting, in.nextCopy()); len(g.outbox.waiting) == 1 {
		g.floodSoon()
	}
	return true
}

// repeatAfter is how long a copy that should get through is given to do so.
func (in *Incoming) repeatAfter() time.Duration { return max(refloodAfter, 3*in.latest.Patience) }

func (g *Gatherer) floodSoon() {
	g.env.After(max(floodLinger, g.outbox.nextAt-g.env.Now(), g.outbox.budget.Wait(g.env.Now(), floodInterval, floodBurst)), g.floodWaiting)
}

func (g *Gatherer) floodWaiting() {
	g.outbox.budget.Take(g.env.Now(), floodInterval, floodBurst)
	g.outbox.nextAt = g.env.Now() + floodGap
	var among wire.Bits
	among.Add(int(g.env.Self))
	count, size := 0, replyOverhead
	for _, reply := range g.outbox.waiting {
		if size += replyOverhead + len(reply.Payload); count > 0 && (size > core.MaxPayload || count == maxRepliesInFlood) {
			break
		}
		among.Add(int(reply.Caller))
		count++
	}
	g.env.Net.Flood(g.atlases.Current().Scope(among, nil), core.PortGather, core.ClassRound, EncodeReplies(g.outbox.waiting[:count]...))
	g.stats.ReplyFloods++
	g.stats.FloodedReplies += uint64(count)
	if g.outbox.waiting = slices.Delete(g.outbox.waiting, 0, count); len(g.outbox.waiting) > 0 {
		g.floodSoon()
	}
}
