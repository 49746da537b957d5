package gather

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// loanPause is how long a host borrows no tree after one has failed it. Its lender may be a rogue.
const loanPause = time.Minute

// loan is the tree with which one of the authority's hosts last got a quorum past an attack. A standby that takes over would otherwise
// pay a timeout, and need many rounds to find the same way. The host itself would stray back to the droppers as its suspicions fade.
type loan struct {
	root                core.HostID
	code                []byte
	manifest            *manifest.Manifest
	until, shunnedUntil time.Duration
}

// learnFromOpener takes what another opener's call shows of the way to the voters.
func (g *Gatherer) learnFromOpener(p core.Packet, m *CallMessage) {
	e := g.electorate(m.Authority)
	e.othersFlood = m.FloodAll
	if !m.Attacked || !g.opens(g.env.Self, m.Authority) {
		return
	}
	e.attackedUntil = g.env.Now() + attackMemory
	if broughtQuorum := m.Ends != 0 && !m.FloodAll; broughtQuorum {
		e.loan = loan{p.Origin, slices.Clone(p.Tree), g.env.Manifest(), e.attackedUntil, e.loan.shunnedUntil}
	}
}

// chooseTree keeps to the loan while that lasts. Its droppers may outlast it, so floods go with the first step of the next other tree.
func (s *Series) chooseTree(voters []core.HostID, audience wire.Bits) {
	l, env := &s.electorate.loan, s.g.env
	var guide []manifest.Link
	trusted := l.root == env.Self || l.shunnedUntil <= env.Now()
	if s.guided = l.code != nil && trusted && l.manifest == env.Manifest() && env.Now() < l.until; s.guided {
		guide = block.TreeLinks(l.manifest, l.root, l.code)
	}
	s.noteLosses(s.electorate.tree)
	if s.tree = nil; s.g.opens(env.Self, s.electorate.authority) {
		s.tree = s.g.trees.Choose(s.electorate.authority, voters, audience, guide)
	}
	s.electorate.tree = s.tree
	if lapsed := l.code != nil && l.root == env.Self && !s.guided; lapsed && s.tree != nil && !bytes.Equal(s.tree.Code, l.code) {
		l.code, s.suspect = nil, true
	}
}

// reviewLoan keeps a tree that has ended the floods of an attack, and lets go of one that has failed.
func (c *Call) reviewLoan() {
	s, e, env := c.series, c.series.electorate, c.g.env
	switch failed := c.slowed || !c.isQuorum(c.routed); {
	case failed && s.guided && e.loan.root == env.Self:
		e.loan.code = nil
	case failed && s.guided:
		e.loan.shunnedUntil = env.Now() + loanPause
	case !failed && !e.flooding && c.message.Attacked && c.step == 0:
		e.loan = loan{env.Self, c.tree.Code, c.tree.Manifest, e.attackedUntil, e.loan.shunnedUntil}
	}
}
