package relay

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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
	// A link that needs the brake again within soonAgain is slow for a reason that lasts.
	soonAgain = 4 * brakeTime
	// mostOwed bounds what earlier frames count for, since votes heed no brake and can run it into any debt.
	mostOwed = 250 * time.Millisecond
	// A frame may hold a declared line for declaredFrameTime. Smaller ones would spend much of it on inclusion proofs.
	declaredFrameTime = 25 * time.Millisecond
	// TLS, TCP and IP add about one part in wrappingPart to a large frame.
	wrappingPart = 16
	// Where all frames are small, each also pays for a part-filled packet and its acknowledgement.
	smallWrapping = 200
)

// brake keeps bulk a little below the rate of a slow link. Otherwise bulk fills
// the socket's buffer, where no vote can overtake it, and adds that wait at each hop.
// It goes by the declared rate, and learns a lower one from its writes' stalls.
type brake struct {
	// declared is the manifest's bytes a second, or 0 unless that makes the link slow.
	declared int
	// The link was last seen to take lastingPerKiB at lastingAt.
	lastingPerKiB, lastingAt time.Duration

	drainedAt time.Duration
	written   int // Since drainedAt.
	last      int // The size of the last frame.
	perKiB    time.Duration
	agreed    int
	until     time.Duration
	wire      pace.Allowance // What is thought to be in the buffer.
}

// leastPerKiB is the quickest pace that is worth learning. Near the declared one it would learn only its own.
func (b *brake) leastPerKiB() time.Duration {
	if b.declared == 0 {
		return slowPerKiB
	}
	return timeFor(1024, b.declared) * 4 / 3
}

// mostBudget returns the largest frame that suits the declared rate.
func (b *brake) mostBudget() int {
	if b.declared == 0 {
		return maxBudget
	}
	return max(b.leastBudget(), b.declared/int(time.Second/declaredFrameTime))
}

func (b *brake) leastBudget() int { return core.BulkPiece(b.declared, minBudget) }

// asDeclared reports whether the last frame took about as long as the manifest says, on a line that is slow by that.
func (b *brake) asDeclared(took time.Duration) bool {
	return b.declared > 0 && took < timeFor(b.last, b.declared)*3/2
}

// lasting returns the bytes a second to which the link has lately been held again and again, or 0.
func (b *brake) lasting(now time.Duration) int {
	if b.lastingPerKiB == 0 || now > b.lastingAt+core.RateMemory {
		return 0
	}
	return max(1, int(1024*time.Second/b.lastingPerKiB))
}

// wrapping returns what the line carries for a frame, beside its bytes. Were that too little, bulk would fill the modem's buffer.
func (b *brake) wrapping(bytes int) int {
	if b.leastBudget() < minBudget {
		return bytes/wrappingPart + smallWrapping
	}
	return bytes / wrappingPart
}

func (b *brake) wrote(now time.Duration, bytes int) {
	b.written, b.last = b.written+bytes, bytes
	var takes time.Duration
	if b.declared > 0 {
		takes = timeFor(bytes+b.wrapping(bytes), b.declared)
	}
	if now < b.until {
		takes = max(takes, b.perKiB*time.Duration(bytes)/1024*9/8)
	} else {
		b.wire = min(b.wire, pace.Allowance(now+mostOwed))
	}
	b.wire.Spend(now, takes)
}

// drained notes that a full frame has left, after the given wait. From one stall to the next, the buffer's level is the same.
func (b *brake) drained(now, took time.Duration) {
	sample := (now - b.drainedAt) * 1024 / time.Duration(max(1, b.written))
	b.drainedAt, b.written = now, 0
	// Frames that come by the tick are steady too, but leave the link idle in between. So the last must have waited for most of its time at that rate.
	least := max(minStall, sample*time.Duration(b.last)/1024*2/3)
	switch {
	case now < b.until:
	case took < least || sample < b.leastPerKiB() || (sample-b.perKiB).Abs() > b.perKiB/4:
		b.agreed, b.perKiB = 0, sample
	default:
		b.agreed++
		b.perKiB += (sample - b.perKiB) / time.Duration(b.agreed+1)
		if b.agreed == steadySamples {
			if b.until > 0 && now < b.until+soonAgain {
				b.lastingPerKiB, b.lastingAt = b.perKiB, now
			}
			b.agreed, b.until, b.wire = 0, now+brakeTime, pace.Allowance(now+bufferTime)
		}
	}
}

// freeAt returns when bulk may next be written.
func (b *brake) freeAt() time.Duration {
	if b.declared == 0 {
		return min(time.Duration(b.wire), b.until)
	}
	return time.Duration(b.wire) - frameTime
}
