//go:build open_bugs

package client

import (
	"testing"
	"time"
)

func TestVerySlowGreetingEndsNoBatchEarly(t *testing.T) {
	const hostsAllowance = 250
	asked := time.Now()
	came := asked.Add(3 * time.Second) // The host answered at once, and the agent stood still.
	if got := (&hostClock{1000, came}).date(hostClock{1000, asked}, came); got+hostsAllowance < 4000 {
		t.Errorf("at the host's 4000, a batch is dated %d", got)
	}
}
