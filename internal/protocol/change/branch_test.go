package change_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestBranchIsLeftOnlyOnceTheKeptOneNamesAllSlotsThatItsTermsMayHaveUsed(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	slotNow := func() uint64 { return w.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now())) }
	saved := map[manifest.AuthorityID][]uint64{}
	w.want("", change.CheckLeaving(w.unpublished(changes{move}), w.unpublished(changes{retireAgents(8)}), saved))

	left, first := w.unpublished(changes{harmless}), slotNow()
	w.Chain = w.unpublished(changes{move})
	w.want("does not know", change.CheckLeaving(w.Chain, left, saved))
	nameEnds := func() {
		draft := w.draft()
		if terms := tooltest.Must(change.NameLeftEnds(w.Chain, left, &draft.Body)); terms != 1 {
			t.Fatalf("it finds %d terms", terms)
		}
		w.Chain = tooltest.Must(w.sign(draft))
	}
	nameEnds()
	w.want("", change.CheckLeaving(w.Chain, left, saved))

	w.Run(10 * time.Second)
	saved[0] = []uint64{first, slotNow()}
	w.want("since the kept one named its end", change.CheckLeaving(w.Chain, left, saved))
	nameEnds()
	w.want("", change.CheckLeaving(w.Chain, left, saved))
	if ends := w.Chain.Latest().LeftEnds(0); !ends[0].Holds(first) || ends[1].From != ends[0].Below || !ends[1].Holds(slotNow()) || ends[1].Holds(slotNow()+1) {
		t.Errorf("from slot %d to %d, the ends are %+v", first, slotNow(), ends)
	}
}
