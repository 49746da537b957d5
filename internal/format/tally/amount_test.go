package tally_test

import (
	"fmt"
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
	t := &tally.Tally{}
	for seat, vote := range votes {
		var one wire.Bits
		one.Add(seat)
		t.Sums = append(t.Sums, tally.Sum{Choice: vote, Seats: one})
	}
	return a.Count(t, &tally.Motion{Question: q})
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

// naiveAmount follows the definition word for word: it tries all that the missing and the abstaining could have said.
func naiveAmount(votes []int, agents, options, tolerance int) (amount *tally.Amount, winner int) {
	cast := slices.DeleteFunc(slices.Clone(votes), func(vote int) bool { return vote == tally.Abstain })
	if 3*len(cast) <= 2*agents {
		return nil, tally.Undecided
	}
	amount = &tally.Amount{Median: median(cast), Low: options}
	completions(cast, agents-len(cast), 0, options, func(all []int) {
		amount.Low, amount.High = min(amount.Low, median(all)), max(amount.High, median(all))
	})
	if amount.High-amount.Low > tolerance {
		return amount, tally.Undecided
	}
	return amount, amount.Median
}

func TestAmountsAndEarlyClosingAgreeWithTheirDefinitions(t *testing.T) {
	random, decided, early := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 5000 {
		agents, options, tolerance := 1+random.IntN(13), 2+random.IntN(5), random.IntN(3)
		awaited := random.IntN(agents/3 + 1)
		votes := make([]int, agents-awaited-random.IntN((agents-awaited)/5+1))
		for i := range votes {
			votes[i] = random.IntN(options)
			if random.IntN(10) == 0 {
				votes[i] = tally.Abstain
			}
		}
		a, q := electorateOf(agents, tolerance), steps(options)
		count := countOf(a, q, votes)
		amount, winner := naiveAmount(votes, agents, options, tolerance)
		if count.Winner != winner || fmt.Sprint(count.Amount) != fmt.Sprint(amount) {
			t.Fatalf("%v of %d agents, tolerance %d: got %d %v, want %d %v", votes, agents, tolerance, count.Winner, count.Amount, winner, amount)
		}
		couldChange := false
		completions(votes, awaited, tally.Abstain, options, func(more []int) {
			_, then := naiveAmount(more, agents, options, tolerance)
			couldChange = couldChange || then != winner
		})
		if got := a.CouldChange(&q, count.Votes, awaited); got != couldChange {
			t.Fatalf("%v of %d agents, tolerance %d: could %d more change it? Got %v", votes, agents, tolerance, awaited, got)
		}
		if winner != tally.Undecided {
			decided++
			if awaited > 0 && !couldChange {
				early++
			}
		}
	}
	if decided < 1000 || early < 100 {
		t.Errorf("only %d cases were decided, and %d of those early", decided, early)
	}
}

func TestNeitherLiarsNorACensorMoveAnAmountOutsideWhatHonestAgentsAskedFor(t *testing.T) {
	const lowest, highest = 5, 9
	for agents := 4; agents <= 40; agents++ {
		liars := (agents - 1) / 3
		for lie, nearest := range map[int]int{0: lowest, 15: highest} {
			for honest := range agents - liars + 1 {
				votes := slices.Concat(slices.Repeat([]int{lie}, liars), slices.Repeat([]int{nearest}, honest))
				if got := countOf(electorateOf(agents, 15), steps(16), votes).Winner; got != nearest && (got != tally.Undecided || honest == agents-liars) {
					t.Errorf("of %d agents, %d liars and %d honest ones gave %d", agents, liars, honest, got)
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
	f := newFixture(4, 32)
	each := func(seat int) int { return seat }
	record := tooltest.Must(tally.DecodeRecord(f.amountRecord(128, each, func(*tally.Tally) {}).Encode()))
	count := f.Count(record.Tally, record.Motion)
	if err := record.Verify(f.chain); err != nil || len(record.Tally.Sums) != 16+8 || count.Winner != 63 || count.Choices[117] != 117 {
		t.Errorf("128 different votes: %v, in %d sums, with the median %d", err, len(record.Tally.Sums), count.Winner)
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
