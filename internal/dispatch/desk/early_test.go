package desk

import (
	"strings"
	"testing"
	"time"
)

// No test can set the machine's clock, and the fake one has no elapsed time of its own. Sub goes by that whenever both times have it.
func TestClockIsSeenToBeSetByItsDateAndNotByElapsedTime(t *testing.T) {
	var e early
	if e.heed(time.Now()); strings.Contains(e.looked.String(), "m=") {
		t.Errorf("it will compare the next look with %v", e.looked)
	}
}
