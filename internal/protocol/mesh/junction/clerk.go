package junction

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A bundle from another flock waits strayLingers times as long as one from this, for its own junction's docket.
const strayLingers = 3

// clerk holds the bundles that this host has checked, until they are in a docket.
type clerk struct {
	waiting       []handed
	size          int
	sequence      uint64
	lastAt, dueAt time.Duration
	// spent is twice what other hosts charge for its dockets, so that none is refused for coming late and close together.
	spent pace.Allowance
}

type handed struct {
	*body
	at time.Duration
	// rank is lowest for the voter that has used the least of its allowance.
	rank time.Duration
	// onBeat says that its voter's last came a gap before it.
	onBeat bool
}

// hand gives the clerk a bundle whose signature is true. One from outside its catchment has no allowance here, and gets what the rest leave.
func (s *sorter) hand(b *body) {
	c, o := &s.clerk, s.origin(b.Host)
	rank := o.bundles.spent.Debt(s.now)
	if !s.catchmentOf(s.author.Host).hosts.Has(int(b.Host)) {
		rank += 2 * allowanceDepth
	}
	c.waiting, c.size = append(c.waiting, handed{b, s.now, rank, s.isBeatAfter(o.handedAt, s.now)}), c.size+block.ListedSize(b.Raw)
	o.handedAt = s.now
}

func (c *clerk) isFull() bool {
	return len(c.waiting) >= block.MaxListed || c.size > block.MaxListedBytes
}

// signDockets signs those that are due: one in each gap, and any that is full, within the host's own allowance.
func (s *sorter) signDockets() {
	c, gap := &s.clerk, s.mesh.docketGap
	for len(c.waiting) > 0 {
		c.dueAt = s.now + c.spent.Debt(s.now) - allowanceDepth
		if !c.isFull() {
			c.dueAt = max(c.dueAt, c.lastAt+gap, s.firstDue())
		}
		if c.dueAt > s.now {
			return
		}
		if bodies := s.nextBodies(); len(bodies) > 0 {
			s.sign(bodies)
		}
	}
}

// firstDue returns when a waiting bundle can wait no longer. One from another flock is likely to come under that junction's docket.
// It is then listed only in case that one is refused further on, and can wait for this flock's beat, if there is one.
func (s *sorter) firstDue() time.Duration {
	first := time.Duration(math.MaxInt64)
	for _, h := range s.clerk.waiting {
		wait := strayLingers * s.mesh.linger
		if s.mesh.flock.Has(int(h.Host)) || !s.mesh.hasBeat {
			wait = s.lingerFor(h)
		} else if h.passed {
			wait = s.mesh.bundleGap
		}
		first = min(first, h.at+wait)
	}
	return first
}

// lingerFor returns how long a bundle of this flock waits for the others. On a beat, those are the hosts that have sent on the last one.
func (s *sorter) lingerFor(h handed) time.Duration {
	if !h.onBeat {
		return s.mesh.linger
	}
	for host := range s.mesh.flock.All() {
		if o := s.origins[host]; o != nil && s.isBeatAfter(o.handedAt, h.at) {
			return 2 * s.mesh.linger
		}
	}
	return 0
}

func (s *sorter) isBeatAfter(last, at time.Duration) bool {
	return s.mesh.hasBeat && last > 0 && (at-last-s.mesh.bundleGap).Abs() < s.mesh.bundleGap/2
}

// nextBodies takes what the next docket is to list. If not all fit, a voter that sends too much waits for the others.
func (s *sorter) nextBodies() (bodies []*body) {
	c, size := &s.clerk, 0
	if c.isFull() {
		slices.SortStableFunc(c.waiting, func(a, b handed) int { return cmp.Compare(a.rank, b.rank) })
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(h handed) bool {
		more, stale := block.ListedSize(h.Raw), s.now-h.at >= s.mesh.period
		if !stale && (len(bodies) == block.MaxListed || size+more > block.MaxListedBytes) {
			return false
		}
		if c.size -= more; !stale && s.isWanted(h.body) {
			bodies, size = append(bodies, h.body), size+more
		}
		return true
	})
	return bodies
}

func (s *sorter) sign(bodies []*body) {
	c, sums := &s.clerk, make([]keys.Hash, len(bodies))
	for i, b := range bodies {
		sums[i] = b.sum
	}
	c.sequence, c.lastAt = c.sequence+1, s.now
	d := block.NewDocket(s.author, c.sequence, sums)
	it := &item{Stamp: d.Stamp, docket: &d, bodies: bodies, stream: &s.origin(d.Host).dockets, at: s.now}
	it.price = s.docketPrice(d.Host, bodies)
	c.spent.Spend(s.now, 2*it.price)
	s.keep(it)
	s.address(it)
	s.spread(it)
}
