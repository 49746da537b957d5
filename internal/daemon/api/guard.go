package api

import (
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
)

const (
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
	if who, known := s.holderOf(bearer(r.Header)); known && !slices.Contains(openWhileUnsure, r.URL.Path) {
		if err := s.awaitSure(r.Context(), who, r.URL.Path); err != nil {
			return err
		}
	}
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

	kind := strings.ToLower(r.Header.Get("Content-Type"))
	body := &meteredBody{ReadCloser: r.Body, ctx: ctx, share: who.share, json: strings.Contains(kind, "json"), limit: requestLimit(r.URL.Path)}
	if body.limit != maxAdminRequest { // A manifest is one field, and too large to copy for nothing.
		body.method = methodAt(r.URL.Path)
	}
	defer body.finish()
	body.enveloped = strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect+")
	// Many clients read no answer before they have sent all, and would see only a broken connection.
	sent := r.Body
	discard := func() { discardBody(w, sent) }
	switch {
	case body.enveloped:
	case r.ContentLength < 0:
		body.ReadCloser = &unsizedBody{ReadCloser: sent, meter: body, refused: discard}
	default:
		body.announced = int(min(r.ContentLength, math.MaxInt32))
		if err := body.expect(body.announced); err != nil {
			discard()
			return err
		}
	}
	r = r.WithContext(ctx)
	r.Body = body
	next.ServeHTTP(meteredWriter{explainingWriter{w}, who.share, body.price()}, r)
	return nil
}

func discardBody(w http.ResponseWriter, body io.Reader) {
	for err := error(nil); err == nil; {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardWait))
		_, err = io.CopyN(io.Discard, body, discardStep)
	}
}

// callerOf returns who made a guarded call. Without a guard it returns a caller that may do nothing.
func callerOf(ctx context.Context) caller {
	who, _ := ctx.Value(callerKey{}).(caller)
	return who
}
