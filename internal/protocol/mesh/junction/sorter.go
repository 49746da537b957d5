package junction

import (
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
	stats  Stats
	// secret chooses the bodies that are checked as a sample.
	secret uint64

	// The host, as it was when the batch began. rooms has what the link to each of the mesh's neighbours will take.
	now                  time.Duration
	mesh                 *mesh
	chain                *manifest.Chain
	author               signing.Author
	quarantined, removed wire.Bits
	catchments           map[core.HostID]*catchment
	rooms                []int
	// stride is how many gaps the last batch took, and sent what this one has put on each link.
	stride int
	sent   []int

	origins []*origin
	// bodies has one copy of each that has been admitted lately, and fresh of the others in this batch.
	bodies  recent
	fresh   map[keys.Hash]*body
	brought []brought
	clerk   clerk
	// news waits for the check of its signatures, and admitted for that of some bodies. backlog has the ways with items that wait.
	news, admitted []*item
	backlog        []*way

	// What a batch gives: parcels, this host's bundles, proofs, and the items of incarnations that it has not met.
	shipment  shipment
	taken     []*body
	charges   []charge
	strangers []*item

	// These only save allocations.
	next  block.Item
	parts []*body
	wants []Want
}

// origin is what is known of what one host signs.
type origin struct {
	bundles, dockets stream
	// fed is its allowance of bundles that are for this host, under whatever dockets they come.
	fed pace.Allowance
	// handedAt is when the clerk was last given one.
	handedAt time.Duration
}

// stream is one host's bundles that come bare, or its dockets.
type stream struct {
	// seen is of those that have been verified. The host has met their incarnation, and ended says that it is over, or has lied.
	incarnation core.Incarnation
	ended       bool
	seen        pace.Window
	// spent is its allowance on all ways together.
	spent pace.Allowance
	// queued has those that wait for a link.
	queued []*item
	latest [latestKept]receipt
}

// parcel is a packet of items, whose seal the relay has checked.
type parcel struct {
	seal         *block.PacketSeal
	raw, payload []byte
	by           *way
}

// item is what is seen, charged and passed on as one: a docket with all its bodies, or a bare bundle.
type item struct {
	block.Stamp
	// docket is nil for a bare bundle.
	docket *block.Docket
	bodies []*body
	stream *stream
	price  time.Duration
	// It has this number in a parcel, until it is admitted. statement is what its check is of.
	parcel    *parcel
	number    int
	statement *core.Statement
	// at is when it came. On a full link it has its turn later, by as much as its signer had used of its allowance.
	at, turn time.Duration
	// firstHand says that a docket has come from its signer, and spoilt that one of its bodies is false.
	firstHand, spoilt bool
	// to has the bits of the chains that are to carry it, and near holds the hosts on the ways from here that want it.
	to   uint64
	near []Want
	// queued counts the ways that it waits for.
	queued int
}

func (s *sorter) origin(host core.HostID) *origin {
	if s.origins[host] == nil {
		s.origins[host] = &origin{}
	}
	return s.origins[host]
}

func (s *sorter) sort(parcels []*parcel, own [][]byte) {
	for _, raw := range own {
		s.takeOwn(newBody(raw, keys.Sum(raw)))
	}
	for _, p := range parcels {
		s.read(p)
	}
	s.checkNews()
	s.shelve()
	s.checkBodies()
	s.signDockets()
	s.sendAll()
}

func (s *sorter) takeOwn(b *body) {
	if s.mesh.isJunction {
		s.hand(b)
		return
	}
	it := &item{Stamp: b.Stamp, bodies: []*body{b}, stream: &s.origin(b.Host).bundles, at: s.now}
	s.address(it)
	s.spread(it)
}

// read adds a parcel's new items to the news. Nothing in it changes what is known under any signer's name.
func (s *sorter) read(p *parcel) {
	r, next := block.ReadParcel(p.payload), &s.next
	for number := 0; !p.by.isMuted(s.now) && next.Read(r); number++ {
		it := item{parcel: p, number: number}
		if d := &next.Docket; d.Len() > 0 {
			s.readDocket(it, d)
		} else if b := s.bareBody(next.Bodies[0]); b.Host == p.seal.Origin {
			s.readBare(it, b)
		} else {
			s.blame(&it)
		}
	}
}

func (s *sorter) bareBody(raw []byte) *body {
	sum := keys.Sum(raw)
	if b := s.bodies.get(sum); b != nil {
		return b
	}
	return newBody(raw, sum)
}

func (s *sorter) readBare(it item, b *body) {
	switch {
	case b == nil:
	case b.malformed || int(b.Host) >= len(s.origins):
		s.blame(&it)
	case b.Host == it.parcel.seal.Origin || s.catchmentOf(s.author.Host).hosts.Has(int(b.Host)):
		it.Stamp, it.stream, it.price = b.Stamp, &s.origin(b.Host).bundles, s.mesh.bundlePrice(b)
		if !s.quarantined.Has(int(b.Host)) && s.isNews(&it) {
			it.bodies = []*body{b}
			s.offer(it)
		}
	}
}

func (s *sorter) readDocket(it item, d *block.Docket) {
	if int(d.Host) >= len(s.origins) {
		s.blame(&it)
		return
	}
	it.Stamp, it.stream, it.docket = d.Stamp, &s.origin(d.Host).dockets, d
	it.firstHand = d.Host == it.parcel.seal.Origin
	switch {
	case it.stream.holds(d, s.now):
		it.cameAgain()
	case !s.unpack(it.parcel.by, &s.next):
		s.blame(&it)
	case s.quarantined.Has(int(d.Host)):
		// Its word is worth nothing, but it still carries. So the next junction checks and lists the bodies itself.
		for _, b := range s.parts {
			if it.firstHand {
				s.readBare(item{parcel: it.parcel, number: it.number}, b)
			}
		}
	// One that lists more than a parcel holds could come in parts, and could not go on.
	case s.isNews(&it) && !slices.Contains(s.parts, nil) && listedSize(s.parts) <= block.MaxListedBytes:
		it.docket, it.bodies = new(*d), slices.Clone(s.parts)
		it.price = s.docketPrice(d.Host, it.bodies)
		s.offer(it)
	}
}

func (s *sorter) isNews(it *item) bool {
	if it.Host == s.author.Host || s.isSpent(it) {
		return false
	}
	if by := it.parcel.by; s.now <= by.limitsUntil && by.spent[it.stream].Debt(s.now) >= allowanceDepth {
		s.stats.Limited++
		return false
	}
	return true
}

// isSpent reports whether an item has been seen, or its signer has since restarted or sent more than it may in
// allowanceDepth. Old ones are of no use, and a liar that had kept enough of them could spend their signer's allowance.
func (s *sorter) isSpent(it *item) bool {
	o := it.stream
	it.cameAgain()
	order := it.Incarnation.Compare(o.incarnation)
	return order < 0 || order == 0 && (o.ended || o.seen.Has(it.Sequence) || o.seen.Behind(it.Sequence) > s.mostBehind(it))
}

// cameAgain spares the way that has brought a copy the item itself, if that still waits here.
func (it *item) cameAgain() {
	for _, queued := range it.stream.queued {
		if queued.Stamp == it.Stamp {
			queued.to &^= it.parcel.by.bit
		}
	}
}

// offer keeps an item for its check if it is wanted. So it does with any docket from its signer, who must not forge unseen.
func (s *sorter) offer(it item) {
	if it.at = s.now; s.address(&it) || it.firstHand {
		it.to &^= it.parcel.by.bit
		s.news = append(s.news, &it)
	}
}

func (s *sorter) isWanted(b *body) bool {
	if s.wants = s.wants[:0]; !b.malformed {
		s.wants = s.reader.For(b.Host, b.Payload, s.wants)
	}
	return len(s.wants) > 0
}

// address notes where an item is to go, and reports whether anybody wants it.
func (s *sorter) address(it *item) (wanted bool) {
	for _, b := range it.bodies {
		wanted = s.isWanted(b) || wanted
		for _, want := range s.wants {
			it.to |= s.mesh.chainsIn(want.Reach)
			b.mine = b.mine || want.Host == s.author.Host
			if s.mesh.near.Has(int(want.Host)) && !slices.Contains(it.near, want) {
				it.near = append(it.near, want)
			}
		}
	}
	return wanted
}
