package history_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The first site is cut off, and votes on past the forced start. 1,100 such tallies fill two pages.
func TestVoidTalliesHideNoTrueOne(t *testing.T) {
	tooltest.Slow(t)
	for _, count := range []int{1, 1100} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			w := newWorld(t, firstSiteAlone(2))
			w.dated = true
			w.Partition(0, 1, 2, 3)
			kept := w.save()
			w.overrideFirstSite(func(*manifest.Body) {})
			var void uint64
			for range count {
				void = w.save()
			}
			w.Run(5 * period)
			w.Heal()
			w.Run(time.Minute)
			w.wantWhole(kept, 4, 5, 6, 7)
			w.want(history.Saved, kept)
			w.want(history.Empty, void, 4, 5, 6, 7)
			w.dated = false
			w.saveAt(4, "undated")
		})
	}
}

func TestVoterWithANewDiskCopiesPastATallyThatWasVoidedForItsDate(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(5, 5))
	w.dated = true
	kept := w.save()
	w.setClocks(4 * time.Hour)
	w.Run(5 * period)
	w.save()
	w.setClocks(0)
	w.Run(5 * period)
	w.amend(func(b *manifest.Body) { b.Authorities[0].ForcedFrom = w.slot() + 2 })
	w.save()
	w.replaceDisk(4, sim.NewDisk())
	w.wantWhole(kept, 4)
}

func TestVoidTallyOnAnArchiverHoldsUpNoReadOfItsPrunedSlot(t *testing.T) {
	tooltest.Slow(t)
	body := firstSiteAlone(2)
	body.Archivers = []manifest.HostID{3, 7}
	w := newWorld(t, body)
	w.dated = true
	kept := w.save()
	w.Partition(0, 1, 2, 3)
	w.overrideFirstSite(func(*manifest.Body) {})
	void := w.save()
	w.Heal()
	w.Run(time.Minute)
	w.saveAt(4, "next")
	w.age()
	w.want(history.Saved, kept, 5)
	w.want(history.Archived, void, 5)
}
