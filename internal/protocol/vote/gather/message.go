package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// MaxPayload is the most that a call or a reply carries. The rest of a packet
// is kept for a call's sets and tree in a mesh of the largest size.
const MaxPayload = 17 << 10

// The first byte of a PortGather packet.
const (
	// KindCall is a flooded CallMessage.
	KindCall byte = iota + 1
	// KindReplies is a list of ReplyMessage: one if routed, and any number if flooded.
	KindReplies
	// KindDirectCall is a routed statement whose body is a KindCall packet.
	KindDirectCall
)

// PurposeDirectCall signs a call that no flood's signature covers.
const PurposeDirectCall keys.Purpose = "direct call"

const (
	maxTreeBytes = 4 << 10
	maxAttempts  = 64
	// maxSpan bounds the times that a message states.
	maxSpan           = time.Minute
	maxRepliesInFlood = 256
)

// CallMessage is one attempt at a call. Every attempt carries the payload,
// since a host that is missing may never have had it.
type CallMessage struct {
	Incarnation core.Incarnation
	// Number rises from call to call within the incarnation.
	Number uint64
	// Attempt is 0 at first. In later ones, Audience is the list of the missing.
	Attempt  int
	Audience wire.Bits
	// Flood lists who floods its reply: at once in attempt 0, and later only if
	// the reply left more than Patience ago, and so is not merely on its way.
	Flood    wire.Bits
	Patience time.Duration
	// Twice lists who also replies by a second route, which stays clear of the first and of Avoid.
	Twice, Avoid wire.Bits
	// Tree names the routes of replies, in the graph of manifest number Manifest.
	// A host that is not in it replies along the flood's trail.
	Manifest uint64
	Tree     []byte
	Payload  []byte
}

// Encode returns the payload of a PortGather packet.
func (c *CallMessage) Encode() []byte {
	w := wire.Writer{KindCall}
	c.Incarnation.Put(&w)
	w.Uint(c.Number)
	w.Count(c.Attempt)
	w.Bytes(c.Audience)
	w.Bytes(c.Flood)
	putSpan(&w, c.Patience)
	w.Bytes(c.Twice)
	w.Bytes(c.Avoid)
	w.Uint(c.Manifest)
	w.Bytes(c.Tree)
	w.Bytes(c.Payload)
	return w
}

// DecodeCall reads what CallMessage.Encode wrote.
func DecodeCall(data []byte) (CallMessage, error) {
	r := readerOf(data, KindCall)
	c := CallMessage{
		Incarnation: core.ReadIncarnation(r), Number: r.Uint(), Attempt: r.Below(maxAttempts),
		Audience: r.Bits(manifest.MaxHosts), Flood: r.Bits(manifest.MaxHosts), Patience: readSpan(r),
		Twice: r.Bits(manifest.MaxHosts), Avoid: r.Bits(manifest.MaxHosts),
		Manifest: r.Uint(), Tree: r.Bytes(maxTreeBytes), Payload: r.Bytes(MaxPayload),
	}
	return c, r.Finish()
}

// ReplyMessage is one copy of a reply. Only its payload is authenticated, by the caller's user.
type ReplyMessage struct {
	// Caller, the Nonce of its incarnation and Number name the call.
	Caller core.HostID
	Nonce  uint64
	Number uint64
	// Attempt is the first that the voter heard, and Held how long after that it sent this copy.
	Attempt int
	Held    time.Duration
	// Copy counts the copies sent before, so that relays take none for a replay.
	// Copy 0 goes by the named route, if there is one.
	Copy    uint64
	Payload []byte
}

// replyOverhead is the most that a ReplyMessage adds to its payload.
const replyOverhead = 48

// EncodeReplies returns the payload of a PortGather packet.
func EncodeReplies(replies ...ReplyMessage) []byte {
	w := wire.Writer{KindReplies}
	wire.PutList(&w, replies, func(w *wire.Writer, m ReplyMessage) {
		wire.PutID(w, m.Caller)
		w.Fixed64(m.Nonce)
		w.Uint(m.Number)
		w.Count(m.Attempt)
		putSpan(w, m.Held)
		w.Uint(m.Copy)
		w.Bytes(m.Payload)
	})
	return w
}

// DecodeReplies reads what EncodeReplies wrote.
func DecodeReplies(data []byte) ([]ReplyMessage, error) {
	r := readerOf(data, KindReplies)
	replies := wire.List(r, maxRepliesInFlood, func(r *wire.Reader) ReplyMessage {
		return ReplyMessage{
			Caller: wire.ID[core.HostID](r), Nonce: r.Fixed64(), Number: r.Uint(),
			Attempt: r.Below(maxAttempts), Held: readSpan(r), Copy: r.Uint(), Payload: r.Bytes(MaxPayload),
		}
	})
	return replies, r.Finish()
}

func readerOf(data []byte, kind byte) *wire.Reader {
	r := wire.NewReader(data)
	if got := r.Byte(); got != kind {
		r.Fail("want a message of kind %d, got %d", kind, got)
	}
	return r
}

func putSpan(w *wire.Writer, d time.Duration) { w.Uint(uint64(min(d, maxSpan) / time.Millisecond)) }

func readSpan(r *wire.Reader) time.Duration {
	return time.Duration(r.Below(int(maxSpan/time.Millisecond)+1)) * time.Millisecond
}
