package pace

import (
	"testing"
	"time"
)

// ring notes a timer every 20 ms from one time to another, and returns the longest wait meanwhile.
func ring(e *Overload, from, to, late time.Duration) (longest time.Duration) {
	for now := from; now < to; now += 20 * time.Millisecond {
		e.Note(now, late)
		longest = max(longest, e.Wait())
	}
	return longest
}

func TestABurstOfRoundsInEachPeriodCostsMessagesNothing(t *testing.T) {
	var e Overload
	for start := time.Duration(0); start < time.Minute; start += 2 * time.Second {
		if wait := ring(&e, start, start+250*time.Millisecond, 30*time.Millisecond); wait > 0 {
			t.Fatalf("messages wait %v more at %v", wait, start)
		}
		ring(&e, start+250*time.Millisecond, start+2*time.Second, time.Millisecond)
	}
}

func TestAPauseIsNoOverload(t *testing.T) {
	var e Overload
	e.Note(time.Minute, time.Minute)
	if e.Wait() > 0 {
		t.Errorf("messages wait %v more", e.Wait())
	}
}

func TestLastingLatenessSlowsMessagesUntilItEnds(t *testing.T) {
	var e Overload
	if ring(&e, 0, time.Second, 5*time.Millisecond) < 200*time.Millisecond {
		t.Errorf("after a second, messages wait only %v more", e.Wait())
	}
	if wait := ring(&e, time.Second, time.Minute, 5*time.Millisecond); wait != MaxOverload {
		t.Errorf("after a minute, messages wait %v more", wait)
	}
	ring(&e, time.Minute, time.Minute+3100*time.Millisecond, 0)
	if e.Wait() > 0 {
		t.Errorf("3 s after the overload, messages still wait %v more", e.Wait())
	}
}
