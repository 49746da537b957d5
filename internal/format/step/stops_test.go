package step_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// ends is a resume that names its stand-downs, as a reader has it.
func ends(slot uint64, by string, named ...uint64) *step.Directive {
	d := given(slot, by, step.Directive{Do: step.Resume, Through: slices.Max(named), Ends: named})
	d.ID = tally.Dated(d.MotionID("x"), slot)
	read, _ := step.ReadDirective(d.Round, d.Body(), step.Options(), false)
	return read
}

func at(second int) time.Time { return dawn.Add(time.Duration(second) * time.Second) }

func TestResumeEndsOnlyWhatItNamesAndOnlyTheFirstCountsInWhateverSequenceTheyAreRead(t *testing.T) {
	for name, c := range map[string]struct {
		givers     string
		resumed    time.Time
		directives []*step.Directive
	}{
		"the giver, twice":   {"", at(2), []*step.Directive{down(1, "ann"), ends(2, "ann", 1), ends(90, "ann", 1)}},
		"another alone":      {"ann", time.Time{}, []*step.Directive{down(1, "ann"), ends(2, "bob", 1), ends(3, "bob", 1)}},
		"two":                {"", at(3), []*step.Directive{down(1, "ann"), ends(2, "bob", 1), ends(3, "cy", 1), ends(9, "ann", 1), ends(900, "bob", 1)}},
		"two on one host":    {"ann", time.Time{}, []*step.Directive{down(1, "ann"), ends(2, "bob", 1), ends(3, "bea", 1)}},
		"two far apart":      {"ann", time.Time{}, []*step.Directive{down(1, "ann"), ends(2, "bob", 1), ends(302, "cy", 1)}},
		"one of two givers":  {"bob", at(3), []*step.Directive{down(1, "ann"), down(2, "bob"), ends(3, "ann", 2, 1)}},
		"after an older one": {"", at(4), []*step.Directive{down(1, "ann"), up(2, "ann", 1), down(3, "ann"), ends(4, "ann", 3)}},
		"under fast clocks":  {"ann", at(3001), []*step.Directive{down(3000, "ann"), ends(3001, "ann", 3000), down(200, "ann")}},
		"a late recap": {"", at(2), []*step.Directive{
			down(1, "ann"), ends(2, "ann", 1), given(3, "bob", step.Directive{Do: step.Recap, Standing: step.Standing{Down: map[string]step.Mark{"ann": {Slot: 1}}}}),
		}},
	} {
		for seed := range uint64(30) {
			var b step.Board
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * len(c.directives)) {
				b.Add(c.directives[i/2], at(3600))
			}
			if _, resumed := b.Dates(at(3600)); strings.Join(b.Standing().Givers(), " ") != c.givers || !resumed.Equal(c.resumed) {
				t.Fatalf("%s: the board is %+v", name, b)
			}
		}
	}
}

func TestTwoResumesAreFoundBehindAnyNumberOfLaterOnes(t *testing.T) {
	for name, resume := range map[string]func(uint64, string, uint64) *step.Directive{
		"by an earlier release": up, "by name": func(slot uint64, by string, of uint64) *step.Directive { return ends(slot, by, of) },
	} {
		history := []*step.Directive{down(1, "ann"), resume(2, "bob", 1), resume(3, "cy", 1)}
		for slot := uint64(400); slot < 600; slot += 2 {
			history = append(history, down(slot, "cy"), resume(slot+1, "cy", slot))
		}
		var b step.Board
		for _, d := range slices.Backward(history) {
			b.Add(d, at(3600))
		}
		if b.StandsDown() {
			t.Errorf("%s: %v stand", name, b.Standing())
		}
	}
}

func TestReaderWhoseClockIsSlowTakesAResumeThatNamesItsStandDown(t *testing.T) {
	var b step.Board
	b.Add(down(100, "ann"), at(0))
	if b.Add(ends(200, "ann", 100), at(100)); b.StandsDown() || !b.Halts(at(150), at(300)) {
		t.Errorf("the board is %+v", b)
	}
}

func TestStandDownFromFastClocksEndsAlsoForAReaderThatComesLater(t *testing.T) {
	var first, later step.Board
	spare := given(10, "ann", step.Directive{Do: step.Spare, Feeders: []int{0}, After: 9000})
	history := []*step.Directive{down(9000, "ann"), spare}
	for _, d := range history {
		first.Add(d, at(10))
	}
	resume := ends(20, "ann", first.Stopping("")...)
	first.Add(resume, at(20))
	for _, d := range append(history, resume) {
		later.Add(d, at(500))
	}
	if first.StandsDown() || later.StandsDown() {
		t.Errorf("%v stand, and for the later reader %v", first.Standing(), later.Standing())
	}
}

func TestBoardOutlastsAReleaseThatKnowsNoStops(t *testing.T) {
	var b step.Board
	for _, d := range []*step.Directive{down(1, "ann"), ends(2, "ann", 1), down(3, "bob")} {
		b.Add(d, at(9))
	}
	var stored step.Board
	if b.Stops = nil; json.Unmarshal(tooltest.Must(json.Marshal(b)), &stored) != nil || !slices.Equal(stored.Stopping(""), []uint64{3}) || !stored.Resumed.Equal(at(2)) {
		t.Fatalf("the board is %+v", stored)
	}
	if stored.Add(ends(4, "bob", 3), at(9)); stored.StandsDown() {
		t.Errorf("%v stand", stored.Standing())
	}
}

func TestIDOfAResumeFitsHoweverManyStandDownsItIsFor(t *testing.T) {
	const slot = 99_999_999_999
	d := step.Directive{Do: step.Resume, Ends: slices.Repeat([]uint64{slot}, 99)}
	if id := tally.Dated(d.MotionID("0123456789"), slot); len(id) > tally.MaxMotionID {
		t.Errorf("%s is too long", id)
	}
}

func TestSparingFromFastClocksEndsAlsoForAReaderThatComesLater(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN2b", "it is spared again")
	var b step.Board
	b.Add(given(9000, "ann", step.Directive{Do: step.Spare, Feeders: []int{0}}), at(500))
	if b.Add(given(10, "ann", step.Directive{Do: step.Include, Feeders: []int{0}, After: 9000}), at(500)); b.Spares(0) {
		t.Error("it is spared again")
	}
}
