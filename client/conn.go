// Package client is the library with which a Go agent uses its own host.
//
//	conn, err := client.Dial("unix:/var/lib/qmesh/api.sock")
//	agent := conn.Agent(credential)
//	for motion, err := range agent.Motions(ctx) {
//		reply, err := agent.Vote(ctx, motion, "shed")
//	}
//
// Calls outlive the host: they wait while it restarts, with or without its disk, until their
// context ends. Other errors are the host's refusals, and connect.CodeOf gives their kind, or else
// what waiting cannot cure, such as a certificate that is not trusted, or a reply of over 64 MiB.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// ErrClosed is returned by calls on a Conn that has been closed.
var ErrClosed = errors.New("the connection has been closed")

// Pauses between attempts to reach a host. The longest is short against a round, so that an agent
// misses no round on its own account once its host is back.
const (
	firstPause   = 5 * time.Millisecond
	longestPause = 200 * time.Millisecond
)

// deadAfter is how long a remote host's machine may leave data or probes unanswered.
const deadAfter = 6 * time.Second

// Conn is a connection to one host. Any number of agents and goroutines may share it, and their
// votes and events then travel in common batches. Each Mail opens a connection of its own.
type Conn struct {
	url string
	// transport speaks HTTP/2, and upgrades the HTTP/1.1 that opens a pipe.
	transport, upgrades *http.Transport
	life                context.Context
	end                 context.CancelFunc

	mu         sync.Mutex
	current    *session
	openedWith string
}

// Dial returns a connection to the host at address: "unix:PATH" or a loopback
// "HOST:PORT". It connects on first use, so the host need not be running yet.
func Dial(address string) (*Conn, error) {
	at := endpoint.Parse(address)
	if !at.Local() {
		return nil, fmt.Errorf("%s is not on loopback: a credential may cross a network only under TLS", address)
	}
	transport := &http.Transport{
		Protocols: new(http.Protocols),
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := at.Dial(ctx)
			if at.Network == "unix" && errors.Is(err, syscall.EAGAIN) {
				return awaitTurn(ctx, at.Address)
			}
			return conn, err
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return newConn("http://localhost", transport), nil
}

// DialTLS is Dial for a host that serves its API under TLS at "host:port".
// A connection that the network has dropped without a word is given up after about 6 s, and made again.
func DialTLS(address string, config *tls.Config) *Conn {
	dialer := &net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: deadAfter / 3, Interval: deadAfter / 6, Count: 4},
		Control:         limitRetransmission,
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		return endpoint.Endpoint{Network: network, Address: address}.DialWith(ctx, dialer)
	}
	return newConn("https://"+address, &http.Transport{DialContext: dial, TLSClientConfig: config, ForceAttemptHTTP2: true})
}

func newConn(url string, transport *http.Transport) *Conn {
	life, end := context.WithCancel(context.Background())
	transport.DialContext = dialWithin(life, transport.DialContext)
	upgrades := &http.Transport{DialContext: transport.DialContext, TLSClientConfig: transport.TLSClientConfig.Clone(), Protocols: new(http.Protocols)}
	upgrades.Protocols.SetHTTP1(true)
	if upgrades.TLSClientConfig != nil {
		upgrades.TLSClientConfig.NextProtos = nil
	}
	return &Conn{url: url, transport: transport, upgrades: upgrades, life: life, end: end}
}

// Close ends all calls in progress.
func (c *Conn) Close() {
	c.end()
	c.transport.CloseIdleConnections()
	c.upgrades.CloseIdleConnections()
}

// Service returns a generated client that calls the host with a credential. It makes each call
// once, and does not wait for a host that is down.
//
//	operator := client.Service(conn, credential, qmeshv1connect.NewOperatorServiceClient)
func Service[T any](c *Conn, credential string, build func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	// Compression costs more than it saves on a local socket.
	plain := connect.WithAcceptCompression("gzip", nil, nil)
	limited := func(bytes int) T {
		return build(newBearer(c.transport, credential), c.url, connect.WithGRPC(), plain, connect.WithReadMaxBytes(bytes))
	}
	service := limited(maxReplyBytes)
	if agent, ok := any(&service).(*qmeshv1connect.AgentServiceClient); ok {
		*agent = withBundles{*agent, any(limited(maxBundleBytes)).(qmeshv1connect.AgentServiceClient)}
	}
	return service
}

type bearer struct {
	transport  *http.Transport
	credential string
}

func newBearer(transport *http.Transport, credential string) bearer {
	return bearer{transport, strings.TrimSpace(credential)}
}

func (b bearer) check() error {
	if strings.ContainsFunc(b.credential, unicode.IsControl) {
		return errCredential
	}
	return nil
}

func (b bearer) Do(r *http.Request) (*http.Response, error) {
	if err := b.check(); err != nil {
		return nil, err
	}
	if b.credential != "" {
		r.Header.Set("Authorization", "Bearer "+b.credential)
	}
	return b.transport.RoundTrip(r)
}

// session returns the shared stream, and opens another with credential if the last has ended.
func (c *Conn) session(ctx context.Context, credential string) (*session, error) {
	if err := newBearer(nil, credential).check(); err != nil { // It would end the stream for every agent.
		return nil, err
	}
	c.mu.Lock()
	if c.current == nil || c.current.life.Err() != nil {
		c.current = openSession(c.life, Service(c, credential, qmeshv1connect.NewAgentServiceClient))
		c.openedWith = credential
	}
	s, own := c.current, c.openedWith == credential
	c.mu.Unlock()
	select {
	case <-s.accepted:
		return s, nil
	case <-s.life.Done():
		// A refused credential is its holder's error. Other agents try again with their own.
		if refusal := s.refusal.Load(); refusal != nil && own {
			return nil, refusal
		}
		return nil, context.Cause(s.life)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// lastSession returns the session that was opened last. Its life ends with the connection.
func (c *Conn) lastSession() *session {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current
}

// retry runs attempt until it succeeds, fails for good, or ctx ends.
func (c *Conn) retry(ctx context.Context, attempt func() error) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := attempt()
		if err == nil || !transient(err) {
			return err
		}
		select {
		case <-time.After(pause):
		case <-c.life.Done():
			return ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
	}
}
