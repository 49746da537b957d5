package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// timeoutMargin covers scheduling noise, which does not shrink with the mesh.
	timeoutMargin = 25 * time.Millisecond
	// unknownWireCap bounds the guess that stands in for a first measurement.
	unknownWireCap = time.Second
	// trialFloods is how many floods the first list orders while none has helped. With no scout, the next few double it.
	trialFloods       = 6
	maxTrialDoublings = 2
	// minSettleWait is the least time that a reply gets before its absence counts.
	minSettleWait = 500 * time.Millisecond
)

// ladder is a call's state of retrying.
type ladder struct {
	timer   core.Timer
	stopped bool
	// wire is the calm round trip that the timeouts rest on, and gap the wait after the next list.
	wire, gap time.Duration
	// dueAt is when timer should fire, and waitLimit how long progress may put off the first list.
	dueAt, waitLimit time.Duration
	// arrivals holds when each reply came by its first route, and rescues when one came first by another.
	arrivals, rescues []time.Duration
	// scouted says that a scout has left.
	scouted bool
	// floodHelped says that a flooded reply has overtaken a routed one that seems lost.
	floodHelped bool
	// allFlood says that the last list let all the missing flood.
	allFlood bool
}

// Stop ends the retries. Late replies are still passed on.
func (c *Call) Stop() {
	if c.stopped = true; c.timer != nil {
		c.timer.Stop()
	}
}

func (c *Call) age() time.Duration { return c.g.env.Now() - c.attemptAt[0] }

func (c *Call) left() time.Duration { return c.series.deadline - c.g.env.Now() }

// calmWire returns the measured round trip, or else a guess that leaves time for the whole ladder.
func (c *Call) calmWire() time.Duration {
	circuit := c.series.circuit
	switch {
	case circuit.wire == 0:
		return min(max(c.left()/6, time.Millisecond), unknownWireCap)
	case c.hops > 0 && circuit.hops > 0:
		// A tree that goes round an attack can be several times deeper than the calm one.
		return circuit.wire * time.Duration(c.hops) / time.Duration(circuit.hops)
	}
	return circuit.wire
}

func timeoutFor(wire time.Duration) time.Duration { return wire*3/2 + timeoutMargin }

// startLadder sets the first timeout. A third of the time left is its cap,
// since relays that hold replies just short of it could stretch the estimate without end.
func (c *Call) startLadder() {
	env, limit := c.g.env, max(c.left()/3, timeoutMargin)
	c.wire = c.calmWire()
	// A list sent before a calm round trip is over could only add to the load.
	limit = max(limit, min(c.wire*5/4, c.left()*3/5))
	c.gap, c.waitLimit = min(timeoutFor(c.wire), limit), env.Now()+limit
	wait := timeoutFor(c.wire) + c.series.circuit.work[c.step]
	c.retryAfter(min(wait, limit))
	if !c.request.Slow {
		env.After(max(3*wait, minSettleWait), c.settle)
	}
}

// hasten shortens the timeouts once half of the voters have replied by a tree that goes round an attack.
// The estimate for such a tree is a guess, or dates from the attack's congested start. Those replies show what it really takes.
func (c *Call) hasten() {
	now := c.g.env.Now()
	if !c.series.circuit.troubled(now) || c.message.Attempt > 0 || c.stopped || len(c.arrivals) != len(c.voters)/2 {
		return
	}
	c.wire = min(c.wire, slices.Max(c.wireTimes)*5/4)
	c.gap = min(c.gap, timeoutFor(c.wire))
	if wait := c.age() / 3; now+wait < c.dueAt {
		c.retryAfter(wait)
	}
}

func (c *Call) retryAfter(wait time.Duration) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.dueAt, c.timer = c.g.env.Now()+wait, c.g.env.After(wait, c.timeOut)
}

// stalled reports whether replies have all but stopped coming by their first routes.
func (c *Call) stalled() bool { return !c.many(c.arrivals, c.age()/3) }

// rescuing reports whether replies are still coming in by other routes.
func (c *Call) rescuing() bool { return c.many(c.rescues, min(c.age()/3, c.wire+timeoutMargin)) }

// many reports whether more than a few replies have come within the given time.
func (c *Call) many(times []time.Duration, within time.Duration) bool {
	recent, _ := slices.BinarySearch(times, c.g.env.Now()-within)
	return len(times)-recent > len(c.voters)/20
}

func (c *Call) timeOut() {
	now := c.g.env.Now()
	// A timer that fires late shows that this host is behind, and replies may be in its own queue.
	if busy := now-c.dueAt > timeoutMargin; now < c.waitLimit && (busy || !c.stalled()) {
		c.retryAfter(min(min(c.wire/2, c.age()/4)+time.Millisecond, c.waitLimit-now))
		return
	}
	if c.rescuing() {
		c.retryAfter(timeoutMargin)
		return
	}
	c.retry()
}

// escalate lets all the missing flood as soon as a trial flood has shown that replies are being lost.
func (c *Call) escalate() {
	if c.floodHelped && !c.allFlood && !c.stopped {
		c.retry()
	}
}

func (c *Call) missing() []core.HostID {
	return slices.DeleteFunc(slices.Clone(c.voters), func(voter core.HostID) bool {
		if c.request.Wanted == nil {
			return c.heard.Has(int(voter))
		}
		return !c.request.Wanted(voter)
	})
}

// retry floods the list of the missing. Flooded replies cost every host a signature
// check each. They would deepen an overload that only looks like loss, and do nothing for a
// caller that is cut off. So until one has helped, just a few flood, and the rest try other routes.
func (c *Call) retry() {
	env, atlas := c.g.env, c.g.atlases.Current()
	if c.left() <= 0 || c.message.Attempt == maxAttempts-1 {
		return
	}
	missing := c.missing()
	if len(missing) == 0 {
		c.retryAfter(max(c.gap, c.left()/4)) // A reply may yet fail its check.
		return
	}
	c.loseDirect(missing)
	c.message.Audience = route.SetOf(missing)
	// Early lists must catch the voters that replied at once. Later ones can allow for the farthest.
	c.message.Patience = min(max(c.age()/2, min(c.wire, c.age()*2/3)), 3*c.wire)
	if c.allFlood || c.setBack {
		c.nameRoutes(atlas, c.message.Audience) // The floods so far have shown a better tree.
	}
	flooders := missing
	if c.allFlood = c.floodHelped; !c.allFlood && c.scouted {
		flooders = c.sample(missing, trialFloods)
	} else if !c.allFlood {
		flooders = c.sample(missing, trialFloods<<min(c.message.Attempt, maxTrialDoublings))
	}
	c.message.Attempt++
	c.message.Flood = route.SetOf(flooders)
	c.attemptAt = append(c.attemptAt, env.Now())
	c.g.stats.Retries++
	env.Log.Debug("replies are missing", "authority", c.series.circuit.authority, "step", c.step, "attempt", c.message.Attempt,
		"after", c.age(), "calm", c.wire, "missing", len(missing), "heard", c.heard.Count(), "to_flood", len(flooders))
	env.Net.Flood(atlas.Scope(with(c.message.Audience, env.Self), nil), core.PortGather, core.ClassRound, c.message.Encode())
	c.scouted = c.scout() || c.scouted
	c.retryAfter(c.nextGap(missing))
}

// nextGap returns the wait after a list. Lists thin out, but not so far that a slow thinker's lost reply is found too late.
func (c *Call) nextGap(missing []core.HostID) time.Duration {
	gap, span, silent := c.gap, c.series.deadline-c.attemptAt[0], c.series.circuit.silent
	switch {
	case !slices.ContainsFunc(missing, func(v core.HostID) bool { return !silent.Has(int(v)) }):
		c.gap = max(gap, span/2) // All of them seem dead.
	case c.many(c.rescues, c.g.env.Now()-c.attemptAt[c.message.Attempt-1]):
		gap = min(gap, timeoutFor(c.wire)) // The last list helped, and the next may as soon as this one has.
	case c.request.Slow:
		c.gap = max(gap, min(2*gap, span/6))
	default:
		c.gap = max(gap, min(2*gap, span/3))
	}
	return gap
}

func (c *Call) loseDirect(missing []core.HostID) {
	for _, path := range c.direct {
		if !c.request.Slow && slices.Contains(missing, path[len(path)-1]) {
			c.g.env.Routes.Lost(path)
		}
	}
	c.direct = nil
}

// sample draws up to n of the hosts, so that relays cannot know whose replies to pass.
func (c *Call) sample(hosts []core.HostID, n int) []core.HostID {
	hosts = slices.Clone(hosts)
	c.g.env.Rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts[:min(n, len(hosts))]
}

// floodersAtOnce returns the voters that only floods have brought in, if they must not wait
// for a list: the tree chosen after a setback has failed too, or there is no time for a timeout.
func (c *Call) floodersAtOnce() wire.Bits {
	circuit, wire := c.series.circuit, c.calmWire()
	if c.series.setbacks > 1 || circuit.troubled(c.g.env.Now()) && c.left() < timeoutFor(wire)+3*wire {
		return slices.Clone(circuit.unrouted)
	}
	return nil
}
