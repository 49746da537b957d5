// Package api serves one host to its agents and its operator, as gRPC and as JSON on one socket.
// Handlers run on their own goroutines, and reach the cores only through the host's loop.
package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/escrow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// The largest message of each kind of call.
const (
	// maxRequest holds the largest batch of messages, as JSON.
	maxRequest = 4 << 20
	// maxCursorRequest holds the longest cursor of messages, as JSON.
	maxCursorRequest = 20 << 20
	// maxBatch holds the library's largest batch of proposals, and maxAgentRequest the longest cursor.
	maxBatch        = 2 << 20
	maxAgentRequest = 256 << 10
	maxAdminRequest = 2 * manifest.MaxBytes
)

const (
	// maxFrame also sizes the buffer that a Go client keeps for each stream.
	maxFrame = 64 << 10
	// receiveWindow is how much an HTTP/2 connection may send that no handler has read.
	receiveWindow = 256 << 10
)

func requestLimit(path string) int {
	switch service, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); {
	case path == qmeshv1connect.AgentServiceSessionProcedure:
		return maxBatch
	case path == qmeshv1connect.MailServiceReceiveProcedure, path == qmeshv1connect.MailServiceConfirmProcedure, path == qmeshv1connect.MailServiceExchangeProcedure:
		return maxCursorRequest
	case service == qmeshv1connect.AdminServiceName:
		return maxAdminRequest
	case service == qmeshv1connect.AgentServiceName, service == qmeshv1connect.OperatorServiceName, service == qmeshv1connect.DispatchServiceName:
		return maxAgentRequest
	}
	return maxRequest
}

// Host is the way into one incarnation of a host.
type Host interface {
	// Publish checks, stores and adopts a signed manifest, or fails with ErrNotTaken. It is called off the loop.
	Publish(ctx context.Context, file []byte) error
	// Chain returns the newest manifests.
	Chain() *manifest.Chain
	// Do queues f on the host's loop and returns at once. f is dropped if the incarnation ends first.
	Do(f func(*node.Node))
}

// Server serves one incarnation of a host.
type Server struct {
	loop    Host
	metrics *metrics

	callers atomic.Pointer[callers]
	// informed says that the host has had the chance to learn of all its agents.
	informed atomic.Bool
	// sure is closed once the host can know which credentials were replaced, and readable once its agents may read rounds, which can be sooner.
	sure      chan struct{}
	readable  chan struct{}
	shares    *shares
	bad       badCredentials
	keyFile   keyFile
	desks     desks
	exchanges exchanges
	impacts   impacts
	// now is the loop's clock, which any goroutine may read. It is set before the first call is served.
	now func() time.Duration

	// The rest belongs to the loop.
	book     *credential.Book
	escrow   *escrow.Escrow
	feed     *feed
	pipes    loopPipes
	watch    *watch.Watch
	diskDays *float64          // How long the disk lasts, if that is known and finite.
	troubles map[string]string // By setting.
	// An agent comes back from its proposals with Describe.
	described  comebacks
	senders    senders
	successors successors
	// pruning holds how far each run of Prune that is under way has shown its archive.
	pruning map[*history.Log]uint64
}

// New returns a server that checks credentials against the secret and the replacements of a host's folder.
// damaged says that the host has set a damaged store aside.
func New(loop Host, folder config.Folder, secret keys.Secret, damaged bool) (*Server, error) {
	s := &Server{loop: loop, sure: make(chan struct{}), readable: make(chan struct{}), shares: newShares(), troubles: map[string]string{}, pruning: map[*history.Log]uint64{}}
	s.exchanges.open, s.described = map[manifest.AgentID][]*openExchange{}, comebacks{}
	s.senders.latest, s.successors = map[manifest.AgentID]sender{}, successors{}
	s.keyFile.folder, s.keyFile.secret = folder, secret
	book, err := credential.Load(folder, secret)
	if err != nil {
		return nil, err
	}
	s.metrics, s.desks.restaffed = newMetrics(s), make(chan staff, 1)
	s.callers.Store(&callers{})
	loop.Do(func(n *node.Node) {
		n.Watch.Start()
		n.Env.Leaving.Watch(func() { turnProposalsAway(n) })
		s.feed, s.watch, s.escrow, s.now = newFeed(n), n.Watch, n.Escrow, n.Env.Now
		s.pipes.watch(n)
		s.awaitManifests(n.Env)
		n.Escrow.Damaged = damaged
		n.Escrow.Found(book.Stamp)
		s.heedNeighbours(n)
		s.takeBook(n.Env, book)
		s.metrics.count(n)
		n.Env.ManifestChanged.Watch(func() { s.admit(n.Env) })
	})
	return s, nil
}

// Serve serves everything, on a listener from Listen, until ctx ends, which it must when the incarnation does.
// It then closes the listener and all connections, and the context of every request ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	mux := s.watchRoutes()
	mux.Handle(s.guard(anyRole)(qmeshv1connect.NewAgentServiceHandler(agentService{s}, handlerOptions, s.logDenials())))
	mux.Handle(s.guard(anyRole)(qmeshv1connect.NewDispatchServiceHandler(dispatchService{s}, handlerOptions, s.logDenials())))
	mux.Handle(s.guard(agentRole)(qmeshv1connect.NewMailServiceHandler(mailService{s}, handlerOptions, connect.WithReadMaxBytes(maxCursorRequest))))
	mux.Handle(s.guard(agentRole)("GET "+pipe.MailPath, http.HandlerFunc(mailService{s}.servePipe)))
	mux.Handle(s.guard(operatorRole)(qmeshv1connect.NewAdminServiceHandler(adminService{s}, handlerOptions, connect.WithReadMaxBytes(maxAdminRequest))))
	mux.Handle(s.guard(operatorRole)(qmeshv1connect.NewAuditServiceHandler(auditService{s}, handlerOptions)))
	return s.serve(ctx, listener, mux)
}

// ServeConsole is Serve for only what watches the host: the console, metrics, readiness, and reads of results and proofs.
func (s *Server) ServeConsole(ctx context.Context, listener net.Listener) error {
	mux := s.watchRoutes()
	mux.Handle(s.guard(viewerRole)(qmeshv1connect.NewDispatchServiceHandler(dispatchService{s}, handlerOptions, s.logDenials())))
	_, reads := qmeshv1connect.NewAgentServiceHandler(agentService{s}, handlerOptions)
	for _, procedure := range []string{
		qmeshv1connect.AgentServiceGetResultProcedure, qmeshv1connect.AgentServiceListSlotsProcedure, qmeshv1connect.AgentServiceExportProcedure,
	} {
		mux.Handle(s.guard(viewerRole)(procedure, reads))
	}
	return s.serve(ctx, listener, mux)
}

func (s *Server) watchRoutes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle(s.guard(viewerRole)(qmeshv1connect.NewOperatorServiceHandler(operatorService{s}, handlerOptions)))
	mux.Handle(s.guard(viewerRole)("GET /readyz", http.HandlerFunc(s.readyz)))
	mux.Handle(s.guard(viewerRole)("GET /metrics", s.metrics))
	mux.Handle("/", console.Handler())
	s.addStandardServices(mux)
	return mux
}

// handlerOptions apply to every service. Compression would cost more than it saves on a local socket.
var handlerOptions = connect.WithHandlerOptions(
	connect.WithReadMaxBytes(maxRequest),
	connect.WithInterceptors(namesDeadline),
	connect.WithCompression("gzip", nil, nil),
	connect.WithCodec(leanBinary{}),
	connect.WithCodec(strictJSON("json")),
	connect.WithCodec(strictJSON("json; charset=utf-8")),
)

func (s *Server) serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	// Credentials are known once the loop has run what New queued.
	if err := s.do(ctx, func(*node.Node) error { return nil }); err != nil {
		return listener.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.followKeyFile(ctx)
	return serveHTTP(ctx, listener, handler)
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	// Requests end only once their connections are closed. Their callers would otherwise be told "canceled", which is a refusal.
	requests, endRequests := context.WithCancel(context.WithoutCancel(ctx))
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			connectionOf(r.Context()).pinged.Store(r.ProtoMajor == 2)
			handler.ServeHTTP(w, r)
		}),
		BaseContext:       func(net.Listener) context.Context { return requests },
		ConnContext:       withConnection,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1024, MaxReadFrameSize: maxFrame, MaxReceiveBufferPerConnection: receiveWindow,
			SendPingTimeout: pingAfter, PingTimeout: pingPatience,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	stop := sync.OnceFunc(func() {
		_ = server.Close()
		endRequests()
	})
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// do runs f on the loop and returns its error. If ctx ends first, f may still run afterwards.
func (s *Server) do(ctx context.Context, f func(*node.Node) error) error {
	_, err := onLoop(ctx, s, func(n *node.Node) (struct{}, error) { return struct{}{}, f(n) })
	return err
}

// onLoop is do for a function with a result.
func onLoop[T any](ctx context.Context, s *Server, f func(*node.Node) (T, error)) (T, error) {
	return await(ctx, s, func(n *node.Node, done func(T, error)) { done(f(n)) })
}

// await starts work on the loop that calls done once, at once or later.
func await[T any](ctx context.Context, s *Server, start func(n *node.Node, done func(T, error))) (T, error) {
	type answer struct {
		value T
		err   error
	}
	answered := make(chan answer, 1)
	s.post(ctx, func(n *node.Node) {
		start(n, func(value T, err error) {
			select {
			case answered <- answer{value, err}:
			default: // The loop waits for nobody, even if an answer comes twice.
			}
		})
	})
	select {
	case a := <-answered:
		return a.value, a.err
	case <-ctx.Done():
		var none T
		return none, errGone
	}
}

// respond wraps a handler's result.
func respond[T any](message *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(message), nil
}
