package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestArchiverWithAnOldDiskRefillsTheSlotsThatItHadGonePast(t *testing.T) {
	tooltest.Slow(t)
	w := sharing(t, 4)
	w.save()
	open := w.save()
	w.save()
	w.Run(12 * time.Second)
	backup := w.Hosts[4].Disk.Copy() // It is made to look as if that slot had been overdue.
	backup.Delete("outcomes", rowKey(open))
	backup.Put("round-marks", rowKey(24), tally.Encode(history.Spans{{From: open, Below: open + 1}}))
	w.Run(2 * time.Minute)
	w.wantHolders(open, 4, 5)
	w.restart(4, backup)
	w.Run(period)
	w.RunUntil(time.Minute, func() bool { return !w.refilling(4) })
	w.wantHolders(open, 4, 5)
}
