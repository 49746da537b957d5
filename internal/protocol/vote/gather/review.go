package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// stepsTimed is how many places in a series have their own estimate of voters' working time.
	stepsTimed = 3
	// reviewMargin is how long the last replies get, beyond as long again as the call took.
	reviewMargin = 100 * time.Millisecond
)

// electorate is what a caller remembers about reaching one authority's voters.
type electorate struct {
	authority manifest.AuthorityID
	// In the last call: the tree missed some voter, it brought no quorum, and floods did what routes were far from doing.
	treeMissed, lossy, flooding bool
	// othersFlood says that the last call from another host ordered floods at once. Until ownUntil this host goes by its own calls.
	othersFlood bool
	ownUntil    time.Duration
	// floodedSeries counts those that have needed floods since a tree last served. Until restUntil an overloaded caller orders none.
	floodedSeries int
	restUntil     time.Duration
	// roundTrip is the time that two thirds of the voters need to hear a call and be
	// heard by a route, and work what they add to that at each step. Zero is unknown.
	roundTrip time.Duration
	work      [stepsTimed]time.Duration
	// unrouted holds the voters whose last reply no route brought. Those in silent were not heard at all.
	unrouted, silent wire.Bits
}

// arrivals is how and when the replies to one call came.
type arrivals struct {
	// heard holds the voters that have replied in any way. Those in routed did by a route,
	// and those in passed by the present tree, before another copy had overtaken that.
	heard, routed, passed wire.Bits
	// firstTries counts those in routed that needed no list.
	firstTries int
	// heardAt holds the call's age at each voter's first reply, unless that came by the present tree.
	heardAt map[core.HostID]time.Duration
	// took holds the age at which each voter joined routed, and slowest is the longest that one of them spent on the way.
	took    []time.Duration
	slowest time.Duration
	// trips holds the time that each voter's first reply, and the call before it, spent on the way.
	trips []time.Duration
	// quorumAt is the age at which the call had a quorum's replies, and lasted that at which it had all that it needed.
	quorumAt, lasted time.Duration
	reviewed         bool
}

func (c *Call) noteArrival(p core.Packet, e *Entry) {
	v, age := int(p.Origin), c.age()
	if !p.Flooded && isBypass(c.g.atlases.Current(), p.Path) {
		return // The voter stays silent by every other way, and so keeps its bypass.
	}
	trip, byTree := max(0, age-e.Held), !p.Flooded && c.tree.names(p.Path)
	if !c.heard.Has(v) {
		c.heard.Add(v)
		c.trips = append(c.trips, trip)
		if c.quorumAt == 0 && c.isQuorum(len(c.trips)) {
			c.quorumAt = age
		}
		if !byTree {
			c.heardAt[p.Origin] = age
			c.g.evidence.noteTrail(p.Path, c.g.env.Now())
		}
		if c.message.Attempt > 0 && !c.stopped && (p.Flooded || e.Again) {
			c.g.noteTrouble()
		}
	}
	// A reply that is as quick as the quorum holds nothing up, however soon another copy came.
	if p.Flooded || (c.overtaken(p.Origin) && c.quorumAt > 0 && c.wellAfter(c.quorumAt)) {
		return
	}
	if byTree {
		c.passed.Add(v)
	}
	if !c.routed.Has(v) {
		c.routed.Add(v)
		c.took, c.slowest = append(c.took, age), max(c.slowest, trip)
		if !e.Again {
			c.firstTries++
		}
		if len(c.took) == 2*len(c.voters)/3+1 && !c.reviewed {
			c.timeRoutes()
		}
	}
}

// overtaken reports whether a voter's reply came another way so long ago that the tree's copy is late. A flood
// takes short cuts through relays that drop only some, so a sound detour may well come a little after it.
func (c *Call) overtaken(voter core.HostID) bool {
	age, ok := c.heardAt[voter]
	return ok && c.wellAfter(age)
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
	if c.series.flooding || !c.isQuorum(c.firstTries) {
		step += core.BundleGap(c.g.env.Manifest())
	}
	return step
}

// review compares what routes and floods brought, once every reply has had time to come.
func (c *Call) review() {
	if c.reviewed {
		return
	}
	c.reviewed = true
	e, routed := c.series.electorate, c.routed.Count()
	c.g.env.Log.Debug("replies are reviewed", "authority", e.authority, "step", c.step, "flooded", c.message.FloodAll, "lists", c.message.Attempt,
		"after", c.lasted, "first_tries", c.firstTries, "passed", c.passed.Count(), "routed", routed, "heard", c.heard.Count())
	// A call that was stopped early has not waited for voters that think.
	silenceCounts := !c.request.Slow || c.series.left() <= 0
	e.flooding = 2*routed < len(c.voters) && c.heard.Count() > routed
	if silenceCounts {
		e.treeMissed, e.lossy = c.passed.Count() < len(c.voters), !c.isQuorum(c.passed.Count()) && c.g.troubled()
	}
	if e.flooding {
		c.g.noteTrouble()
	}
	var unrouted, silent wire.Bits
	for _, voter := range c.voters {
		v := int(voter)
		if !c.heard.Has(v) && (silenceCounts || e.silent.Has(v)) {
			silent.Add(v)
		}
		if !c.routed.Has(v) && (c.heard.Has(v) || silenceCounts || e.unrouted.Has(v)) {
			unrouted.Add(v)
		}
	}
	e.silent, e.unrouted = silent, unrouted
	c.weigh(silenceCounts)
}

// isQuorum counts the caller too.
func (c *Call) isQuorum(replies int) bool { return manifest.Supermajority(replies+1, len(c.voters)+1) }

// timeRoutes moves the estimates to what the routed replies so far stayed within.
func (c *Call) timeRoutes() {
	e := c.series.electorate
	follow(&e.roundTrip, c.slowest)
	if c.firstTries == len(c.took) {
		follow(&e.work[c.step], c.age()-c.slowest)
	}
}

// follow rises at once and falls slowly: a timeout that is too short adds to
// the load, and one that is too long costs nothing until an attack.
func follow(estimate *time.Duration, sample time.Duration) {
	*estimate = max(sample, *estimate-(*estimate-sample)/8, time.Microsecond)
}
