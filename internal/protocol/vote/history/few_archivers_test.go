package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Seven voters tolerate two faults.
func loseTwoArchivers(t *testing.T, archivers ...manifest.HostID) {
	tooltest.Slow(t)
	body := layout(10, 7)
	body.Archivers, body.ArchiveKeep = archivers, 20*time.Second
	w := newWorld(t, body)
	slot := w.save()
	w.Run(time.Minute)
	w.Hosts[7].Crash()
	w.Hosts[8].Crash()
	if got := w.read(0, slot); got.State != history.Saved {
		t.Errorf("bug: the tally reads %v", got.State)
	}
}

func TestPrunedTallyOutlivesTwoOfThreeArchivers(t *testing.T) { loseTwoArchivers(t, 7, 8, 9) }

func TestPrunedTallyOutlivesBothArchivers(t *testing.T) {
	tooltest.ExpectFailure(t, "LS7", "bug: ")
	loseTwoArchivers(t, 7, 8)
}
