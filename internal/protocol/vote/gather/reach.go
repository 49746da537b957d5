package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
)

// Floods keep to the authority's region. They go wide, through the whole mesh, only for voters that the region has not brought.

const (
	// farMemory is how long a voter that only a wide flood has brought is not looked for in the region.
	// Amid others' floods the region may only have been slow, so it is tried again sooner.
	farMemory, briefFarMemory = time.Minute, 5 * time.Second
	// Voters that were sought in vain are sought again after a pause, which doubles.
	firstSeekPause, lastSeekPause = 4 * time.Second, 64 * time.Second
)

// whereabouts is what a caller knows of the voters that its region's floods have not brought.
type whereabouts struct {
	// Wide floods have brought those in far. They count until farUntil.
	far      wire.Bits
	farUntil time.Duration
	// silent holds those that the last round ordered to flood, and did not hear. Wide floods have not brought those in vain either.
	silent, vain  wire.Bits
	seekAt, pause time.Duration
	// newest is the last series that asked for replies.
	newest *Series
}

// prepareRings works out those of a large mesh beside the loop, where each would otherwise hold up the first flood that names it.
func (g *Gatherer) prepareRings() {
	if m, self := g.env.Manifest(), g.env.Self; len(m.Hosts) >= scope.Large {
		g.env.Work(core.Lengthy, func() { scope.Of(m).Regions(self) }, func() {})
	}
}

// Course returns the course of a flood about an authority, to some hosts. If they are not all in the region, as in a handover, it goes wide or farther.
func (g *Gatherer) Course(id manifest.AuthorityID, to wire.Bits, wide bool) block.Course {
	if wide {
		return g.courseFrom(scope.Reach{Authority: id, Ring: scope.LastRing}, to)
	}
	return g.courseFrom(scope.Reach{Authority: id, Ring: scope.RegionRing}, to)
}

func (g *Gatherer) courseFrom(reach scope.Reach, to wire.Bits) block.Course {
	for rings := scope.Of(g.env.Manifest()); reach.Ring <= scope.LastRing; reach.Ring++ {
		if ring := rings.Ring(reach); ring.Has(g.env.Self) && ring.Hosts().Holds(to) {
			return block.Course{Bound: block.InRing, Reach: reach}
		}
	}
	return block.Course{}
}

// CourseToVoters is Course for a flood that is no call, and must reach the voters as this host's calls do: by its last tree too, and wide if those have lately had to.
func (g *Gatherer) CourseToVoters(id manifest.AuthorityID, to wire.Bits, wide bool) block.Course {
	e := g.electorate(id)
	return g.takingIn(e.tree, g.Course(id, to, wide || len(e.far) > 0 && g.env.Now() < e.farUntil))
}

// ring keeps the region's backup links for a series in which voters have been missed. All outcomes would fill them, and so would the replies of all in every round.
func (c *Call) ring() int {
	switch m := &c.message; {
	case m.Wide:
		return scope.LastRing
	case m.Attempt > 0 || len(m.Flood) > 0 || c.series.tookBackups:
		c.series.tookBackups = true
		return scope.RegionRing
	}
	return scope.LeanRing
}

// bound returns the part of the mesh for the call's next flood.
func (c *Call) bound(lastResort bool) block.Course {
	course := c.g.courseFrom(scope.Reach{Authority: c.message.Authority, Ring: c.ring()}, c.message.Audience)
	course.LastResort = lastResort
	return c.g.takingIn(c.series.tree, course)
}

// takingIn adds a tree, which may be nil, to a course. It may have found a way round the region.
func (g *Gatherer) takingIn(t *tree.Tree, course block.Course) block.Course {
	if t == nil || course.Bound != block.InRing {
		return course
	}
	ring, atlas := scope.Of(g.env.Manifest()).Ring(course.Reach), g.atlases.Current()
	for _, link := range block.TreeLinks(t.Manifest, g.env.Self, t.Code) {
		if !ring.Crosses(link.A, link.B) && !atlas.Removed(int(link.A)) && !atlas.Removed(int(link.B)) {
			course.Scope.Add(int(link.A))
			course.Scope.Add(int(link.B))
		}
	}
	return course
}

// chooseReach says whether the floods that a call orders go wide from the start.
func (c *Call) chooseReach() {
	s, m, w, now := c.series, &c.message, &c.series.electorate.whereabouts, c.g.env.Now()
	if now >= w.farUntil {
		w.far = nil
	}
	var far, silent wire.Bits
	for _, voter := range c.voters {
		switch v := int(voter); {
		case !m.FloodAll && !m.Flood.Has(v), c.g.env.Outages.CutOff(voter):
		case w.far.Has(v):
			far.Add(v)
		case w.silent.Has(v):
			silent.Add(v)
		}
	}
	switch {
	case len(c.voters) == 0: // An announcement that follows no call knows nothing of its audience.
		joined := s.joined()
		m.Wide = s.last == nil || slices.ContainsFunc(s.last.voters, func(voter core.HostID) bool { return (s.wentFar || w.far.Has(int(voter))) && !joined(voter) })
	case s.last != nil: // If the region has brought too few, the unheard may be far too.
		m.Wide = s.wentFar && !c.regionWillDo()
		unheardToo := len(far) == 0 || !c.isQuorum(s.near)
		for _, voter := range c.voters {
			if unheardToo && !s.near.Has(int(voter)) {
				far.Add(int(voter))
			}
		}
	case len(silent) > 0 && (now >= w.seekAt || !w.vain.Holds(silent)):
		if len(w.vain) == 0 {
			w.pause = 0
		}
		m.Wide, w.pause = true, min(max(2*w.pause, firstSeekPause), lastSeekPause)
		w.seekAt = now + w.pause
	default:
		m.Wide = len(far) > 0
	}
	if m.Wide && m.FloodAll {
		far.AddAll(silent)
		m.Flood = far
	}
	c.narrowed = !m.Wide && m.FloodAll
}

// regionOf returns where the replies may go that a wide call orders to be flooded, but does not let go wide. It is nil if there are none, or if the region will not do.
func (g *Gatherer) regionOf(caller core.HostID, m *CallMessage) *scope.Ring {
	if !m.Wide || len(m.Flood) == 0 || !m.ordersAll() {
		return nil
	}
	if region := scope.Of(g.env.Manifest()).Ring(scope.Reach{Authority: m.Authority, Ring: scope.RegionRing}); region.Has(caller) && region.Hosts().Holds(m.Audience) {
		return region
	}
	return nil
}

// regionWillDo reports whether the voters that the region has brought are a quorum with some to spare, so that later steps need no far ones.
func (c *Call) regionWillDo() bool {
	hosts, agents := c.seats.weigh(c.series.near)
	return c.seats.Quorum(hosts*100/sparePercent, agents*100/sparePercent)
}

// noteOrders follows the call and each list.
func (c *Call) noteOrders() {
	m, wide := &c.message, c.message.ordered()
	for _, voter := range c.voters {
		if v := int(voter); wide.Has(v) && m.Wide {
			c.afar.Add(v)
			c.ordered.Add(v)
		} else if wide.Has(v) || m.ordersAll() && m.Audience.Has(v) {
			c.ordered.Add(v)
		}
	}
}

// widen says whether a list goes wide. The first keeps to the region, if time is left for another, but for the voters that its call has let go wide.
func (c *Call) widen(missing wire.Bits) {
	s, m, steps := c.series, &c.message, stepsTimed-c.step
	if c.widened || scope.Of(c.g.env.Manifest()).Spread(m.Authority) {
		return
	}
	alive := slices.ContainsFunc(c.voters, func(voter core.HostID) bool { return missing.Has(int(voter)) && !c.g.env.Outages.CutOff(voter) })
	if c.widened = alive && (c.narrowed || s.left() < time.Duration(steps+1)*s.floodStep()); c.widened {
		m.Wide = true
		return
	}
	for v := range missing.All() {
		if c.afar.Has(v) || c.step > 0 && s.wentFar && !s.near.Has(v) {
			m.Flood.Add(v)
		}
	}
	m.Wide, c.narrowed = len(m.Flood) > 0, true
}

// notePlace takes how a reply has come. A copy that left before its call went wide was only late: on busy hubs, wide floods would make the next later still.
func (c *Call) notePlace(voter int, byRoute, wideCopy bool) {
	s, w := c.series, &c.series.electorate.whereabouts
	switch first := !c.heard.Has(voter); {
	case byRoute || !c.afar.Has(voter) || first && !wideCopy:
		s.near.Add(voter)
	case first:
		if s.wentFar = true; !c.narrowed && !w.silent.Has(voter) {
			break // The region has not been tried.
		}
		if len(w.far) == 0 {
			w.farUntil = c.g.env.Now() + s.farFor()
		}
		w.far.Add(voter)
	}
	w.silent.Remove(voter)
	w.vain.Remove(voter)
}

func (s *Series) farFor() time.Duration {
	if s.amidFloods() {
		return briefFarMemory
	}
	return farMemory
}

// joined returns a test of whether the region has brought a voter's reply, or any from its dead end or the stem of that. No way through
// another region leads nearer to it, so its silence is most likely that of a full spur.
func (s *Series) joined() func(voter core.HostID) bool {
	rings := scope.Of(s.g.env.Manifest())
	var stems wire.Bits
	stems.Add(int(rings.Stem(s.g.env.Self)))
	for v := range s.near.All() {
		stems.Add(int(rings.Stem(core.HostID(v))))
	}
	return func(voter core.HostID) bool { return stems.Has(int(rings.Stem(voter))) }
}

// takesRoll reports whether the call's late replies are needed, to show which voters the region still joins to the caller.
func (c *Call) takesRoll() bool {
	return c.step == 0 && len(c.ordered) > 0 && !scope.Of(c.g.env.Manifest()).Spread(c.message.Authority)
}

// reviewReach notes the voters that were ordered to flood, and have not been heard. It runs just before the deadline.
func (c *Call) reviewReach() {
	if !c.takesRoll() || !c.isQuorum(c.heard) { // The lists of a call with no quorum have gone wide already.
		return
	}
	w, joined := &c.series.electorate.whereabouts, c.series.joined()
	for v := range c.ordered.All() {
		if c.heard.Has(v) || c.series.near.Has(v) || c.g.env.Outages.CutOff(core.HostID(v)) {
			continue
		}
		if w.silent.Add(v); (c.afar.Has(v) || joined(core.HostID(v))) && !w.far.Has(v) {
			w.vain.Add(v)
		}
	}
}

// tellFarAfter leaves ballots most of the round to come. One that a slow link or a busy hub has only delayed must not cost the whole mesh a flood.
func (s *Series) tellFarAfter() time.Duration {
	return max(s.longestTimeout(), s.began+s.longestTimeout()*timeoutShare*3/4-s.g.env.Now())
}

// tellFar repeats an announcement in the whole mesh, for the voters that nothing has shown to be within its reach.
// Amid others' floods most of those have only lost their ballots, so it first waits to see whether the next round hears them.
func (c *Call) tellFar() {
	if s := c.series; s.amidFloods() {
		c.g.env.After(s.longestTimeout()*timeoutShare*3/4, func() {
			s.near.AddAll(s.electorate.newest.near)
			c.repeatFar()
		})
		return
	}
	c.repeatFar()
}

func (c *Call) repeatFar() {
	s, joined, worthIt := c.series, c.series.joined(), false
	var untold wire.Bits
	for _, voter := range s.last.voters {
		if v := int(voter); !joined(voter) && !c.g.env.Outages.CutOff(voter) {
			untold.Add(v)
			worthIt = worthIt || !s.electorate.vain.Has(v)
		}
	}
	if worthIt {
		c.g.env.Log.Debug("an outcome goes wide", "authority", c.message.Authority, "untold", untold.Count())
		c.message.Wide, c.message.Audience = true, untold
		c.cast(c.bound(s.electorate.stranded || s.last.stranded))
	}
}
