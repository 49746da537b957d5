package e2e

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestArchiveGoesPastAnUnusedSlotAndComesBackForItsOutcome(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.save("before")
	hidden, after := s.save("hidden").GetSlot(), s.save("after").GetSlot()
	s.archiveRetold(after, func(_ *qmeshv1.ListSlotsRequest, list *qmeshv1.ListSlotsResponse) {
		for i, r := range list.GetSlots() {
			if r.GetSlot() == hidden {
				list.Slots[i] = &qmeshv1.Result{Authority: "main", Slot: hidden, State: client.CatchingUp, Unused: true}
			}
		}
	})
	s.offline(t, "verify", s.folder).Want(0, "2 saved", "STRANDED")
	s.upTo("hidden")
	s.offline(t, "verify", s.folder).Want(0, "3 saved", "No gap")
}

func TestFirstArchiveOnAnArchiverThatLacksPrunedRoundsSaysSo(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second, func(b *manifest.Body) { b.Archivers = []manifest.HostID{0, 1} })
	below := s.save("pruned").GetSlot() + 1
	s.save("held")
	host := s.operator(t, "b")
	host.Agent = retold{host.Agent, func(request *qmeshv1.ListSlotsRequest, list *qmeshv1.ListSlotsResponse) {
		list.Slots = slices.DeleteFunc(list.Slots, func(r *qmeshv1.Result) bool { return r.GetSlot() < below })
		if list.ArchivedBelow = below; request.GetExtent() {
			list.OldestSlot = below
		}
	}}
	must(t, os.MkdirAll(s.folder, 0o700))
	var progress archive.Progress
	hosttest.Eventually(t, "the voters to say where history begins", func() bool {
		ctx := hosttest.Context(t)
		var err error
		progress, err = tooltest.Must(archive.NewWriter(ctx, s.folder, host)).Rounds(ctx, "main", 0)
		return err == nil
	})
	if len(progress.Lacks) == 0 {
		t.Error("the run names nothing that the archive lacks")
	}
}
