package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Risk is some history of which a manifest may retire every holder.
type Risk struct {
	Authority manifest.AuthorityID
	// Term is the one that held it, or 0 for the rounds that have been pruned.
	Term uint64
}

// Risks returns what the next manifest puts at risk by the hosts that it retires. A revocation or an override is the operator's
// word that they must go all the same. It may read every manifest, so it is not for the loop.
func Risks(chain *manifest.Chain, next *manifest.Manifest) (risks []Risk, err error) {
	now := chain.Latest()
	leaves := func(host core.HostID) bool { return now.Active(host) && !next.Active(host) }
	retired := func(host core.HostID) bool { return leaves(host) && !next.Hosts[host].Revoked }
	anyRetired, keeperRetired := false, false
	for host := range now.Hosts {
		anyRetired = anyRetired || retired(core.HostID(host))
	}
	for number := now.Number; anyRetired && number > 0 && !keeperRetired; number-- {
		m, err := chain.At(number)
		if err != nil {
			return nil, err
		}
		keeperRetired = slices.ContainsFunc(m.Archivers, retired)
	}
	for at := 0; anyRetired && at < len(now.Authorities); at++ {
		id := manifest.AuthorityID(at)
		if keeperRetired {
			risks = append(risks, Risk{id, 0})
		}
		if spec := &next.Authorities[id]; spec.Term == next.Number && spec.ForcedFrom != 0 {
			continue
		}
		for _, term := range chain.Terms(id) {
			a, err := tally.Of(chain, tally.Slot{Authority: id, Term: term})
			if err != nil {
				return nil, err
			}
			gone := membersWhere(a, func(host core.HostID) bool { return !next.Active(host) })
			if a.IsQuorum(gone) && slices.ContainsFunc(a.HostIDs(), retired) {
				risks = append(risks, Risk{id, term})
			}
		}
	}
	return risks, nil
}

// holdings is a host's word on how much of an authority's history it holds.
type holdings struct {
	standing
	// lastUsed is its newest slot with a round. As an archiver, it holds all below archived.
	lastUsed, archived uint64
}

func (h holdings) Put(w *wire.Writer) {
	h.standing.Put(w)
	w.Uint(h.lastUsed)
	w.Uint(h.archived)
}

func (l *Log) holdings() holdings {
	h := holdings{standing: l.standing(false), lastUsed: l.LastUsed(endOfTime)}
	if l.archives() && !l.refilling() {
		h.archived = append(l.unsettled().minus(l.archived()), Span{From: l.archivedHere()})[0].From
	}
	return h
}

// Outlives asks the mesh whether hosts that stay under the next manifest hold what is at risk. It calls done once, later, with false if nobody says so.
func (h *History) Outlives(risk Risk, next *manifest.Manifest, done func(bool)) {
	l, answers := h.Log(risk.Authority), map[core.HostID]holdings{}
	c := &canvass{History: h, query: query{kind: kindHoldings, authority: l.id}, gap: readGap}
	finish := func(outlives bool) {
		if !c.stopped {
			c.stop()
			done(outlives)
		}
	}
	c.onAnswer = func(host core.HostID, r *wire.Reader) bool {
		said := holdings{readStanding(r), r.Uint(), r.Uint()}
		if r.Finish() != nil {
			return false
		}
		if answers[host] = said; l.outlives(risk.Term, next, answers) {
			finish(true)
		}
		return true
	}
	newest, _ := l.Newest() // One that cannot be read vouches for nothing.
	held, _ := l.term(risk.Term)
	for _, a := range []tally.Agreement{newest, held} {
		if a.Electorate != nil {
			c.add(slices.DeleteFunc(a.HostIDs(), func(host core.HostID) bool { return !h.inMesh(host) }))
		}
	}
	c.add(h.env.Manifest().Archivers)
	h.env.After(lookupWait, func() { finish(false) })
}

func (l *Log) outlives(term uint64, next *manifest.Manifest, answers map[core.HostID]holdings) bool {
	newest, err := l.Newest()
	if err != nil {
		return false
	}
	archived := uint64(0)
	for _, archiver := range l.env.Manifest().Archivers {
		if next.Active(archiver) {
			archived = max(archived, answers[archiver].archived)
		}
	}
	answered := func(host core.HostID) bool { _, ok := answers[host]; return ok }
	if term == 0 { // The marks came with the answers.
		// Once the voters are gone, the archivers alone hold all that was saved, pruned or not.
		mayHold := func(host core.HostID) bool { return !answered(host) || answers[host].lastUsed != 0 }
		noneHeld := l.depleted(newest) && !slices.ContainsFunc(l.env.Manifest().Archivers, mayHold)
		return archived >= max(l.archivedBelow(), 1) || (l.archivedBelow() == 0 && (noneHeld || newest.IsQuorum(membersWhere(newest, answered))))
	}
	heirs := membersWhere(newest, func(host core.HostID) bool {
		return next.Active(host) && answers[host].intact && answers[host].wholeIn > term
	})
	if includesHonest(newest, heirs) {
		return true
	}
	a, err := l.term(term)
	if err != nil {
		return false
	}
	end, ended := l.judge.End(l.id, term)
	if knowers := membersWhere(a, func(host core.HostID) bool { return answers[host].intact }); a.IsQuorum(knowers) {
		used := uint64(0)
		for member := range knowers.All() {
			used = max(used, answers[a.Members[member].Host].lastUsed)
		}
		if used == 0 {
			return true
		}
		if !ended || used < end {
			end, ended = used+1, true
		}
	}
	return ended && end <= max(archived, l.archivedBelow())
}
