package step_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

var dawn = time.Unix(1_800_000_000, 0).UTC()

// given is a directive in a slot of one second, by a dispatcher whose name begins with that of its host.
func given(slot uint64, by string, d step.Directive) *step.Directive {
	d.Round = step.Round{Slot: slot, Proposer: by, Opener: by[:1], Opened: dawn.Add(time.Duration(slot) * time.Second)}
	return &d
}

func down(slot uint64, by string) *step.Directive {
	return given(slot, by, step.Directive{Do: step.StandDown})
}

func up(slot uint64, by string, through uint64) *step.Directive {
	return given(slot, by, step.Directive{Do: step.Resume, Through: through})
}

func TestResumeTakesTheGiverOrTwoOnDifferentHostsInWhateverSequenceTheyAreRead(t *testing.T) {
	for name, c := range map[string]struct {
		givers     string
		directives []*step.Directive
	}{
		"the giver":             {"", []*step.Directive{down(1, "ann"), up(2, "ann", 1)}},
		"another alone":         {"ann", []*step.Directive{down(1, "ann"), up(2, "bob", 1), up(3, "bob", 1)}},
		"two":                   {"", []*step.Directive{down(1, "ann"), up(2, "bob", 1), up(3, "cy", 1), up(900, "bob", 1)}},
		"two on one host":       {"ann", []*step.Directive{down(1, "ann"), up(2, "bob", 1), up(3, "bea", 1)}},
		"two far apart":         {"ann", []*step.Directive{down(1, "ann"), up(2, "bob", 1), up(302, "cy", 1)}},
		"one of two givers":     {"bob", []*step.Directive{down(1, "ann"), down(2, "bob"), up(3, "ann", 2)}},
		"two that knew no more": {"dee", []*step.Directive{down(1, "ann"), up(2, "bob", 1), down(3, "dee"), up(4, "cy", 3)}},
		"one ahead of its time": {"ann", []*step.Directive{up(2, "ann", 99), down(3, "ann")}},
		"a late recap": {"", []*step.Directive{
			down(1, "ann"), up(2, "ann", 1), given(3, "bob", step.Directive{Do: step.Recap, Standing: step.Standing{Down: map[string]step.Mark{"ann": {Slot: 1}}}}),
		}},
	} {
		for seed := range uint64(50) {
			var b step.Board
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * len(c.directives)) {
				b.Add(c.directives[i/2], dawn.Add(time.Hour))
			}
			if got := strings.Join(b.Standing().Givers(), " "); got != c.givers {
				t.Fatalf("%s: the stand-downs of %q stand", name, got)
			}
		}
	}
}

func TestDirectivesUnderClocksThatRanAheadOutrankNoTrueOne(t *testing.T) {
	var b step.Board
	for _, c := range []struct {
		*step.Directive
		halts bool
	}{{down(9000, "ann"), true}, {up(9001, "ann", 9000), false}, {down(10, "ann"), true}, {up(11, "ann", 10), false}, {down(9100, "bob"), true}, {up(20, "bob", 9100), false}} {
		c.After = b.Ahead(c.Opened)
		if b.Add(c.Directive, c.Opened); b.Halts(c.Opened.Add(time.Second), c.Opened) != c.halts {
			t.Fatalf("after slot %d the board is %+v", c.Slot, b)
		}
	}
}

func TestDirectivesUnderClocksThatRanAheadStayOutrankedWhenTheyAreReadAgain(t *testing.T) {
	var b step.Board
	far := []*step.Directive{down(9000, "ann"), up(9001, "ann", 9000), down(9002, "bob")}
	for _, d := range append(far, up(10, "bob", 9002), down(200, "ann")) {
		d.After = b.Ahead(d.Opened)
		b.Add(d, d.Opened)
	}
	for _, now := range []time.Time{dawn.Add(400 * time.Second), far[2].Opened} {
		for _, d := range far {
			b.Add(d, now)
		}
		if givers := b.Standing().Givers(); len(givers) != 1 || givers[0] != "ann" {
			t.Errorf("at %v the board is %+v", now, b)
		}
	}
}

func TestOldResumeThatIsReadAgainUnderASlowClockEndsNoLaterStandDown(t *testing.T) {
	var b step.Board
	for _, d := range []*step.Directive{down(1, "ann"), up(2, "ann", 1), down(9000, "ann"), up(2, "ann", 1)} {
		b.Add(d, d.Opened)
	}
	if !b.StandsDown() {
		t.Errorf("the board is %+v", b)
	}
}

func TestWordOnClocksThatRanAheadOutranksNoLaterStandDownWhenItIsReadAgainUnderASlowClock(t *testing.T) {
	for name, far := range map[string][]*step.Directive{"a false one": nil, "a true one": {down(9000, "ann")}} {
		var b step.Board
		word := up(10, "ann", 9000)
		word.After = 9000
		all := slices.Concat(far, []*step.Directive{word, down(600, "ann")})
		for _, d := range all {
			b.Add(d, d.Opened)
		}
		for _, now := range []time.Time{word.Opened, dawn.Add(700 * time.Second)} {
			for _, d := range all {
				b.Add(d, now)
			}
			if !b.StandsDown() {
				t.Errorf("%s: at %v the board is %+v", name, now, b)
			}
		}
	}
}

func TestDirectiveHasOneSpellingAndOnlyItsOwnKeys(t *testing.T) {
	for body, sound := range map[string]bool{
		`{"do":"stand down"}`: true, `{"do":"resume","through":3}`: true, `{"do":"recap"}`: true, `{"do":"open","feeders":[3]}`: true, `{"do":"spare","feeders":[1,3]}`: true,
		`{"do":"open"}`: false, `{"do":"close","feeders":[1,3]}`: false, `{"do":"spare","feeders":[3,3]}`: false, `{"do":"closed"}`: false, `{"do":"closed","words":[null]}`: false,
		`{"do":"resume"}`: false, `{"do":"stand down","through":3}`: false, `{"do": "recap"}`: false, `{"do":"sit down"}`: false, `{"do":"recap","x":1}`: false,
		`{"do":"recap","standing":{"down":{"a":{"slot":8,"at":"2027-01-01T00:00:00Z"}}}}`: true,
		`{"do":"recap","standing":{"down":{"a":{"slot":9,"at":"2027-01-01T00:00:00Z"}}}}`: false,
	} {
		if _, err := step.ReadDirective(step.Round{Slot: 9}, []byte("directive "+body), step.Options(), false); (err == nil) != sound {
			t.Errorf("%s: %v", body, err)
		}
	}
}

func TestRecapOfTheMostThatMayStandFitsInAMotion(t *testing.T) {
	s := step.Standing{Down: map[string]step.Mark{}, Spared: step.Marked{}, Opened: step.Marked{}}
	for i := range step.MostMarked {
		s.Spared[30_000+i], s.Opened[31_000+i] = 99_999_999_999, 99_999_999_999
		s.Down[strings.Repeat("x", 32)+string(rune('a'+i%16))] = step.Mark{Slot: 99_999_999_999, At: dawn.Add(time.Millisecond)}
	}
	if size := len((&step.Directive{Do: step.Recap, Standing: s}).Body()); size > tally.MaxPayload {
		t.Errorf("it has %d bytes", size)
	}
}
