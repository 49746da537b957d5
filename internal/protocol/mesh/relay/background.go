package relay

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// Background traffic fills a link to three quarters at most, and has one part in surePart whatever else wants it.
	wireThirds, surePart = 4, 4
	// longestWire bounds what a link is thought to have before it.
	longestWire = 2 * time.Second
	// leastRelease is what may leave together, however slow the link.
	leastRelease = 1 << 10
)

// background holds history and searches for a link whose rate is known. Once written they would wait in the socket and in
// the line's own buffer, where no vote can overtake them. Audits count, but are not held: a late one makes its host a suspect.
type background struct {
	queue queue
	// declared is the manifest's bytes a second, or 0 unless that makes the link slow.
	declared int
	// wire is when the link will have room, by all that has been written.
	wire pace.Allowance
	// The next packets leave when it has, but not before earliest, nor after latest.
	earliest, latest time.Duration
}

func isBackground(p *block.Packet) bool {
	port := p.Entry.Port()
	return hasteOf(p.Entry.Class()) >= withBulk && (port == core.PortHistory || ofSearch(port))
}

func timeFor(bytes, rate int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(rate)
}

// hold takes a packet of background traffic, and reports whether it did.
func (r *Relay) hold(l *link, it *item, from, flow core.HostID) bool {
	if !isBackground(&it.Packet) || (l.background.queue.bytes == 0 && l.background.rate(r.env.Links.Rate(l.peer)) == 0) {
		return false
	}
	it.Raw = slices.Clone(it.Raw)
	if it.Flooded { // That gives it the least share, so searches cannot crowd out the packets whose lateness caused them.
		it.haste = afterAuditDelay
	}
	r.stats.Overflowed += l.background.queue.push(it, from, flow)
	return true
}

// rate returns the lower of the declared rate and the one seen, or 0 if neither is known.
func (b *background) rate(seen int) int {
	if seen == 0 || b.declared == 0 {
		return seen + b.declared
	}
	return min(seen, b.declared)
}

func (b *background) wrote(now time.Duration, bytes, seen int) {
	if rate := b.rate(seen); rate > 0 {
		b.wire.Spend(now, min(timeFor(bytes, rate)*wireThirds/3, longestWire-b.wire.Debt(now)))
	}
}

func (b *background) dueAt() time.Duration {
	if b.queue.bytes == 0 {
		return never
	}
	return max(b.earliest, min(time.Duration(b.wire), b.latest))
}

// release moves a frame's worth of background traffic to the link's queue, if it is due.
func (r *Relay) release(l *link, now time.Duration) {
	b := &l.background
	if b.dueAt() > now {
		return
	}
	rate, size := b.rate(r.env.Links.Rate(l.peer)), 0
	for b.queue.bytes > 0 && (rate == 0 || size < leastRelease || timeFor(size, rate) < frameTime) {
		r.picked = b.queue.pop(r.picked, classOrder)
		for _, it := range r.picked {
			if now-it.queuedAt > routedStaleAfter || (it.Flooded && l.needless(it, now)) {
				r.stats.Stale++
				give(&r.spare.items, it)
				continue
			}
			it.haste, it.queuedAt, it.next = hasteOf(it.Entry.Class()), now, nil
			r.stats.Overflowed += l.queue.push(it, r.env.Self, r.env.Self)
			size, l.eager = size+len(it.Raw)+itemOverhead, true
		}
		r.picked = r.picked[:0]
	}
	if rate > 0 {
		b.earliest, b.latest = now+timeFor(size, rate), now+surePart*timeFor(size, rate)
	}
}
