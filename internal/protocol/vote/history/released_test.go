package history_test

import (
	"testing"
	"time"
)

// The archive that host 0 was shown may have been damaged by the time that the voters agree.
func TestHostDeletesOnTheOperatorsWordOnlyJustAfterTheFilesWereChecked(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(3 * period)
	w.pruneOnce(slot+1, 0, 1, 2, 3)
	w.restart(0, w.Hosts[0].Disk)
	w.Run(time.Minute)
	w.wantHolders(slot, 0)
	w.pruneOnce(slot+1, 0)
	w.wantHolders(slot)
}
