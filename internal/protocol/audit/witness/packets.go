package witness

import (
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
)

// The first byte of a packet on core.PortWitness. None is signed: all that can
// convict is a block's own signature, and a forged packet only spends its stated origin's allowance.
const (
	// PacketHead shows a host's header to one of its neighbours.
	PacketHead byte = iota + 1
	// PacketCheckpoint shows a witness the span that covers a checkpoint.
	PacketCheckpoint
	// PacketChallenge asks a host for blocks of its log.
	PacketChallenge
	// PacketFetch asks a host for a page of its log.
	PacketFetch
	// PacketAnswer is a part of the answer to a challenge or a fetch.
	PacketAnswer
)

const (
	maxHeights = checkpointEvery
	// maxAnswer is the most that a host sends for one challenge. It leaves out the blocks that do not fit.
	maxAnswer = 1 << 20
	pageSize  = 4*request.MaxPart - 32
)

// EncodeSpan returns a PacketHead or a PacketCheckpoint.
func EncodeSpan(kind byte, s *Span) []byte {
	w := wire.Writer{kind}
	s.Header.Put(&w)
	wire.PutList(&w, s.Skipped, func(w *wire.Writer, root keys.Hash) { w.Raw(root[:]) })
	if len(s.Skipped) > 0 {
		w.Raw(s.Base[:])
	}
	return w
}

func readSpan(r *wire.Reader) (s Span) {
	s.Header = block.ReadHeader(r)
	s.Skipped = wire.List(r, block.MaxGap-1, func(r *wire.Reader) (root keys.Hash) {
		r.Fill(root[:])
		return root
	})
	if s.Base = s.Header.Prev; len(s.Skipped) > 0 {
		r.Fill(s.Base[:])
	}
	return s
}

// Challenge asks for blocks that an incarnation has committed to.
type Challenge struct {
	ID          uint64
	Incarnation core.Incarnation
	// Brief asks for records without their lists of packets.
	Brief   bool
	Heights []uint64
}

// Encode returns the PacketChallenge.
func (c *Challenge) Encode() []byte {
	w := wire.Writer{PacketChallenge}
	w.Fixed64(c.ID)
	c.Incarnation.Put(&w)
	w.Bool(c.Brief)
	wire.PutList(&w, c.Heights, (*wire.Writer).Uint)
	return w
}

func readChallenge(r *wire.Reader) Challenge {
	return Challenge{r.Fixed64(), core.ReadIncarnation(r), r.Bool(), wire.List(r, maxHeights, (*wire.Reader).Uint)}
}

// EncodeFetch returns a PacketFetch.
func EncodeFetch(id uint64, from block.LogPosition) []byte {
	w := wire.Writer{PacketFetch}
	w.Fixed64(id)
	w.Fixed64(uint64(from))
	return w
}

func encodePage(page block.Page) []byte {
	var w wire.Writer
	w.Fixed64(uint64(page.At))
	w.Fixed64(uint64(page.End))
	w.Raw(page.Data)
	return w
}

func decodePage(answer []byte) (block.Page, error) {
	r := wire.NewReader(answer)
	page := block.Page{At: block.LogPosition(r.Fixed64()), End: block.LogPosition(r.Fixed64()), Data: r.Rest()}
	return page, r.Finish()
}
