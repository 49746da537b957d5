package agreement

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Referees reports whether the members that answered can speak for one that has restarted, and whose disk may be old. Without
// that one they must share a third of the hosts with every quorum, which takes 3 of four voters and also 3 of five.
// With restarted -1 the asker has no vote, and any one of them may have an old disk.
//
// Their agents do not count here, or hardly any quorum of uneven voters would do. So an old disk is
// borne beside liars that are under a third of the hosts. Beside more, with few agents, it counts as one of them.
//
// Proved liars count as having answered, since they could have given any answer at all.
// A voter that is dead or replaced does not: it may have held the only honest lock.
func Referees(a tally.Agreement, answered, liars wire.Bits, restarted int) bool {
	others := slices.Clone(answered)
	for member := range liars.All() {
		others.Add(member)
	}
	if restarted < 0 {
		return OutlastOne(a, others, answered)
	}
	// Their answers also serve as a quorum's, with the asker's own.
	others.Add(restarted)
	return a.IsQuorum(others) && canReferee(others.Count(), len(a.Members))
}

// OutlastOne reports whether a quorum has answered, and would be enough even if any one of the doubted among it had an old disk.
func OutlastOne(a tally.Agreement, answered, doubted wire.Bits) bool {
	steady := !slices.ContainsFunc(slices.Collect(doubted.All()), answered.Has)
	return a.IsQuorum(answered) && (steady || canReferee(answered.Count(), len(a.Members)))
}

// EveryQuorumReferees reports whether each quorum of so many voting hosts holds the referees of
// all its members, so that it can close a slot though they restart. That is so unless they number 4, 7, 10 or another 3f+1.
func EveryQuorumReferees(hosts int) bool { return canReferee(hosts-leftOut(hosts), hosts) }

// canReferee reports whether some hosts, less any one of them, share a third of all with every quorum. An only voter needs nobody.
func canReferee(some, all int) bool { return all <= 1 || 3*(some-1-leftOut(all)) >= all }

// leftOut returns how many of some hosts a quorum can do without.
func leftOut(all int) int { return (all - 1) / 3 }
