package watch

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// No news is good news only to a host that would get the news. Behind a relay that drops, its links are up, and all others seem well and idle.
// But an authority's hosts repeat its last round however idle it is, and so their silence tells the two apart.

// awaitsWord reports whether rounds have ceased here, and none of the authority's other hosts has said since that they have ceased there too, though one should.
func (l *Ledger) awaitsWord() bool {
	last, _ := l.Last()
	self, openers := l.w.env.Self, l.spec().Openers
	owed := slices.ContainsFunc(openers, func(host core.HostID) bool {
		return host != self && l.w.Running(host) && (host == last.Opener || !slices.Contains(openers, self)) // Standbys leave it to each other.
	})
	told := l.w.look.nonce != 0 || l.inRing() // An old voter is not, once the authority has moved far away.
	return owed && told && l.Quiet() && l.w.env.Now()-l.heardAt > l.w.env.Wall().Sub(last.Opened)-2*l.UsualGap()-l.spec().Deadline
}

// Unheard reports whether that word is overdue.
func (l *Ledger) Unheard() bool {
	return !l.spec().Retired && (l.unanswered() || l.w.env.Now()-l.heardAt > l.w.repeatGap()+2*l.w.routineGap() && l.awaitsWord())
}

// OutOfTouch reports whether this host may lack reports that others have: it hears nothing from some authority's hosts,
// it reaches less than half of the mesh, or hosts have come back within reach that have yet to repeat theirs.
func (w *Watch) OutOfTouch() bool {
	for id := range manifest.AuthorityID(len(w.env.Manifest().Authorities)) {
		if w.Ledger(id).Unheard() {
			return true
		}
	}
	return w.hearsNobody() || w.inMinority() || w.env.Now() < w.reach.unreportedUntil
}

func (w *Watch) inMinority() bool {
	m, active := w.env.Manifest(), 0
	for id := range m.Hosts {
		if m.Active(core.HostID(id)) {
			active++
		}
	}
	return 2*len(w.reach.outages) > active
}

// mayBeReplaced reports whether this host's own rounds go without voters that seem well, and a standby could be holding others.
func (j *judge) mayBeReplaced() bool {
	last, used := j.Last()
	self, electorate := j.w.env.Self, j.electorate
	return used && last.Opener == self && slices.ContainsFunc(j.Findings, func(f Finding) bool { return f.Kind == WentWithout }) &&
		last.State != round.Saved && electorate.Spare(func(at int) bool { return j.w.canVote(electorate.Members[at].Host) }) >= 0 &&
		slices.ContainsFunc(electorate.Openers, func(host core.HostID) bool { return host != self && j.w.CanOpen(host) })
}

// ownSight leaves only a doubt where the authority may be voting out of this host's sight.
func (j *judge) ownSight() {
	w := j.w
	beyond := func(host core.HostID) bool { return w.Reach(host) != Reached && !w.env.Standing.Quarantined(host) }
	outOfSight := j.awaitsWord() || j.mayBeReplaced() || (w.inMinority() && slices.ContainsFunc(j.electorate.Openers, beyond) &&
		j.electorate.Spare(func(at int) bool { return beyond(j.electorate.Members[at].Host) }) >= 0)
	for at, f := range j.Findings {
		if outOfSight && f.Gravity == Stop {
			j.Findings[at].Gravity = Doubt
		}
	}
	if j.Unheard() {
		j.Findings = slices.DeleteFunc(j.Findings, func(f Finding) bool { return f.Kind == GoneQuiet })
		j.Spare, j.SpareUnknown = min(j.Spare, 0), true
		j.note(Doubt, NothingHeard, 0)
	}
}
