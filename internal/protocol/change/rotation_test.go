package change_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRotatingAllVotersAtOnceLosesNoSlot(t *testing.T) {
	tooltest.Slow(t)
	for opener := range manifest.HostID(2) { // Host 0 has no vote, and keeps its key.
		for offset := period / 8; offset < period; offset += period / 8 {
			t.Run(fmt.Sprint("opener ", opener, " at ", offset), func(t *testing.T) {
				w := newWorld(t, voters(1, 2, 3, 4), func(b *manifest.Body) {
					b.Authorities[0].Openers, b.Authorities[0].Proposers = []manifest.HostID{opener}, nil
				})
				w.beat(opener, offset)
				w.beat(opener, offset)
				longer := tooltest.Must(w.sign(w.draft(w.rotate(1, 2, 3, 4))))
				w.want("", w.at.Publish(longer))
				for _, h := range w.Hosts[1:5] {
					h.Rotate(nextSigner(h.ID), longer)
				}
				for range 4 {
					w.beat(opener, period/2)
				}
				if term := w.beat(opener, period/2); term != longer.Latest().Number {
					t.Errorf("term %d is in force", term)
				}
			})
		}
	}
}

func TestRotationOfAllVotersWaitsForTheRunningRound(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	w.at = w.Hosts[1]
	longer := tooltest.Must(w.sign(w.draft(w.rotate(0, 1, 2, 3, 4))))
	for _, h := range w.Hosts {
		h.SyncTime = period / 6
	}
	opened := tooltest.Must(w.Hosts[0].Propose(0, tally.Question{ID: "shed", Options: []string{"yes", "no"}}))
	w.Run(period / 10)
	w.want("", w.at.Judge(longer))
	for _, h := range w.Hosts[:5] {
		h.Rotate(nextSigner(h.ID), longer)
	}
	w.Run(10 * period)
	if record := w.Hosts[0].Node.Rounds.History.Log(0).Record(opened.Motion.Slot.Number); record == nil || !record.Saved() {
		t.Error("the round is lost")
	}
}

// beat wants the next slot saved within a time, and returns the term that did it.
func (w *world) beat(opener manifest.HostID, within time.Duration) uint64 {
	w.t.Helper()
	w.Run(period - w.Now()%period + time.Millisecond)
	h := w.Hosts[opener]
	slot := h.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now()))
	_, err := h.Propose(0, tally.Question{ID: tally.Dated("beat", slot), Options: []string{"yes", "no"}})
	w.Run(within)
	record := h.Node.Rounds.History.Log(0).Record(slot)
	if record == nil || !record.Saved() {
		w.t.Errorf("slot %d has saved nothing: %v", slot, err)
		return 0
	}
	return record.Slot.Term
}
