package client

import (
	"testing"
	"time"
)

func TestNeitherALateReadingNorDriftMakesABatchSeemOld(t *testing.T) {
	const day, gain = 86_400_000, 8000 // in milliseconds
	start := time.Now()
	at := func(ms int) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	c := hostClock{1, start}
	c.hear(1001, at(9000))
	if got := c.read(at(9000)); got < 9001 || got > 9010 {
		t.Errorf("after a reading that was 8 s on its way, the host's 9001 reads %d", got)
	}
	if got := c.read(at(day)); got < day+gain {
		t.Errorf("after an idle day, a fast host's %d reads %d", day+gain, got)
	}
	c.hear(day-gain, at(day))
	if got := c.read(at(day)); got != day-gain {
		t.Errorf("a slow host's %d reads %d", day-gain, got)
	}
}
