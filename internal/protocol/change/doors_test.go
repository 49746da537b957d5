package change_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

type changes = []func(*manifest.Body)

func harmless(b *manifest.Body) { b.Authorities[0].Deadline += time.Second }
func force(b *manifest.Body)    { b.Authorities[0].ForcedFrom = 1 << 40 }
func move(b *manifest.Body)     { b.Agents[8].Host = 7 }

// unpublished returns the chain with a manifest for each change, of which no host has heard.
func (w *world) unpublished(each changes) *manifest.Chain {
	held := w.Chain
	defer func() { w.Chain = held }()
	for _, change := range each {
		w.Chain = w.signUnchecked(w.draft(change))
	}
	return w.Chain
}

func TestMemberIsGivenByHandOnlyWhatNeedsNoJudgeOrWhatItCannotDoWithout(t *testing.T) {
	// Host 6 has only the neighbour 5.
	w := newWorld(t, retireAgents(7), func(b *manifest.Body) {
		b.Links = slices.DeleteFunc(b.Links, func(l manifest.Link) bool { return l.A == 6 || (l.B == 6 && l.A != 5) })
	})
	link := func(b *manifest.Body) {
		b.Links = append(b.Links, manifest.Link{A: 6, B: 9})
		slices.SortFunc(b.Links, manifest.CompareLinks)
	}
	for name, c := range map[string]struct {
		each changes
		want uint64
	}{
		"rules and a revocation":             {changes{harmless, revoke(3)}, 3},
		"a retirement that nobody cleared":   {changes{harmless, drop(7), harmless}, 2},
		"a rotation":                         {changes{w.rotate(3)}, 1},
		"a new machine":                      {changes{readmit(3)}, 1},
		"a move":                             {changes{move}, 1},
		"a forced handover behind a move":    {changes{move, force, harmless, readmit(3)}, 4},
		"its own key":                        {changes{move, readmit(6)}, 3},
		"its own revocation":                 {changes{move, revoke(6)}, 3},
		"its neighbour's revocation":         {changes{move, revoke(5)}, 3},
		"its neighbour's address":            {changes{move, func(b *manifest.Body) { b.Hosts[5].Address = "sim:1" }}, 3},
		"a new neighbour":                    {changes{move, link}, 3},
		"a far revocation behind a bad step": {changes{drop(7), revoke(3)}, 1},
	} {
		if got := tooltest.Must(change.Installable(w.unpublished(c.each), 1, 6)); got != c.want {
			t.Errorf("%s: it is given up to manifest %d, want %d", name, got, c.want)
		}
	}
	cleared := w.draft(drop(7))
	w.want("", w.at.Clear(cleared))
	if tooltest.Must(change.Installable(tooltest.Must(w.sign(cleared)), 1, 6)) != 2 {
		t.Error("it is not given a retirement that is cleared")
	}
}

func TestNewcomerBringsNothingPastPublishUnlessThisHostIsCutOff(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	offer := func(each ...func(*manifest.Body)) error {
		return w.at.Node.Changes.FromNewcomer(tooltest.Must(change.NewOffer(w.unpublished(each), 1)))
	}
	w.want("", offer(harmless))
	w.want("its manifest 3", offer(harmless, readmit(8), harmless))
	w.want("", offer(readmit(8), force))
	w.Partition(w.at.ID)
	w.Run(time.Minute)
	w.want("", offer(readmit(8)))
}

func TestRevocationIsPublishedAfterAManifestThatWasTaken(t *testing.T) {
	revokeBehind(newWorld(t), func(*manifest.Body) {})
}

func TestRevocationIsPublishedAfterAManifestThatWasRefused(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "SA1", "the stolen host stays")
	revokeBehind(newWorld(t), func(b *manifest.Body) {
		b.Switch = manifest.Switch{From: sim.Release("old"), To: sim.Release("unstaged"), At: sim.Epoch}
	})
}

func revokeBehind(w *world, first func(*manifest.Body)) {
	longer := w.unpublished(changes{first, revoke(7)})
	for number := uint64(2); number <= 3; number++ {
		if err := w.at.Publish(tooltest.Must(longer.UpTo(number))); err != nil {
			w.t.Fatalf("the stolen host stays: %v", err)
		}
	}
}
