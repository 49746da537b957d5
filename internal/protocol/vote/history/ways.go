package history

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
)

// Every wait for an answer is a fixed part, for the hosts' work, and what the declared lines add. A wait that is too short
// for its line would have each request repeated, and the repeats would keep that line full for good.

const (
	// waysLast is how long the ways to an authority's hosts are not worked out again. Routes change with failures.
	waysLast = time.Second
	// A reader's page should hold its line for pageTime, or for a round trip if that is longer. A record has about recordBytes.
	pageTime, recordBytes = 400 * time.Millisecond, 640
	// frameBytes is about what a packet takes of a line beside its payload.
	frameBytes = 256
)

// ways holds the median way to an authority's voters, and the longest to any host that a read may ask.
type ways struct {
	usual, longest manifest.Way
	until          time.Duration
}

func (l *Log) ways() ways {
	if w := &l.knownWays; l.env.Now() >= w.until {
		voters := l.presentVoters()
		w.usual, w.longest = l.waysTo(voters)
		if _, archiver := l.waysTo(l.env.Manifest().Archivers); archiver.Lag() > w.longest.Lag() {
			w.longest = archiver
		}
		w.until = l.env.Now() + waysLast
	}
	return l.knownWays
}

// Way returns the median way to the authority's voters, for those who pace their reads.
func (l *Log) Way() manifest.Way { return l.ways().usual }

func (h *History) waysTo(hosts []core.HostID) (median, longest manifest.Way) {
	if len(h.env.Manifest().Lines) == 0 {
		return median, longest
	}
	var paths [][]core.HostID
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if path := h.env.Routes.Path(host); path != nil {
			paths = append(paths, path)
		}
	}
	return h.env.Manifest().Ways(paths)
}

// waitForAll returns how long a reader waits for the answers of all that a canvass has asked.
func (c *canvass) waitForAll() time.Duration {
	var hosts []core.HostID
	for host := range c.asked.All() {
		hosts = append(hosts, core.HostID(host))
	}
	_, longest := c.waysTo(hosts)
	return lookupWait + 2*longest.Lag()
}

func (h *History) wayTo(host core.HostID) manifest.Way {
	if len(h.env.Manifest().Lines) == 0 {
		return manifest.Way{}
	}
	return h.env.Manifest().Way(h.env.Routes.Path(host))
}

// wait is one for an answer that comes by some way.
type wait struct {
	manifest.Way
	began time.Duration
	// received is the exchange's count when it began.
	received int
}

func (h *History) beginWait(way manifest.Way) wait {
	return wait{way, h.env.Now(), h.exchange.received}
}

// left returns what is left of a wait with the given fixed part. The time in which other answers, or its own first parts, have held the line does not count.
func (h *History) left(w wait, fixed time.Duration) time.Duration {
	return w.began + fixed + w.stretch(h.exchange.received-w.received) - h.env.Now()
}

// stretch returns what a way adds to a wait in which so many bytes of answers have come. The bound keeps a liar's bytes from prolonging it for ever.
func (w wait) stretch(received int) time.Duration {
	return w.Lag() + w.Carry(request.MaxPart+min(received, maxAnswer/2))
}

// pageRecords returns how many records a reader should ask for at once, so that a page of old ones holds up no new one for long.
func pageRecords(way manifest.Way) int {
	return int(min(1+max(pageTime, way.Trip)/max(way.Carry(recordBytes), 1), pageSlots))
}

// pace returns how long a reader's survey of so many hosts must wait for its turn. Polls would otherwise fill a thin line.
func (l *Log) pace(hosts int) time.Duration {
	turn := l.surveys.Wait(l.env.Now(), readGap, surveyBurst)
	l.surveys.Spend(l.env.Now(), max(time.Duration(hosts)*readGap, l.Way().Queue))
	return turn
}

// readOutcome is one that a reader has fetched. A far host keeps it until a time, since its readers' next questions cover the same slots.
type readOutcome struct {
	Result
	until time.Duration
}

func (l *Log) keepRead(result Result) {
	const keptLags, mostKept = 60, 64
	now, lag := l.env.Now(), l.Way().Lag()
	maps.DeleteFunc(l.lately, func(_ uint64, old readOutcome) bool { return now >= old.until })
	if lag < pageTime || result.Record == nil {
		return
	}
	if l.lately == nil {
		l.lately = map[uint64]readOutcome{}
	}
	if l.lately[result.Slot] = (readOutcome{result, now + keptLags*lag}); len(l.lately) > mostKept {
		delete(l.lately, slices.Min(slices.Collect(maps.Keys(l.lately))))
	}
}
