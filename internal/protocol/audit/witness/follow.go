package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A frame costs far more than a packet in it, so audits follow the traffic: every
// second where there is plenty to ride along with, seldom where there is little, and
// hardly ever for a chain that only audits have moved. All hosts act at the same
// instants of the wall clock, so that their packets share frames. A host
// whose time for background work is spent asks seldom, for as many blocks.
const (
	busyPeriod  = time.Second
	quietPeriod = pace.QuietPeriod
	idlePeriod  = 128 * time.Second
	// A neighbour is busy once its frames have kept coming for busyAfter, never more than
	// busyGap apart. The burst of a round is over by then, and leaves nothing to ride along with.
	busyAfter = time.Second
	busyGap   = 300 * time.Millisecond

	// recentBlocks is how far back a spot check may reach.
	recentBlocks = 1024
	// heldBlocks is how many more are remembered for a partner that is out of reach. They take about 2 MiB.
	heldBlocks = 1 << 16

	// A host's neighbours together check about briefsPerHost of its blocks a second, and
	// each at least minBriefs. At 6, one that falsifies a fifth lasts 10 s once in 600,000 times.
	briefsPerHost = 6
	minBriefs     = 2
)

// neighbour is what this host has seen of one neighbour's chain.
type neighbour struct {
	host core.HostID
	window
	// last is the header of its latest frame, and has height 0 before the first.
	last block.Header
	ends []end
	// stored is the last of the heads on the disk, and has height 0 if there are none.
	stored block.Header
	// The spans on the disk have the numbers from storedFrom to below storedTo.
	storedFrom, storedTo uint64
	// logged is the last that this host's log had before its start, or has height 0.
	logged block.Header
	// active says that frames which no audit caused have come since the last
	// visit. The present run of frames with traffic began at runBegan, and its last came at runLast.
	active            bool
	runBegan, runLast time.Duration
	period            time.Duration // How soon it needs a visit, or 0.
	// checked is the height up to which blocks have had their chance to be sampled.
	checked            uint64
	checkedAt, visited time.Duration

	// ahead holds, for each host that has shown one, the lowest genuine header that this
	// chain has not reached. Keeping the lowest stops a forker from outrunning the window.
	ahead       map[core.HostID]block.Header
	checkpoints pace.Allowance
	partners    map[core.HostID]*partner
	around      map[core.HostID]core.Path // Paths that avoid the neighbour.
}

func (w *Witness) neighbour(host core.HostID) *neighbour {
	n := w.neighbours[host]
	if n == nil {
		n = &neighbour{host: host, ahead: map[core.HostID]block.Header{}, partners: map[core.HostID]*partner{}}
		w.neighbours[host] = n
	}
	return n
}

// ranFar reports whether the neighbour is busy, if only on other links, and so needs this host's share of the checks.
func (n *neighbour) ranFar() bool { return n.last.Height >= n.checked+checkpointEvery }

// standsBy reports whether this host leaves most of a neighbour's audits to others, since a thin spur that rests joins the two.
func (w *Witness) standsBy(n *neighbour) bool {
	return w.relay.Rests(n.host) && w.env.Manifest().Mesh().MainLinks(int(n.host)) > 0
}

// accepted runs for every frame, so it does little.
func (w *Witness) accepted(frame *relay.Accepted) {
	n := w.neighbour(frame.Header.Host)
	span := Span{Header: frame.Header, Base: frame.Header.Prev}
	if span.Header.Height == 0 {
		return
	}
	before := n.last
	n.last = frame.Header
	if before.Height == 0 {
		w.recallLogged(n)
	}
	if before.Height == 0 || before.Incarnation != frame.Header.Incarnation {
		n.checked = span.first()
	} else if !frame.First && len(frame.Skipped) > 0 {
		span.Base, span.Skipped = before.Head(), frame.Skipped
	}
	w.report(n.add(&span, w.env.Now()), n.host)
	if frame.First && before.Height != 0 {
		w.ended(n, before)
	}
	if len(n.ahead) > 0 {
		w.catchUp(n, &n.last)
	}
	if span.Header.Height/checkpointEvery != span.first()/checkpointEvery && !w.standsBy(n) {
		w.sendCheckpoint(n, &span)
	}

	period := idlePeriod
	if frame.Traffic || frame.Watched || n.ranFar() {
		n.active, period = true, quietPeriod
	}
	if w.standsBy(n) {
		period = pace.RestPeriod
	} else if w.relay.Rests(n.host) {
		w.visitResting(n, frame.Watched)
		return
	}
	if frame.Traffic {
		now := w.env.Now()
		if now-n.runLast > busyGap {
			n.runBegan = now
		}
		n.runLast = now
		if now-n.runBegan >= busyAfter && w.env.HasSpare() {
			period = busyPeriod
		}
	}
	w.visitWithin(n, period)
}

// visitResting checks the outer host of a resting spur as its heartbeat comes, which commits it to the blocks since its last.
// A check at the same instant as that is sent would leave those to the next.
func (w *Witness) visitResting(n *neighbour, beat bool) {
	if since := w.env.Now() - n.visited; n.period == 0 && (beat && since > quietPeriod || since > pace.RestPeriod+quietPeriod) {
		n.period = pace.RestPeriod
		if w.visit(n); n.period != 0 {
			w.tickWithin(n.period)
		}
	}
}

// catchUp compares the headers that were ahead of the chain, once it has reached them.
func (w *Witness) catchUp(n *neighbour, latest *block.Header) {
	for _, from := range slices.Sorted(maps.Keys(n.ahead)) {
		if shown := n.ahead[from]; !after(&shown, latest) {
			delete(n.ahead, from)
			w.compare(n, &shown)
		}
	}
}

// compare holds a genuine header against what a neighbour has shown this host.
func (w *Witness) compare(n *neighbour, h *block.Header) {
	w.report(forkAmong(n.spans, &Span{Header: *h, Base: h.Prev}), n.host)
}

// visitWithin has a neighbour visited at the next instant that is a multiple of period.
func (w *Witness) visitWithin(n *neighbour, period time.Duration) {
	if n.period != 0 && n.period <= period {
		return
	}
	n.period = period
	w.tickWithin(period)
}

func (w *Witness) tickWithin(period time.Duration) {
	wait := pace.UntilInstant(w.env.Wall(), period)
	if w.ticking != nil {
		if w.nextTick <= w.env.Now()+wait+busyPeriod/2 {
			return
		}
		w.ticking.Stop()
	}
	w.nextTick = w.env.Now() + wait
	w.ticking = w.env.After(wait, func() { w.tick(period) })
}

// tick visits the neighbours that are due. One that has waited its whole period is due whatever the wall clock does.
func (w *Witness) tick(period time.Duration) {
	defer w.charge(w.Stopwatch())
	w.ticking = nil
	instant := pace.SinceInstants(w.env.Wall()).Round(busyPeriod)
	for _, host := range w.env.Manifest().Neighbours(w.env.Self) {
		n := w.neighbours[host]
		if n == nil || n.period == 0 {
			continue
		}
		if n.period <= period || instant%n.period == 0 || w.env.Now()-n.visited > 2*n.period && n.period < idlePeriod {
			w.visit(n)
		}
		if n.period != 0 {
			w.tickWithin(n.period)
		}
	}
}

func (w *Witness) visit(n *neighbour) {
	// Audits move the chain too. If that always counted, they would keep each other going.
	period, moved := n.period, n.active || n.period >= pace.RestPeriod
	elapsed := min(w.env.Now()-n.visited, quietPeriod)
	if n.ranFar() {
		elapsed = w.env.Now() - n.checkedAt
	}
	n.period, n.active, n.visited = 0, false, w.env.Now()
	if w.env.Standing.Quarantined(n.host) || w.env.Standing.Quarantined(w.env.Self) {
		return
	}
	w.report(n.ownFork(), n.host)
	w.storeUnshown(n)
	if moved {
		w.spotCheck(n, period, elapsed)
	}
	if w.compareHeads(n, moved) {
		n.period = max(period, quietPeriod)
	}
}

// spotCheck challenges a neighbour for a few of the blocks that it has committed to since the last time.
func (w *Witness) spotCheck(n *neighbour, period, elapsed time.Duration) {
	latest := &n.last
	from := max(n.checked, latest.Height-min(latest.Height, recentBlocks))
	n.checked, n.checkedAt = latest.Height, w.env.Now()
	if from >= latest.Height {
		return
	}
	checkers := cmp.Or(w.env.Manifest().Mesh().MainLinks(int(n.host)), len(w.env.Manifest().Neighbours(n.host)))
	count := min(maxBriefs, max(minBriefs, (briefsPerHost+checkers-1)/checkers)*max(1, int(elapsed.Round(time.Second)/time.Second)))
	if w.standsBy(n) {
		count = 1
	} else if period == pace.RestPeriod {
		count = min(count, briefsPerHost)
	}
	challenge := Challenge{Incarnation: latest.Incarnation, Brief: true}
	if blocks := latest.Height - from; blocks <= uint64(count) {
		for height := range blocks {
			challenge.Heights = append(challenge.Heights, from+1+height)
		}
	} else {
		for len(challenge.Heights) < count {
			if height := from + 1 + w.env.Rand.Uint64N(blocks); !slices.Contains(challenge.Heights, height) {
				challenge.Heights = append(challenge.Heights, height)
			}
		}
	}
	w.challenge(core.Path{w.env.Self, n.host}, challenge, func(shown *block.Header) { w.compare(n, shown) })
}
