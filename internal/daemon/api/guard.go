package api

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
)

const (
	// envelopeSize is the length of what precedes each message of a stream: a byte of flags, and the size.
	envelopeSize = 5
	// The body of a refused call is thrown away for as long as discardStep more bytes come within discardWait.
	discardStep = 64 << 10
	discardWait = 2 * time.Second
)

type callerKey struct{}

// guard wraps a route, as in mux.Handle(s.guard(agentRole)(NewSomeServiceHandler(...))). It turns strangers away,
// and callers who are past their share, before their request's body is read. Handlers get the caller from callerOf.
func (s *Server) guard(allowed role) func(string, http.Handler) (string, http.Handler) {
	refusals := connect.NewErrorWriter()
	return func(pattern string, next http.Handler) (string, http.Handler) {
		return pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := s.admitRequest(w, r, allowed, next); err != nil {
				if r.ProtoMajor == 1 {
					w.Header().Set("Connection", "close") // Or the server would read the body first.
				}
				_ = refusals.Write(w, r, err)
			}
		})
	}
}

func (s *Server) admitRequest(w http.ResponseWriter, r *http.Request, allowed role, next http.Handler) error {
	conn := connectionOf(r.Context())
	conn.payer.Load().charge(requestPrice)
	who, err := s.identifyAfresh(r.Context(), bearer(r.Header), allowed)
	if err != nil {
		return err
	}
	if err := conn.giveTo(who.share); err != nil {
		return err
	}
	if err := who.share.take(requests, 1); err != nil {
		return err
	}
	defer who.share.adjust(requests, -1)
	ctx, cancel := context.WithCancel(context.WithValue(r.Context(), callerKey{}, who))
	defer cancel()
	defer context.AfterFunc(who.share.life, cancel)()

	kind := r.Header.Get("Content-Type")
	price := bytePrice
	if strings.Contains(kind, "json") {
		price = jsonBytePrice
	}
	body := &meteredBody{ReadCloser: r.Body, ctx: ctx, share: who.share, price: price, limit: requestLimit(r.URL.Path)}
	defer body.finish()
	body.enveloped = strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect+")
	if !body.enveloped {
		size := int(r.ContentLength)
		if size < 0 {
			size = body.limit
		}
		if err := body.expect(size); err != nil {
			// Many clients read no answer before they have sent all, and would see only a broken connection.
			discardBody(w, r)
			return err
		}
	}
	r = r.WithContext(ctx)
	r.Body = body
	next.ServeHTTP(meteredWriter{explainingWriter{w}, who.share, price}, r)
	return nil
}

func discardBody(w http.ResponseWriter, r *http.Request) {
	for err := error(nil); err == nil; {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardWait))
		_, err = io.CopyN(io.Discard, r.Body, discardStep)
	}
}

// callerOf returns who made a guarded call. Without a guard it returns a caller that may do nothing.
func callerOf(ctx context.Context) caller {
	who, _ := ctx.Value(callerKey{}).(caller)
	return who
}

// meteredBody charges each message of a request to its caller, by the size that it announces and before it is read.
type meteredBody struct {
	io.ReadCloser
	ctx       context.Context
	share     *share
	price     time.Duration // Of a byte.
	limit     int
	enveloped bool
	// envelope is what has come of the next one, and left what is still to come of the present message.
	envelope []byte
	left     int
	refusal  error

	// mu guards the rest, since a stream's reader can outlive its handler.
	mu       sync.Mutex
	held     int
	finished bool
}

func (b *meteredBody) expect(size int) error {
	if size > b.limit {
		return refuse(connect.CodeResourceExhausted, "the message has %d bytes, which is larger than the %d that this call takes", size, b.limit)
	}
	b.left = size
	if size <= smallMessage {
		return nil
	}
	if err := b.hold(size); err != nil {
		return err
	}
	if err := b.share.wait(b.ctx); err != nil {
		return err
	}
	b.share.charge(time.Duration(size) * b.price)
	return nil
}

// hold gives back the last message's bytes, and takes those of the next.
func (b *meteredBody) hold(size int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held > 0 {
		b.share.adjust(heldBytes, -b.held)
		b.held = 0
	}
	if size == 0 || b.finished {
		return nil
	}
	if err := b.share.take(heldBytes, size); err != nil {
		return err
	}
	b.held = size
	return nil
}

func (b *meteredBody) finish() {
	b.mu.Lock()
	b.finished = true
	b.mu.Unlock()
	_ = b.hold(0) // Taking nothing cannot fail.
}

func (b *meteredBody) Read(p []byte) (int, error) {
	switch {
	case b.refusal != nil:
		return 0, b.refusal
	case !b.enveloped:
		return b.ReadCloser.Read(p)
	case b.left > 0:
		n, err := b.ReadCloser.Read(p[:min(len(p), b.left)])
		b.left -= n
		return n, err
	}
	_ = b.hold(0)
	n, err := b.ReadCloser.Read(p[:min(len(p), envelopeSize-len(b.envelope))])
	b.envelope = append(b.envelope, p[:n]...)
	if len(b.envelope) == envelopeSize {
		b.refusal = b.expect(int(binary.BigEndian.Uint32(b.envelope[1:])))
		b.envelope = b.envelope[:0]
	}
	return n, err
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
		if err := w.share.take(heldBytes, len(p)); err != nil {
			return 0, err
		}
		defer w.share.adjust(heldBytes, -len(p))
	}
	return w.ResponseWriter.Write(p)
}

func (w meteredWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
