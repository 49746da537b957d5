package step_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

var centreKey, millKey = keys.Standard.NewSigner(keys.Seed{1}), keys.Standard.NewSigner(keys.Seed{2})

// keyedTable has the agent "gateway" close every feeder but the second, for which it is the standby.
func keyedTable() *step.Table {
	b := body()
	b.Hosts[0].Key, b.Hosts[1].Key = centreKey.Public(), millKey.Public()
	for at := range b.Feeders {
		b.Feeders[at].Gateways = []manifest.AgentID{2}
	}
	b.Feeders[1].Gateways = []manifest.AgentID{1, 2}
	return step.NewTable(b, "north")
}

type signing struct {
	step.Word
	key              keys.Signer
	network          keys.Hash
	agent, authority string
	swapped          []int
}

// word is the gateway's on feeder 0 as of slot 20, with a change.
func word(change func(*signing)) []*step.Word {
	s := signing{Word: step.Word{Rank: motion(20, 0).Rank(), Feeders: []int{0}}, key: millKey, agent: "gateway", authority: "north"}
	change(&s)
	signature := s.key.Sign(step.WordDigest(s.network, s.agent, s.Claim(s.authority)))
	if s.Signature = signature[:]; s.swapped != nil {
		s.Feeders = s.swapped
	}
	return []*step.Word{&s.Word}
}

func TestOnlyItsClosersLaterWordEndsTheCountOfAFeeder(t *testing.T) {
	for name, change := range map[string]func(*signing){
		"":                                     func(*signing) {},
		"the thief's host has signed it":       func(s *signing) { s.key = centreKey },
		"it is another agent's of that host":   func(s *signing) { s.agent = "meter" },
		"it is of another network":             func(s *signing) { s.network[0] = 1 },
		"it is of another authority":           func(s *signing) { s.authority = "south" },
		"it is from before the trip":           func(s *signing) { s.Slot = 9 },
		"its step's order had been replaced":   func(s *signing) { s.Began = 9000 },
		"it speaks for another's feeder too":   func(s *signing) { s.Feeders = []int{0, 1} },
		"it names a feeder of no table":        func(s *signing) { s.Feeders = []int{-1, 0} },
		"it names none":                        func(s *signing) { s.Feeders = nil },
		"it was signed for a different feeder": func(s *signing) { s.Feeders, s.swapped = []int{5}, []int{0} },
	} {
		var saved step.Ledger
		saved.Add(keyedTable(), motion(10, 0, 0, 1, 2))
		m := motion(9000, 10, 3)
		m.Order.Given, m.Words = 1, word(change)
		if err := keyedTable().Vote(m, &saved, false); (err == nil) != (name == "") {
			t.Errorf("%s: the vote is %v", name, err)
		}
	}
}

func TestCountIsTheSameInWhateverSequenceTheStepsCome(t *testing.T) {
	steps := []*step.Motion{motion(10, 0, 0, 2), motion(30, 10, 2), motion(40, 30)}
	steps[2].Words = word(func(s *signing) { s.Feeders = []int{0, 2} })
	for _, sequence := range []string{"012", "021", "102", "120", "201", "210"} {
		var saved step.Ledger
		for _, digit := range sequence {
			saved.Add(keyedTable(), steps[digit-'0'])
		}
		if got := saved.Feeders(); !slices.Equal(got, []int{2}) {
			t.Errorf("after %s it counts %v", sequence, got)
		}
	}
}

func TestOpenerThatKeepsATallyBackGainsNoRoom(t *testing.T) {
	var voter step.Ledger
	voter.Agree(motion(10, 0, 0, 1, 2))
	wantRefusal(t, table().Vote(motion(11, 0, 3), &voter, false), "may be off")
	for _, honest := range []*step.Motion{motion(11, 0, 0, 1, 2), motion(40, 0, 3)} {
		if err := table().Vote(honest, &voter, false); err != nil {
			t.Errorf("after a round that has failed: %v", err)
		}
	}
}
