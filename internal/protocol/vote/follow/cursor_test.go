package follow

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func noRounds(span) bool { return true }

func TestCursorGivesEachOutcomeOnceInAnyOrder(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, given := cursor{places: []place{placeAt(3, 1000)}}, map[uint64]bool{}
		for range 300 {
			// No more slots than make fewSpans runs, and a few from before the start.
			slot := 995 + random.Uint64N(2*fewSpans)
			if got, want := c.places[0].takeOutcome(slot, 0, noRounds), slot >= 1000 && !given[slot]; got != want {
				t.Fatalf("seed %d: slot %d taken: %v, want %v", seed, slot, got, want)
			}
			given[slot] = true
			var err error
			c, err = parseCursor(c.String())
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

func TestCursorStaysSmallAndStillTakesAnOutcomeThatIsLongOverdue(t *testing.T) {
	p, overdue := placeAt(0, 1000), func(gap span) bool { return !gap.Has(1003) }
	for slot := uint64(1002); slot < 100_000; slot += 2 {
		p.takeOutcome(slot, 0, overdue)
	}
	if c := (cursor{places: []place{p}}); len(c.String()) > 200 {
		t.Errorf("the cursor has grown to %d bytes", len(c.String()))
	}
	if !p.takeOutcome(1001, 0, overdue) || !p.takeOutcome(1003, 0, overdue) {
		t.Error("a late outcome was lost")
	}
}

func TestCursorKeepsLookingForMissedRoundsOfAnAuthorityThatLeavesSlotsEmpty(t *testing.T) {
	const every, rounds = 5, 500
	p := placeAt(0, 1000)
	// A host that was away gets its history back newest first.
	for slot := uint64(1000 + every*rounds); slot > 1000; slot -= every {
		if next, _ := p.delivered(p.replayFrom); next > slot || !p.takeOutcome(slot, 0, noRounds) {
			t.Fatalf("a follower that resumes now would miss slot %d", slot)
		}
	}
	for slot := uint64(1000 + every); slot <= 1000+every*rounds; slot += every {
		if p.takeOutcome(slot, 0, noRounds) {
			t.Fatalf("slot %d came twice", slot)
		}
	}
}

// Every other slot is overdue.
func TestCursorNeverGivesUpARoundThatItsHostKnows(t *testing.T) {
	everySlot := func(span) bool { return false }
	p, delivered := placeAt(0, 1000), map[uint64]int{}
	const end = 1000 + 3*maxSpans
	for slot := uint64(1001); slot < end; slot += 2 {
		if p.takeOutcome(slot, 0, everySlot) {
			delivered[slot]++
		}
	}
	c, err := parseCursor((&cursor{places: []place{p}}).String())
	if err != nil {
		t.Fatal(err)
	}
	p = c.places[0]
	for slot := p.replayFrom; slot < end; slot++ {
		if p.takeOutcome(slot, 0, everySlot) {
			delivered[slot]++
		}
	}
	for slot := uint64(1000); slot < end; slot++ {
		if delivered[slot] != 1 {
			t.Fatalf("slot %d was delivered %d times", slot, delivered[slot])
		}
	}
}

func TestCursorKeepsTheGapsThatNoQuorumHasCalledEmpty(t *testing.T) {
	p := placeAt(0, 1000)
	for slot := uint64(1000); slot < 1400; slot += 2 {
		p.takeOutcome(slot, 0, func(span) bool { return false })
	}
	if !p.takeOutcome(1003, 0, noRounds) {
		t.Error("a round that came 200 rounds late was lost")
	}
	if len(p.done) > fewSpans {
		t.Errorf("%d runs are left after the check", len(p.done))
	}
}

func TestCursorMadeUnderAClockThatHadJumpedAheadHearsAgain(t *testing.T) {
	p := placeAt(0, 9000)
	p.rewind(1030, 1000)
	if !p.takeOutcome(1000, 0, noRounds) {
		t.Error("the present slot is still behind the cursor")
	}
}

// An earlier release gave this cursor after slots 1002 and 1005 of authority 3.
func TestCursorOfAnEarlierReleaseKeepsItsPlace(t *testing.T) {
	c, err := parseCursor("AQUCAQPoB-gHAAAAAgIBAAIBAA")
	if err != nil {
		t.Fatal(err)
	}
	for slot, fresh := range map[uint64]bool{999: false, 1000: true, 1002: false, 1003: true, 1005: false, 1006: true} {
		if c.place(3).takeOutcome(slot, 0, noRounds) != fresh {
			t.Errorf("slot %d is new: %v", slot, !fresh)
		}
	}
}

func TestCursorWithoutADateKeepsItsPlace(t *testing.T) {
	c, err := parseCursor("AgUAAAAAAAEAAAED6AfoBwAA6AeQTgABCgACAgEAAgEA")
	if err != nil {
		t.Fatal(err)
	}
	for slot, fresh := range map[uint64]bool{990: true, 999: false, 1000: true, 1002: false, 1003: true, 1005: false, 1006: true} {
		if c.place(3).takeOutcome(slot, 0, noRounds) != fresh {
			t.Errorf("slot %d is new: %v", slot, !fresh)
		}
	}
}

func TestCursorWithoutFailuresKeepsItsPlaceAndKnowsThatItCannotListThem(t *testing.T) {
	c, err := parseCursor("AwUAAAAAAAEAAAED6AfoBwAA6AeQTgAAAQoAAgIBAAIBAA")
	if err == nil {
		c, err = parseCursor(c.String())
	}
	if err != nil {
		t.Fatal(err)
	}
	if x := c.place(3).failures; !x.passed.Has(1002) || x.forgottenBelow != 1006 {
		t.Errorf("its failures are %+v", x)
	}
	for slot, fresh := range map[uint64]bool{990: true, 999: false, 1000: true, 1002: false, 1003: true, 1005: false, 1006: true} {
		if c.place(3).takeOutcome(slot, 0, noRounds) != fresh {
			t.Errorf("slot %d is new: %v", slot, !fresh)
		}
	}
}

func FuzzCursor(f *testing.F) {
	p := placeAt(1, 7)
	p.takeOutcome(9, 0, noRounds)
	f.Add((&cursor{places: []place{p}, incarnation: 5, alarms: 2}).String())
	f.Fuzz(func(t *testing.T, text string) {
		c, err := parseCursor(text)
		if err != nil {
			return
		}
		if again, err := parseCursor(c.String()); err != nil || !reflect.DeepEqual(again.String(), c.String()) {
			t.Errorf("%q came back as %v, %v", text, again, err)
		}
	})
}
