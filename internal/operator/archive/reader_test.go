package archive

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestPrunedSlotsBeforeALeftBranchsTermHoldUpNoArchive(t *testing.T) {
	r, bundle := reader{next: 1, below: endOfTime}, &qmeshv1.Bundle{Covers: &qmeshv1.SlotRange{FromSlot: 1, BelowSlot: 1}}
	r.addSettled(bundle, []*qmeshv1.Result{
		{Slot: 1, State: client.Archived},
		{Slot: 2, State: client.Archived, Stranded: true, Unnamed: true},
		{Slot: 3, State: client.Saved, Evidence: []byte("a tally")},
	})
	if !mayStayOpen(r.stuck) || bundle.GetCovers().GetBelowSlot() != 1 {
		t.Errorf("it is stuck at %v, and covers %v", r.stuck, bundle.GetCovers())
	}
}
