package term

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// No term ends for one that gives a proved cheat a say under a new key. No new key is shut out, so a thief of an old one can only hold the handover up.

// stopFreesCulprit reports whether this host must keep a term going. Any queued term counts, since those before it may only be passed.
func (p *Part) stopFreesCulprit(old tally.Agreement) bool {
	if p.HasStopped(old.Slot) || !p.env.AnyRotatedGuilty() { // Old manifests are slow to read.
		return false
	}
	for term := p.terms.Next(old.Slot.Term); term != 0; term = p.terms.Next(term) {
		if later, err := p.env.Chain.At(term); err != nil || p.freesCulprit(old.Manifest, later) {
			return true
		}
	}
	return false
}

// overrideFreesCulprit is the same for a forced term, which asks nobody to stop. Its own voters wait instead.
func (p *Part) overrideFreesCulprit(forced tally.Agreement) bool {
	if !quorum.AwaitsStart(forced) || !p.env.AnyRotatedGuilty() {
		return false
	}
	old, err := p.env.Chain.At(p.terms.From(endOfTime))
	return err != nil || p.freesCulprit(old, forced.Manifest)
}

// freesCulprit leaves out a host that has its say in the old term too, since waiting would take nothing from it.
func (p *Part) freesCulprit(old, later *manifest.Manifest) bool {
	return slices.ContainsFunc(p.env.Escaped(&later.Body, &p.env.Manifest().Body, p.id), func(host core.HostID) bool {
		if !old.VotesIn(host, p.id) && (later.VotesIn(host, p.id) || !slices.Contains(old.Authorities[p.id].Openers, host)) {
			return true
		}
		_, culprit := p.env.Culprit(old, host)
		return culprit
	})
}
