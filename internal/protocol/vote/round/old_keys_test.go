package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// forgeWithReplacedKeys has a thief make a tally for a slot from before the keys were replaced, or after.
func forgeWithReplacedKeys(t *testing.T, before bool) {
	w := realPilot(t)
	thief, slot := w.thief(), w.slot()
	w.Run(3 * period)
	w.publish(7, retire)
	if w.Run(3 * period); !before {
		slot = w.slot()
	}
	forged := thief.record(slot)
	w.Run(period)
	w.rekey(7, false, 0, 1, 2)
	w.Run(period)
	if _, err := w.verifier(7).Outcome(forged.Encode()); err == nil {
		t.Error("the forgery is called genuine")
	}
}

func TestReplacedKeysForgeNoLaterTally(t *testing.T) {
	tooltest.Slow(t)
	forgeWithReplacedKeys(t, false)
}

func TestReplacedKeysForgeNoTallyOfTheirOwnTime(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "K14", "called genuine")
	forgeWithReplacedKeys(t, true)
}
