package channel

import "time"

const (
	// firstWindow is what a flow may put on a path of which it knows nothing. Only a measured queue cuts it further, to leastWindow at most.
	firstWindow = 2 * maxSegment
	leastWindow = 2 << 10
	// maxWindow is what a relay queues for one destination.
	maxWindow = 256 << 10
	// maxQueued is how many of its own bytes a channel leaves waiting along its path, judged by how
	// much round trips have grown. Loss alone would tell too late, since a relay's queue holds
	// seconds of a slow link's traffic. A limit on the delay itself would starve flows on long
	// paths, where relays that wait to fill frames add hundreds of milliseconds to any load.
	maxQueued = 64 << 10
	// shortestFor is how long a shortest round trip is believed, in case the path has slowed for good.
	shortestFor = 10 * time.Second
)

// window is the congestion control of one channel: how many bytes may be on their way.
type window struct {
	size int
	// threshold is where doubling each round trip gives way to one more segment each.
	threshold int
	shrunk    time.Duration

	roundTrip time.Duration // the latest
	// unavoidable is a round trip that the least window did not shorten, as behind a relay that delays, or 0.
	unavoidable time.Duration
	// The shortest round trips of this period and of the last; 0 for none.
	shortest  [2]time.Duration
	periodEnd time.Duration
}

func newWindow() window { return window{size: firstWindow, threshold: maxWindow} }

// acknowledged takes a round trip, and what it would be without queues. limited says that the window
// was in use: an idle one must not grow.
func (w *window) acknowledged(bytes int, limited bool, roundTrip, base, tolerated, now time.Duration) {
	w.roundTrip, w.unavoidable = roundTrip, min(w.unavoidable, roundTrip)
	switch queued := float64(w.size) * float64(roundTrip-base) / float64(roundTrip); {
	case !limited:
	case queued > maxQueued:
		w.congested(now)
	case w.overlong(base, tolerated):
	case w.size < w.threshold && queued < maxQueued/2:
		w.size = min(w.size+bytes, maxWindow)
	default:
		w.size = min(w.size+min(maxSegment, w.size/2)*bytes/w.size, maxWindow)
	}
}

// noteShortest returns the shortest recent round trip, this one included.
func (w *window) noteShortest(roundTrip, now time.Duration) time.Duration {
	if w.shortest[0] == 0 || now >= w.periodEnd {
		w.shortest, w.periodEnd = [2]time.Duration{roundTrip, w.shortest[0]}, now+shortestFor
	}
	w.shortest[0] = min(w.shortest[0], roundTrip)
	if w.shortest[1] > 0 {
		return min(w.shortest[0], w.shortest[1])
	}
	return w.shortest[0]
}

// congested shrinks the window, once a round trip at most, and reports whether this was that once.
func (w *window) congested(now time.Duration) bool {
	if now-w.shrunk < w.roundTrip {
		return false
	}
	w.size = max(w.size*7/10, min(w.size, firstWindow))
	w.threshold, w.shrunk = w.size, now
	return true
}

// overlong reports whether the flow's own bytes may have added more than a tolerated delay to the last round trip.
func (w *window) overlong(base, tolerated time.Duration) bool {
	return w.roundTrip > max(base, w.unavoidable)+tolerated
}

// fit cuts the window to what a full path carries in a tolerated time, at a rate in bytes a second. The rest of a
// backlog then waits at its sender, where it can share packets, take another path or expire at no cost to the links.
func (w *window) fit(rate float64, base, tolerated time.Duration) {
	if !w.overlong(base, tolerated) {
		return
	}
	w.size = max(min(w.size, int(rate*(max(base, w.unavoidable)+tolerated+leastQueue).Seconds())), leastWindow)
	w.threshold = w.size
	if w.size == leastWindow {
		w.unavoidable = w.roundTrip
	}
}

// opening reports whether the window, and not the path, may be what holds a flow back.
func (w *window) opening() bool { return w.size < w.threshold }

// stalled starts over, since the next path may have any capacity.
func (w *window) stalled() { w.size, w.threshold = min(w.size, firstWindow), maxWindow }

func (w *window) pathChanged() {
	w.shortest, w.unavoidable, w.threshold = [2]time.Duration{}, 0, maxWindow
}
