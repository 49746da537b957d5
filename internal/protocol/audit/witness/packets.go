package witness

import (
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The first byte of a packet on core.PortWitness. All that can convict is a block's own
// signature, so a packet is signed only if it must show whose share pays for the answer.
const (
	// PacketHead shows some of a host's headers to one of its neighbours.
	PacketHead byte = iota + 1
	// PacketCheckpoint shows a witness the span that covers a checkpoint.
	PacketCheckpoint
	// PacketChallenge asks a neighbour for blocks of its log, in brief.
	PacketChallenge
	// PacketFetch asks a host for a page of its log.
	PacketFetch
	// PacketAnswer is a part of the answer to a challenge or a fetch.
	PacketAnswer
	// PacketSignedChallenge is a witness's statement that asks for whole blocks.
	PacketSignedChallenge
	// PacketLastSearch is a flooded PacketHead that asks for a flood in return.
	PacketLastSearch
)

const (
	maxHeights = checkpointEvery
	// maxAnswer is the most that a host sends for one challenge. It leaves out the blocks that do not fit.
	maxAnswer = 1 << 20
	// A page is at most fetchGain times as long as the packet that asked for it, and goes back the way that came.
	// So whoever fetches loads those links from its own share of them, and a forged origin gains nothing.
	fetchGain = 4
	// fetchSize is small for the same reason as request.MaxPart.
	fetchSize = 8 << 10
)

// purposeChallenge marks a statement whose body is the host asked, a number that rises within the signer's incarnation, and a PacketChallenge.
const purposeChallenge keys.Purpose = "numbered challenge"

// EncodeHeads returns a PacketHead.
func EncodeHeads(heads ...block.Header) []byte {
	w := wire.Writer{PacketHead}
	wire.PutList(&w, heads, func(w *wire.Writer, h block.Header) { h.Put(w) })
	return w
}

// EncodeCheckpoint returns a PacketCheckpoint.
func EncodeCheckpoint(s *Span) []byte {
	w := wire.Writer{PacketCheckpoint}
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
	s.Base = s.Header.Prev
	if len(s.Skipped) > 0 {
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

// Sign returns the PacketSignedChallenge to a host.
func (c *Challenge) Sign(env *core.Env, to core.HostID, number uint64) []byte {
	var body wire.Writer
	wire.PutID(&body, to)
	body.Uint(number)
	body.Raw(c.Encode())
	statement := env.Sign(purposeChallenge, body)
	return append([]byte{PacketSignedChallenge}, statement.Encode()...)
}

func readChallenge(r *wire.Reader) Challenge {
	return Challenge{r.Fixed64(), core.ReadIncarnation(r), r.Bool(), wire.List(r, maxHeights, (*wire.Reader).Uint)}
}

// pageFor returns the size of the page that a fetch has paid for, less the headers of its parts.
func pageFor(fetched int) int { return fetchGain*fetched - fetched/32 }

// EncodeFetch returns a PacketFetch, padded to pay for a whole page.
func EncodeFetch(id uint64, from block.LogPosition) []byte {
	w := wire.Writer{PacketFetch}
	w.Fixed64(id)
	w.Fixed64(uint64(from))
	w.Raw(make([]byte, fetchSize-len(w)))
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
