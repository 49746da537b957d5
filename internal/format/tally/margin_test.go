package tally_test

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

func TestBallotsSpareSomeExactlyIfTheyStandWithoutEachSuchSet(t *testing.T) {
	random, spared := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		a, q := electorateOf(0, random.IntN(2)), steps(2+random.IntN(3))
		q.Ordered = random.IntN(2) == 0
		var ballots [][]int
		for range 8 {
			choices := make([]int, 1+random.IntN(2))
			for seat := range choices {
				choices[seat] = min(tally.Silent+random.IntN(7), len(q.Options)-1)
			}
			agents := make([]manifest.AgentID, len(choices))
			a.Members = append(a.Members, manifest.Member{Agents: agents, FirstSeat: len(a.Voters)})
			a.Voters, ballots = append(a.Voters, agents...), append(ballots, choices)
		}
		ballots = ballots[:7+random.IntN(2)]
		count, spare, stands := countOf(a, q, slices.Concat(ballots...)), 1+random.IntN(2), true
		for absent := range uint(256) {
			stands = stands && (bits.OnesCount(absent) > spare || a.StandsWithout(&count, &tally.Motion{Question: q}, wire.Bits{byte(absent)}))
		}
		if a.Spares(&q, ballots, spare) != stands {
			t.Fatalf("%v stand without any %d: %t, but Spares differs (%+v, tolerance %d)", ballots, spare, stands, q, a.Tolerance)
		}
		if stands {
			spared++
		}
	}
	if spared < 300 || spared > 2700 {
		t.Errorf("%d of 3000 cases spare their ballots, which tests only one answer", spared)
	}
}
