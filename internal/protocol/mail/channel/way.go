package channel

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A path of which nothing is known gets firstWindow. maxWindow is what a relay queues for one destination.
	leastWindow, firstWindow, maxWindow = 2 << 10, 2 * maxSegment, 256 << 10
	// packetCost is about what headers and inclusion proofs add to a packet on a full link. Since a
	// window counts it, a channel that meets a queue sends fewer and larger packets.
	packetCost = 300
	// queueBudget is the bytes that a channel leaves in queues, times the seconds that they wait there. So one flow
	// fills a link of 3 Mbit/s behind 0.1 s of queue, and forty share one of 1 Mbit/s behind about a second.
	queueBudget = 3000.0
	// maxQueued bounds those bytes, behind a short queue.
	maxQueued = 12 << 10
	// The relays' ticks are no queue. Past longestTicks they count half, since a long route shortens them.
	longestTicks = 300 * time.Millisecond
	// baseFor is how long a round trip without queues is believed. Then the window closes until it has been measured again.
	baseFor = 5 * time.Second
	// minTimeout keeps a scheduling hiccup from being taken for a dead path.
	minTimeout, maxTimeout = 250 * time.Millisecond, 10 * time.Second
	// shunFor is how long a path that has lost a packet is the last choice.
	shunFor = 5 * time.Second
)

// way is a path that a channel uses, with a window of its own.
type way struct {
	path core.Path
	// window bounds flying, the cost of the segments that are neither acknowledged nor taken for lost.
	window, flying int
	// acked is the cost of those acknowledged since the last echo.
	acked int
	// unechoed holds the latest packets that have no echo yet.
	unechoed []departure

	// The round trip, and how it varies; 0 until one is known. base is what it was without queues, at baseAt.
	smooth, spread, base, baseAt time.Duration
	// queued is what queues added to the last one. usual is a long one of those that were taken with little on its way.
	queued, usual time.Duration
	// held is what its hosts add, if they are as short of time as this one. That is no queue.
	held time.Duration

	// heardAt is the last echo, or when a segment left with none on its way.
	heardAt, shunnedUntil time.Duration
	// silent says that it has timed out. It carries nothing, unless a late echo shows that it was only slow.
	silent bool
	// full says that the window has no more room to grow.
	full bool
}

type departure struct {
	serial uint64
	// Its echo may wait for patience at the other host.
	at, patience time.Duration
	// flying includes the packet, and alone says that it had no queue of the channel's own to wait in.
	flying int
	alone  bool
	// light says that nothing waited for the window.
	light bool
}

// ticks is about what the hosts on a path add to a round trip, once they are busy.
func ticks(path core.Path) time.Duration { return time.Duration(len(path)-1) * core.TickGap }

func (w *way) limit(now time.Duration) int {
	if w.queued > 0 && w.smooth > w.base+minTimeout/2 && now > w.baseAt+baseFor {
		return leastWindow
	}
	return w.window
}

// queueing is what queues add to the round trip, as far as the echoes and their absence show.
func (w *way) queueing(now time.Duration) time.Duration {
	return max(w.queued, w.overdue(now)-w.smooth)
}

// overdue is the least that the next round trip can turn out to be.
func (w *way) overdue(now time.Duration) time.Duration {
	if w.flying == 0 || len(w.unechoed) == 0 || w.smooth == 0 {
		return 0
	}
	return now - w.unechoed[0].at - w.unechoed[0].patience
}

// price ranks ways. Each hop counts besides the time, since a longer path takes more from other flows.
func (w *way) price(now time.Duration) time.Duration {
	price := max(w.smooth, w.overdue(now)) + ticks(w.path)
	if now < w.shunnedUntil {
		price += maxTimeout
	}
	return price
}

// timeLimit is the wait for an answer that is sent at once.
func (w *way) timeLimit() time.Duration {
	if w.smooth == 0 {
		return 2*minTimeout + ticks(w.path)
	}
	return max(w.smooth+max(4*w.spread, w.smooth/2), minTimeout)
}

// echoed takes the echo of a packet, and reports whether that was one of this way's.
func (w *way) echoed(serial uint64, roundTrip, believed, now time.Duration) bool {
	i := slices.IndexFunc(w.unechoed, func(d departure) bool { return d.serial == serial })
	if i < 0 {
		return false
	}
	sent := w.unechoed[i]
	w.unechoed = slices.Delete(w.unechoed, 0, i+1)
	roundTrip = max(min(roundTrip, now-sent.at, maxTimeout), time.Microsecond)
	w.measure(roundTrip, believed, sent.alone, now)

	// What a light flow met too is not the window's doing, and would not end if that closed.
	if sent.light {
		w.usual = max(w.usual+(roundTrip-w.usual)/16, roundTrip-w.spread)
	}
	window, own := maxWindow, min(w.queued, roundTrip-min(w.usual, 2*believed))
	if own > 0 {
		window = int(float64(sent.flying)*float64(roundTrip-own)/float64(roundTrip) + min(queueBudget/own.Seconds(), maxQueued))
	}
	switch {
	case window < w.window:
		w.window = max((w.window+window)/2, leastWindow)
	case 2*sent.flying > w.window: // An idle window must not grow.
		w.window = min(w.window+w.acked, window, maxWindow)
		w.full = w.window == min(window, maxWindow)
	}
	w.acked, w.full = 0, !sent.light && (w.full || own > 0)
	return true
}

// measure takes a round trip. A queue that was there before the flow came looks like a part of its path, so only so much is believed, or a tick a hop.
func (w *way) measure(roundTrip, believed time.Duration, alone bool, now time.Duration) {
	if w.smooth == 0 || w.silent {
		w.smooth, w.spread = roundTrip, roundTrip/4
	}
	w.spread += ((w.smooth - roundTrip).Abs() - w.spread) / 4
	w.smooth = max(w.smooth+(roundTrip-w.smooth)/4, roundTrip-w.spread/2)
	if w.base == 0 || roundTrip <= w.base || alone && now > w.baseAt+baseFor {
		w.base, w.baseAt = roundTrip, now
	}
	w.queued, w.heardAt = max(0, roundTrip-min(w.base, max(believed, ticks(w.path)))-min(ticks(w.path), max(longestTicks, ticks(w.path)/2))-w.held), now
	if w.queued == 0 {
		w.baseAt = now
	}
}
