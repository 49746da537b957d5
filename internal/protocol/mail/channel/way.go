package channel

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A path gets firstWindow, or leastWindow if another is full. maxWindow is what a relay queues for one destination.
	leastWindow, firstWindow, maxWindow = maxSegment / 2, 2 * maxSegment, 256 << 10
	// Once a fast path has answered, its window is at least enough for one part in firstPart of its rate.
	firstPart = 128
	// packetCost is about what headers and inclusion proofs add to a packet on a full link. Since a
	// window counts it, a channel that meets a queue sends fewer and larger packets.
	packetCost = 300
	// queueBudget is the bytes that a channel leaves in queues, times the seconds that they wait there. So one flow
	// fills a link of 3 Mbit/s behind 0.1 s of queue, and forty share one of 1 Mbit/s behind about a second.
	queueBudget = 3000.0
	// minTimeout keeps a scheduling hiccup from being taken for a dead path.
	minTimeout, maxTimeout = 250 * time.Millisecond, 10 * time.Second
	// memory is how long a channel goes by what it last saw of a path: that it lost a packet, or how quick it is when empty.
	memory = 5 * time.Second
)

// way is a path that a channel uses, with a window of its own.
type way struct {
	path core.Path
	// By the manifest, its narrowest slow line carries room bytes a second, and a first segment's round trip takes declared.
	room     int
	declared time.Duration
	// window bounds flying, the cost of the segments that are neither acknowledged nor taken for lost.
	window, flying int
	// former is the window at which it fell silent with no queue on it, until it next answers without one.
	former int
	// acked is the cost of those acknowledged since the last echo.
	acked int
	// unechoed holds the latest packets that have no echo yet.
	unechoed []departure

	// The round trip, and how it varies; 0 until one is known. base is the least of late, and least that since leastAt.
	smooth, spread, base, least, leastAt time.Duration
	// empty is a long one of those that had no queue of the channel's own to wait in, as of emptyAt. Links are
	// shared fairly, so what such a packet meets is not the window's doing, and would not end if that closed.
	empty, emptyAt time.Duration
	// queued is what any queue added to the last one.
	queued time.Duration
	// held is what its hosts may add to their ticks, if they are as short of time as this one.
	held time.Duration
	// lag is what they may add while they put rounds first, by this host's own load. pause is the longest recent wait for an echo.
	lag, pause time.Duration
	// fast is the declared bytes a second of its narrowest link, if each is too fast to keep a queue for long, and no end reports otherwise. Or else it is 0.
	fast int

	// heardAt is the last echo, or when a segment left with none on its way.
	heardAt, shunnedUntil time.Duration
	// Until waryUntil, the window has just been too large. A quick echo may then only have missed the ticks.
	waryUntil time.Duration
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
}

func newWay(m *manifest.Manifest, path core.Path, window int, now time.Duration) *way {
	w := &way{path: path, window: window, heardAt: now}
	for i := 1; i < len(path); i++ {
		line := m.Line(path[i-1], path[i])
		w.declared += line.Time(leastWindow) + line.Delay
		if paced := line.Paced(); paced > 0 {
			w.room = min(cmp.Or(w.room, paced), paced)
		}
	}
	return w
}

func fastRate(env *core.Env, path core.Path) (rate int) {
	for i := 1; i < len(path); i++ {
		line := env.Manifest().Line(path[i-1], path[i])
		if line.Rate == 0 || line.Paced() > 0 || env.Outages.Slow[manifest.Between(path[i-1], path[i])] {
			return 0
		}
		rate = min(cmp.Or(rate, math.MaxInt32), int(min(line.Rate/8, math.MaxInt32)))
	}
	return rate
}

// segment returns the largest that suits the way. A vote waits behind one on each thin line.
func (w *way) segment() int { return core.BulkPiece(w.room, maxSegment) }

// ticks is about what the hosts on a path add to a round trip, once they are busy.
func ticks(path core.Path) time.Duration { return time.Duration(len(path)-1) * core.TickGap }

// limit is the window, unless the way must empty to show whether its delay is a queue.
func (w *way) limit(now time.Duration) int {
	if w.queued > minTimeout/2 && now > w.emptyAt+memory+4*w.smooth {
		return 1
	}
	return w.window
}

// queueing is what queues add to the round trip, as far as the echoes and their absence show.
func (w *way) queueing(now time.Duration) time.Duration {
	return max(w.queued, w.roundTrip(now)-w.smooth)
}

// roundTrip is what the next can be expected to take.
func (w *way) roundTrip(now time.Duration) time.Duration {
	if w.flying == 0 || len(w.unechoed) == 0 || w.smooth == 0 {
		return w.smooth
	}
	return max(w.smooth, now-w.unechoed[0].at-w.unechoed[0].patience)
}

// price ranks ways. Each hop counts besides the time, since a longer path takes more from other flows.
func (w *way) price(now time.Duration) time.Duration {
	if now < w.shunnedUntil {
		return w.roundTrip(now) + maxTimeout
	}
	return w.roundTrip(now) + ticks(w.path)
}

// timeLimit is the wait for an answer that is sent at once.
func (w *way) timeLimit() time.Duration {
	if w.smooth == 0 {
		return 2*minTimeout + w.declared + ticks(w.path) + max(2*w.held, w.lag)
	}
	return max(w.smooth+max(4*w.spread, w.smooth/2, 2*w.held, w.lag), minTimeout)
}

// echoed takes the echo of a packet, and reports whether that was one of this way's.
func (w *way) echoed(serial uint64, roundTrip, patience, now time.Duration) bool {
	i := slices.IndexFunc(w.unechoed, func(d departure) bool { return d.serial == serial })
	if i < 0 {
		return false
	}
	sent := w.unechoed[i]
	w.unechoed = slices.Delete(w.unechoed, 0, i+1)
	roundTrip = max(min(roundTrip, now-sent.at, maxTimeout), time.Microsecond)
	w.measure(roundTrip, patience, sent.alone, now)
	window, own := maxWindow, min(w.queued, roundTrip-w.empty)
	switch {
	case sent.alone:
		w.empty, w.emptyAt = max(w.empty+(roundTrip-w.empty)/4, roundTrip-w.spread), now
	case own > 0 && w.flying == 0 && w.acked >= sent.flying && len(w.path) > 3 && roundTrip < patience/2:
		// The whole window has crossed as one frame, which each hop took in full before it passed it on. That is no queue: all links but one stood idle.
		window = w.window + leastWindow
	case own > 0:
		window = int(float64(sent.flying)*float64(roundTrip-own)/float64(roundTrip) + min(queueBudget/own.Seconds(), 3*leastWindow))
	default:
		w.emptyAt = now
	}
	if window < w.window {
		w.window, w.waryUntil = max((w.window+window)/2, leastWindow), now+2*roundTrip
	} else if 2*sent.flying > w.window { // An idle window must not grow.
		if now < w.waryUntil {
			w.acked /= 2
		}
		w.window = min(w.window+w.acked, window, maxWindow)
	}
	w.acked, w.full = 0, (window < maxWindow || w.window == maxWindow) && 2*sent.flying > w.window || w.full && sent.alone
	return true
}

// waitAtHubs is how much of a round trip is put down to hosts that put rounds first. A smaller window would not shorten that.
// Such a host passes all on at once, where a full link trickles, so only as much counts as the pauses bear out.
// A slow link can pause as long for one packet. Where there may be one, this host's own load must speak for such hubs too.
func (w *way) waitAtHubs(patience time.Duration) time.Duration {
	if w.fast > 0 {
		return 2 * min(w.pause, patience)
	}
	return min(2*w.pause, w.lag)
}

// measure takes a round trip. A queue that was there before the flow came looks like a part of its path, so only so much of that is believed.
func (w *way) measure(roundTrip, patience time.Duration, alone bool, now time.Duration) {
	first := w.smooth == 0 || w.silent
	if first {
		w.smooth, w.spread, w.emptyAt = roundTrip, roundTrip/4, now
	}
	w.base, w.least = min(cmp.Or(w.base, maxTimeout), roundTrip), min(cmp.Or(w.least, maxTimeout), roundTrip)
	if alone && now > w.leastAt+memory {
		w.base, w.least, w.leastAt = w.least, 0, now
	}
	w.spread += ((w.smooth - roundTrip).Abs() - w.spread) / 4
	w.smooth = max(w.smooth+(roundTrip-w.smooth)/4, roundTrip-w.spread/2)
	// A stall on the way is over once a packet has come through quickly. The average would remember it for many more.
	if most := 2*roundTrip + leastStall; w.smooth > most {
		w.smooth, w.spread = most, min(w.spread, most/4)
	}
	w.pause = max(now-w.heardAt, w.pause-(now-w.heardAt)/8)
	w.queued, w.heardAt = max(0, roundTrip-min(w.base, patience/2)-ticks(w.path)-max(w.held, w.waitAtHubs(patience))), now
	if w.queued == 0 {
		w.least, w.leastAt = 0, now
		w.window, w.former = max(w.window, w.former/2), 0 // It was dead, and not full.
	}
	if first && w.queued == 0 { // On a long path, doubling would take most of its messages' time.
		w.window = max(w.window, int(min(float64(w.fast/firstPart)*roundTrip.Seconds(), maxWindow)))
	}
}
