package mailbox

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Limits on a batch.
const (
	MaxBytes    = 1 << 20
	MaxMessages = 4096
	MaxExpiry   = 24 * time.Hour
	// MaxSequence leaves room to add to any number without overflow.
	MaxSequence = 1 << 62
)

// Reasons for refusing a batch.
var (
	ErrInvalid      = errors.New("invalid batch")
	ErrUnknownAgent = errors.New("no such agent")
	ErrQuarantined  = errors.New("a quarantined host has no messages")
	ErrFull         = errors.New("the outbox is full")
	ErrCongested    = errors.New("the path to the receiver is full")
	ErrDisk         = errors.New("the host cannot write to its disk")
	// ErrOutOfOrder means that earlier messages are missing: send those, or say that they are finished.
	ErrOutOfOrder = errors.New("out of order")
)

// Reasons for ending a Port.
var (
	ErrSessions = errors.New("too many sessions")
	ErrReplaced = errors.New("another receiver has attached for this agent")
	ErrUnread   = errors.New("too many receipts are unread")
)

// AgentID names an agent of the manifest.
type AgentID = manifest.AgentID

// pair is a sender and a receiver. All their streams share one queue, so that the order of sending
// holds across the sender's sessions too.
type pair struct{ From, To AgentID }

// Stream is the messages of one session of a sender to one receiver, numbered from 1.
type Stream struct {
	From, To AgentID
	Session  uint64
}

func (s Stream) pair() pair { return pair{s.From, s.To} }

// Payloads is a list of payloads in the form in which it is stored and sent, so that a host's work
// goes by batches and bytes, and not by messages.
type Payloads struct {
	count int
	data  []byte
}

// Pack copies payloads into a batch's form, or says which limit they break.
func Pack(payloads [][]byte) (Payloads, error) { return Payloads{}.Repack(payloads) }

// Repack is Pack into the memory of p.
func (p Payloads) Repack(payloads [][]byte) (Payloads, error) {
	size := 0
	for _, payload := range payloads {
		size += len(payload)
	}
	if len(payloads) == 0 || len(payloads) > MaxMessages {
		return Payloads{}, fmt.Errorf("%w: it has %d payloads, and must have from 1 to %d", ErrInvalid, len(payloads), MaxMessages)
	}
	if size > MaxBytes {
		return Payloads{}, fmt.Errorf("%w: it has %d bytes of payload, and the limit is %d (1 MiB)", ErrInvalid, size, MaxBytes)
	}
	w := wire.Writer(slices.Grow(p.data[:0], size+3*len(payloads)))
	for _, payload := range payloads {
		w.Bytes(payload)
	}
	return Payloads{len(payloads), w}, nil
}

// Count returns the number of payloads.
func (p Payloads) Count() int { return p.count }

// All yields the payloads, which the caller must not change.
func (p Payloads) All(yield func([]byte) bool) {
	for r, left := wire.NewReader(p.data), p.count; left > 0 && yield(r.Bytes(MaxBytes)); {
		left--
	}
}

// Unpack returns a copy of them.
func (p Payloads) Unpack() [][]byte {
	return slices.Collect(Payloads{p.count, slices.Clone(p.data)}.All)
}

func (p Payloads) drop(n int) Payloads {
	r := wire.NewReader(p.data)
	for range n {
		r.Bytes(MaxBytes)
	}
	return Payloads{p.count - n, r.Rest()}
}

// keep returns the first n payloads.
func (p Payloads) keep(n int) Payloads { return Payloads{n, p.data[:len(p.data)-len(p.drop(n).data)]} }

// Batch is consecutive messages that an agent sends.
type Batch struct {
	// With Session 0, the host chooses the session and First.
	Stream
	First uint64
	// Skip is how many numbers just before First the sender has finished with.
	Skip uint64
	// Consumed is a number that the sender has been told is consumed, or 0.
	Consumed uint64
	Payloads Payloads
	Expiry   time.Duration
	// Written is when its agent wrote it, in milliseconds of Env.Now, or 0 if the agent does not say.
	Written uint64
	// FirstTry says that no earlier batch can have carried these messages, and that its sender gives them up if they are refused for overload.
	FirstTry bool
	// Again says that an earlier batch may have carried them.
	Again bool
	// Prompt has the receiver's host write the batch at once. Otherwise a busy one first waits to see if it is consumed.
	Prompt bool
	// NoLateRepeats promises that the sender neither repeats these messages nor asks about them once they have expired.
	NoLateRepeats bool
}

// State is how far a message has come.
type State uint8

// The states, in order. The last three are final.
const (
	Queued State = iota + 1
	Acknowledged
	Consumed
	Undeliverable
	Refused
)

// Receipt gives the state of the messages First to Last of a stream.
type Receipt struct {
	Stream
	First, Last uint64
	State       State
	// MayHaveArrived is for undeliverable messages.
	MayHaveArrived bool
	// Refusal is the reason for refused ones.
	Refusal error
}

// appendReceipt adds r to a list, as part of the last entry if it only continues that.
func appendReceipt(list []Receipt, r Receipt) []Receipt {
	if n := len(list) - 1; n >= 0 && r.State != Refused {
		if last := &list[n]; last.Stream == r.Stream && last.Last+1 == r.First && last.State == r.State {
			last.Last = r.Last
			return list
		}
	}
	return append(list, r)
}

// Delivery is consecutive messages for an agent or, if Gap is not 0, that many which will never come.
type Delivery struct {
	Stream
	First    uint64
	Payloads Payloads
	Gap      uint64
	// Life is for the Position after these messages.
	Life uint64
	// MayRepeat says that the agent may have been given these messages before. Only its own cursor can tell.
	MayRepeat bool
	// AfterStart says that earlier messages of the sender may have been lost with no gap. Without it, none has.
	AfterStart bool
	// MayBeLate says that only wall clocks show these messages not to have expired.
	MayBeLate bool
	// They expire between these readings of Clock. Both are 0 with MayBeLate.
	ExpiresAfter, ExpiresBy uint64
}

// Mark is how far a receiver has come in a stream.
type Mark = mark.Mark

// Position is one entry of a receiver's cursor.
type Position struct {
	Stream
	Mark
	// Life is the highest of the stream's deliveries. It keeps the sender's sessions in order if the receiver's host loses its disk.
	Life uint64
}

// Update is what a Port is told at one time.
type Update struct {
	Receipts   []Receipt
	Deliveries []Delivery
	// Forget lists streams that can be dropped from the cursor.
	Forget []Stream
	// Pause is how long the agent should gather its sends and confirms between two writes.
	Pause time.Duration
}

// writtenError is how much too early Batch.Written may be, since a Clock takes time to reach the agent.
const writtenError = 250 * time.Millisecond

// Clock is a reading of Env.Now, from which an agent works out Batch.Written. It is never 0.
func Clock(now time.Duration) uint64 { return uint64(now/time.Millisecond) + 1 }

// Since returns how long ago a Clock showed some reading, or 0 for none.
func Since(reading uint64, now time.Duration) time.Duration {
	if reading == 0 || reading >= Clock(now) {
		return 0
	}
	return time.Duration(Clock(now)-reading) * time.Millisecond
}
