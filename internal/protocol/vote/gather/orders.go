package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// This file decides which ways a call's replies take, and when. One flooded reply costs the mesh about as much as a
// hundred routed ones, so floods are ordered only when routes have failed, or there is no time to try them.

const (
	// timeoutMargin covers scheduling noise, which does not shrink with the mesh.
	timeoutMargin = 25 * time.Millisecond
	// A timeout takes at most one part in timeoutShare of a round, since relays that hold replies can stretch any estimate.
	timeoutShare = 5
	// Under attack, floods are not held for a tree that takes over one part in slowestHeldStep of the time left, if
	// they may be quicker. A step by floods takes about gapsInAFlood times core.BundleGap, which grows with the mesh.
	slowestHeldStep, gapsInAFlood = 3, 3
	// maxLists is how many lists of the missing a call may send.
	maxLists = 6
	// An opener rests at the latest after floodedSeriesToRest, for up to twice as long each time, and at most 16 series.
	floodedSeriesToRest, maxRestDoublings = 3, 4
	// Up to heavyOverload, messages that wait longer may make enough room for floods.
	heavyOverload = pace.MaxOverload / 2
)

// chooseWays names the call's tree, and says which voters flood their replies, and when.
func (c *Call) chooseWays(atlas *route.Atlas) {
	g, s, e, m, last := c.g, c.series, c.series.electorate, &c.message, c.series.last
	served, poor := false, e.flooding
	if last != nil {
		served, poor = last.isQuorum(last.firstTries), 2*last.routed.Count() < last.heard.Count()
		// There is no time for a second timeout.
		s.flooding = s.flooding || poor || (last.message.ReadyBy > 0 && !last.isQuorum(last.routed.Count()))
		s.lossy = s.lossy || s.flooding || (!served && last.message.Attempt > 0 && g.troubled())
	}
	// Where round trips are too long for a timeout, a second route covers links that fail and relays that stall.
	m.AlsoBack = s.lossy || (g.env.Overload() == 0 && e.roundTrip*3/2 > s.longestTimeout())
	switch {
	case last == nil:
		c.renameTree(atlas)
	case s.lossy && !last.isQuorum(last.passed.Count()):
		last.weigh(false)
		c.renameTree(atlas)
	}
	if !s.mayFlood() {
		return
	}
	if last == nil {
		// A voter that the quorum can do without causes no timeout, but must not lose its vote.
		m.Flood = slices.Clone(e.unrouted)
	}
	if g.env.Overload() > 0 {
		m.FloodAll = poor // Floods that are only a precaution would make the tree late.
	} else {
		m.FloodAll = s.flooding || s.left() < s.span()/2
	}
	step := e.roundTrip + e.work[c.step] + timeoutMargin
	floodsMayWin := g.troubled() && step > max(s.left()/slowestHeldStep, gapsInAFlood*core.BundleGap(atlas.Manifest))
	if m.FloodAll && served && !floodsMayWin {
		m.Hold = step // If the tree serves again, the next call comes before any flood has left.
	}
	s.ordered = s.ordered || m.floodsAtOnce()
}

func (c *Call) renameTree(atlas *route.Atlas) {
	c.tree, c.passed = c.g.nameTree(atlas, c.series.electorate, c.everyone), nil
}

// mayFlood reports whether the caller orders floods at all. One that has time to spare always does. Where hosts are short
// of time, floods crowd out everybody's trees, so there they are for openers, and not for those that are resting.
func (s *Series) mayFlood() bool {
	return s.g.env.Overload() == 0 || (s.opens() && s.began >= s.electorate.restUntil)
}

// end runs at the deadline. An opener rests if floods have failed it, or if no tree has been found to take over from
// them, which is so when no honest paths join it to a quorum. The rest is drawn, so that not all try again at once.
func (s *Series) end() {
	e := s.electorate
	switch {
	case s.ordered:
		e.floodedSeries++
		if !s.last.stopped || e.floodedSeries >= floodedSeriesToRest {
			most := s.span() << min(e.floodedSeries, maxRestDoublings)
			e.restUntil = s.deadline + s.span()/2 + time.Duration(s.g.env.Rand.Int64N(int64(most)+1))
		}
	case s.last.isQuorum(s.last.passed.Count()):
		e.floodedSeries = 0
	}
}

// timeout returns how long the replies may take before the missing are listed.
func (c *Call) timeout() time.Duration {
	if c.message.FloodAll {
		return c.series.longestTimeout() + c.message.Hold
	}
	return max(min(c.retryTime()+c.series.electorate.work[c.step], c.series.longestWait()), timeoutMargin)
}

// longestWait is the cap on a timeout. Where hosts are short of time, replies are slow without any attack.
func (s *Series) longestWait() time.Duration { return s.longestTimeout() + s.g.env.Overload() }

// streaming reports whether routes have brought more than a few replies in the last third of the call's age.
func (c *Call) streaming() bool {
	earlier, _ := slices.BinarySearch(c.took, c.age()*2/3)
	return len(c.took)-earlier > len(c.voters)/20
}

// list floods the list of the missing. It names a better tree, by which they reply again.
func (c *Call) list() {
	g, env, s, m := c.g, c.g.env, c.series, &c.message
	if s.left() <= 0 || m.Attempt == maxLists {
		return
	}
	// Floods would only slow a tree that is still delivering. It gets twice the cap, and on an overloaded host all the time that it needs.
	if m.Attempt == 0 && c.streaming() && (c.age() < 2*s.longestTimeout() || env.Overload() > 0) {
		c.timer = env.After(c.age()/8, c.list)
		return
	}
	missing := slices.DeleteFunc(slices.Clone(c.voters), func(voter core.HostID) bool { return !c.wants(voter) })
	if len(missing) == 0 {
		c.timer = env.After(s.longestTimeout(), c.list) // A reply may yet fail its check.
		return
	}
	promising := c.promising(len(missing))
	// Until some loss is likely, it may be that all hosts have become slow at once.
	if !c.isQuorum(c.heard.Count()) && c.overdue() && (promising || g.troubled() || m.Attempt > 0) {
		c.weigh(true)
		c.renameTree(g.atlases.Current())
	}
	// Where hosts are very short of time, routes are the quicker way even if they need several tries.
	retry := promising && c.affordsRetry() || env.Overload() > heavyOverload && (promising || m.Attempt == 0)
	// Voters that are still thinking after a third of the time could not afford another list, so one comes then and tells them to flood.
	wait, toAThird := c.retryTime(), s.left()-s.span()*2/3
	m.Audience, m.AlsoBack, m.FloodAll, m.Flood, m.Hold, m.ReadyBy = route.SetOf(missing), true, false, nil, 0, 0
	if s.mayFlood() && !retry {
		m.FloodAll, m.ReadyBy = s.flooding || toAThird <= 0, max(c.age()-wait/2, time.Millisecond)
		s.ordered, wait = s.ordered || !c.isQuorum(c.heard.Count()), wait+core.BundleGap(env.Manifest())
	}
	if m.Attempt > 0 {
		wait = max(wait, s.span()/16<<m.Attempt)
	}
	if toAThird > 0 && c.step == 0 {
		wait = min(wait, max(toAThird, c.retryTime()))
	}
	m.Attempt++
	c.timer, c.missed, c.routedBefore = env.After(wait, c.list), len(missing), c.routed.Count()
	g.stats.Retries++
	env.Log.Debug("replies are missing", "authority", m.Authority, "step", c.step, "list", m.Attempt, "after", c.age(), "missing", len(missing),
		"flood", m.ReadyBy > 0, "overload", env.Overload())
	c.flood()
}

// overdue reports whether silence can be held against relays: voters have usually been heard by now.
func (c *Call) overdue() bool {
	if e := c.series.electorate; e.roundTrip > 0 {
		return c.age() > e.roundTrip+e.work[c.step]
	}
	return c.g.troubled()
}

// promising reports whether routes would make up the quorum, if they brought the same share of the missing as in the last try.
// The voters that a close vote needs beyond that get one such try.
func (c *Call) promising(missing int) bool {
	heard := c.heard.Count()
	if c.isQuorum(heard) {
		return c.message.Attempt == 0
	}
	return c.isQuorum(heard + missing*(c.routed.Count()-c.routedBefore)/c.missed)
}

// retryTime returns how long the replies to a list take.
func (c *Call) retryTime() time.Duration {
	if trip := c.series.electorate.roundTrip; trip > 0 {
		return min(trip*3/2+timeoutMargin, c.series.longestWait())
	}
	return c.series.longestWait()
}

// affordsRetry reports whether floods could still carry this step and the rest, if a list without them were in vain.
func (c *Call) affordsRetry() bool {
	flooded := c.retryTime() + core.BundleGap(c.g.env.Manifest())
	return c.series.left() > c.retryTime()+time.Duration(stepsTimed-c.step)*flooded
}
