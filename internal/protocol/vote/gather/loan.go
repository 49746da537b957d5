package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// loanPause is how long a host borrows no tree after one has failed it. Its lender may be a rogue.
const loanPause = time.Minute

// loan is the tree with which another of the authority's hosts last got a quorum past an attack.
// A standby that takes over would otherwise pay a timeout, and need many rounds to find the same way.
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

// guide returns the links that the series' tree should keep to, if any.
func (s *Series) guide() []manifest.Link {
	l, env := &s.electorate.loan, s.g.env
	if s.guided = l.manifest == env.Manifest() && l.shunnedUntil <= env.Now() && env.Now() < l.until; !s.guided {
		return nil
	}
	return block.TreeLinks(l.manifest, l.root, l.code)
}
