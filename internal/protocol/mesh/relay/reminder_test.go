package relay_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func TestOnlyAHostThatWasResumedFromASnapshotHasForgottenItsBlocks(t *testing.T) {
	for _, madeSince := range []int{0, 3, 500} {
		m := newAcquaintedMesh(t, "a-b")
		a := m.relay("a")
		forgotten := func(reminder []byte) bool {
			_, is := a.Recollect(reminder)
			return is
		}
		send := func(blocks int, text string) {
			for range blocks {
				m.send("a b", core.ClassRound, text)
				m.Run(5 * time.Millisecond)
			}
		}
		early, snapshot := m.relay("b").ReminderFor(m.id("a")), a.Builder.Clone()
		send(3, "before")
		reminder := m.relay("b").ReminderFor(m.id("a"))
		if forgotten(reminder) {
			t.Fatal("it disowns its own block")
		}
		m.Silence(m.id("a"), m.id("b"), true)
		*a.Builder = *snapshot
		if send(madeSince, "after"); !forgotten(reminder) || forgotten(early) {
			t.Errorf("after %d more blocks, it has forgotten the last: %v", madeSince, forgotten(reminder))
		}
		if reminder[len(reminder)-1]++; forgotten(reminder) {
			t.Error("it believes a block that it never signed")
		}
	}
}
