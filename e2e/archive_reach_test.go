package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestVerifyNoticesAnArchiveThatWasCutBackToAnEarlierRun(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	s.save("monday")
	s.upTo("monday")
	cutBack := s.copyFolder(t)
	through := s.save("tuesday").GetMotion().GetOpened().AsTime().Format(time.RFC3339Nano)
	s.upTo("tuesday")
	if whole := s.offline(t, "verify", s.folder, "--through", through); whole.Wait() != 0 {
		t.Errorf("the whole archive does not reach its last round: %s", whole.Output())
	}
	if cut := s.offline(t, "verify", cutBack, "--through", through); cut.Wait() != 3 || !strings.Contains(cut.Output(), `MISSING: the rounds of authority "main"`) {
		t.Errorf("an archive without its last run's files verifies: %s", cut.Output())
	}
	if plain := s.offline(t, "verify", cutBack); plain.Wait() != 0 || !strings.Contains(plain.Output(), "THE ARCHIVE REACHES TO 2") {
		t.Errorf("verify does not say how far it reaches: %s", plain.Output())
	}
}
