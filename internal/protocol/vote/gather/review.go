package gather

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
)

const (
	// stepsTimed is how many places in a series have their own estimate of a step's time.
	stepsTimed = 3
	// reviewMargin is how long the last replies get, beyond as long again as the call took.
	reviewMargin = 100 * time.Millisecond
	// Fewer than leastStream replies say nothing of a tree's pace.
	leastStream = 16
	// attackMemory is about how long a tree keeps away from a relay that has lost its replies.
	attackMemory = time.Minute
)

// electorate is what a caller remembers about reaching one authority's voters.
type electorate struct {
	authority manifest.AuthorityID
	// flooding says that the last tree brought no quorum, and floods made one.
	flooding bool
	// othersFlood says that another opener's last call ordered floods. Until ownUntil this host goes by its own calls.
	othersFlood bool
	ownUntil    time.Duration
	// roundTrip is the time that a call and two thirds of its replies spend on the tree, and quickest the least of
	// that lately. usual is how long each step takes with the voters' work. Zero is unknown.
	roundTrip, quickest time.Duration
	usual               [stepsTimed]time.Duration
	// recent is like usual, but soon forgets a slow round.
	recent [stepsTimed]time.Duration
	// firstTrip is like quickest, for the first step alone.
	firstTrip time.Duration
	// Until attackedUntil, late replies are put down to the relays that have just spoilt a tree.
	attackedUntil time.Duration
	// Until unsettledUntil they are put down to lost links. tree is the last that was chosen.
	unsettledUntil time.Duration
	tree           *tree.Tree
	futility       futility
	loan           loan
	whereabouts
	soundings
	// missed holds the voters that the last tree did not bring. stranded says that some may have no way but through a removed host.
	missed   wire.Bits
	stranded bool
}

// arrivals is how and when the replies to one call came. Times are the call's age.
type arrivals struct {
	// heard holds the voters that have replied in any way, and routed those whose route brought them in time.
	heard, routed wire.Bits
	// rescued holds the voters that were heard before their routes brought them, and until when those still count as sound.
	rescued map[core.HostID]time.Duration
	// trips holds the time that each voter's first reply, and the call before it, spent on the way.
	trips []time.Duration
	// tripsOfQuorum is how many of those made a quorum, or 0.
	tripsOfQuorum int
	// routedAt holds when each of routed came.
	routedAt []time.Duration
	// slowest is the longest trip by a route, and thought the longest that a voter took.
	slowest, thought time.Duration
	// tripOfTree is what slowest was when routes had brought a quorum.
	tripOfTree time.Duration
	// lastNews is when a voter was last heard for the first time, and lasted when the call had all that it needed.
	lastNews, lasted   time.Duration
	stranded, reviewed bool
	// raced says that floods left together with the tree's replies, and slowed that the tree has turned slow.
	raced, slowed bool
}

func (c *Call) noteArrival(voter core.HostID, came core.Path, e *Entry) {
	held := e.Held
	v, age := int(voter), c.age()
	trip, stranded := max(0, age-held), c.g.crossesRemoved(came)
	byRoute := came != nil && !stranded && (c.tree == nil || c.mends > 0 || c.tree.Brought(came))
	c.stranded = c.stranded || stranded
	c.notePlace(v, byRoute, e.Wide)
	if !c.heard.Has(v) {
		c.heard.Add(v)
		c.trips, c.lastNews, c.thought = append(c.trips, trip), age, max(c.thought, held)
		if !byRoute {
			c.rescued[voter] = soundUntil(age, trip)
		}
		if c.tripsOfQuorum == 0 && c.isQuorum(c.heard) {
			c.tripsOfQuorum = len(c.trips)
		}
		if c.request.Slow && len(c.trips) == c.tripsOfQuorum {
			c.g.env.After(c.patience()/4, c.awaitTail)
		}
	}
	if until, ok := c.rescued[voter]; !byRoute || c.routed.Has(v) || ok && age > until {
		return
	}
	hadQuorum := len(c.routedAt) > 0 && c.isQuorum(c.routed)
	c.routed.Add(v)
	c.slowest, c.routedAt = max(c.slowest, trip), append(c.routedAt, age)
	if e := c.series.electorate; !hadQuorum && !c.reviewed && c.isQuorum(c.routed) {
		c.slowed, c.tripOfTree = c.turnedSlow(), c.slowest
		c.series.suspect = c.series.suspect || c.slowed
		c.follow(&e.roundTrip, c.slowest)
		c.follow(&e.usual[c.step], age)
		e.recent[c.step] = max(age, (e.recent[c.step]+age)/2)
		if e.quickest == 0 {
			e.quickest = c.slowest / 2 // A first round is slow, with nothing in any cache.
		}
		sink(&e.quickest, c.slowest)
		if c.step == 0 {
			e.firstTrip = cmp.Or(e.firstTrip, c.slowest)
			sink(&e.firstTrip, c.slowest)
		}
	}
}

// soundUntil returns how long a route may take over a reply that a flood has brought. A flood takes short cuts through relays
// that drop only some, so a sound detour may well come a little after it. That goes by the flood's own trip: it may have left a timeout later.
func soundUntil(age, trip time.Duration) time.Duration { return age + trip/2 + timeoutMargin }

// turnedSlow reports whether the tree has brought its quorum so late that relays may be holding replies back. Only floods can show
// that, and a round whose every step is nearly too slow has no time left for them at the end. Floods are slow on full links, so one step tries them.
func (c *Call) turnedSlow() bool {
	s := c.series
	quickest := s.electorate.firstTrip
	untried := c.step == 0 && c.tree != nil && !c.raced
	return untried && quickest > 0 && c.slowest > max(s.longestTimeout(), 2*quickest) && !s.expectsLateness() && !s.amidFloods()
}

// follow rises at once and falls slowly: a timeout that is too short adds to
// the load, and one that is too long costs nothing until an attack.
func (c *Call) follow(estimate *time.Duration, sample time.Duration) {
	fall := (*estimate - sample) / 8
	if c.g.env.Now() < c.series.electorate.attackedUntil { // The attack may have raised it.
		fall *= 4
	}
	*estimate = max(sample, *estimate-fall, time.Microsecond)
}

// sink falls at once and rises slowly.
func sink(estimate *time.Duration, sample time.Duration) {
	*estimate = min(sample, *estimate+(sample-*estimate)/8)
}

func (g *Gatherer) crossesRemoved(path core.Path) bool {
	atlas := g.atlases.Current()
	return atlas.AnyConvicted() && slices.ContainsFunc(path, func(host core.HostID) bool { return atlas.Removed(int(host)) })
}

// neededFloods reports whether routes have brought no quorum, and floods have brought more.
func (c *Call) neededFloods() bool {
	return c.heard.Count() > c.routed.Count() && !c.isQuorum(c.routed)
}

// isMarginal reports whether a tree still loses replies to an attack, and is so slow that its round could not afford a timeout.
func (c *Call) isMarginal() bool {
	lossy := c.message.Attacked && c.heard.Count() > c.routed.Count()
	if c.g.env.Overload() > 0 && c.isAmple(c.routed) {
		return false // The floods themselves may be what slows it, and would then never end.
	}
	return lossy && c.tripOfTree > c.series.longestTimeout()*3/4 && !c.g.env.ShortOfCPU()
}

// keepsUp reports whether the tree has lately brought as many replies as it still owes. It is then slow, and not broken.
func (c *Call) keepsUp(owed int) bool {
	return c.routedWithin(c.patience()) >= max(owed, leastStream)
}

func (c *Call) routedWithin(last time.Duration) int {
	before, _ := slices.BinarySearch(c.routedAt, c.age()-last+1)
	return len(c.routedAt) - before
}

// review compares what the tree and the floods brought, once every reply has had time to come.
func (c *Call) review() {
	if c.reviewed {
		return
	}
	c.reviewed = true
	e := c.series.electorate
	c.g.env.Log.Debug("replies are reviewed", "authority", e.authority, "step", c.step, "tree", c.tree != nil, "flooded", c.message.FloodAll,
		"wide", c.afar.Count(), "lists", c.message.Attempt, "after", c.lasted, "routed", c.routed.Count(), "heard", c.heard.Count(), "overload", c.g.env.Overload())
	if c.tree == nil || c.g.trees.Excuses(c.tree) || c.series.began < e.clearAt {
		return
	}
	if c.step == 0 {
		c.noteFutility()
	}
	// A call that was stopped early has not waited for voters that think.
	silenceCounts := !c.request.Slow || 2*c.thought < c.lasted
	fates := make([]route.Fate, len(c.tree.Parent))
	var missed, resent wire.Bits
	for _, voter := range c.voters {
		v := int(voter)
		switch {
		case c.routed.Has(v):
			fates[v] = route.Arrived
		case c.spared.Has(v): // The call never took its route.
		case c.heard.Has(v):
			fates[v] = route.Lost
		case c.g.env.Outages.CutOff(voter): // No relay is to blame, and no flood would help.
			continue
		case silenceCounts && c.isQuorum(c.routed) && c.age() < c.resentBy(voter):
			resent.Add(v)
		case silenceCounts:
			fates[v] = route.Silent
		}
		if fates[v] != route.Arrived && (fates[v] != route.Unknown || e.missed.Has(v)) {
			missed.Add(v)
		}
	}
	c.series.marginal = c.series.marginal || c.isMarginal()
	// A list's floods leave too late to show that replies were held. If no later step has tried the tree, the next round must.
	e.flooding, e.missed = c.neededFloods() || c.series.marginal || c.slowed && c.series.flooding, missed
	// If floods have brought no quorum either, this host is cut off or the mesh has no time, and more of them would mend neither.
	// A later step may only have met the deadline.
	if !c.isQuorum(c.heard) && (c.step == 0 || c.g.env.Overload() > 0) {
		e.flooding, e.missed = false, nil
	}
	// Busy hosts make a tree late, but they do not keep half of a quorum back while floods bring it.
	if (e.flooding || c.slowed) && (!c.series.strained || 2*len(c.routedAt) < c.quorum()) {
		e.attackedUntil = c.g.env.Now() + attackMemory
	}
	e.treeFailed = e.treeFailed || !c.isQuorum(c.routed)
	c.reviewLoan()
	c.reviewResent(resent)
	e.stranded = c.stranded || silenceCounts && c.heard.Count()+c.spared.Count() < len(c.voters)
	c.g.trees.Weigh(c.tree, func(v int) route.Fate { return fates[v] })
}
