package gather

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// A voter that has flooded nothing for pauseGaps waits for no beat, but for one part in lingerShare of a gap.
	pauseGaps, lingerShare = 2, 4
	// maxInBundle keeps the proof against a batched ballot small.
	maxInBundle = block.MaxBundleLeaves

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
	alarm   *core.Alarm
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

// floodSoon keeps a run of bundles to the beat of the nearest junction, where their gap is long. A reply then does not wait a second time, for its docket.
func (g *Gatherer) floodSoon() {
	o, m, now := &g.outbox, g.env.Manifest(), g.env.Now()
	gap := core.BundleGap(m)
	at := max(now+gap/lingerShare, o.lastAt+gap)
	if core.FloodsAreLarge(m) && now < o.lastAt+pauseGaps*gap {
		earliest := max(now, o.lastAt+gap/2)
		at = earliest + g.flooder.UntilBeat(g.env.Wall().Add(earliest-now))
	}
	o.alarm.By(at)
}

// floodWaiting floods, as one bundle, the waiting replies that are still of use and that an allowance covers.
func (g *Gatherer) floodWaiting() {
	env, o, now := g.env, &g.outbox, g.env.Now()
	var entries Entries
	var leaves, tooLarge []byte
	var course block.Course
	size := 0
	// Callers take turns at the spare allowance. Small replies go first, and then all voters choose alike, so that some calls get a quorum.
	slices.SortFunc(o.waiting, func(a, b *Incoming) int {
		tagA, tagB := a.latest.Tag(), b.latest.Tag()
		return cmp.Or(cmp.Compare(len(a.reply)/smallReply, len(b.reply)/smallReply), cmp.Compare(a.caller.servedAt, b.caller.servedAt), bytes.Compare(tagA[:], tagB[:]))
	})
	o.waiting = slices.DeleteFunc(o.waiting, func(in *Incoming) bool {
		if !in.ofUse() {
			return true
		}
		entry, leaf, expected := in.bundled()
		cost := entryOverhead + len(entry.Data) + len(leaf)
		if len(entries) == maxInBundle || size > 0 && size+cost > block.MaxBundlePayload || !in.pay(expected, cost) {
			return false
		}
		if cost > block.MaxBundlePayload { // It is rare, and would make the proof against a forger large.
			tooLarge, course = in.alone(in.reply, nil), g.Course(in.latest.Authority, route.SetOf([]core.HostID{in.Caller}), in.widened)
		}
		entries, leaves, size = append(entries, entry), append(leaves, leaf...), size+cost
		in.floods, in.floodedAt = in.floods+1, now
		return true
	})
	if len(entries) > 0 {
		o.lastAt = now
		if tooLarge == nil {
			g.flooder.Flood(leaves, entries.Encode())
		} else {
			env.Net.Cast(course, core.PortGather, core.ClassRound, tooLarge)
		}
		g.stats.ReplyFloods++
		g.stats.FloodedReplies += uint64(len(entries))
	}
	if len(o.waiting) > 0 {
		g.floodSoon()
	}
}

// pay charges a flooded reply to its caller's allowance as an opener, if it is the expected one, or else to the spare one.
func (in *Incoming) pay(expected bool, cost int) bool {
	m, id, now := in.g.env.Manifest(), in.latest.Authority, in.g.env.Now()
	if expected && in.g.opens(in.Caller, id) {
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
