package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// oneConn is a listener with a single connection.
type oneConn struct {
	net.Listener
	conn net.Conn
}

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*oneConn) Close() error { return nil }

// connTo returns a Conn whose every connection is in memory, and is given to serve.
func connTo(t *testing.T, conn *Conn, serve func(net.Conn)) *Conn {
	conn.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(t.Context(), func() { _ = far.Close() })
		go serve(far)
		return near, nil
	}
	conn.upgrades.DialContext = conn.transport.DialContext
	t.Cleanup(conn.Close)
	return conn
}

// wantEachEnds has a read and a follower each end with an error that names a cause, and not wait for their context.
func wantEachEnds(t *testing.T, agent *Agent, cause string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := agent.Describe(ctx)
	errs := []error{err}
	for _, err := range agent.Motions(ctx) {
		errs = append(errs, err)
	}
	for _, err := range errs {
		if errors.Is(err, context.DeadlineExceeded) || !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("got %v, want %q at once", err, cause)
		}
	}
}

func TestWrongCertificateIsReportedAndNotWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		template := &x509.Certificate{DNSNames: []string{"host"}, NotAfter: time.Now().Add(time.Hour)}
		der := tooltest.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
		conn := connTo(t, DialTLS("host:7381", &tls.Config{RootCAs: x509.NewCertPool()}), func(far net.Conn) {
			_ = far.SetDeadline(time.Now().Add(time.Millisecond)) // A pipe has no room for the alert that crosses the handshake.
			_ = tls.Server(far, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}).Handshake()
			_ = far.Close()
		})
		wantEachEnds(t, conn.Agent("x"), "unknown authority")
	})
}

func hostThatAnswers(t *testing.T, size int) *Conn {
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/grpc")
		_, err := w.Write(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)))
		for piece, left := make([]byte, 1<<20), size; left > 0 && err == nil; left -= len(piece) {
			_, err = w.Write(piece[:min(left, len(piece))])
		}
	})}
	server.Protocols.SetUnencryptedHTTP2(true)
	return connTo(t, tooltest.Must(Dial("unix:host")), func(far net.Conn) { _ = server.Serve(&oneConn{conn: far}) })
}

func TestReplyOverTheLimitIsRefusedAndNotKept(t *testing.T) {
	tooltest.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		wantEachEnds(t, hostThatAnswers(t, maxReplyBytes+1).Agent("x"), "larger than")
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > maxReplyBytes {
			t.Errorf("it took %d bytes", after.TotalAlloc-before.TotalAlloc)
		}
	})
}

func TestCallThatCannotWorkIsNotMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := hostThatAnswers(t, 10)
		wantEachEnds(t, conn.Agent("x"), "unmarshal")
		wantEachEnds(t, conn.Agent("two\nlines"), "line break")
	})
}
