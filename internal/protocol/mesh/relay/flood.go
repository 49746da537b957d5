package relay

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// confinedDelay holds back a flood from a confined host, so that a copy by any other path comes first.
const confinedDelay = 15 * time.Millisecond

// fewFloods take a voter about a third of a millisecond.
const fewFloods = 4

type floods struct {
	sequence [core.NumClasses]uint64
	seen     recent
	origins  []origin // By host.
	// undelivered has a round's floods that must leave before this host's own core takes its time over them.
	undelivered []core.Packet
	delivering  bool
}

type origin struct {
	sources [core.NumClasses]*source
	answers *allowance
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
func (r *Relay) Flood(scope wire.Bits, port core.Port, class core.Class, payload []byte) bool {
	return r.Cast(block.Course{Scope: scope}, port, class, payload)
}

// Cast implements core.Net.
func (r *Relay) Cast(course block.Course, port core.Port, class core.Class, payload []byte) bool {
	self, now := r.env.Self, r.env.Now()
	s, allowed := r.source(self, class), r.allowanceFor(self, port, class)
	if len(payload) > core.MaxPayload || !course.Scope.Within(manifest.MaxHosts) || allowed.overRate(self, now) {
		return false
	}
	packet := r.SignFlood(course, port, class, payload)
	return r.spread(&packet, &course, r.placeIn(s, self, &course), self, allowed.charge(self, now, &packet), now)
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

func inScope(scope wire.Bits, host core.HostID) bool { return len(scope) == 0 || scope.Has(int(host)) }

// carriesFloods reports whether a flood crosses the link to a neighbour. A removed one carries proofs, and a round's last resort.
func (r *Relay) carriesFloods(neighbour core.HostID, class core.Class, scope wire.Bits) bool {
	return class == core.ClassProof || r.env.Standing.Carriage(neighbour) != core.Removed || class == core.ClassRound && scope.Has(int(neighbour))
}

// spread queues a flood on every link of its course but the one that it came by. The trail has no say: a relay could have forged it.
func (r *Relay) spread(p *block.Packet, course *block.Course, place block.Place, from core.HostID, haste haste, now time.Duration) (sent bool) {
	origin := p.Entry.Origin()
	if ofSearch(p.Entry.Port()) && r.holds() { // No round that is on time waits for a search.
		haste = max(haste, withBulk)
	}
	for _, l := range r.links {
		switch {
		case l.peer == from || l.peer == origin || !r.carriesFloods(l.peer, p.Entry.Class(), course.Scope):
			continue
		case slices.Contains(place.Children, l.peer), course.Beside == block.AtOnce && inScope(course.Scope, l.peer):
			r.enqueue(l, p, from, origin, haste, now)
		case course.Beside == block.Slowly && inScope(course.Scope, l.peer):
			r.enqueue(l, p, from, origin, max(haste, withBulk), now)
		default:
			continue
		}
		sent = true
	}
	return sent
}

// takeFloods passes on a frame's new floods, whose signatures have been checked.
func (r *Relay) takeFloods(in *incoming, now time.Duration) {
	l := in.from
	var held []arrival
	reported := false
	for i := range in.arrivals {
		a := &in.arrivals[i]
		if a.check == forged || !r.batch.verdicts[a.check] {
			l.spoiler = true
			r.stats.Rejected++
			if !reported {
				r.report(l, in.ForgedFlood(&a.Envelope))
				reported = true
			}
			continue
		}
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
	l, b, hash := in.from, &r.batch, p.Entry.Hash()
	if r.repeats(l, hash) {
		return
	}
	a := arrival{Flood: *flood, packet: *p}
	if !r.carriesFloods(l.peer, p.Entry.Class(), a.Scope) || r.env.Standing.Quarantined(a.Origin) {
		r.stats.Contained++
		return
	}
	if s := r.floods.of(a.Origin).sources[p.Entry.Class()]; s != nil {
		if s.incarnation == a.Incarnation && s.window.TooOld(a.Sequence) {
			r.stats.Replayed++
			return
		}
		if r.allowanceFor(a.Origin, p.Entry.Port(), p.Entry.Class()).overRate(l.peer, now) {
			r.stats.Limited++
			return
		}
	}
	a.statement = a.Statement()
	signed, err := a.statement.Signed(r.env.Chain)
	place := slices.Index(b.checks, signed) // Neighbours often bring the same flood at once.
	a.key = signed.Key
	switch {
	case a.Manifest > in.Header.Manifest || (err != nil && !errors.Is(err, manifest.ErrCannotJudge)):
		a.check = forged
	case err != nil:
		return
	case place >= 0:
		a.check = place
	default:
		a.check = b.add(in, signed)
	}
	in.arrivals = append(in.arrivals, a)
}

// admit delivers and spreads a flood whose signature is good, if it is new.
func (r *Relay) admit(from core.HostID, a *arrival, now time.Duration) {
	m, p := r.env.Manifest(), &a.packet
	if !m.Active(a.Origin) || m.Hosts[a.Origin].Key != a.key || !inScope(a.Scope, r.env.Self) ||
		!r.env.Presence.Observe(&a.statement) || a.Origin == r.env.Self {
		r.floods.seen.add(p.Entry.Hash())
		r.stats.Contained++
		return
	}
	s, allowed := r.source(a.Origin, p.Entry.Class()), r.allowanceFor(a.Origin, p.Entry.Port(), p.Entry.Class())
	if allowed.overRate(from, now) {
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
	p.Trail = s.trail
	if hadTree := len(a.Tree) > 0; a.Manifest != m.Number { // Its tree is of other links.
		a.Course = block.Course{Scope: a.Scope}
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
	sent := r.spread(p, &a.Course, place, from, allowed.charge(from, now, p), now)
	packet := r.describe(p, core.Packet{Path: s.path, Payload: a.Payload, Up: place.Up, Tree: a.Tree})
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
