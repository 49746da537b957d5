package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// envelopeSize is the length of what precedes each message of a stream: a byte of flags, and the size.
const envelopeSize = 5

// weightPause is how often a batch that waits to be decoded looks for room.
const weightPause = 50 * time.Millisecond

// meteredBody charges each message of a request to its caller: by the size that it announces before
// it is read, and by its weight before it is decoded.
type meteredBody struct {
	io.ReadCloser
	ctx   context.Context
	share *share
	// method is nil for a request that is not to be weighed.
	method          protoreflect.MethodDescriptor
	limit           int
	json, enveloped bool
	// announced is the size of a body that is not enveloped, or 0 if that is not known.
	announced int
	// unread is what is left of the present message. A body that is not enveloped is whole once that has been read.
	unread  []byte
	whole   bool
	refusal error

	// mu guards the rest, since a stream's reader can outlive its handler.
	mu       sync.Mutex
	held     [numResources]int
	finished bool
}

func (b *meteredBody) price() time.Duration {
	if b.json {
		return jsonBytePrice
	}
	return bytePrice
}

func (b *meteredBody) expect(size int) error {
	if size > b.limit {
		return refuse(connect.CodeResourceExhausted, "the message has %d bytes, which is larger than the %d that this call takes", size, b.limit)
	}
	if size <= smallMessage {
		return nil
	}
	return b.pay(0, size)
}

// pay charges for more bytes of a message, of which some have been paid for.
func (b *meteredBody) pay(paid, more int) error {
	if err := b.hold(heldBytes, paid, more); err != nil {
		return err
	}
	if err := b.share.wait(b.ctx); err != nil {
		return err
	}
	b.share.charge(time.Duration(more) * b.price())
	return nil
}

// unsizedBody is a request that announces no size, as when it comes in chunks. It is charged as it is read.
type unsizedBody struct {
	io.ReadCloser
	meter      *meteredBody
	read, paid int
	// refused is called before Read returns a refusal.
	refused func()
}

func (u *unsizedBody) Read(p []byte) (int, error) {
	n, err := u.ReadCloser.Read(p)
	if u.read += n; n == 0 || u.read <= smallMessage || u.read > u.meter.limit { // Whoever reads refuses one that is too large.
		return n, err
	}
	if refusal := u.meter.pay(u.paid, u.read-u.paid); refusal != nil {
		u.refused()
		return 0, refusal
	}
	u.paid = u.read
	return n, err
}

func (b *meteredBody) weigh(message []byte) (err error) {
	var weight int
	if b.json {
		weight, err = weighJSON(message)
	} else {
		weight, err = weighBinary(message, b.method.Input())
	}
	if err != nil || weight <= smallWeight {
		return err
	}
	for {
		err := b.hold(decodedBytes, 0, weight)
		// A session carries the calls of many agents, so it is slowed and not ended.
		if err == nil || b.method.Input() != sessionRequest {
			return err
		}
		select {
		case <-time.After(weightPause):
		case <-b.ctx.Done():
			return errGone
		}
	}
}

func (b *meteredBody) hold(what resource, has, amount int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.finished {
		return errGone
	}
	if err := b.share.takeMore(what, has, amount); err != nil {
		return err
	}
	b.held[what] += amount
	return nil
}

// release gives back what the messages so far hold.
func (b *meteredBody) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for what, amount := range b.held {
		if amount > 0 {
			b.share.adjust(resource(what), -amount)
		}
	}
	clear(b.held[:])
}

func (b *meteredBody) finish() {
	b.mu.Lock()
	b.finished = true
	b.mu.Unlock()
	b.release()
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if !b.enveloped && b.method == nil {
		return b.ReadCloser.Read(p)
	}
	for len(b.unread) == 0 && b.refusal == nil {
		b.unread, b.refusal = b.next()
	}
	if b.refusal != nil {
		return 0, b.refusal
	}
	n := copy(p, b.unread)
	if b.unread = b.unread[n:]; len(b.unread) == 0 {
		b.unread = nil
	}
	return n, nil
}

// next returns a whole message, with its envelope if it has one.
func (b *meteredBody) next() ([]byte, error) {
	if b.whole {
		return nil, io.EOF
	}
	var message bytes.Buffer
	size := b.limit + 1 // One byte more shows that a body runs over.
	if b.enveloped {
		if b.method == nil || b.method.IsStreamingClient() { // Such a handler has done with a message when it asks for the next.
			b.release()
		}
		var envelope [envelopeSize]byte
		if _, err := io.ReadFull(b.ReadCloser, envelope[:]); err != nil {
			return nil, err
		}
		size = int(binary.BigEndian.Uint32(envelope[1:]))
		if err := b.expect(size); err != nil {
			return nil, err
		}
		message.Grow(envelopeSize + size + bytes.MinRead)
		message.Write(envelope[:])
	}
	message.Grow(b.announced + bytes.MinRead)
	start := message.Len()
	_, err := io.CopyN(&message, b.ReadCloser, int64(size))
	switch b.whole = !b.enveloped; {
	case b.whole && err == nil:
		return nil, b.expect(size)
	case b.enveloped && errors.Is(err, io.EOF):
		return nil, io.ErrUnexpectedEOF
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case b.method == nil:
		return message.Bytes(), nil
	}
	return message.Bytes(), b.weigh(message.Bytes()[start:])
}

// meteredWriter charges answers to their caller, and fails a large one if the caller has left too many unread.
type meteredWriter struct {
	http.ResponseWriter
	share *share
	price time.Duration
}

func (w meteredWriter) Write(p []byte) (int, error) {
	if len(p) > smallMessage {
		w.share.charge(time.Duration(len(p)) * w.price)
		held := min(len(p), pools[heldBytes]/2) // Or a long chain of manifests could never be read.
		if err := w.share.take(heldBytes, held); err != nil {
			return 0, err
		}
		defer w.share.adjust(heldBytes, -held)
	}
	return w.ResponseWriter.Write(p)
}

func (w meteredWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
