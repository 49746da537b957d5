package agreement_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

func electorateOf(agents ...int) tally.Agreement {
	e := &manifest.Electorate{Authority: &manifest.Authority{}}
	for _, count := range agents {
		held := make([]manifest.AgentID, count)
		e.Members, e.Voters = append(e.Members, manifest.Member{Agents: held}), append(e.Voters, held...)
	}
	return tally.Agreement{Electorate: e}
}

func membersOf(set int) (members wire.Bits) {
	for member := 0; set>>member != 0; member++ {
		if set>>member&1 != 0 {
			members.Add(member)
		}
	}
	return members
}

func TestHowManyRefereesAVoterNeeds(t *testing.T) {
	for voters, want := range map[int]int{2: 1, 3: 2, 4: 3, 5: 3, 6: 4, 7: 5, 8: 5, 13: 9, 300: 200} {
		a := electorateOf(slices.Repeat([]int{1}, voters)...)
		var answered wire.Bits
		for answered.Add(0); !agreement.Referees(a, answered, nil, 0); {
			answered.Add(answered.Count())
		}
		if got := answered.Count() - 1; got != want {
			t.Errorf("of %d voters it needs %d others, want %d", voters, got, want)
		}
	}
}

// It tries every electorate of up to seven hosts with one to three agents each, every set of answers, and every quorum.
func TestRefereesShareAnHonestVoterWithEveryQuorum(t *testing.T) {
	for n, shapes := 2, 9; n <= 7; n, shapes = n+1, shapes*3 {
		for shape := range shapes {
			var held []int
			for rest := shape; len(held) < n; rest /= 3 {
				held = append(held, 1+rest%3)
			}
			if !slices.IsSorted(held[1:]) {
				continue
			}
			a := electorateOf(held...)
			for others := 0; others < 1<<n-2; others += 2 { // Everyone else has its own test.
				if !agreement.Referees(a, membersOf(others), nil, 0) {
					continue
				}
				for quorum := range 1 << n {
					shared := membersOf(quorum & others)
					if a.IsQuorum(membersOf(quorum)) && (3*shared.Count() < n || 3*a.Agents(shared) < len(a.Voters)) {
						t.Fatalf("with %v agents, all that referees %b share with quorum %b may lie", held, others, quorum)
					}
				}
			}
		}
	}
}

// With 3, 3, 1 and 1 agents, the first host and the two small ones are no quorum. With 3, 2, 1 and 1 they are, and both may lie.
func TestAllOthersSpeakForALargeVoterUnlessLiarsCouldMakeItsQuorum(t *testing.T) {
	for _, c := range []struct {
		agents     []int
		unrefereed int
	}{{[]int{3, 3, 1, 1}, -1}, {[]int{3, 2, 1, 1}, 0}, {[]int{5}, 0}} {
		if got := agreement.Unrefereed(electorateOf(c.agents...)); got != c.unrefereed {
			t.Errorf("with %v agents nobody can speak for member %d, want %d", c.agents, got, c.unrefereed)
		}
	}
}
