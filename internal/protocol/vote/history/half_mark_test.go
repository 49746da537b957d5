package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestUnusedSlotIsReadThoughAMinorityPrunedAloneBeforeItsTermEnded(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(9, 7))
	unused := w.save() + 1
	w.Run(5 * period)
	last := w.save()
	w.Run(10 * period)
	w.Partition(4, 5, 6)
	w.pruneOnce(last+1, 4, 5, 6)
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 3, 7} })
	w.Heal()
	w.Run(time.Minute)
	for _, host := range []int{1, 8} {
		if got := w.read(host, unused); got.State != history.Empty && got.State != history.Archived {
			t.Errorf("host %d reads it as %v: %s", host, got.State, got.Reason)
		}
	}
}
