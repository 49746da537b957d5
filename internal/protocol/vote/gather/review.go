package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// goodCallsToLeave is how many calls in a row the tree must serve as well as the floods did: those of one round.
	goodCallsToLeave = 3
	// stepsTimed is how many places in a series have their own estimate of voters' working time.
	stepsTimed = 3
	// reviewMargin is how long the last replies get, beyond as long again as the call took.
	reviewMargin = 100 * time.Millisecond
)

// electorate is what a caller remembers about reaching one authority's voters.
type electorate struct {
	authority manifest.AuthorityID
	// goodCallsOwed is 0 in tree mode. In flood mode it counts down the calls that end it.
	goodCallsOwed int
	// othersFlood says that the last call from another host was in flood mode. Until ownUntil this host goes by its own calls.
	othersFlood bool
	ownUntil    time.Duration
	// roundTrip is the time that two thirds of the voters need to hear a call and be
	// heard by the tree, and work what they add to that at each step. Zero is unknown.
	roundTrip time.Duration
	work      [stepsTimed]time.Duration
	// unrouted holds the voters whose last reply the tree did not bring. Those in silent were not heard at all.
	unrouted, silent wire.Bits
}

func (e *electorate) flooding() bool { return e.goodCallsOwed > 0 }

// treeFails reports whether the tree has served no call since floods were last needed.
func (e *electorate) treeFails() bool { return e.goodCallsOwed == goodCallsToLeave }

// arrivals is how and when the replies to one call came.
type arrivals struct {
	// heard holds the voters that have replied in any way. Those in routed did by the tree,
	// and those in passed before their flood had overtaken them.
	heard, routed, passed wire.Bits
	// floodedAt holds the call's age at each flood that came before the tree's copy.
	floodedAt map[core.HostID]time.Duration
	// took holds the age at each reply by the tree, and held the voter's own part of it.
	took, held []time.Duration
	// trips holds the time that each voter's first reply, and the call before it, spent on the way.
	trips []time.Duration
	// quorumAt is the age at which the call had a quorum's replies, and lasted that at which it had all that it needed.
	quorumAt, lasted time.Duration
	needed           int
	reviewed         bool
}

// fairBeside returns how long the tree may take over what has come in the given time. Its paths are not the shortest.
func fairBeside(took time.Duration) time.Duration { return took*3/2 + timeoutMargin }

func (c *Call) noteArrival(p core.Packet, held time.Duration) {
	v, age := int(p.Origin), c.age()
	if !p.Flooded && c.tree.isBypass(p.Path) {
		return // The voter stays silent by every other way, and so keeps its bypass.
	}
	first := !c.heard.Has(v)
	if first {
		c.heard.Add(v)
		c.trips = append(c.trips, max(0, age-held))
		if c.quorumAt == 0 && c.isQuorum(len(c.trips)) {
			c.quorumAt = age
		}
	}
	switch {
	case p.Flooded && first:
		if c.floodedAt == nil {
			c.floodedAt = map[core.HostID]time.Duration{}
		}
		c.floodedAt[p.Origin] = age
		if c.message.Attempt > 0 && !c.stopped {
			c.g.enterFloodMode(c.series.electorate)
		}
	case !p.Flooded && !c.routed.Has(v):
		c.routed.Add(v)
		c.series.routed.Add(v)
		c.took, c.held = append(c.took, age), append(c.held, min(held, age))
		if len(c.took) == 2*len(c.voters)/3+1 && !c.reviewed {
			c.timeTree()
		}
		// A reply that is as quick as the quorum holds nothing up, however soon its flood came.
		if c.tree.names(p.Path) && (!c.overtaken(p.Origin) || c.quorumAt == 0 || !c.wellAfter(c.quorumAt)) {
			c.passed.Add(v)
		}
	}
}

// overtaken reports whether a voter's flood came so long ago that its reply by the tree is late. A flood
// takes short cuts through relays that drop only some, so a sound detour may well come a little after it.
func (c *Call) overtaken(voter core.HostID) bool {
	flooded, ok := c.floodedAt[voter]
	return ok && c.wellAfter(flooded)
}

func (c *Call) wellAfter(age time.Duration) bool { return c.age() > age+max(age/4, timeoutMargin) }

// NextStep returns how long another call of the series may take to gather a quorum. It rests on
// the time that the last reply of the quickest quorum so far spent on the way.
func (c *Call) NextStep() time.Duration {
	if len(c.trips) == 0 {
		return 0
	}
	slices.Sort(c.trips)
	step := c.trips[min(len(c.trips)-1, 2*len(c.voters)/3)]*9/8 + timeoutMargin/2
	if c.series.electorate.flooding() {
		step += core.BundleGap(c.g.env.Manifest())
	}
	return step
}

func (g *Gatherer) enterFloodMode(e *electorate) {
	if !e.flooding() {
		g.env.Log.Debug("replies are flooded from now on", "authority", e.authority)
	}
	e.goodCallsOwed = goodCallsToLeave
	g.noteTrouble()
}

// review compares what the tree and the floods brought, once every reply has had time to come.
func (c *Call) review() {
	if c.reviewed {
		return
	}
	c.reviewed = true
	e := c.series.electorate
	inTime, _ := slices.BinarySearch(c.took, fairBeside(c.lasted))
	c.g.env.Log.Debug("replies are reviewed", "authority", e.authority, "step", c.step, "flooded", c.message.FloodAll,
		"after", c.lasted, "needed", c.needed, "in_time", inTime, "routed", len(c.took), "passed", c.passed.Count(), "heard", c.heard.Count())
	switch {
	// A close vote needs more than a quorum, but those that the tree loses flood their ballots in any mode.
	case inTime < c.needed && !c.isQuorum(inTime) && c.needsFloods():
		c.g.enterFloodMode(e)
	case e.flooding():
		e.goodCallsOwed--
	}
	// A call that was stopped early has not waited for voters that think.
	silenceCounts := !c.request.Slow || c.series.left() <= 0
	for _, voter := range c.voters {
		switch v := int(voter); {
		case c.passed.Has(v):
			e.unrouted.Remove(v)
			e.silent.Remove(v)
		case c.heard.Has(v):
			e.unrouted.Add(v)
			e.silent.Remove(v)
		case silenceCounts:
			e.unrouted.Add(v)
			e.silent.Add(v)
		}
	}
	asked := func(v int) bool {
		_, ok := c.sent[core.HostID(v)]
		return ok
	}
	for v := range slices.Clone(e.unrouted).All() {
		if !asked(v) {
			e.unrouted.Remove(v)
			e.silent.Remove(v)
		}
	}
	c.weigh(silenceCounts)
}

// leanedOnFloods reports whether the call has had a quorum's replies, and the tree alone has not brought as many.
func (c *Call) leanedOnFloods() bool {
	return c.isQuorum(c.heard.Count()) && !c.isQuorum(c.routed.Count())
}

// isQuorum counts the caller too.
func (c *Call) isQuorum(replies int) bool { return manifest.Supermajority(replies+1, len(c.voters)+1) }

// needsFloods reports whether a call that the tree did not serve would have cost a timeout, or did.
func (c *Call) needsFloods() bool { return c.message.FloodAll || c.message.Attempt > 0 }

// timeTree moves the estimates to what the tree's replies so far stayed within.
func (c *Call) timeTree() {
	var longest time.Duration
	for i, took := range c.took {
		longest = max(longest, took-c.held[i])
	}
	e := c.series.electorate
	follow(&e.roundTrip, longest)
	follow(&e.work[c.step], c.age()-longest)
}

// follow rises at once and falls slowly: a timeout that is too short adds to
// the load, and one that is too long costs nothing until an attack.
func follow(estimate *time.Duration, sample time.Duration) {
	*estimate = max(sample, *estimate-(*estimate-sample)/8, time.Microsecond)
}
