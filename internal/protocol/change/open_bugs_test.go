package change_test

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRotatingAllVotersAtOnceLosesNoSlot(t *testing.T) {
	tooltest.ExpectFailure(t, "XC2", "saved nothing")
	w := newWorld(t, voters(1, 2, 3, 4), func(b *manifest.Body) {
		b.Authorities[0].Openers, b.Authorities[0].Proposers = []manifest.HostID{0}, nil
	})
	w.save()
	longer := tooltest.Must(w.sign(w.draft(w.rotate(1, 2, 3, 4))))
	w.want("", w.at.Publish(longer))
	for _, h := range w.Hosts[1:5] {
		h.Crash()
		h.OldSigners, h.Signer, h.Chain = []keys.Signer{h.Signer}, nextSigner(h.ID), longer
		h.Start()
	}
	for range 5 {
		w.Run(period - w.Now()%period + period/8)
		slot := longer.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now()))
		_, err := w.Hosts[0].Propose(0, tally.Question{ID: tally.Dated(fmt.Sprint("beat ", slot), slot), Options: []string{"yes", "no"}})
		w.Run(period / 2)
		if record := w.Hosts[0].Node.Rounds.History.Log(0).Record(slot); record == nil || !record.Saved() {
			t.Errorf("slot %d has saved nothing: %v", slot, err)
		}
	}
}
