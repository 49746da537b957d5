package emulate

import (
	"testing"
	"time"
)

func TestRealDelayBetweenMachinesIsPartOfTheLinksWhateverTheirClocksSay(t *testing.T) {
	const there, back, ahead = 700 * time.Microsecond, 1100 * time.Microsecond, 3 * time.Second
	var near, far skew
	now := time.Unix(1, 0)
	// travelled returns how much of a write's way the reader takes to be behind it.
	travelled := func(reader, writer *skew, age time.Duration) time.Duration {
		return age - reader.learn(now, age, time.Duration(writer.leastAge.Load()))
	}
	if got := travelled(&far, &near, there+ahead); got != 0 {
		t.Errorf("the first write is let off %v", got)
	}
	for _, queue := range []time.Duration{0, 5 * time.Millisecond} {
		if got := travelled(&near, &far, back+queue-ahead) + travelled(&far, &near, there+ahead); got != there+back+queue {
			t.Errorf("a round trip of %v counts as %v", there+back+queue, got)
		}
	}
}
