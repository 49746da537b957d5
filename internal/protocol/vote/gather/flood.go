package gather

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// The first bundle after a pause waits one part in lingerShare of core.BundleGap.
	lingerShare = 2
	// maxInBundle keeps the proof against a batched ballot small.
	maxInBundle = core.MaxBatch

	// maxFloodsEach is how often one reply is flooded, since a link that resets loses it.
	maxFloodsEach = 3
	// floodsPerSlot is what a voter floods for an opener in each slot: three steps, and a repeat of each.
	floodsPerSlot = 6
	// Everything else, closers' replies above all, shares a fixed allowance of bytes in each period.
	spareBytesPerPeriod = 4 << 10
	// smallReply is more than a signed share takes.
	smallReply = 256
)

// outbox holds the replies that wait to be flooded. Each held call is in it at most once.
type outbox struct {
	waiting []*Incoming
	timer   core.Timer
	lastAt  time.Duration
	spare   pace.Allowance
}

func (in *Incoming) flood() {
	g := in.g
	onItsWay := in.floods > 0 && g.env.Now()-in.floodedAt < in.latest.Lasts/maxFloodsEach
	if onItsWay || !in.ofUse() || in.floods == maxFloodsEach || slices.Contains(g.outbox.waiting, in) {
		return
	}
	in.held, g.outbox.waiting = g.env.Now()-in.heardAt, append(g.outbox.waiting, in)
	g.floodSoon()
}

func (g *Gatherer) floodSoon() {
	o, gap := &g.outbox, core.BundleGap(g.env.Manifest())
	if o.timer == nil && len(o.waiting) > 0 {
		o.timer = g.env.After(max(gap/lingerShare, o.lastAt+gap-g.env.Now()), g.floodWaiting)
	}
}

// floodWaiting floods, as one bundle, the waiting replies that are still of use and that an allowance covers.
func (g *Gatherer) floodWaiting() {
	env, o, now := g.env, &g.outbox, g.env.Now()
	b, size := Bundle{Manifest: env.Manifest().Number, Incarnation: env.Incarnation}, 0
	// Callers take turns at the spare allowance. Small replies go first, and then all voters choose alike, so that some calls get a quorum.
	slices.SortFunc(o.waiting, func(a, b *Incoming) int {
		tagA, tagB := a.latest.Tag(), b.latest.Tag()
		return cmp.Or(cmp.Compare(len(a.reply)/smallReply, len(b.reply)/smallReply), cmp.Compare(a.caller.servedAt, b.caller.servedAt), bytes.Compare(tagA[:], tagB[:]))
	})
	o.waiting = slices.DeleteFunc(o.waiting, func(in *Incoming) bool {
		if !in.ofUse() {
			return true
		}
		entry := in.shorten(in.reply, true)
		cost := entryOverhead + len(entry.Data)
		if len(b.Entries) == maxInBundle || size+cost > MaxPayload+entryOverhead || !in.pay(entry.Form, cost) {
			return false
		}
		b.Entries, size = append(b.Entries, entry), size+cost
		in.floods, in.floodedAt = in.floods+1, now
		return true
	})
	o.timer = nil
	if len(b.Entries) > 0 {
		o.lastAt = now
		b.sign(env)
		env.Net.Flood(nil, core.PortGather, core.ClassRound, b.Encode())
		g.stats.ReplyFloods++
		g.stats.FloodedReplies += uint64(len(b.Entries))
	}
	g.floodSoon()
}

// pay charges a flooded reply to its caller's allowance as an opener, or else to the spare one.
func (in *Incoming) pay(form Form, cost int) bool {
	m, id, now := in.g.env.Manifest(), in.latest.Authority, in.g.env.Now()
	if form != Whole && int(id) < len(m.Authorities) && slices.Contains(m.Authorities[id].Openers, in.Caller) {
		floods := in.caller.floods[id]
		if floods.Take(now, m.Authorities[id].Period/floodsPerSlot, 2*floodsPerSlot) {
			in.caller.floods[id] = floods
			return true
		}
	}
	period, spare := core.ShortestPeriod(m), &in.g.outbox.spare
	if spare.Debt(now) >= period {
		return false
	}
	spare.Spend(now, period*time.Duration(cost)/spareBytesPerPeriod)
	in.caller.servedAt = now
	return true
}

// sides is how the mesh falls apart without this host.
type sides struct {
	atlas *route.Atlas
	// of gives each host's side, and neighbours this host's neighbours on each.
	of         []int
	neighbours []wire.Bits
	scratch    Bundle
}

func (s *sides) fit(atlas *route.Atlas, self int) {
	if s.atlas != nil && s.atlas.Graph == atlas.Graph {
		return
	}
	parts := atlas.Without(func(v int) bool { return v == self }).Components()
	// Side 0 is this host, and any that is not in the mesh.
	s.atlas, s.of, s.neighbours = atlas, make([]int, atlas.Len()), make([]wire.Bits, 1+len(parts))
	for i, part := range parts {
		for _, v := range part {
			s.of[v] = 1 + i
		}
	}
	for _, v := range atlas.Neighbours(self) {
		s.neighbours[s.of[v]].Add(v)
	}
}

// steer implements core.Env.Steer.
func (g *Gatherer) steer(origin core.HostID, payload []byte) (onward wire.Bits, replies bool) {
	if len(payload) > 0 && payload[0] == KindReplies {
		return g.towardsCallers(payload), true
	}
	if call, err := DecodeCall(payload); err == nil && call.DownTree {
		return g.placeIn(origin, &call).family, false
	}
	return nil, false
}

// towardsCallers returns the hosts that a bundle goes on to: those that lead to a caller that may still want one of its replies.
func (g *Gatherer) towardsCallers(payload []byte) (onward wire.Bits) {
	s, b := &g.sides, &g.sides.scratch
	if b.Decode(payload) != nil {
		return nil
	}
	s.fit(g.atlases.Current(), int(g.env.Self))
	last := -1
	for i := range b.Entries {
		e := &b.Entries[i]
		if int(e.Caller) >= len(s.of) || s.of[e.Caller] == last || g.isOver(e) {
			continue
		}
		last = s.of[e.Caller]
		onward.Add(int(g.env.Self))
		for v := range s.neighbours[last].All() {
			onward.Add(v)
		}
	}
	return onward
}

// isOver reports whether this host knows, from the caller itself, that a reply is of no more use.
func (g *Gatherer) isOver(e *Entry) bool {
	if e.Caller == g.env.Self {
		return g.calls[e.Tag] == nil
	}
	c := g.callers[e.Caller]
	if c == nil {
		return false
	}
	heard := c.find(e.Tag)
	return heard != nil && heard.until <= g.env.Now()
}
