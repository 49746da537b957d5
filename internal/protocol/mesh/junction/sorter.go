package junction

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// sorter turns the parcels that have come into those that are to leave. It has no Env, so that it can run beside the loop.
type sorter struct {
	reader Reader
	random *rand.Rand
	stats  Stats

	// The host, as it was when the batch began. rooms has what the link to each of the mesh's neighbours will take.
	now                  time.Duration
	mesh                 *mesh
	chain                *manifest.Chain
	author               signing.Author
	quarantined, removed wire.Bits
	rooms                []int
	// stride is how many gaps the last batch took, and sent what this one has put on each link.
	stride int
	sent   []int

	origins   []*origin
	waryUntil time.Duration
	// backlog has the ways with bundles that wait.
	backlog []*way

	// What a batch gives: parcels, this host's bundles, those that convict their senders, and those of incarnations that it has not met.
	shipment                    shipment
	taken, forgeries, strangers []*bundle

	// These last for one pass over the parcels. skipped says that some news went unchecked for its sender's fault.
	news    []*bundle
	skipped bool
	hosts   []core.HostID
	sums    []keys.Hash
}

// origin is what is known of one host's bundles.
type origin struct {
	// newest and seen are of those that have been verified. The host has met their incarnation, and ended says that it is over.
	incarnation core.Incarnation
	ended       bool
	newest      uint64
	// spent is its allowance on all ways together, which is as much as the next junction takes from this one.
	// Bundles that are taken on trust may be forged, so they have one of their own.
	spent, trusted pace.Allowance
	seen           pace.Window
	recent         [maxUnchecked]recent
}

// recent is about the latest bundles with some remainder of their sequence numbers.
type recent struct {
	// held waits for its check or for a link.
	held *bundle
	// These are of the last that was taken on trust.
	sequence uint64
	mark     block.Mark
}

// parcel is a packet of bundles.
type parcel struct {
	block.Parcel
	sender  core.HostID
	payload []byte
	by      *way
	at      time.Duration
	// repeats says that it held a copy of a bundle that waits for its check.
	repeats bool
	// lastCited is where the search for an earlier waybill begins.
	lastCited int
}

type bundle struct {
	block.Bundle
	sum    keys.Hash
	origin *origin
	// It came in the parcel, at the offset in that one's payload.
	parcel *parcel
	offset int
	// mine says that this host wanted it then, and near holds the hosts on the ways from here that did.
	mine bool
	near []core.HostID
	// It may be listed in the cited waybill of its sender, and in an earlier one of the junction before that.
	cited, earlier *block.Waybill
	// trusted says that it was spread unchecked, and so never leaves without the cited waybill.
	trusted bool
	// came has the bits of the chains whose far ends have sent it, and queued counts the ways that it waits for.
	came   uint64
	queued int
	*checked
}

// checked is what a bundle's own check is of.
type checked struct {
	batch *core.Statement
	key   keys.Public
}

func (b *bundle) mark() block.Mark { return block.Mark(b.sum[:]) }
func (b *bundle) recent() *recent  { return &b.origin.recent[b.Sequence%maxUnchecked] }

// release forgets a bundle, unless a way still waits to carry it.
func (b *bundle) release() {
	if r := b.recent(); b.queued == 0 && r.held == b {
		r.held = nil
	}
}

func (s *sorter) origin(host core.HostID) *origin {
	if s.origins[host] == nil {
		s.origins[host] = &origin{}
	}
	return s.origins[host]
}

func (s *sorter) sort(parcels []*parcel, own [][]byte) {
	for _, raw := range own {
		b := &bundle{sum: keys.Sum(raw), origin: s.origin(s.author.Host), parcel: &parcel{at: s.now}}
		b.Read(wire.NewReader(raw))
		s.isWanted(b.Payload)
		s.address(b)
		s.spread(b)
	}
	// Repeats are read again if a forger's bundles go unchecked, or it could stop any bundle by sending it first.
	for s.skipped = true; s.skipped && len(parcels) > 0; {
		s.skipped = false
		for _, p := range parcels {
			s.read(p)
		}
		s.check(s.takeOnTrust(s.news))
		clear(s.news)
		s.news, parcels = s.news[:0], repeatsOf(parcels)
	}
	s.sendAll()
}

func repeatsOf(parcels []*parcel) (again []*parcel) {
	for _, p := range parcels {
		if p.repeats {
			again = append(again, &parcel{sender: p.sender, payload: p.payload, by: p.by, at: p.at})
		}
	}
	return again
}

// read adds a parcel's new bundles to the news.
func (s *sorter) read(p *parcel) {
	if p.by.isMuted(s.now) {
		return
	}
	var next block.Bundle
	known := len(s.news)
	s.sums = s.sums[:0]
	for r := p.Read(p.payload); r.Left() > 0; {
		offset := r.Offset()
		if next.Read(r); r.Err() != nil || next.Host != p.sender && !p.isSigned() {
			break
		}
		if int(next.Host) >= len(s.origins) {
			s.blame(&bundle{sum: keys.Sum(next.Raw), parcel: p, offset: offset})
			break
		}
		o := s.origin(next.Host)
		held := o.recent[next.Sequence%maxUnchecked].held
		if held != nil && bytes.Equal(held.Raw, next.Raw) {
			s.sums, held.came, p.repeats = append(s.sums, held.sum), held.came|p.by.bit, p.repeats || held.queued == 0
			continue
		}
		sum := keys.Sum(next.Raw)
		if s.sums = append(s.sums, sum); s.isNews(&next, o, block.Mark(sum[:]), p.by) {
			b := &bundle{Bundle: next, sum: sum, origin: o, parcel: p, offset: offset, came: p.by.bit}
			s.address(b)
			b.recent().held, s.news = b, append(s.news, b)
		}
	}
	p.cite(s.news[known:], s.sums)
}

func (s *sorter) isNews(b *block.Bundle, o *origin, mark block.Mark, by *way) bool {
	if o.recent[b.Sequence%maxUnchecked].mark == mark || s.mesh.isSpent(b, o) || b.Host == s.author.Host || s.quarantined.Has(int(b.Host)) {
		return false
	}
	if s.now <= by.limitsUntil && by.spent[b.Host].Debt(s.now) >= allowanceDepth {
		s.stats.Limited++
		return false
	}
	return s.isWanted(b.Payload)
}

func (s *sorter) isWanted(payload []byte) bool {
	s.hosts = s.reader.For(payload, s.hosts[:0])
	return len(s.hosts) > 0
}

// address notes who wants the bundle that isWanted was last asked about.
func (s *sorter) address(b *bundle) {
	for _, host := range s.hosts {
		b.mine = b.mine || host == s.author.Host
		if s.mesh.near.Has(int(host)) && !slices.Contains(b.near, host) {
			b.near = append(b.near, host)
		}
	}
}
