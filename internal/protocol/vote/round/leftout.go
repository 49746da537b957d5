package round

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// leftOutAfter is how many omissions in a row are reported. One or two are as likely to be a slow link.
const leftOutAfter = 3

// omissions counts the tallies that went without this host's ballot, when missing ballots could have
// changed their result. Censorship cannot be proved, but an operator can be told.
type omissions struct {
	// shown holds the last maxLive slots whose motions this incarnation gave its agents.
	shown    []uint64
	byOpener map[core.HostID]int
}

// LeftOut says that an opener has left this host's ballot out of so many tallies that it could have changed, and counted none since.
type LeftOut struct {
	Opener core.HostID
	Rounds int
}

func (o *omissions) noteShown(slot uint64) {
	o.shown = append(o.shown[max(0, len(o.shown)+1-maxLive):], slot)
}

func (a *authority) noteOmission(r *Result) {
	o := &a.omissions
	// A tally that came late, of a round that this host never saw, shows only that it was cut off.
	if r.State != Saved || (r.Late && !slices.Contains(o.shown, r.Slot)) {
		return
	}
	member, votes := r.Electorate.Member(a.env.Self)
	if !votes || r.Count.Members.Has(member) {
		delete(o.byOpener, r.Motion.Opener())
		return
	}
	missing := 0
	for at, other := range r.Electorate.Members {
		// An opener rightly does not wait for a host that has lost its vote.
		if !r.Count.Members.Has(at) && a.env.Manifest().Active(other.Host) && !a.env.Standing.Quarantined(other.Host) {
			missing += len(other.Agents)
		}
	}
	if (tally.Agreement{Electorate: r.Electorate}).CouldChange(&r.Motion.Question, &r.Count, missing) {
		o.byOpener[r.Motion.Opener()]++
	}
}

func (a *authority) leftOut() (all []LeftOut) {
	for _, opener := range slices.Sorted(maps.Keys(a.omissions.byOpener)) {
		if rounds := a.omissions.byOpener[opener]; rounds >= leftOutAfter && a.mayOpen(opener) {
			all = append(all, LeftOut{opener, rounds})
		}
	}
	return all
}
