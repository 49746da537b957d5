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

// eachElectorate tries every electorate of two to seven hosts with one to three agents each. Member 0 may have any weight.
func eachElectorate(try func(agents []int, a tally.Agreement)) {
	for n, shapes := 2, 9; n <= 7; n, shapes = n+1, shapes*3 {
		for shape := range shapes {
			var held []int
			for rest := shape; len(held) < n; rest /= 3 {
				held = append(held, 1+rest%3)
			}
			if slices.IsSorted(held[1:]) {
				try(held, electorateOf(held...))
			}
		}
	}
}

func TestRefereesShareAThirdOfTheHostsWithEveryQuorum(t *testing.T) {
	eachElectorate(func(agents []int, a tally.Agreement) {
		n := len(agents)
		for others := 0; others < 1<<n; others += 2 {
			if !agreement.Referees(a, membersOf(others), nil, 0) {
				continue
			}
			if !a.IsQuorum(membersOf(others | 1)) {
				t.Fatalf("with %v agents, referees %b make no quorum with the asker", agents, others)
			}
			for quorum := range 1 << n {
				if a.IsQuorum(membersOf(quorum)) && 3*membersOf(quorum&others).Count() < n {
					t.Fatalf("with %v agents, all that referees %b share with quorum %b may lie", agents, others, quorum)
				}
			}
		}
	})
}

func TestOnlyTheNumberOfHostsSaysWhetherEveryQuorumHoldsItsOwnReferees(t *testing.T) {
	eachElectorate(func(agents []int, a tally.Agreement) {
		n, every := len(agents), true
		for set := range 1 << n {
			quorum := membersOf(set)
			for member := range quorum.All() {
				every = every && (!a.IsQuorum(quorum) || agreement.Referees(a, quorum, nil, member))
			}
		}
		if said := agreement.EveryQuorumReferees(n); every != said || every != (n%3 != 1) {
			t.Fatalf("with %v agents it is %v, and is said to be %v", agents, every, said)
		}
	})
}

func TestAllTheOthersCanSpeakForAVoterHoweverHeavy(t *testing.T) {
	eachElectorate(func(agents []int, a tally.Agreement) {
		if !agreement.Referees(a, a.Everyone(), nil, 0) {
			t.Fatalf("with %v agents nobody can speak for the first", agents)
		}
	})
}
