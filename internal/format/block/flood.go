package block

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// FloodPurpose marks the signature of a flood.
const FloodPurpose keys.Purpose = "flood"

const maxEnvelope = 160

// Envelope is the signed part of a flood. It holds only the hash of the course
// and the payload, so a proof that a flood was forged is small.
type Envelope struct {
	label       byte
	Manifest    uint64
	Origin      manifest.HostID
	Incarnation signing.Incarnation
	// Sequence counts the floods of one class and incarnation.
	Sequence  uint64
	signature keys.Signature
	content   keys.Hash
}

// Statement returns the envelope as the statement that was signed.
func (e *Envelope) Statement() signing.Statement {
	body := append(make(wire.Writer, 0, 11+hashSize), e.label)
	body.Uint(e.Sequence)
	body.Raw(e.content[:])
	return signing.Statement{
		Purpose: FloodPurpose, Manifest: e.Manifest, Host: e.Origin,
		Incarnation: e.Incarnation, Body: body, Signature: e.signature,
	}
}

// putFront appends all but the content's hash, which on the wire gives way to the content.
func (e *Envelope) putFront(w *wire.Writer) {
	w.Byte(e.label)
	w.Uint(e.Manifest)
	wire.PutID(w, e.Origin)
	e.Incarnation.Put(w)
	w.Uint(e.Sequence)
	w.Raw(e.signature[:])
}

func readFront(r *wire.Reader) Envelope {
	e := Envelope{label: r.Byte(), Manifest: r.Uint(), Origin: readHost(r), Incarnation: signing.ReadIncarnation(r), Sequence: r.Uint()}
	r.Fill(e.signature[:])
	return e
}

func (e *Envelope) put(w *wire.Writer) {
	e.putFront(w)
	w.Raw(e.content[:])
}

func readEnvelope(r *wire.Reader) Envelope {
	e := readFront(r)
	r.Fill(e.content[:])
	return e
}

// entry takes an empty writer to work in.
func (e *Envelope) entry(w *wire.Writer) Entry {
	e.put(w)
	return newEntry(e.Origin, e.Origin, e.label, keys.Sum(*w))
}

func (e *Envelope) packet(w *wire.Writer, raw []byte, trail Route) Packet {
	return Packet{Entry: e.entry(w), Flooded: true, Raw: raw, Trail: trail}
}

// Flood is a flooded packet, decoded.
type Flood struct {
	Envelope
	Course
	Payload []byte
}

// NewFlood signs a flood of the author.
func NewFlood(author signing.Author, sequence uint64, course Course, port wire.Port, class wire.Class, payload []byte) Packet {
	content := make(wire.Writer, 0, 12+len(course.Scope)+len(course.Tree)+len(payload))
	course.put(&content)
	content.Raw(payload)
	e := Envelope{
		label: label(class, port), Manifest: author.Manifest.Number, Origin: author.Host,
		Incarnation: author.Incarnation, Sequence: sequence, content: keys.Sum(content),
	}
	e.signature = author.Sign(FloodPurpose, e.Statement().Body).Signature
	raw := make(wire.Writer, 0, maxEnvelope+len(content))
	e.putFront(&raw)
	raw.Raw(content)
	return e.packet(new(content[:0]), raw, Route(nil).Append(author.Host))
}

// ReadFlood decodes a flooded packet. It does not check the signature.
func ReadFlood(raw []byte) (Flood, error) {
	r := wire.NewReader(raw)
	f := Flood{Envelope: readFront(r)}
	f.content = keys.Sum(raw[r.Offset():])
	f.Course, f.Payload = readCourse(r), r.Rest()
	if len(f.Payload) > wire.MaxPayload {
		r.Fail("a flood of %d bytes", len(f.Payload))
	}
	return f, r.Err()
}

// ParseFlood reads and hashes a flooded packet. It returns false for a malformed one.
func ParseFlood(raw []byte, trail Route) (Packet, bool) {
	f, err := ReadFlood(raw)
	return f.packet(new(wire.Writer), raw, trail), err == nil
}
