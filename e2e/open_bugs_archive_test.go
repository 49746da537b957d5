//go:build open_bugs

package e2e

import (
	"testing"
	"time"
)

func TestVerifyNoticesAnArchiveThatWasCutBackToAnEarlierRun(t *testing.T) {
	s := startFourVoters(t, 3*time.Second)
	s.save("monday")
	s.upTo("monday")
	cutBack := s.copyFolder(t)
	s.save("tuesday")
	s.upTo("tuesday")
	if s.offline(t, "verify", cutBack).Wait() == 0 {
		t.Error("bug: an archive without its last run's files verifies")
	}
}
