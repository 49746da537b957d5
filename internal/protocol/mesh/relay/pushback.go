package relay

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An overloaded host cannot read less from a link without delaying the votes on it. So it asks its neighbours
// to space out their frames of bulk, and the backlog forms in their fair queues, where senders feel it.
// It asks the same for flooded replies, whose frames would otherwise crowd out the replies on their trees.
const (
	// A request is repeated every pushBackEvery while the overload lasts, and lapses after pushBackLasts.
	pushBackEvery = time.Second
	pushBackLasts = 3 * pushBackEvery / 2
	// Larger batches come first, since they delay messages without holding any back.
	// The gap asked for is half of the overload beyond pushBackFrom.
	pushBackFrom = 250 * time.Millisecond
	// pushBackBurst may follow each gap. Frames that come together cost the hub one wake-up.
	pushBackBurst = 128 << 10
	maxPushBack   = 125 * time.Millisecond
)

// pushBack is what a neighbour has asked of its link. It can slow no other.
type pushBack struct {
	gap, until, lastBulk, lastFrame time.Duration
	burst                           int // Bytes since the last gap.
}

// wrote notes a frame of bulk. A gap follows, unless more waits and the burst has room for it.
func (p *pushBack) wrote(now time.Duration, bytes int, more bool) {
	p.burst += bytes
	if !more || p.burst >= pushBackBurst {
		p.lastBulk, p.burst = now, 0
	}
}

// freeAt returns when bulk may next be written.
func (p *pushBack) freeAt() time.Duration { return min(p.lastBulk+p.gap, p.until) }

// floodsAt returns when flooded replies may next cause a frame. They wait half as long as bulk, and ride in any frame.
func (p *pushBack) floodsAt() time.Duration { return min(p.lastFrame+p.gap/2, p.until) }

func (r *Relay) pushBack(now time.Duration) {
	gap := (r.env.Overload() - pushBackFrom) / 2
	if gap <= 0 || now < r.pushedBackAt+pushBackEvery {
		return
	}
	r.pushedBackAt = now
	var request wire.Writer
	request.Uint(uint64(gap / time.Millisecond))
	for _, l := range r.links {
		if l.broughtBulk {
			r.Send(core.Path{r.env.Self, l.peer}, core.PortPushBack, core.ClassRound, request)
		}
		l.broughtBulk = false
	}
}

func (r *Relay) pushedBack(p core.Packet) {
	request := wire.NewReader(p.Payload)
	gap := time.Duration(min(request.Uint(), uint64(maxPushBack/time.Millisecond))) * time.Millisecond
	if l := r.link(p.Origin); l != nil && !p.Flooded && len(p.Path) == 2 && request.Finish() == nil {
		l.pushBack.gap, l.pushBack.until = gap, r.env.Now()+pushBackLasts
	}
}
