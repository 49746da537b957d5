package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// maxWays is how many paths a channel remembers. One that has not been heard for idleWay is forgotten, unless it is the best.
	maxWays, idleWay = 6, 2 * time.Second
	// leaderPause is the longest wait between tries while something is at stake, and idlePause the longest otherwise.
	leaderPause, idlePause = time.Second, 5 * time.Minute
	// A try holds up to smallTry bytes, and so counts as the smallest search. Once the other host is
	// known to be within reach it holds the backlog, up to what one origin may flood at once.
	smallTry, largeTry = 900, 7 << 10
	// An answer counts if it is to one of the last maxQuestions.
	maxQuestions = 16
)

// finder finds ways. A path becomes one by answering a question: a packet with a real segment, since a relay may pass all others.
type finder struct {
	questions []question
	// At trialAt, while other ways worked, the router preferred one path. trial is the one that was asked then, until it answers.
	preferred, trial core.Path
	// Trials thin out from poorSince, while the ways stay poor.
	trialAt, poorSince time.Duration
	// tooSlow says that they have become too slow for the messages since then, which waits for no next trial.
	tooSlow bool
	// outage is nil while a way is believed to work, as one has since mendedAt.
	outage   *outage
	mendedAt time.Duration
	// down is how long the outages that are over have lasted.
	down time.Duration
}

type question struct {
	serial uint64
	sent   time.Duration
	// answered holds the paths by which its copies have.
	answered []core.Path
}

// outage is the state of a sender that knows no working path. It has no window then, but makes one try at a
// time: a question with the start of its backlog, which the router may copy to other paths and flood. The wait
// for a try only sets the pace. An answer counts however late it is, so a slow path need not be waited for.
type outage struct {
	since, nextTry time.Duration
	// path is the last try's, and carried holds those that have had the start of the backlog.
	path    core.Path
	carried []core.Path
	// trying says that a try awaits nextTry, and idling that this was set for a host with nothing at stake.
	trying, idling bool
	// aliveUntil is how long a flood from the other host shows that searches reach it.
	aliveUntil time.Duration
}

func (s *sender) wayOf(path core.Path) *way {
	if i := slices.IndexFunc(s.ways, func(w *way) bool { return slices.Equal(w.path, path) }); i >= 0 {
		return s.ways[i]
	}
	return nil
}

// wayFor returns the way for a path that is taken to work.
func (c *Channel) wayFor(path core.Path, now time.Duration) *way {
	out := &c.out
	if w := out.wayOf(path); w != nil {
		if w.silent {
			out.lose(w, c.set.serial)
		}
		w.silent = false
		return w
	}
	if len(out.ways) == maxWays {
		oldest := slices.MinFunc(out.ways, func(a, b *way) int { return cmp.Compare(a.heardAt, b.heardAt) })
		c.forget(func(w *way) bool { return w == oldest })
	}
	window := firstWindow
	if out.full() {
		window = leastWindow // It may lead through the same queue.
	}
	out.ways = append(out.ways, newWay(c.set.env.Manifest(), path, window, now))
	return out.ways[len(out.ways)-1]
}

func (c *Channel) forget(which func(*way) bool) {
	c.out.ways = slices.DeleteFunc(c.out.ways, func(w *way) bool {
		gone := which(w)
		if gone && c.out.lose(w, c.set.serial) {
			c.Wake()
		}
		return gone
	})
}

// leaveConvicts forgets the ways through quarantined hosts. One that has never answered counts as failed:
// the router may name it again as a last resort, and each further proof would then begin its timeout anew.
func (c *Channel) leaveConvicts() {
	convicted := func(w *way) bool { return slices.ContainsFunc(w.path, c.set.env.Standing.Quarantined) }
	for _, w := range c.out.ways {
		if w.smooth == 0 && w.flying > 0 && !w.silent && convicted(w) {
			c.giveUp(w, c.set.env.Now())
		}
	}
	c.forget(convicted)
}

// lookForWays tries one more path if the router has come to prefer it, or if the ways in use are full, slow or lossy.
func (c *Channel) lookForWays(now time.Duration) {
	out, routes := &c.out, c.set.env.Routes
	end := len(out.flight)
	if out.outage != nil || end == 0 || out.flight[end-1].way == nil || !c.end.Leads() {
		return
	}
	best := c.choose(now)
	c.forget(func(w *way) bool { return w != best && w.flying == 0 && now > max(w.heardAt+idleWay, w.shunnedUntil) })
	delay := best.roundTrip(now) - max(2*best.held, best.lag) // No other path would avoid the holds.
	poor := c.isBehind(best, now) || delay > c.patience()/2
	gap, first := memory, end-1
	if poor { // Links are full, so the trial takes no segment.
		gap, first = min(max(minTimeout, best.base, (now-out.poorSince)/2), gap), end
	} else if now > out.trialAt+leaderPause {
		out.poorSince, out.tooSlow = now, false
	}
	if !out.tooSlow && delay > c.patience() {
		gap, out.tooSlow = 0, true
	}
	if now < out.trialAt+gap && slices.Equal(routes.Path(c.Host), out.preferred) {
		return
	}
	if out.trial != nil && !poor {
		routes.Lost(out.trial)
	}
	if delay > c.patience() && now >= out.trialAt+gap {
		routes.Lost(best.path)
	}
	path := routes.Path(c.Host)
	// All of a host's channels may wait in one queue, and trials could be most of what the light ones send.
	if out.preferred = path; poor && gap > 0 && !out.behind && out.awaitsAnswer(now-best.roundTrip(now)) {
		out.trialAt = now
		return
	}
	out.trial = nil
	if poor && (path == nil || out.wayOf(path) != nil) {
		path, out.trialAt = routes.Detour(best.path), now
	}
	if path != nil && out.wayOf(path) == nil {
		out.trial, out.trialAt = path, now
		c.set.env.Net.Send(path, core.PortMail, core.ClassMessage, c.question(first, end, now))
	}
}

// awaitsAnswer reports whether a question that was asked since some time has had none.
func (f *finder) awaitsAnswer(since time.Duration) bool {
	return slices.ContainsFunc(f.questions, func(q question) bool { return q.sent > since && len(q.answered) == 0 })
}

// question seals a stretch of the flight, in a packet whose copies each get an answer.
func (c *Channel) question(from, to int, now time.Duration) []byte {
	out := &c.out
	sealed := c.seal(packet{ask: askEach, first: out.base + uint64(from), segments: out.flight[from:to]}, c.in.newestEcho(), now)
	out.questions = append(out.questions[max(0, len(out.questions)-maxQuestions+1):], question{serial: c.set.serial, sent: now})
	return sealed
}

func (f *finder) mend(now time.Duration) {
	if f.outage != nil {
		f.outage, f.mendedAt, f.down = nil, now, f.down+now-f.outage.since
	}
}

func (c *Channel) try(now time.Duration) {
	out, d, env := &c.out, c.out.outage, c.set.env
	alive, room := now < d.aliveUntil, smallTry
	if alive && env.Routes.Searches(c.Host) {
		room = largeTry
	}
	count, size := 0, 0
	for ; size < room; count++ {
		// While the other host is silent, the End keeps what it has, and can say that it never left.
		if count == len(out.flight) && (!alive && count > 0 || !c.cutSegment(room-size)) {
			break
		}
		size += len(out.flight[count].data)
		if size > room+smallTry/8 && count > 0 {
			break
		}
	}
	d.trying = count > 0
	if !d.trying {
		return
	}
	// A path that is only slow still holds what it was given, and another copy would make it slower.
	path, holder := env.Routes.Path(c.Host), out.flight[0].way
	if holder != nil && d.carried == nil {
		d.carried = []core.Path{holder.path}
	}
	had := slices.ContainsFunc(d.carried, func(p core.Path) bool { return slices.Equal(p, path) })
	if room == smallTry && len(out.flight[0].data) > smallTry+smallTry/8 && (had || env.Routes.Searches(c.Host)) {
		count = 0
	} else if !had {
		d.carried = append(d.carried[max(0, len(d.carried)-maxQuestions):], path)
	}
	sealed := c.question(0, count, now)
	d.path, _ = env.Routes.Send(c.Host, core.PortMail, core.ClassMessage, sealed)
	// The way by which the other host's packets come works in one direction at least.
	if back := c.in.back; back != nil && !slices.Equal(back, d.path) {
		env.Net.Send(back, core.PortMail, core.ClassMessage, sealed)
		c.in.back = nil
	}
	wait, longest := max(min((now-d.since)/4, leaderPause), minTimeout+ticks(d.path)/4), c.patience()
	d.idling = wait >= leaderPause && !alive && !c.end.Leads()
	if d.idling {
		wait = min(max((now-d.since)/16, wait), idlePause)
	}
	if !c.end.Leads() {
		longest *= 2
	}
	for _, w := range out.ways { // Tries that follow each other faster than they can be answered only lengthen the queues.
		wait = max(wait, min(w.base, longest))
	}
	d.nextTry = now + wait
	c.set.watch(c, d.nextTry)
}

// answered takes the news that a path works both ways. Only what this host has asked for
// counts, and by its own clock: or any other host could clear or slander relays at will.
func (c *Channel) answered(serial uint64, path core.Path, now time.Duration) {
	out := &c.out
	i := slices.IndexFunc(out.questions, func(q question) bool { return q.serial == serial })
	if i < 0 {
		return
	}
	q, isThis := &out.questions[i], func(p core.Path) bool { return slices.Equal(p, path) }
	roundTrip := max(now-q.sent, time.Microsecond)
	if roundTrip > maxTimeout || len(q.answered) == maxWays || slices.ContainsFunc(q.answered, isThis) {
		return
	}
	q.answered = append(q.answered, path)
	c.set.env.Routes.Delivered(path, roundTrip)
	if isThis(out.trial) {
		out.trial = nil
	}
	// A path that has stood still answers all the tries of the outage at once. The quickest says most about it.
	if w := out.wayOf(path); w != nil && !w.silent && q.sent < out.mendedAt && roundTrip < w.smooth {
		w.smooth = 0
		w.measure(roundTrip, c.patience(), false, now)
	}
	if out.outage == nil && !c.worthTaking(path, roundTrip, now) {
		return
	}
	out.mend(now)
	if !c.avoided(path) {
		c.forget(func(w *way) bool { return c.avoided(w.path) })
	}
	w := c.wayFor(path, now)
	w.fast = fastRate(c.set.env, path)
	w.measure(roundTrip, c.patience(), false, now)
	c.Wake()
}

// worthTaking reports whether a path that has answered avoids the queue of the best way. A flow that is behind allows for its length.
func (c *Channel) worthTaking(path core.Path, roundTrip, now time.Duration) bool {
	best := c.choose(now)
	if best == nil {
		return true
	}
	if c.avoided(path) != c.avoided(best.path) {
		return c.avoided(best.path)
	}
	price := roundTrip + ticks(path)
	if longer := len(path) - len(best.path); longer > 0 && c.isBehind(best, now) {
		price -= time.Duration(longer) * (2*core.TickGap + best.base/time.Duration(len(best.path)-1))
	}
	return price < best.price(now)-best.queueing(now)/2
}

// avoided reports whether a path is only for when no other works.
func (c *Channel) avoided(path core.Path) bool {
	return route.CrossesAvoided(c.set.env.Manifest(), path)
}

// isBehind reports whether records have been waiting for a round trip, because of a queue.
func (c *Channel) isBehind(best *way, now time.Duration) bool {
	return c.out.behind && best.queued > 0 && now > c.out.cutAt+max(best.smooth, minTimeout)
}

// heard takes any other packet from the other host. One with nothing at stake follows that host's choice of path.
func (c *Channel) heard(p *packet, arrival core.Packet, now time.Duration) {
	follows := len(p.segments) > 0 && !arrival.Flooded
	if follows && !isReverse(c.in.back, arrival.Path) {
		c.in.back = arrival.Path.Reversed()
	}
	if follows && p.ask == askEach && !c.end.Leads() {
		for _, w := range c.out.ways { // That host is leaving them.
			if !slices.Equal(w.path, c.in.back) && c.out.lose(w, c.set.serial) {
				c.Wake()
			}
		}
	}
	d := c.out.outage
	if d == nil {
		return
	}
	if arrival.Flooded {
		d.aliveUntil = now + maxTimeout
	}
	if follows && p.ask != askEach && !c.end.Leads() {
		c.out.mend(now)
	}
	if d.idling || c.out.outage == nil {
		d.trying = false
		c.Wake()
	}
}
