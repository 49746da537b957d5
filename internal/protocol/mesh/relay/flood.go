package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// confinedDelay holds back a flood from a confined host, so that a copy by any other path comes first.
const confinedDelay = 15 * time.Millisecond

// A flood that is to go soon waits soonWait at a relay for another frame, but only on its first soonHops.
const soonWait, soonHops = 20 * time.Millisecond, 16

// fewFloods take a voter about a third of a millisecond.
const fewFloods = 4

type floods struct {
	sequence [core.NumClasses]uint64
	seen     recent
	origins  []origin // By host.
	// undelivered has a round's floods that must leave before this host's own core takes its time over them.
	undelivered []core.Packet
	delivering  bool
	openers     openers
}

type origin struct {
	sources [core.NumClasses]*source
	answers *allowance
	fence   *fence
	// hold says until when answers to its last flood wait here for those from farther away.
	hold hold
}

// of takes any number that a packet may name.
func (f *floods) of(host core.HostID) origin {
	if int(host) < len(f.origins) {
		return f.origins[host]
	}
	return origin{}
}

// grownTo is for a host of the manifest.
func (f *floods) grownTo(host core.HostID) *origin {
	f.origins = append(f.origins, make([]origin, max(0, int(host)+1-len(f.origins)))...)
	return &f.origins[host]
}

type hold struct {
	port  core.Port
	until time.Duration
}

// arrival is a flood that is new, as far as can be told without its signature.
type arrival struct {
	block.Flood
	packet    block.Packet
	statement core.Statement
	key       keys.Public
	// check is the signature's place in the batch, or forged if the flood is false whatever that says.
	check int
}

const forged = -1

// repeats reports whether a flood from a neighbour has been seen. If so, a copy that waits for that neighbour can be dropped.
func (r *Relay) repeats(l *link, hash *keys.Hash) bool {
	seen := r.floods.seen.has(hash)
	if seen && l.queue.bytes+l.background.queue.bytes > 0 {
		l.crossed.add(hash)
	}
	return seen
}

// Flood implements core.Net.
func (r *Relay) Flood(hosts wire.Bits, port core.Port, class core.Class, payload []byte) bool {
	return r.Cast(block.Course{Scope: hosts}, port, class, payload)
}

// Cast implements core.Net.
func (r *Relay) Cast(course block.Course, port core.Port, class core.Class, payload []byte) bool {
	self, now := r.env.Self, r.env.Now()
	s, allowed, gate := r.source(self, class), r.allowanceFor(self, port, class), r.gateFor(self, port, class, &course)
	if len(payload) > core.MaxPayload || !course.Scope.Within(manifest.MaxHosts) || allowed.overRate(self, now) || gate.isShut(self, now) {
		return false
	}
	packet := r.SignFlood(course, port, class, payload)
	gate.charge(self, &packet, now)
	return r.spread(&packet, &course, r.ringOf(self, &course), r.placeIn(s, self, &course), self, allowed.charge(self, now, &packet), now)
}

// SignFlood makes the host's next flood, without sending it.
func (r *Relay) SignFlood(course block.Course, port core.Port, class core.Class, payload []byte) block.Packet {
	r.floods.sequence[class]++
	packet := block.NewFlood(r.env.Author(), r.floods.sequence[class], course, port, class, payload)
	r.floods.seen.add(packet.Entry.Hash())
	return packet
}

// placeIn returns where this host is in a flood's tree. An origin names the same one again and again.
func (r *Relay) placeIn(s *source, origin core.HostID, course *block.Course) block.Place {
	if len(course.Tree) == 0 {
		return block.Place{}
	}
	if !bytes.Equal(s.tree, course.Tree) {
		s.tree, s.place = slices.Clone(course.Tree), block.PlaceIn(r.env.Manifest(), origin, course.Tree, r.env.Self)
	}
	return s.place
}

func ofSearch(port core.Port) bool { return port == core.PortRoute || port == core.PortAnswer }

// ringOf returns the hosts and links of a course.
func (r *Relay) ringOf(origin core.HostID, course *block.Course) *scope.Ring {
	return scope.Of(r.env.Manifest()).Course(origin, course)
}

// carriesFloods reports whether a flood crosses the link to a neighbour. A removed one carries proofs, and a round's last resort.
func (r *Relay) carriesFloods(neighbour core.HostID, class core.Class, course *block.Course) bool {
	lastResort := class == core.ClassRound && (course.LastResort || course.Scope.Has(int(neighbour)))
	return lastResort || class == core.ClassProof || r.env.Standing.Carriage(neighbour) != core.Removed
}

// spread queues a flood on every link of its course but the one that it came by. The trail has no say: a relay could have forged it.
func (r *Relay) spread(p *block.Packet, course *block.Course, ring *scope.Ring, place block.Place, from core.HostID, haste haste, now time.Duration) (sent bool) {
	origin := p.Entry.Origin()
	if ofSearch(p.Entry.Port()) && r.holds() { // No round that is on time waits for a search.
		haste = max(haste, withBulk)
	}
	for _, l := range r.links {
		switch {
		case l.peer == from || l.peer == origin || !r.carriesFloods(l.peer, p.Entry.Class(), course):
			continue
		case course.Fast && scope.Of(r.env.Manifest()).Slow(r.env.Self, l.peer):
			continue
		case slices.Contains(place.Children, l.peer), course.Beside == block.AtOnce && ring.Crosses(r.env.Self, l.peer):
			r.enqueue(l, p, from, origin, haste, now)
		case course.Beside == block.Soon && ring.Crosses(r.env.Self, l.peer):
			due := now + soonWait
			if l.queue.count[atOnce] > 0 {
				due = min(due, l.urgentDue)
			}
			if r.enqueue(l, p, from, origin, haste, now); from != r.env.Self && p.Trail.Len() <= soonHops {
				l.urgentDue = due
			}
		case course.Beside == block.Slowly && ring.Crosses(r.env.Self, l.peer):
			r.enqueue(l, p, from, origin, max(haste, withBulk), now)
		default:
			continue
		}
		sent = true
	}
	return sent
}

// takeFloods passes on a frame's new floods, whose signatures are good.
func (r *Relay) takeFloods(in *incoming, now time.Duration) {
	l := in.from
	var held []arrival
	for i := range in.arrivals {
		a := &in.arrivals[i]
		if r.repeats(l, a.packet.Entry.Hash()) {
			continue // An earlier frame of the batch had it too.
		}
		// The copy lets go of the frame, which would otherwise stay for as long as any queue or core holds the flood.
		raw := slices.Clone(a.packet.Raw)
		a.packet.Raw, a.Payload = raw, raw[len(raw)-len(a.Payload):]
		if r.env.Standing.Carriage(l.peer) == core.Carries {
			r.admit(l.peer, a, now)
		} else {
			held = append(held, *a)
		}
	}
	if held != nil {
		r.admitLater(l.peer, held)
	}
}

func (r *Relay) admitLater(from core.HostID, held []arrival) {
	r.env.After(confinedDelay, func() {
		for i := range held {
			r.admit(from, &held[i], r.env.Now())
		}
	})
}

// screen adds a flood to the batch, unless there is a cheaper reason to drop it.
func (r *Relay) screen(in *incoming, p *block.Packet, flood *block.Flood, now time.Duration) {
	l, hash := in.from, p.Entry.Hash()
	if r.repeats(l, hash) {
		return
	}
	a := arrival{Flood: *flood, packet: *p}
	if !r.carriesFloods(l.peer, p.Entry.Class(), &a.Course) || r.env.Standing.Quarantined(a.Origin) {
		r.stats.Contained++
		return
	}
	if s := r.floods.of(a.Origin).sources[p.Entry.Class()]; s != nil {
		if s.incarnation == a.Incarnation && s.window.TooOld(a.Sequence) {
			r.stats.Replayed++
			return
		}
		port, class := p.Entry.Port(), p.Entry.Class()
		if r.allowanceFor(a.Origin, port, class).overRate(l.peer, now) || r.gateFor(a.Origin, port, class, &a.Course).isShut(l.peer, now) {
			r.stats.Limited++
			return
		}
	}
	if r.awaitVerdict(in, &a) {
		in.arrivals = append(in.arrivals, a)
	}
}

// admit delivers and spreads a flood whose signature is good, if it is new.
func (r *Relay) admit(from core.HostID, a *arrival, now time.Duration) {
	m, p := r.env.Manifest(), &a.packet
	// The ring is this host's, whatever manifest the flood names. If that made it wider, a liar could spend its origin's allowance abroad on old floods.
	ring := r.ringOf(a.Origin, &a.Course)
	onItsCourse := ring.Has(r.env.Self) || a.Beside == block.Never && a.Manifest == m.Number
	if !m.Active(a.Origin) || m.Hosts[a.Origin].Key != a.key || !onItsCourse ||
		!r.env.Presence.Observe(&a.statement) || a.Origin == r.env.Self {
		r.floods.seen.add(p.Entry.Hash())
		r.stats.Contained++
		return
	}
	s, allowed := r.source(a.Origin, p.Entry.Class()), r.allowanceFor(a.Origin, p.Entry.Port(), p.Entry.Class())
	gate := r.gateFor(a.Origin, p.Entry.Port(), p.Entry.Class(), &a.Course)
	if allowed.overRate(from, now) || gate.isShut(from, now) {
		r.stats.Limited++
		return
	}
	if !r.trace(s, p, from) {
		r.stats.Rejected++
		return
	}
	r.floods.seen.add(p.Entry.Hash())
	if a.Incarnation.Compare(s.incarnation) > 0 {
		s.incarnation, s.window = a.Incarnation, pace.Window{}
	}
	if a.Incarnation != s.incarnation || !s.window.Add(a.Sequence) {
		r.stats.Replayed++
		return
	}
	gate.charge(from, p, now)
	p.Trail = s.trail
	if hadTree := len(a.Tree) > 0; a.Manifest != m.Number { // Its tree is of other links.
		a.Tree, a.Beside = nil, block.AtOnce
		// Most hosts have seen none of the floods that kept to a tree. A liar that had kept them could spend the origin's allowance.
		if hadTree && s.window.Behind(a.Sequence) > 0 {
			a.Beside = block.Never
		}
	}
	place := r.placeIn(s, a.Origin, &a.Course)
	if len(a.Tree) > 0 {
		wait := a.Hold * time.Duration(max(0, a.Depth-(len(place.Up)-1))) / time.Duration(a.Depth+1)
		r.floods.grownTo(a.Origin).hold = hold{p.Entry.Port(), now + wait}
	}
	sent := r.spread(p, &a.Course, ring, place, from, allowed.charge(from, now, p), now)
	packet := r.describe(p, core.Packet{Path: s.path, Payload: a.Payload, Up: place.Up, Tree: a.Tree, Ring: ring})
	if packet.Class == core.ClassRound && (sent || len(r.floods.undelivered) > 0) {
		r.floods.undelivered = append(r.floods.undelivered, packet)
	} else {
		r.handOver(packet)
	}
}

// deliverSoon follows each flush. It hands over half of the floods that wait, or a few, so that frames are read in between.
func (r *Relay) deliverSoon() {
	f := &r.floods
	if len(f.undelivered) == 0 || f.delivering {
		return
	}
	f.delivering = true
	r.env.After(0, func() {
		some := min(len(f.undelivered), max(fewFloods, len(f.undelivered)/2))
		for _, packet := range f.undelivered[:some] {
			r.handOver(packet)
		}
		f.undelivered, f.delivering = slices.Delete(f.undelivered, 0, some), false
	})
}

// trace sets a source's trail and path to a flood's, if it can have any. Mostly they are those of the last.
func (r *Relay) trace(s *source, p *block.Packet, from core.HostID) bool {
	if hops := s.trail.Len() - 1; hops == p.Trail.Len() && s.path[hops-1] == from && bytes.HasPrefix(s.trail, p.Trail) {
		return true
	}
	s.path = slices.Clip(r.pathOf(p, from))
	s.trail = make(block.Route, 0, 2*len(s.path)).Append(s.path...)
	return s.path != nil
}

// pathOf returns a flood's trail, with this host at its end. An honest neighbour may have been
// given a trail that names this host or is too long, and dropping the flood for that would let
// a relay stop it for everyone behind. So a shortest path stands in for a trail that cannot be used.
func (r *Relay) pathOf(p *block.Packet, from core.HostID) core.Path {
	origin, path := p.Entry.Origin(), append(p.Trail.Path(), r.env.Self)
	if len(path) > 1 && len(path) <= block.MaxRoute && path[0] == origin && path[len(path)-2] == from && r.walkable(path) {
		return path
	}
	around := r.shape().graph.Without(func(v int) bool { return v == int(r.env.Self) })
	path = path[:0]
	for _, host := range around.BFS(int(origin)).Path(int(from)) {
		path = append(path, core.HostID(host))
	}
	if len(path) == 0 || len(path) >= block.MaxRoute {
		return nil
	}
	return append(path, r.env.Self)
}
