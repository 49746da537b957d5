package tally_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func steps(n int) tally.Question {
	q := tally.Question{ID: "how much", Ordered: true}
	for step := range n {
		q.Options = append(q.Options, strconv.Itoa(step))
	}
	return q
}

// electorateOf has one agent on each host, and no keys.
func electorateOf(agents, tolerance int) tally.Agreement {
	e := &manifest.Electorate{Authority: &manifest.Authority{Voters: make([]manifest.AgentID, agents), WinPermille: 500, Caps: manifest.Caps{Tolerance: tolerance}}}
	for seat := range agents {
		e.Members = append(e.Members, manifest.Member{Agents: e.Voters[:1], FirstSeat: seat})
	}
	return tally.Agreement{Electorate: e}
}

// countOf counts the votes of the first seats, on a motion of up to 16 options.
func countOf(a tally.Agreement, q tally.Question, votes []int) tally.Count {
	return a.Count(tallyOf(votes), &tally.Motion{Question: q})
}

func tallyOf(votes []int) *tally.Tally {
	t := &tally.Tally{}
	for seat, vote := range votes {
		var one wire.Bits
		one.Add(seat)
		t.Sums = append(t.Sums, tally.Sum{Choice: vote, Seats: one})
	}
	return t
}

func median(votes []int) int { return slices.Sorted(slices.Values(votes))[(len(votes)-1)/2] }

// completions visits votes followed by each way for so many more agents to choose from lowest up to below options.
func completions(votes []int, more, lowest, options int, visit func([]int)) {
	if more == 0 {
		visit(votes)
		return
	}
	for choice := lowest; choice < options; choice++ {
		completions(append(slices.Clip(votes), choice), more-1, choice, options, visit)
	}
}

// naiveMedian follows the definition of format version 2 word for word: it tries all that the missing and the abstaining could have said.
func naiveMedian(votes []int, agents, options, tolerance int) (amount *tally.Median, winner int) {
	cast := slices.DeleteFunc(slices.Clone(votes), func(vote int) bool { return vote == tally.Abstain })
	if 3*len(cast) <= 2*agents {
		return nil, tally.Undecided
	}
	amount = &tally.Median{Cast: median(cast), Low: options}
	completions(cast, agents-len(cast), 0, options, func(all []int) {
		amount.Low, amount.High = min(amount.Low, median(all)), max(amount.High, median(all))
	})
	if amount.High-amount.Low > tolerance {
		return amount, tally.Undecided
	}
	return amount, amount.Cast
}

// drawVotes draws the choices of most of some agents, from lowest up.
func drawVotes(random *rand.Rand, agents, lowest, options int) []int {
	votes := make([]int, agents-random.IntN(agents/5+1))
	for i := range votes {
		votes[i] = random.IntN(options)
		if random.IntN(6) == 0 {
			votes[i] = lowest + random.IntN(-lowest)
		}
	}
	return votes
}

func TestTallyOfAnEarlierReleaseKeepsItsVerdict(t *testing.T) {
	random, decided := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		agents, options, tolerance := 1+random.IntN(13), 2+random.IntN(5), random.IntN(3)
		votes := drawVotes(random, agents, tally.Abstain, options)
		count := electorateOf(agents, tolerance).Count(tallyOf(votes), &tally.Motion{Question: steps(options), Legacy: true})
		amount, winner := naiveMedian(votes, agents, options, tolerance)
		if count.Winner != winner || count.Inconclusive || fmt.Sprint(count.Median) != fmt.Sprint(amount) {
			t.Fatalf("%v of %d agents, tolerance %d: got %+v %v, want %d %v", votes, agents, tolerance, count.Verdict, count.Median, winner, amount)
		}
		if winner != tally.Undecided {
			decided++
		}
	}
	if decided < 1000 {
		t.Errorf("only %d cases were decided", decided)
	}
	old := &tally.Motion{Question: tally.Question{Options: []string{"yes", "no"}}, Legacy: true}
	if count := electorateOf(7, 0).Count(tallyOf([]int{0, 0, 0, 1, 1}), old); count.Winner != tally.Undecided || count.Inconclusive {
		t.Errorf("an undecided tally became %+v", count.Verdict)
	}
	if count := electorateOf(4, 0).Count(tallyOf([]int{0, 0, 0, tally.Silent}), old); count.Choices != nil {
		t.Error("an old motion's tally may hold a choice that its release did not have")
	}
}

// backed returns the last option that the winning share chose, or in an amount chose or exceeded.
func backed(a tally.Agreement, q tally.Question, votes []int) int {
	for option := range slices.Backward(q.Options) {
		backers := slices.DeleteFunc(slices.Clone(votes), func(vote int) bool { return vote < option || vote > option && !q.Ordered })
		if len(backers) > len(a.Voters)*a.WinPermille/1000 {
			return option
		}
	}
	return tally.Undecided
}

// naiveVerdict follows the definition word for word: it tries all that the absent and the silent could have said.
func naiveVerdict(a tally.Agreement, q tally.Question, votes []int) tally.Verdict {
	heard := slices.DeleteFunc(slices.Clone(votes), func(vote int) bool { return vote == tally.Silent })
	least, most := backed(a, q, heard), tally.Undecided
	completions(heard, len(a.Voters)-len(heard), tally.Abstain, len(q.Options), func(all []int) { most = max(most, backed(a, q, all)) })
	v := tally.Verdict{Winner: least, AtLeast: tally.Undecided, AtMost: tally.Undecided}
	if q.Ordered {
		v.AtLeast, v.AtMost = least, most
	}
	if most-least > a.Tolerance {
		v.Winner = tally.Undecided
	}
	v.Inconclusive = v.Winner == tally.Undecided && most != tally.Undecided
	return v
}

func TestVerdictsAndEarlyClosingAgreeWithTheirDefinitions(t *testing.T) {
	tooltest.Slow(t)
	random, seen := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range 8000 {
		agents, q := 1+random.IntN(11), steps(2+random.IntN(3))
		a, awaited := electorateOf(agents, random.IntN(3)), random.IntN(agents/3+1)
		a.WinPermille, q.Ordered = []int{500, 500, 600, 750}[random.IntN(4)], random.IntN(2) == 0
		votes := drawVotes(random, agents-awaited, tally.Silent, len(q.Options))
		count, want := countOf(a, q, votes), naiveVerdict(a, q, votes)
		story := fmt.Sprintf("%v of %d agents, share %d, ordered %t, tolerance %d", votes, agents, a.WinPermille, q.Ordered, a.Tolerance)
		if count.Verdict != want {
			t.Fatalf("%s: got %+v, want %+v", story, count.Verdict, want)
		}
		couldChange := false
		completions(votes, awaited, tally.Silent, len(q.Options), func(more []int) {
			then := countOf(a, q, more)
			couldChange = couldChange || then.Winner != want.Winner || then.Inconclusive != want.Inconclusive || then.AtLeast != want.AtLeast
		})
		if got := a.CouldChange(&q, &count, awaited); got != couldChange {
			t.Fatalf("%s: could %d more change it? Got %v", story, awaited, got)
		}
		seen[fmt.Sprint(q.Ordered, want.Winner != tally.Undecided, want.Inconclusive)]++
		if awaited > 0 && !couldChange {
			seen["early"]++
		}
	}
	if len(seen) < 7 || slices.Min(slices.Collect(maps.Values(seen))) < 100 {
		t.Errorf("some verdict was hardly tried: %v", seen)
	}
}

func TestLiarsAndACensorRaiseNoAmountAndLowerNoneByMoreThanTheTolerance(t *testing.T) {
	const lowest, highest = 5, 9
	for agents := 4; agents <= 40; agents++ {
		liars := (agents - 1) / 3
		for lie, nearest := range map[int]int{0: lowest, 15: highest} {
			for honest := 2*agents/3 + 1 - liars; honest <= agents-liars; honest++ {
				votes := slices.Concat(slices.Repeat([]int{lie}, liars), slices.Repeat([]int{nearest}, honest))
				got := countOf(electorateOf(agents, 1), steps(16), votes)
				if got.AtLeast > nearest || got.Winner != nearest && (got.Winner != tally.Undecided || honest == agents-liars) {
					t.Errorf("of %d agents, %d liars and %d honest ones gave %+v", agents, liars, honest, got.Verdict)
				}
				for tolerance := range 16 {
					got := countOf(electorateOf(agents, tolerance), steps(16), votes)
					if got.AtLeast > nearest || got.Winner != tally.Undecided && got.Winner < nearest-tolerance {
						t.Errorf("of %d agents, %d liars and %d honest ones gave %+v with a tolerance of %d", agents, liars, honest, got.Verdict, tolerance)
					}
				}
			}
		}
	}
}

// amountRecord has seat i vote for step vote(i).
func (f *fixture) amountRecord(count int, vote func(seat int) int, change func(*tally.Tally)) *tally.Record {
	r := f.recipe()
	r.voters, r.motion = len(f.envs), func(m *tally.Motion) { m.Question = steps(count) }
	r.tally = func(t *tally.Tally) {
		m := f.motion("")
		m.Question, m.Hash = steps(count), t.Motion
		var ballots []*tally.Ballot
		for host, member := range f.Members {
			var choices []int
			for seat := range member.Agents {
				choices = append(choices, vote(member.FirstSeat+seat))
			}
			ballots = append(ballots, f.ballot(host, m, choices...))
		}
		t.Sums = tooltest.Must(f.AddBallots(ballots))
		change(t)
	}
	return f.record(r)
}

func TestRecordWithManyStepsHasFewSumsAndNoDigitCanBeDropped(t *testing.T) {
	tooltest.Slow(t)
	f := newFixture(4, 32)
	each := func(seat int) int { return seat }
	record := tooltest.Must(tally.DecodeRecord(f.amountRecord(128, each, func(*tally.Tally) {}).Encode()))
	count := f.Count(record.Tally, record.Motion)
	if err := record.Verify(f.chain); err != nil || len(record.Tally.Sums) != 16+8 || count.Winner != 63 || count.Choices[117] != 117 {
		t.Errorf("128 different votes: %v, in %d sums, with the amount %d", err, len(record.Tally.Sums), count.Winner)
	}
	for name, change := range map[string]func(*tally.Tally){
		"a high digit left out": func(t *tally.Tally) { t.Sums = t.Sums[:len(t.Sums)-1] },
		"a low digit left out":  func(t *tally.Tally) { t.Sums = t.Sums[1:] },
		"two high digits swapped": func(t *tally.Tally) {
			t.Sums[16].Seats, t.Sums[17].Seats = t.Sums[17].Seats, t.Sums[16].Seats
		},
	} {
		if f.amountRecord(128, each, change).Verify(f.chain) == nil {
			t.Errorf("a record with %s verifies", name)
		}
	}
	if f.amountRecord(120, each, func(*tally.Tally) {}).Verify(f.chain) == nil {
		t.Error("a record with votes past the last step verifies")
	}
	if f.amountRecord(f.MaxSteps+1, each, func(*tally.Tally) {}).Verify(f.chain) == nil {
		t.Error("a record with more steps than the manifest allows verifies")
	}
}

func BenchmarkVerifyAmount(b *testing.B) {
	f := newFixture(100, 3)
	for _, distinct := range []int{1, 16, 128} {
		record := f.amountRecord(128, func(seat int) int { return seat % distinct }, func(*tally.Tally) {})
		b.Run(fmt.Sprint(distinct, " different votes"), func(b *testing.B) {
			for b.Loop() {
				if err := record.Verify(f.chain); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(record.Encode())), "bytes")
		})
	}
}
