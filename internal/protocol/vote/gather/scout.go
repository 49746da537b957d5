package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A scout is one of a caller's own replies to another caller, which it floods beside a list of
// the missing. Relays that drop replies drop it too, so its trail shows each voter a way back that
// passes them: one flood in place of one from every voter. Relays that let only scouts through gain a short delay.

const (
	// maxScouts is how many of a call's lists have a scout.
	maxScouts = 3
	// scoutWithin is how long after a list a voter still follows a scout.
	scoutWithin = time.Second
	// maxCopies bounds the copies that ever longer trails can draw from a voter after one list.
	maxCopies = 4
)

// scout floods this host's last reply towards the missing, and reports whether it had one.
func (c *Call) scout() bool {
	env, in := c.g.env, c.g.lastAnswered
	if in == nil || c.message.Attempt > maxScouts || in.keepUntil <= env.Now() {
		return false
	}
	scope := c.g.atlases.Current().Scope(with(with(c.message.Audience, env.Self), in.Caller), nil)
	return env.Net.Flood(scope, core.PortGather, core.ClassRound, EncodeReplies(in.nextCopy()))
}

// followScout sends the replies that a caller has missed back along the trail of its flooded reply.
func (g *Gatherer) followScout(p core.Packet) {
	c := g.callers[p.Origin]
	if c == nil {
		return
	}
	c.scouted, c.scoutedAt = p.Path.Reversed(), g.env.Now()
	for _, in := range c.held {
		in.takeScoutedWay()
	}
}

// takeScoutedWay sends a missed reply by the caller's last scout, if that left about when the list did.
func (in *Incoming) takeScoutedWay() {
	c, now := in.caller, in.g.env.Now()
	if !in.answered || in.latest.Attempt == 0 || c.scouted == nil || now-in.listedAt > scoutWithin || c.scoutedAt+in.latest.Patience < in.listedAt {
		return
	}
	// A copy may be on its way already. But a much longer trail shows that the way it took loses packets.
	if now < in.rescoutAt && (4*len(c.scouted) <= 5*len(in.scouted)+4 || len(in.tried) >= maxCopies) {
		return
	}
	in.scouted, in.rescoutAt = c.scouted, now+in.repeatAfter()
	in.send(c.scouted)
}

// awaitReroute gives a voter whose flood has come the time to follow the scout too. If it does not, all the missing flood.
func (c *Call) awaitReroute(voter core.HostID) {
	env, attempt := c.g.env, c.message.Attempt
	var check func()
	check = func() {
		switch v := int(voter); {
		case c.stopped || c.floodHelped || c.named.Has(v) || c.resent.Has(v) || c.left() <= 0:
		case attempt < maxScouts && c.g.evidence.overheard.anyShortcut(c.g.atlases.Current().Graph):
			// Relays are passing only some floods. The next list names a tree without them.
		case c.rescuing():
			env.After(timeoutMargin, check)
		default:
			c.floodHelped = true
			c.escalate()
		}
	}
	// The scout's way out is at most as long as the list's and the flood's way back together.
	env.After(env.Now()-c.attemptAt[attempt]+timeoutMargin, check)
}
