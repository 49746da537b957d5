package gather

import (
	"encoding/binary"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// MaxPayload is the most that a call or a reply carries. The rest of a packet
// is kept for a call's sets in a mesh of the largest size.
const MaxPayload = 17 << 10

// The first byte of a PortGather packet.
const (
	// KindCall is a CallMessage, which is flooded.
	KindCall byte = iota + 1
	// KindReply is a LoneReply. One that is routed ends with a MAC.
	KindReply
)

const (
	maxTemplateBytes = 128
	// maxSpan bounds the times that a message states.
	maxSpan = 10 * time.Minute
)

// CallMessage is a call, or a list of the voters that it still misses. A list
// carries the payload too, since a host that is missing may never have had it.
type CallMessage struct {
	Incarnation core.Incarnation
	// Number rises from call to call within the incarnation. Ends is that of an earlier call which needs no more replies, or 0.
	Number, Ends uint64
	Authority    manifest.AuthorityID
	// Age is how long ago the call was made, and Lasts how much longer replies are of use.
	Age, Lasts time.Duration
	// Attempt is 0 in the call, and counts its lists.
	Attempt int
	// An empty Audience stands for the hosts that vote or open for the authority in Term.
	Audience wire.Bits
	Term     uint64
	// The voters in Flood, or all if FloodAll is set, flood their replies once they have them.
	FloodAll bool
	Flood    wire.Bits
	// Wide says that the call has left the authority's region. The replies of those in Flood then may, or of all if that is empty.
	Wide bool
	// In a list, so do those whose replies were ready within ReadyBy of their hearing the call.
	ReadyBy time.Duration
	// Attacked says that relays have lately spoilt a tree of the authority's.
	Attacked bool
	// Sounding says that the audience is only to answer, at once and up the tree.
	Sounding bool
	Expect   Template
	Payload  []byte
}

// Encode returns the payload of a PortGather packet.
func (c *CallMessage) Encode() []byte {
	w := append(make(wire.Writer, 0, len(c.Payload)+len(c.Audience)+128), KindCall)
	c.Incarnation.Put(&w)
	w.Uint(c.Number)
	w.Uint(c.Ends)
	wire.PutID(&w, c.Authority)
	putSpan(&w, c.Age)
	putSpan(&w, c.Lasts)
	w.Count(c.Attempt)
	w.Set(c.Audience)
	w.Uint(c.Term)
	w.Bool(c.FloodAll)
	w.Set(c.Flood)
	w.Bool(c.Wide)
	putSpan(&w, c.ReadyBy)
	w.Bool(c.Attacked)
	w.Bool(c.Sounding)
	w.Text(string(c.Expect.Purpose))
	w.Bytes(c.Expect.Prefix)
	w.Bytes(c.Payload)
	return w
}

// DecodeCall reads what CallMessage.Encode wrote.
func DecodeCall(data []byte) (CallMessage, error) {
	r := readerOf(data, KindCall)
	c := CallMessage{
		Incarnation: core.ReadIncarnation(r), Number: r.Uint(), Ends: r.Uint(), Authority: wire.ID[manifest.AuthorityID](r),
		Age: readSpan(r), Lasts: readSpan(r), Attempt: r.Below(maxLists + 1), Audience: r.Set(manifest.MaxHosts), Term: r.Uint(),
		FloodAll: r.Bool(), Flood: r.Set(manifest.MaxHosts), Wide: r.Bool(), ReadyBy: readSpan(r), Attacked: r.Bool(), Sounding: r.Bool(),
		Expect:  Template{Purpose: keys.Purpose(r.Text(maxTemplateBytes)), Prefix: r.Bytes(maxTemplateBytes)},
		Payload: r.Bytes(MaxPayload),
	}
	return c, r.Finish()
}

// Addressees returns the call's audience. If that is a term other than the manifest's, they are all its hosts, since any may have been a member.
func (c *CallMessage) Addressees(m *manifest.Manifest) (hosts wire.Bits) {
	switch {
	case len(c.Audience) > 0 || c.Term == 0 || int(c.Authority) >= len(m.Authorities):
		return c.Audience
	case c.Term == m.Authorities[c.Authority].Term:
		return scope.Of(m).Members(c.Authority)
	}
	for host := range m.Hosts {
		hosts.Add(host)
	}
	return hosts
}

func (c *CallMessage) ordersAll() bool { return c.FloodAll || c.Attempt > 0 }

// widens reports whether a voter's flooded reply may leave the region.
func (c *CallMessage) widens(voter manifest.HostID) bool {
	return c.Wide && c.ordered().Has(int(voter))
}

// floodsOrdered counts the voters that are to flood their replies.
func (c *CallMessage) floodsOrdered() int {
	if c.ordersAll() {
		return c.Audience.Count()
	}
	return c.Flood.Count()
}

// ordered returns the voters whose flooded replies may go where the message goes.
func (c *CallMessage) ordered() wire.Bits {
	if len(c.Flood) == 0 && c.ordersAll() {
		return c.Audience
	}
	return c.Flood
}

// Tag names a call among all that its caller makes, in any incarnation.
type Tag [6]byte

// Tag returns what replies to the call carry.
func (c *CallMessage) Tag() Tag { return tagOf(c.Incarnation, c.Number) }

func tagOf(caller core.Incarnation, number uint64) Tag {
	var sum [8]byte
	binary.LittleEndian.PutUint64(sum[:], caller.Nonce+number)
	return Tag(sum[:])
}

// Form says how much of a reply travels.
type Form byte

// All forms but Whole are the rest of the body of a statement that fits the call's Template.
const (
	// Whole is any payload, as it is.
	Whole Form = iota
	// Unsigned leaves the statement's signature out.
	Unsigned
	// Signed ends with the statement's signature.
	Signed
	// Batched leaves it out too, since the flooded bundle's signature covers the statement's leaf.
	Batched
	numForms
)

// Entry is one reply. A signed share takes about 60 bytes.
type Entry struct {
	Caller core.HostID
	Tag    Tag
	// Held is how long after the call this copy was ready to leave.
	Held time.Duration
	Form Form
	// Wide says that the call had gone wide by then.
	Wide bool
	Data []byte
}

// entryOverhead is the most that an Entry adds to its data.
const entryOverhead = 16

// Entries is the payload of a block.Bundle: the replies that were waiting to be flooded.
type Entries []Entry

// Encode returns the payload.
func (entries Entries) Encode() []byte {
	w := make(wire.Writer, 0, 96*len(entries))
	for i := range entries {
		entries[i].put(&w)
	}
	return w
}

// Decode reads what Encode wrote. It uses the memory of the last entries again.
func (entries *Entries) Decode(data []byte) error {
	r := wire.NewReader(data)
	for *entries = (*entries)[:0]; r.Left() > 0 && r.Err() == nil && len(*entries) < maxInBundle; {
		*entries = append(*entries, readEntry(r))
	}
	return r.Finish()
}

// LoneReply is a reply in a packet of its own: it is routed, or too large for a bundle.
type LoneReply struct {
	// Manifest and Incarnation are those of a statement that travels in part.
	Manifest    uint64
	Incarnation core.Incarnation
	Entry
	Hint []byte
}

// Encode returns the payload of a PortGather packet, but for a routed one's MAC.
func (l *LoneReply) Encode() []byte {
	w := append(make(wire.Writer, 0, 64+len(l.Data)+len(l.Hint)), KindReply)
	w.Uint(l.Manifest)
	l.Incarnation.Put(&w)
	l.put(&w)
	w.Raw(l.Hint)
	return w
}

// DecodeLoneReply reads what LoneReply.Encode wrote.
func DecodeLoneReply(data []byte) (LoneReply, error) {
	r := readerOf(data, KindReply)
	l := LoneReply{Manifest: r.Uint(), Incarnation: core.ReadIncarnation(r), Entry: readEntry(r), Hint: r.Rest()}
	return l, r.Finish()
}

func (e *Entry) put(w *wire.Writer) {
	wire.PutID(w, e.Caller)
	w.Raw(e.Tag[:])
	putSpan(w, e.Held)
	if e.Wide {
		w.Byte(byte(e.Form + numForms))
	} else {
		w.Byte(byte(e.Form))
	}
	w.Bytes(e.Data)
}

func readEntry(r *wire.Reader) Entry {
	e := Entry{Caller: wire.ID[core.HostID](r)}
	r.Fill(e.Tag[:])
	e.Held, e.Form, e.Data = readSpan(r), Form(r.Below(int(2*numForms))), r.Bytes(MaxPayload)
	e.Form, e.Wide = e.Form%numForms, e.Form >= numForms
	return e
}

func readerOf(data []byte, kind byte) *wire.Reader {
	r := wire.NewReader(data)
	if got := r.Byte(); got != kind {
		r.Fail("want a message of kind %d, got %d", kind, got)
	}
	return r
}

func putSpan(w *wire.Writer, d time.Duration) {
	w.Uint(uint64(min(max(d, 0), maxSpan) / time.Millisecond))
}

func readSpan(r *wire.Reader) time.Duration {
	return time.Duration(r.Below(int(maxSpan/time.Millisecond)+1)) * time.Millisecond
}
