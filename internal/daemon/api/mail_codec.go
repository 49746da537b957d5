package api

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
)

// This file reads and writes the busy parts of mail.proto in place. The generated code allocates for
// every payload and name. The numbers are those of its fields, and a test holds the two against each other.

var errNotText = errors.New("a name is not UTF-8")

// fields walks a protobuf message. A field of the wrong type is passed over, as the generated code does.
type fields struct {
	rest []byte
	err  error
	// The present field.
	tag   uint64
	value uint64
	bytes []byte
}

// A tag is a field's number times 8, plus its type.
const (
	number = uint64(protowire.VarintType)
	nested = uint64(protowire.BytesType)
)

func (f *fields) next() bool {
	if len(f.rest) == 0 || f.err != nil {
		return false
	}
	field, kind, n := protowire.ConsumeTag(f.rest)
	if n < 0 || !field.IsValid() {
		f.err = protowire.ParseError(min(n, -1))
		return false
	}
	f.tag, f.rest = protowire.EncodeTag(field, kind), f.rest[n:]
	switch kind {
	case protowire.VarintType:
		f.value, n = protowire.ConsumeVarint(f.rest)
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(f.rest)
	default:
		n = protowire.ConsumeFieldValue(field, kind, f.rest)
	}
	if n < 0 {
		f.err = protowire.ParseError(n)
		return false
	}
	f.rest = f.rest[n:]
	return true
}

func (f *fields) name() []byte {
	if !utf8.Valid(f.bytes) {
		f.err = errNotText
	}
	return f.bytes
}

// pair reads a nested message of two numbers.
func (f *fields) pair(first, second *uint64) {
	inner := fields{rest: f.bytes}
	for inner.next() {
		switch inner.tag {
		case 1<<3 | number:
			*first = inner.value
		case 2<<3 | number:
			*second = inner.value
		}
	}
	f.err = inner.err
}

// givenBatch is a Batch whose name and payloads still lie in its frame.
// Payloads is left over from the last, for its memory.
type givenBatch struct {
	mailbox.Batch
	to       []byte
	payloads [][]byte
	// count goes on where the list of payloads stops, just past its limit.
	count uint64
}

func (b *givenBatch) decode(data []byte) error {
	*b = givenBatch{Batch: mailbox.Batch{Payloads: b.Payloads, Expiry: defaultExpiry}, payloads: b.payloads[:0]}
	var seconds, nanos uint64
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | nested:
			b.to = f.name()
		case 2<<3 | number:
			b.Session = f.value
		case 3<<3 | number:
			b.First = f.value
		case 4<<3 | nested:
			b.count++
			if len(b.payloads) <= mailbox.MaxMessages {
				b.payloads = append(b.payloads, f.bytes)
			}
		case 5<<3 | nested:
			f.pair(&seconds, &nanos)
			b.Expiry = (&durationpb.Duration{Seconds: int64(seconds), Nanos: int32(nanos)}).AsDuration()
		case 6<<3 | number:
			b.Skip = f.value
		case 7<<3 | number:
			b.FirstTry = f.value != 0
		case 8<<3 | number:
			b.Prompt = f.value != 0
		case 9<<3 | number:
			b.NoLateRepeats = f.value != 0
		case 10<<3 | number:
			b.Again = f.value != 0
		case 11<<3 | number:
			b.Written = f.value
		case 12<<3 | number:
			b.Consumed = f.value
		}
	}
	return f.err
}

// decodePosition leaves the agents to its caller.
func decodePosition(data []byte) (p mailbox.Position, from, to []byte, err error) {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | nested:
			from = f.name()
		case 2<<3 | number:
			p.Session = f.value
		case 3<<3 | number:
			p.Sequence = f.value
		case 4<<3 | nested:
			var gap mark.Range
			f.pair(&gap.First, &gap.Last)
			p.Gaps = append(p.Gaps, gap)
		case 5<<3 | number:
			p.Life = f.value
		case 6<<3 | nested:
			to = f.name()
		}
	}
	p.Mark = mark.New(p.Sequence, p.Gaps)
	return p, from, to, f.err
}

// encoder appends the fields of an ExchangeResponse to out.
type encoder struct{ out []byte }

func (e *encoder) update(names *manifest.Manifest, u *mailbox.Update, clock uint64) {
	for i := range u.Receipts {
		e.receipt(agentName(names, u.Receipts[i].To), &u.Receipts[i])
	}
	for i := range u.Deliveries {
		d := &u.Deliveries[i]
		start := e.begin(2, agentName(names, d.From), d.Session)
		e.number(3, d.First)
		for payload := range d.Payloads.All {
			e.out = protowire.AppendBytes(append(e.out, byte(4<<3|nested)), payload)
		}
		e.number(5, d.Gap)
		e.number(6, d.Life)
		e.number(7, protowire.EncodeBool(d.MayRepeat))
		e.number(8, protowire.EncodeBool(d.AfterStart))
		e.number(9, protowire.EncodeBool(d.MayBeLate))
		e.number(10, d.ExpiresAfter)
		e.number(11, d.ExpiresBy)
		e.end(start)
	}
	for _, stream := range u.Forget {
		e.end(e.begin(3, agentName(names, stream.From), stream.Session))
	}
	e.number(4, uint64(u.Pause/time.Millisecond))
	e.number(5, clock)
}

func (e *encoder) receipt(to string, r *mailbox.Receipt) {
	start := e.begin(1, to, r.Session)
	e.number(3, r.First)
	e.number(4, r.Last)
	e.number(5, uint64(messageStates[r.State]))
	e.number(6, protowire.EncodeBool(r.MayHaveArrived))
	if r.Refusal != nil {
		e.out = protowire.AppendString(append(e.out, byte(7<<3|nested)), r.Refusal.Error())
		e.number(8, protowire.EncodeBool(errors.Is(r.Refusal, mailbox.ErrOutOfOrder)))
	}
	e.end(start)
}

func (e *encoder) number(field, value uint64) {
	if value != 0 {
		e.out = protowire.AppendVarint(append(e.out, byte(field<<3|number)), value)
	}
}

// begin starts a nested message with the two fields that each kind has. It leaves a byte for the size.
func (e *encoder) begin(field uint64, agent string, session uint64) (start int) {
	start = len(e.out) + 1
	e.out = protowire.AppendString(append(e.out, byte(field<<3|nested), 0, byte(1<<3|nested)), agent)
	e.number(2, session)
	return start
}

func (e *encoder) end(start int) {
	var size [binary.MaxVarintLen64]byte
	e.out = slices.Replace(e.out, start, start+1, protowire.AppendVarint(size[:0], uint64(len(e.out)-start-1))...)
}
