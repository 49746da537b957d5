package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// archiveFrom archives on host a from a round on, until the folder has it.
func (s *fourVoters) archiveFrom(round *client.Result, id string) {
	hosttest.Eventually(s.t, "the archive to hold "+id, func() bool {
		s.qmesh(s.t, "a", "archive", s.folder, "--authority", "main", "--from", fmt.Sprint(round.GetSlot())).Wait()
		listed := s.offline(s.t, "decisions", "--archive", s.folder)
		listed.Wait()
		return strings.Contains(listed.Output(), ","+id+",decided,")
	})
}

// awaitWhole archives on a host until the folder is called whole, and then wants some rounds in it.
func (s *fourVoters) awaitWhole(host string, ids ...string) {
	hosttest.Eventually(s.t, "a whole archive", func() bool {
		return s.qmesh(s.t, host, "archive", s.folder).Wait() == 0 && s.offline(s.t, "decisions", "--archive", s.folder).Wait() == 0
	})
	s.offline(s.t, "decisions", "--archive", s.folder).Want(0, ids...)
	s.offline(s.t, "verify", s.folder).Want(0)
}

func TestArchiveThatIsStoppedAsItReachesBackCallsTheRestAGap(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.saveOn("a", "monday")
	s.ahead.Store(int64(20 * time.Minute))
	s.saveOn("a", "tuesday")
	s.archiveFrom(s.saveOn("a", "wednesday"), "wednesday")
	for range 2 {
		s.qmesh(t, "a", "archive", s.folder).Want(1, "no file covers slots")
		s.offline(t, "verify", s.folder).Want(3, "GAP")
	}
}

func TestArchiveFillsAGapThatWasSkipped(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.saveOn("a", "monday")
	s.upTo("monday")
	s.saveOn("a", "tuesday")
	s.archiveFrom(s.saveOn("a", "wednesday"), "wednesday")
	s.offline(t, "verify", s.folder).Want(3, "GAP")
	s.awaitWhole("a", "monday", "tuesday", "wednesday")
}

func TestArchiveIsWholeOnceItHasReachedBackOverPrunedSlots(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.saveOn("a", "monday")
	tooltest.LetRun(time.Second)
	tuesday := s.saveOn("a", "tuesday")
	s.upTo("tuesday")
	hosttest.Eventually(t, "a mark", func() bool {
		s.qmesh(t, "b", "prune", s.folder, "--keep", "0s").Wait()
		s.qmesh(t, "c", "prune", s.folder, "--keep", "0s").Wait()
		return s.holds("b") == 0
	})
	s.folder = filepath.Join(t.TempDir(), "second")
	s.archiveFrom(tuesday, "tuesday")
	s.awaitWhole("a", "monday", "tuesday")
}

func TestArchiveFillsThePartOfAGapThatLiesBehindPrunedRounds(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.saveOn("a", "monday")
	s.upTo("monday")
	behind := s.copyFolder(t)
	s.saveOn("a", "tuesday")
	s.upTo("tuesday")
	s.pruneAll()
	s.folder = behind
	s.saveOn("a", "wednesday")
	s.archiveFrom(s.saveOn("a", "thursday"), "thursday")
	hosttest.Eventually(t, "a run to succeed", func() bool { return s.qmesh(t, "a", "archive", s.folder).Wait() == 0 })
	s.offline(t, "decisions", "--archive", s.folder).Want(1, "wednesday", "has a gap")
}
