package relay

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// minStall is the least wait for a frame to leave that shows a full buffer.
	minStall = 2 * time.Millisecond
	// slowPerKiB is the time for a KiB at about 8 Mbit/s. On faster links a buffer is soon empty.
	slowPerKiB = time.Millisecond
	// steadySamples in a row must agree. A link's rate is steady, and the stalls of a busy host are not.
	steadySamples = 3
	// bufferTime is a guess at what the buffer holds. If it holds more, the rest drains slowly.
	bufferTime = 40 * time.Millisecond
	// After brakeTime the link runs free, which shows whether it has become faster.
	brakeTime = 2 * time.Second
)

// brake keeps bulk a little below the rate of a slow link. Otherwise bulk fills
// the socket's buffer, where no vote can overtake it, and adds that wait at each hop.
type brake struct {
	drainedAt time.Duration
	written   int // Since drainedAt.
	perKiB    time.Duration
	agreed    int
	until     time.Duration
	wire      pace.Allowance // What is thought to be in the buffer.
}

func (b *brake) wrote(now time.Duration, bytes int) {
	b.written += bytes
	if now < b.until {
		b.wire.Spend(now, b.perKiB*time.Duration(bytes)/1024*9/8)
	}
}

// drained notes that a full frame has left, after the given wait. From one stall to the next, the buffer's level is the same.
func (b *brake) drained(now, took time.Duration) {
	sample := (now - b.drainedAt) * 1024 / time.Duration(max(1, b.written))
	b.drainedAt, b.written = now, 0
	switch {
	case now < b.until:
	case took < minStall || sample < slowPerKiB || (sample-b.perKiB).Abs() > b.perKiB/4:
		b.agreed, b.perKiB = 0, sample
	default:
		b.agreed++
		b.perKiB += (sample - b.perKiB) / time.Duration(b.agreed+1)
		if b.agreed == steadySamples {
			b.agreed, b.until, b.wire = 0, now+brakeTime, pace.Allowance(now+bufferTime)
		}
	}
}

// freeAt returns when bulk may next be written.
func (b *brake) freeAt() time.Duration { return min(time.Duration(b.wire), b.until) }
