package standby

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// leftOutAfter is how many omissions in a row are reported. One or two are as likely to be a slow link.
const leftOutAfter = 3

// maxShown bounds the slots whose late tallies still count as omissions.
const maxShown = 64

// omissions counts the tallies that went without this host's ballot, when missing ballots could have
// changed their result. Censorship cannot be proved, but an operator can be told.
type omissions struct {
	// shown holds the last maxShown slots whose motions this incarnation gave its agents.
	shown    []uint64
	byOpener map[core.HostID]int
}

// LeftOut says that an opener has left this host's ballot out of so many tallies that it could have changed, and counted none since.
type LeftOut struct {
	Opener core.HostID
	Rounds int
}

// NoteShown notes that this host has given its agents a slot's motion.
func (r *Rota) NoteShown(slot uint64) {
	o := &r.omissions
	o.shown = append(o.shown[max(0, len(o.shown)+1-maxShown):], slot)
}

func (r *Rota) noteOmission(result *history.Result) {
	o := &r.omissions
	// A tally that came late, of a round that this host never saw, shows only that it was cut off.
	if result.State != history.Saved || (result.Late && !slices.Contains(o.shown, result.Slot)) {
		return
	}
	member, votes := result.Electorate.Member(r.env.Self)
	if !votes || result.Count.Members.Has(member) {
		delete(o.byOpener, result.Motion.Opener())
		return
	}
	missing := 0
	for at, other := range result.Electorate.Members {
		// An opener rightly does not wait for a host that has lost its vote.
		if !result.Count.Members.Has(at) && r.env.Manifest().Active(other.Host) && !r.env.Standing.Quarantined(other.Host) {
			missing += len(other.Agents)
		}
	}
	if (tally.Agreement{Electorate: result.Electorate}).CouldChange(&result.Motion.Question, &result.Count, missing) {
		o.byOpener[result.Motion.Opener()]++
	}
}

// LeftOutBy reports whether an opener keeps leaving this host's ballot out of tallies that it could have changed.
func (r *Rota) LeftOutBy(opener core.HostID) bool {
	return r.omissions.byOpener[opener] >= leftOutAfter
}

// LeftOut lists those openers.
func (r *Rota) LeftOut() (all []LeftOut) {
	for _, opener := range slices.Sorted(maps.Keys(r.omissions.byOpener)) {
		if rounds := r.omissions.byOpener[opener]; rounds >= leftOutAfter && r.terms.MayOpen(opener) {
			all = append(all, LeftOut{opener, rounds})
		}
	}
	return all
}
