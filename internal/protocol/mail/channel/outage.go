package channel

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// quickTries is how many timeouts in a row do not lengthen the next: enough to go through the
	// disjoint paths and start a search within the 2 s in which a flow should recover.
	quickTries = 4
	// leaderPause is the longest wait between tries while something is at stake.
	leaderPause = time.Second
	// idlePause is the longest wait otherwise.
	idlePause = 5 * time.Minute
	// aliveFor is how long a packet from the other host shows that it can be reached.
	aliveFor = 10 * time.Second
	// A try holds up to smallTry bytes, and so counts as the smallest search. Once the other host is
	// known to be within reach it holds the backlog, up to what one origin may flood at once.
	smallTry, largeTry = 900, 7 << 10
	// An answer counts if it is to one of the last maxQuestions tries and probes, and one of its first maxAnswers.
	maxQuestions, maxAnswers = 32, 4
	// A host that stays silent has its paths probed in each of the first tries, and then in one of probeEvery.
	probeEvery = 16
)

// outage is the state of a sender that knows no working path. It has no window then, but makes one try at a
// time: a packet with the start of its backlog, which the router may copy to other paths and flood. The wait
// for a try only sets the pace. An answer counts however late it is, so a slow path need not be waited for.
type outage struct {
	since time.Duration
	tries int
	// serial is the last try's.
	serial uint64
	// trying says that a try awaits its timeout, and idling that this was set for a host with nothing at stake.
	trying, idling bool
	aliveUntil     time.Duration
}

// timeout gives up on the present path, and tries the next.
func (c *Channel) timeout(now time.Duration) {
	out := &c.out
	if out.outage == nil {
		out.outage = &outage{since: now}
		out.window.stalled()
		if c.end.Leads() {
			c.set.troubledUntil = now + troubleFor
		}
	}
	out.outage.tries++
	if !c.saturated() && out.queued <= c.tolerated() {
		out.throughput = throughput{}
	}
	if path := out.lastPath(); !out.pathless {
		c.set.env.Routes.Lost(path)
		if slices.Equal(path, c.in.back) {
			c.in.back = nil
		}
	}
	c.try(now)
}

func (c *Channel) try(now time.Duration) {
	out, d := &c.out, c.out.outage
	alive, room := now < d.aliveUntil, smallTry
	if alive && c.set.env.Routes.Searches(c.Host) {
		room = largeTry
	}
	count, size := 0, 0
	for ; size+segmentOverhead < room; count++ {
		// While the other host is silent, the End keeps what it has, and can say that it never left.
		if count == len(out.flight) && (!alive && count > 0 || !c.cutSegment(room-size-segmentOverhead)) {
			break
		}
		next := size + len(out.flight[count].data) + segmentOverhead
		if next > room && count > 0 {
			break
		}
		size = next
	}
	d.trying = count > 0
	if !d.trying {
		return
	}
	c.sendSegments(0, count, askEach, now)
	d.serial = c.set.serial
	leads := c.end.Leads()
	if leads && !out.pathless && (alive || d.tries <= probeEvery || d.tries%probeEvery == 0) {
		c.probe(min(size, smallTry), now)
	}
	wait := c.timeLimit()
	d.idling = d.tries > quickTries && !leads && !alive
	switch {
	case d.idling:
		wait = max(wait, min(max((now-d.since)/16, leaderPause), idlePause))
	case d.tries > quickTries:
		wait = max(wait, min((now-d.since)/4, leaderPause))
	}
	if now < out.lateUntil { // Tries that follow each other faster than they can be answered only lengthen the queues.
		wait = max(wait, c.longestWait())
	}
	c.awaitFor(max(wait, c.set.env.Routes.TryWait()), now)
}

// probe asks relays on the last try's path for an answer, each in its own channel. To the relays
// before it, that is mail like any other. If one stays silent, the try need not be waited for.
func (c *Channel) probe(size int, now time.Duration) {
	set, serial := c.set, c.out.outage.serial
	broken := func() {
		if c.open() && c.out.outage != nil && c.out.outage.serial == serial {
			c.timeout(set.env.Now())
		}
	}
	for _, beginning := range set.env.Routes.Probe(c.out.lastPath(), size, broken) {
		if relay := set.channel(beginning[len(beginning)-1]); relay.open() {
			set.env.Net.Send(beginning, core.PortMail, core.ClassMessage, relay.seal(packet{ask: askEach, padding: size}, now))
		}
	}
}

// question is a packet whose copies each get an answer.
type question struct {
	serial uint64
	sent   time.Duration
	// answered holds the paths by which they have.
	answered []core.Path
}

// answered takes the news that a path works both ways. The first such path ends an outage. Only what this
// host has asked for counts, and by its own clock: or any other host could clear or slander relays at will.
func (c *Channel) answered(serial uint64, path core.Path, now time.Duration) {
	out := &c.out
	i := slices.IndexFunc(out.questions, func(q question) bool { return q.serial == serial })
	if i < 0 {
		return
	}
	q := &out.questions[i]
	roundTrip := max(now-q.sent, time.Microsecond)
	if roundTrip > maxTimeout || len(q.answered) == maxAnswers ||
		slices.ContainsFunc(q.answered, func(p core.Path) bool { return slices.Equal(p, path) }) {
		return
	}
	q.answered = append(q.answered, path)
	c.set.env.Routes.Delivered(path, roundTrip)
	if roundTrip > c.longestWait()+c.batching()/2 {
		out.lateUntil = now + maxTimeout
	}
	// What waits in the queues of a path that the flow has left goes again by the new one.
	moved := len(out.flight) > 0 && c.end.Leads() && !slices.Equal(path, out.lastPath()) && slices.Equal(path, c.set.env.Routes.Path(c.Host))
	if out.outage == nil && !moved {
		return
	}
	out.outage, out.pathless, out.flying = nil, false, 0
	for i := range out.flight {
		out.flight[i].serial = 0
	}
	out.usePath(path, c.set.serial+1)
	out.estimate.note(roundTrip, true)
	c.set.hopTime.note(roundTrip, len(path))
	out.window.noteShortest(roundTrip, now)
	out.unqueued, out.queued = roundTrip, 0
	c.await(now)
	c.Wake()
}

// heard takes any other packet from the other host. Its path works one way, and is worth a try at once.
func (c *Channel) heard(arrival core.Packet, now time.Duration) {
	d := c.out.outage
	if d == nil {
		return
	}
	d.aliveUntil = now + aliveFor
	if back := arrival.Path.Reversed(); d.idling || !arrival.Flooded && c.set.env.Routes.Hint(back) && !slices.Equal(back, c.out.lastPath()) && c.set.env.Routes.TryWait() == 0 {
		d.trying = false
		c.Wake()
	}
}
