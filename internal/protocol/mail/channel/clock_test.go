package channel

import (
	"testing"
	"time"
)

// The other host's clock gains 50 parts in a million. After a day's silence it sends a packet, which a relay holds for a minute.
func TestClocksThatDriftApartPutOffNoDeadline(t *testing.T) {
	const day, gain = 24 * time.Hour, 24 * time.Hour / 20_000
	var c Channel
	theirs := echo{cameAt: time.Second} // Both clocks read 1 s when it last heard from this host.
	c.readClock(&packet{sent: time.Second, echoSerial: 1, echoTime: theirs.time(time.Second)}, time.Second)
	c.readClock(&packet{sent: day + gain, echoSerial: 1, echoTime: theirs.time(day + gain)}, day+time.Minute)
	if sent := c.Local(day + gain); sent > day || sent < day-2*gain {
		t.Errorf("a packet that left at %v is taken to have left at %v", day, sent)
	}
}
