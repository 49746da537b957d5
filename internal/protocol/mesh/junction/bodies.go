package junction

import (
	"hash/maphash"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A sender leaves out a body for sentFor after it first sent that. The receiver has it for longer: for keptFor if
// it has admitted the docket, and otherwise for shelfFor, unless the way brings shelfBytes of such bodies sooner.
const (
	sentFor, shelfFor, keptFor = 500 * time.Millisecond, time.Second, 2 * time.Second
	shelfBytes                 = 4 << 20
	// bodyOverhead is about what a body takes beyond its bytes.
	bodyOverhead = 256
)

// body is a bundle, or whatever a docket lists as one.
type body struct {
	block.Bundle
	sum       keys.Hash
	malformed bool
	// batch and key are set once the signature has been found true.
	batch *core.Statement
	key   keys.Public
	// mine says that this host has wanted it, and taken that it has had it. kept says that it is among the sorter's bodies.
	mine, taken, kept bool
	// passed says that this host has passed it on under another's docket.
	passed bool
	// sentBy has the bits of the chains that have carried it since sentAt.
	sentBy uint64
	sentAt time.Duration
}

func newBody(raw []byte, sum keys.Hash) *body {
	bundle, err := block.DecodeBundle(raw)
	bundle.Raw = raw
	return &body{Bundle: bundle, sum: sum, malformed: err != nil}
}

func (b *body) hasCrossed(w *way, now time.Duration) bool {
	if now-b.sentAt > sentFor || b.sentAt < w.lostAt {
		b.sentBy = 0
	}
	return b.sentBy&w.bit != 0
}

func (b *body) cross(w *way, now time.Duration) {
	if b.sentBy == 0 {
		b.sentAt = now
	}
	b.sentBy |= w.bit
}

// recent holds bodies for one or two generations. The zero value is empty.
type recent struct {
	young, old map[keys.Hash]*body
	since      time.Duration
	size       int
}

func (r *recent) get(sum keys.Hash) *body {
	if b := r.young[sum]; b != nil {
		return b
	}
	return r.old[sum]
}

// put ends a generation that has reached an age, or is full.
func (r *recent) put(b *body, now, age time.Duration, full bool) {
	if now-r.since >= age || full {
		clear(r.old)
		r.young, r.old, r.since, r.size = r.old, r.young, now, 0
	}
	if r.young == nil {
		r.young = map[keys.Hash]*body{}
	}
	r.young[b.sum], r.size = b, r.size+len(b.Raw)+bodyOverhead
}

// unpack finds the bodies of a docket, with nil for any that is not at hand, and reports whether those in the item are the ones listed.
func (s *sorter) unpack(by *way, it *block.Item) bool {
	s.parts = s.parts[:0]
	for i, raw := range it.Bodies {
		sum := it.Docket.Sum(i)
		if len(raw) > 0 && keys.Sum(raw) != sum {
			return false
		}
		b := s.bodies.get(sum)
		if b == nil {
			b = s.fresh[sum]
		}
		if b == nil {
			b = by.shelf.get(sum)
		}
		if b == nil && len(raw) > 0 {
			b = newBody(raw, sum)
			s.fresh[sum] = b
		}
		if s.parts = append(s.parts, b); len(raw) > 0 && by.toJunction {
			s.brought = append(s.brought, brought{b, by})
		}
	}
	return true
}

// brought is a body that a chain has brought in this batch.
type brought struct {
	*body
	by *way
}

// shelve keeps what has come under a docket that was not admitted, since its sender may leave it out of the next.
func (s *sorter) shelve() {
	for _, b := range s.brought {
		if shelf := &b.by.shelf; !b.kept {
			own := newBody(append([]byte(nil), b.Raw...), b.sum) // The copy lets go of the parcel, which is not counted.
			shelf.put(own, s.now, shelfFor, shelf.size >= shelfBytes)
		}
	}
	clear(s.brought)
	clear(s.fresh)
	s.brought = s.brought[:0]
}

// keep holds an admitted item's bodies. Its signer's allowance bounds them, so no liar can push another's out.
func (s *sorter) keep(it *item) {
	for i, b := range it.bodies {
		if first := s.bodies.get(b.sum); first != nil { // Two items that waited together may have a copy each.
			first.mine = first.mine || b.mine
			if b.batch != nil {
				first.batch, first.key = b.batch, b.key
			}
			b, it.bodies[i] = first, first
		}
		b.kept = true
		s.bodies.put(b, s.now, keptFor, false)
	}
	if it.docket != nil {
		it.stream.latest[it.Sequence%latestKept] = receipt{markOf(it.docket), s.now}
	}
}

// latestKept is how many of a signer's dockets are known again without a look at their bodies.
const latestKept = 16

type receipt struct {
	mark uint64
	at   time.Duration
}

// markSeed keeps a signer from making two dockets with one mark. It changes no answer.
var markSeed = maphash.MakeSeed()

func markOf(d *block.Docket) uint64 { return maphash.Bytes(markSeed, d.Raw) }

// holds reports whether the very docket was admitted so lately that its bodies will outlast what any sender counts on.
func (o *stream) holds(d *block.Docket, now time.Duration) bool {
	r := &o.latest[d.Sequence%latestKept]
	return now-r.at < keptFor-shelfFor && r.mark == markOf(d)
}
