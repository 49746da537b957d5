package link

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A line is full if queuedSegments or more are on their way, and take standingQueue longer than they could.
	queuedSegments, standingQueue = 3, 200 * time.Millisecond
	// A line that seems slower than leastRate bytes a second has only been out for a moment. One over mostRate needs no pacing.
	leastRate, mostRate = 1 << 10, 8 << 20
	// After rateLasts the rate of a line that is in use rises, until it is full again. It may have become faster.
	rateLasts = 30 * time.Second
)

// gauge measures a line's rate by what the other end acknowledges while the line is full.
type gauge struct {
	// rate is in bytes a second, and 0 until the line has been full.
	rate       int
	measuredAt time.Duration
	// These are of the last reading.
	at                 time.Duration
	acked, windowWaits uint64
	full               bool
}

// forget drops a rate that is old. It is for a line whose declared rate can take its place.
func (g *gauge) forget(now time.Duration) {
	if now > g.measuredAt+core.RateMemory {
		g.rate = 0
	}
}

// read takes the kernel's view, about once a second.
func (g *gauge) read(now time.Duration, view *unix.TCPInfo) {
	queued := view.Unacked >= queuedSegments && time.Duration(view.Rtt)*time.Microsecond > time.Duration(view.Min_rtt)*time.Microsecond+standingQueue
	// What is unsent may only wait for a neighbour that does not read.
	full := queued || (view.Notsent_bytes > 0 && view.Rwnd_limited == g.windowWaits)
	carried := int(float64(view.Bytes_acked-g.acked) / max(now-g.at, time.Millisecond).Seconds())
	switch {
	case full && g.full && carried > 0:
		g.rate, g.measuredAt = max(carried, leastRate), now
	case g.rate == 0 || full:
	case carried > g.rate/2 && now > g.measuredAt+rateLasts:
		g.rate = max(carried, g.rate+g.rate/4)
	default:
		g.rate = max(carried, g.rate)
	}
	if g.rate > mostRate {
		g.rate = 0
	}
	g.at, g.acked, g.windowWaits, g.full = now, view.Bytes_acked, view.Rwnd_limited, full
}
