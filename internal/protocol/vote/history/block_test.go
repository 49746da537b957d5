package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// wantRecords checks every way of reading a host's history against the records that it should hold.
func (w *world) wantRecords(host int, slots []uint64, records map[uint64][]byte) {
	w.t.Helper()
	rounds := w.Hosts[host].Node.Rounds
	known, latest := rounds.Known(0, 0, 1000), rounds.Latest(0, 1000)
	slices.Reverse(latest)
	for _, results := range [][]history.Result{known, latest} {
		if !slices.EqualFunc(results, slots, func(r history.Result, slot uint64) bool {
			return r.Slot == slot && slices.Equal(r.Record.Encode(), records[slot])
		}) {
			w.t.Fatalf("host %d lists %d outcomes, not the %d that were saved", host, len(results), len(slots))
		}
	}
}

func TestPackedOutcomesReadCopyAndPruneLikeOthers(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(4, 4))
	var slots []uint64
	records := map[uint64][]byte{}
	for i := range 200 {
		slot := w.save()
		slots, records[slot] = append(slots, slot), w.held(0, slot).Record.Encode()
		w.Run(time.Duration(i%7/6) * period)
	}
	w.Run(time.Minute)
	if blocks, _ := w.stored(1, "outcome-blocks"); blocks < 3 {
		t.Fatalf("only %d blocks were packed", blocks)
	}
	w.wantRecords(1, slots, records)

	// Host 2 has the rows of the first release, and host 3 loses a block.
	old := sim.NewDisk()
	for _, slot := range slots {
		row := wire.Writer(slices.Clone(records[slot]))
		row.Int(sim.Epoch.UnixNano())
		row.Bool(false)
		old.Put("outcomes", rowKey(slot), row)
	}
	w.restart(2, old.Copy())
	w.wantRecords(2, slots, records)
	w.Hosts[3].Disk.Delete("outcome-blocks", rowKey(slots[100]/64))
	w.restart(3, w.Hosts[3].Disk.Copy())
	w.Run(5 * time.Minute)
	last := w.save()
	slots, records[last] = append(slots, last), w.held(0, last).Record.Encode()
	w.Run(time.Minute)
	w.replaceDisk(1, sim.NewDisk())
	for host := range w.Hosts {
		w.wantRecords(host, slots, records)
	}
	if rows, _ := w.stored(2, "outcomes"); rows > 4 {
		t.Errorf("%d of the old rows were not packed", rows)
	}

	w.prune(slots[90], 0, 1, 2, 3)
	w.wantRecords(2, slots[90:], records)
}
