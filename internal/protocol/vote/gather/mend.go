package gather

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
)

// A hub's death breaks most trees at once, and leaves their load to other hubs. Floods would then fill those, and make the next trees late
// too. So a call whose tree has lost links goes again by another, and replies may be late for a while. journal/peaks.md has the figures.

const (
	// mendWait lets the word of a dead host's other neighbours come too.
	mendWait = 50 * time.Millisecond
	maxMends = 3
	// unsettledFor is about how long it takes to time the new trees, and for standbys, closers and the watch to do their part.
	unsettledFor = 8 * time.Second
)

// mendCalls runs soon after links have been lost.
func (g *Gatherer) mendCalls() {
	for _, c := range slices.SortedFunc(maps.Values(g.calls), func(a, b *Call) int { return cmp.Compare(a.message.Number, b.message.Number) }) {
		c.mend()
	}
}

// mend calls those of the missing again whom a new tree reaches, and the old one no longer does.
func (c *Call) mend() {
	g, s := c.g, c.series
	if c.stopped || c.message.FloodAll || c.message.Attempt > 0 || c.mends == maxMends || !s.noteLosses(c.tree) {
		return
	}
	broken, audience := c.tree, route.SetOf(c.voters)
	audience.AddAll(c.message.Audience)
	if s.chooseTree(c.voters, audience); s.tree == nil {
		return
	}
	var severed wire.Bits
	for v := range c.missing().All() {
		if c.message.Audience.Has(v) && !c.spared.Has(v) && g.trees.Severs(broken, v) && !g.trees.Severs(s.tree, v) {
			severed.Add(v)
		}
	}
	// Replies by two trees say nothing of either.
	c.tree, c.reviewed = s.tree, true
	if c.mends++; len(severed) == 0 {
		return
	}
	c.lastNews, s.mended = c.age(), true
	g.env.Log.Debug("a call goes round lost links", "authority", c.message.Authority, "step", c.step, "after", c.age(), "voters", severed.Count())
	m := c.message
	m.Audience, m.Flood, m.Wide, m.Age, m.Lasts = severed, nil, false, c.age(), s.left()
	course := g.courseFrom(scope.Reach{Authority: m.Authority}, severed)
	course.Tree, course.Beside = s.tree.Toward(g.env.Self, severed).Code, block.Never
	g.env.Net.Cast(course, core.PortGather, core.ClassRound, m.Encode())
}

// noteLosses reports whether lost links have broken a tree, which may be nil, and are believed to be an accident.
func (s *Series) noteLosses(t *tree.Tree) bool {
	g, e := s.g, s.electorate
	if !g.trees.Broken(t) || !g.trees.Excuses(t) {
		return false
	}
	if now := g.env.Now(); now >= e.attackedUntil && core.FloodsAreLarge(g.env.Manifest()) { // Small ones cost less than the wait.
		e.unsettledUntil = now + unsettledFor
	}
	return true
}

// SeemsCutOff reports whether lost links leave no good way to a host. It knows that seconds before the watch, but a relay can mislead it.
func (c *Call) SeemsCutOff(host core.HostID) bool {
	return c.g.env.Outages.CutOff(host) || c.tree != nil && c.g.trees.Severs(c.tree, int(host)) && !c.g.trees.Broken(c.tree)
}

func (s *Series) unsettled() bool { return s.mended || s.g.env.Now() < s.electorate.unsettledUntil }

// reroute follows a call that has come again by another tree.
func (in *Incoming) reroute(m *CallMessage, up core.Path) {
	if m.Attempt > 0 || up == nil || m.Age <= in.latest.Age || in.latest.Attempt > 0 || in.reroutes == maxMends {
		return
	}
	in.latest.Age, in.route, in.reroutes = m.Age, up, in.reroutes+1
	if in.answered && in.ofUse() && m.Audience.Has(int(in.g.env.Self)) {
		in.held = in.g.env.Now() - in.heardAt
		in.SendBy(up, in.reply)
	}
}
