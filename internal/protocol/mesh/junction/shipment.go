package junction

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// shipment is the parcels that wait for one signature.
type shipment struct {
	loads []block.Load
	ways  []*way
	// size is that of the last load, and others says that some bundle is another host's.
	size   int
	others bool

	// ready has the parcels that have been sealed, and sent counts all that ever were.
	ready   []ready
	sent    uint32
	payload []byte
}

type ready struct {
	path   core.Path
	packet block.Packet
}

// add puts a bundle in a parcel of about limit bytes at most. It returns the bytes that this has added.
func (s *shipment) add(author signing.Author, w *way, b *bundle, limit int) int {
	size := len(b.Raw)
	last := len(s.loads) - 1
	if last < 0 || s.ways[last] != w || s.size+size > limit || len(s.loads[last].Bundles) == block.MaxMarks {
		s.begin(author, w)
	}
	load := &s.loads[len(s.loads)-1]
	load.Bundles, load.Sums = append(load.Bundles, b.Raw), append(load.Sums, b.sum)
	s.size, s.others = s.size+size, s.others || b.Host != author.Host
	return size
}

// begin adds an empty load, in the memory of an earlier one.
func (s *shipment) begin(author signing.Author, w *way) {
	if len(s.loads) == block.MaxSealed {
		s.seal(author)
	}
	s.loads, s.ways, s.size = slices.Grow(s.loads, 1)[:len(s.loads)+1], append(s.ways, w), 0
}

func (s *shipment) seal(author signing.Author) {
	var head []byte
	if s.others {
		head = block.Seal(author, s.loads...)
	}
	for i := range s.loads {
		load, path := &s.loads[i], s.ways[i].path
		if s.others {
			s.payload = load.AppendTo(append(s.payload[:0], head...))
		} else {
			s.payload = append(s.payload[:0], slices.Concat(load.Bundles...)...)
		}
		s.sent++
		s.ready = append(s.ready, ready{path, block.NewPacket(path, core.PortBundles, core.ClassRound, s.sent, s.payload)})
		clear(load.Bundles)
		*load = block.Load{Bundles: load.Bundles[:0], Sums: load.Sums[:0]}
	}
	s.loads, s.ways, s.others = s.loads[:0], s.ways[:0], false
}

// reset follows the sending of all that is ready.
func (s *shipment) reset() {
	clear(s.ready)
	s.ready = s.ready[:0]
}
