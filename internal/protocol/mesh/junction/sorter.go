package junction

import (
	"bytes"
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

	origins []*origin
	// backlog has the ways with bundles that wait.
	backlog []*way

	// What a batch gives: parcels, this host's bundles, those that convict their senders, and those of incarnations that it has not met.
	shipment                    shipment
	taken, forgeries, strangers []*bundle

	// These last for one pass over the parcels. skipped says that some news went unchecked for its sender's fault.
	news    []*bundle
	skipped bool
	hosts   []core.HostID
}

// origin is what is known of one host's bundles.
type origin struct {
	// newest and seen are of those that have been verified. The host has met their incarnation, and ended says that it is over.
	incarnation core.Incarnation
	ended       bool
	newest      uint64
	// spent is its allowance on all ways together, which is as much as the next junction takes from this one.
	spent pace.Allowance
	seen  pace.Window
	// held has the latest bundles that wait for a check or a link, by the remainders of their sequence numbers.
	held [maxHeld]*bundle
}

const maxHeld = 32

// parcel is a packet of bundles.
type parcel struct {
	block.Parcel
	sender  core.HostID
	payload []byte
	by      *way
	at      time.Duration
	// repeats says that it held a copy of a bundle that waits for its check.
	repeats bool
}

func (p *parcel) isSigned() bool { return p.Signed && p.Own.Host == p.sender }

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

// release forgets a bundle, unless a way still waits to carry it.
func (b *bundle) release() {
	if held := &b.origin.held[b.Sequence%maxHeld]; b.queued == 0 && *held == b {
		*held = nil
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
		s.check(s.news)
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
	for r := p.Read(p.payload); r.Left() > 0; {
		offset := r.Offset()
		if next.Read(r); r.Err() != nil || next.Host != p.sender && !p.isSigned() {
			break
		}
		if int(next.Host) >= len(s.origins) {
			s.blame(&bundle{Bundle: next, parcel: p, offset: offset})
			break
		}
		o := s.origin(next.Host)
		held := o.held[next.Sequence%maxHeld]
		if held != nil && bytes.Equal(held.Raw, next.Raw) {
			held.came, p.repeats = held.came|p.by.bit, p.repeats || held.queued == 0
			continue
		}
		if s.isNews(&next, o, p.by) {
			b := &bundle{Bundle: next, sum: keys.Sum(next.Raw), origin: o, parcel: p, offset: offset, came: p.by.bit}
			s.address(b)
			o.held[b.Sequence%maxHeld], s.news = b, append(s.news, b)
		}
	}
}

func (s *sorter) isNews(b *block.Bundle, o *origin, by *way) bool {
	if s.mesh.isSpent(b, o) || b.Host == s.author.Host || s.quarantined.Has(int(b.Host)) {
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
