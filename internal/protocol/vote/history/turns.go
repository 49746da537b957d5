package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// A host awaits between leastWidth and askAtOnce peers at a time. A round trip over slowTrip shows a full link or processor on the way.
	leastWidth = 4
	slowTrip   = 3 * answerWait / 4
	// In a wide mesh it takes slowHop for each hop to the median host, since busy relays pass requests on at their ticks.
	slowHop = 200 * time.Millisecond
	// The typical round trip is the median of up to tripsKept that ended within slowWait of the last, so that
	// peers which answer late on purpose are outvoted by those that were asked with them. It counts for tripsLast.
	tripsKept, tripsLast = 256, 30 * time.Second
	// turnBytes of a full link go by for each peer that is awaited: its requests, its own to this host, and what has a greater share.
	turnBytes = 4 << 10
	// When crowdSize peers have compared with this host within two periods, most likely all hosts compare.
	crowdSize = 4
	// Each then asks leastBurst peers in a period, or as many as gets it round the mesh in meshPeriods.
	// After a restart reads wait for that, so a host with time to spare asks restartBurst.
	leastBurst, restartBurst, meshPeriods = 8, 24, 25
	// After all hosts have started together, an answer may take rushOverloads times this host's overload.
	// Not so the very first requests, which were most likely lost to links that were not up yet.
	rushBegins, rushEnds, rushOverloads = 3 * time.Second, 15 * time.Second, 12
	// It is granted half of those in each grantGap, and leaves leisureGap between two.
	grantGap, leisureGap = pace.QuietPeriod / 2, 20 * time.Millisecond
)

// lane is a queue of peers. Each has its own width, so that neither the dead nor the leisurely hold up the rest.
type lane int

const (
	pressing lane = iota
	// retrying is pressing for peers whose last request was lost.
	retrying
	leisurely
	numLanes
)

// turns paces the requests that a host puts to many peers. It goes by their answers, so it follows the slowest link on the way,
// and it gives a peer one turn for all that waits for it, so that those requests can share a packet.
type turns struct {
	env     *core.Env
	waiting map[core.HostID][]errand
	lanes   [numLanes]struct {
		peers   []core.HostID
		awaited int
	}
	alarm *core.Alarm

	width             int
	trips             []trip
	median, narrowsAt time.Duration

	// askers holds the last few peers that have compared with this host, oldest first.
	askers       []asker
	crowdedUntil time.Duration
	// unhurried is set while the leisurely lane serves a comparison that not even a read waits for.
	unhurried bool
	// In a crowd, credit is how many more peers may be asked at leisure, and creditAt when that is renewed.
	credit   int
	creditAt time.Duration
	// askedAt is when the last was.
	askedAt time.Duration
	voting  func() bool
	// unpaused is set if the last wait for a pause between rounds found none.
	unpaused bool

	usualHops func() uint
}

// errand is one request that waits for its peer's turn. run must see to it that ended is called, once.
type errand struct {
	wanted func() bool
	run    func(ended func())
}

type trip struct{ took, ended time.Duration }

type asker struct {
	host core.HostID
	at   time.Duration
}

func newTurns(env *core.Env, usualHops func() uint) *turns {
	t := &turns{env: env, usualHops: usualHops, waiting: map[core.HostID][]errand{}, width: askAtOnce, voting: func() bool { return false }}
	t.alarm = core.NewAlarm(env, t.dispatch)
	return t
}

// inTurn runs an errand when its peer's turn comes, if it is still wanted.
func (h *History) inTurn(in lane, to core.HostID, e errand) {
	t := h.turns
	if in == pressing && h.peer(to).silent {
		in = retrying
	}
	if l := &t.lanes[in]; !slices.Contains(l.peers, to) {
		l.peers = append(l.peers, to)
	}
	t.waiting[to] = append(t.waiting[to], e)
	t.alarm.By(t.env.Now())
}

func (t *turns) dispatch() {
	if t.typical() == 0 {
		t.width = askAtOnce
	}
	for in := range numLanes {
		for l := &t.lanes[in]; len(l.peers) > 0 && l.awaited < t.width && (in != leisurely || t.hasLeisure()); {
			to := l.peers[0]
			l.peers = l.peers[1:]
			t.serve(in, to)
		}
	}
	t.unhurried = t.unhurried && len(t.lanes[leisurely].peers) > 0
}

func (t *turns) serve(in lane, to core.HostID) {
	errands := slices.DeleteFunc(t.waiting[to], func(e errand) bool { return !e.wanted() })
	delete(t.waiting, to)
	left := len(errands)
	if left == 0 {
		return
	}
	t.lanes[in].awaited++
	if in == leisurely {
		t.credit, t.askedAt = max(t.credit-1, 0), t.env.Now()
	}
	for _, e := range errands {
		e.run(func() {
			if left--; left == 0 {
				t.lanes[in].awaited--
				t.alarm.By(t.env.Now())
			}
		})
	}
}

// YieldTo tells history when rounds run or are about to open. Requests that nothing waits for keep out of their way.
func (h *History) YieldTo(voting func() bool) { h.turns.voting = voting }

// betweenRounds calls f at the next shared instant of a period, or once the rounds that then run have ended. If they never pause, that is at some time within another period.
func (t *turns) betweenRounds(period time.Duration, f func()) {
	const look = 5 * leisureGap
	waits := period / look
	if t.unpaused { // All hosts' work would otherwise meet the same votes.
		waits = time.Duration(t.env.Rand.Int64N(int64(waits))) + 1
	}
	var try func()
	try = func() {
		if waits, t.unpaused = waits-1, t.voting(); waits > 0 && t.unpaused {
			t.env.After(look, try)
		} else {
			t.env.Later(f)
		}
	}
	t.env.After(look/2+pace.UntilInstant(t.env.Wall().Add(look/2), period), try)
}

// hasLeisure reports whether a request that nothing waits for may leave now, and else sets the alarm.
// Those of a crowd leave at about the same time, since a frame costs far more than a packet in it, but one by one, since a vote may come.
func (t *turns) hasLeisure() bool {
	now := t.env.Now()
	if !t.crowded() && !t.env.ShortOfCPU() {
		return true
	}
	grant := (t.burst() + 1) / 2
	if now >= t.creditAt {
		if t.credit = min(t.credit+grant, 2*grant); now >= t.creditAt+grantGap {
			t.credit = 0
		}
		const least = grantGap / 4 // Or a timer that rings early by the wall clock would give two grants.
		t.creditAt = now + least + pace.UntilInstant(t.env.Wall().Add(least), grantGap)
	}
	switch {
	case t.credit <= 0:
		t.alarm.By(t.creditAt)
	case now < t.askedAt+leisureGap:
		t.alarm.By(t.askedAt + leisureGap)
	case t.credit <= grant && t.voting(): // If rounds never pause, it falls one grant behind.
		t.alarm.By(now + 5*leisureGap)
	default:
		return true
	}
	return false
}

func (t *turns) burst() int {
	burst := max(leastBurst, len(t.env.Manifest().Hosts)/meshPeriods)
	switch {
	case t.env.ShortOfCPU():
		return burst / 4
	case t.unhurried || t.env.Overload() > 0:
		return burst
	}
	return max(burst, restartBurst)
}

// expectCrowd is called for a comparison that all hosts begin at once, though none has lost anything.
func (t *turns) expectCrowd() {
	t.keepCrowded()
	t.unhurried = true
}

func (t *turns) keepCrowded()  { t.crowdedUntil = t.env.Now() + 2*pace.QuietPeriod }
func (t *turns) crowded() bool { return t.env.Now() < t.crowdedUntil }

// askedBy notes that a peer compares with this host.
func (t *turns) askedBy(host core.HostID) {
	t.askers = append(slices.DeleteFunc(t.askers, func(a asker) bool { return a.host == host }), asker{host, t.env.Now()})
	if first := len(t.askers) - crowdSize; first >= 0 {
		t.askers = t.askers[first:]
		t.crowdedUntil = max(t.crowdedUntil, t.askers[0].at+2*pace.QuietPeriod)
	}
}

// note takes the round trip of a short answer that the peer gave at once.
func (t *turns) note(took time.Duration) {
	now := t.env.Now()
	t.trips = slices.DeleteFunc(t.trips[max(0, len(t.trips)+1-tripsKept):], func(old trip) bool { return old.ended < now-slowWait })
	t.trips = append(t.trips, trip{took, now})
	sorted := slices.SortedFunc(slices.Values(t.trips), func(a, b trip) int { return cmp.Compare(a.took, b.took) })
	t.median = sorted[(len(sorted)-1)/2].took
	switch {
	case t.typical() <= max(slowTrip, time.Duration(t.usualHops())*slowHop):
		t.width = min(t.width+1, askAtOnce)
	case now >= t.narrowsAt:
		t.width, t.narrowsAt = max(t.width/2, leastWidth), now+took
	}
}

// typical returns the typical round trip, or 0 if there have been none of late.
func (t *turns) typical() time.Duration {
	if len(t.trips) == 0 || t.env.Now() > t.trips[len(t.trips)-1].ended+tripsLast {
		return 0
	}
	return t.median
}

// narrowed reports whether answers have been slow of late.
func (t *turns) narrowed() bool { return t.width < askAtOnce && t.typical() > 0 }

// patience returns how long an answer may take before its request counts as lost. While others still come,
// ever later, or a thin link has yet to carry them, it is only in a queue, and a repeat would lengthen that.
func (t *turns) patience() time.Duration {
	patience, awaited := 3*t.typical(), t.lanes[pressing].awaited+t.lanes[retrying].awaited+t.lanes[leisurely].awaited
	for _, neighbour := range t.env.Manifest().Neighbours(t.env.Self) {
		if rate := t.env.Links.Rate(neighbour); rate > 0 {
			patience = max(patience, time.Duration(awaited*turnBytes)*time.Second/time.Duration(rate))
		}
	}
	if now := t.env.Now(); t.crowded() && rushBegins < now && now < rushEnds {
		patience = max(patience, rushOverloads*t.env.Overload())
	}
	return min(patience, slowWait)
}
