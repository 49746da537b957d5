package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// A tree that brings sparePercent of a quorum can lose some more.
const sparePercent = 110

// chooseWays names the call's tree, and says which voters flood their replies.
func (c *Call) chooseWays() {
	s, m, last := c.series, &c.message, c.series.last
	// Those whom the tree has missed must not lose their vote. A later step needs them only if the rest are few.
	if missed := s.electorate.missed; last == nil || len(c.voters)-missed.Count() < c.quorum()*sparePercent/100 {
		m.Flood = slices.Clone(missed)
	}
	if last != nil {
		c.follow(last)
	}
	if len(c.voters) > 0 && (last == nil || s.flooding || s.tree != nil && s.tree.Manifest != c.g.env.Manifest()) {
		c.chooseTree()
	}
	// While floods carry a series, a tree that may bring a quorum is tried once more.
	if s.tree != nil && s.tree.Manifest == c.g.env.Manifest() && (last == nil || !s.flooding || s.tree.Clean && c.step == 1) {
		c.tree = s.tree
	}
	if c.tree != nil && c.tree.Clean {
		c.spareSpoilt()
	}
	if s.flooding || (s.braced || s.suspect) && len(c.voters) > 0 {
		m.FloodAll, m.Flood, s.suspect = true, nil, false
	}
}

// follow takes over what the last call has found.
func (c *Call) follow(last *Call) {
	s, m := c.series, &c.message
	failed := last.neededFloods() && !last.keepsUp(last.quorum()-len(last.routedAt))
	if s.flooding = s.flooding || failed; last.stopped {
		m.Ends = last.message.Number
	}
	if failed && last.stopped {
		c.inquire(last)
	}
	for voter := range last.rescued {
		if !last.routed.Has(int(voter)) {
			m.Flood.Add(int(voter))
		}
	}
}

// chooseTree also fits what is known of the last tree's times to a deeper one.
func (c *Call) chooseTree() {
	s, e := c.series, c.series.electorate
	if s.flooding || e.failed {
		c.g.trees.Heed()
	}
	if s.tree = c.g.trees.Choose(e.authority, c.voters, c.message.Audience); s.tree == nil || !s.tree.Clean {
		return
	}
	if e.depth > 0 && s.tree.Depth > e.depth {
		longer := e.quickest * time.Duration(s.tree.Depth-e.depth) / time.Duration(e.depth)
		e.roundTrip, e.quickest = e.roundTrip+longer, e.quickest+longer
		for step := range e.usual {
			e.usual[step] += longer
		}
	}
	e.depth = s.tree.Depth
}

// spareSpoilt leaves out the voters behind likely faults, which a clean tree can do without. They still flood their ballots.
func (c *Call) spareSpoilt() {
	m := &c.message
	for voter := range c.tree.Spoilt.All() {
		if e := c.series.electorate; c.series.last != nil {
			m.Flood.Remove(voter)
		} else if e.flooding || !e.failed { // Otherwise floods have not helped.
			m.Flood.Add(voter)
		}
	}
}

// course keeps a call to its tree while all is well, since each host that carries it pays a frame and a signature check.
// If the tree has missed somebody, or no list would follow a loss, the call also takes the other links with the messages.
func (c *Call) course() (course block.Course) {
	e, m := c.series.electorate, &c.message
	if c.tree != nil {
		course.Tree = c.tree.Code
	}
	switch {
	case c.tree == nil || m.FloodAll || !c.tree.Holds(m.Audience):
	case len(c.voters) == 0 || len(m.Flood) > 0:
		course.Beside = block.Slowly
	default:
		course.Beside = block.Never
	}
	if course.Beside != block.AtOnce && len(c.voters) > 0 {
		course.Depth, course.Hold = c.tree.Depth, e.quickest*holdPercent/100
	}
	if course.Beside != block.Never {
		course.Scope = c.g.Scope(m.Audience, e.stranded || c.series.last != nil && c.series.last.stranded)
	}
	return course
}
