package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// slowToClose puts time between a server's stop and the end of its connections.
type slowToClose struct{ net.Listener }

func (l slowToClose) Close() error {
	time.Sleep(50 * time.Millisecond)
	return l.Listener.Close()
}

// Whatever a handler answered then, its caller would take for a refusal.
func TestStoppingHostAnswersNoCallThatItCutsShort(t *testing.T) {
	at := endpoint.Endpoint{Network: "unix", Address: t.TempDir()}
	ctx, stop := context.WithCancel(t.Context())
	listener := slowToClose{Admit(tooltest.Must(memnet.Listen(at.String())))}
	go func() {
		_ = serveHTTP(ctx, listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			stop()
			<-r.Context().Done()
		}))
	}()
	conn := tooltest.Must(at.Dial(t.Context()))
	defer func() { _ = conn.Close() }()
	tooltest.Must(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	if answer, _ := io.ReadAll(conn); len(answer) > 0 {
		t.Errorf("it answered %q", answer)
	}
}
