package api_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func startPair(t *testing.T) *hosttest.Mesh {
	t.Helper()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	mesh.AwaitReady("a", "b")
	return mesh
}

// The Go library uses a pipe, so this is the way of other languages.
func TestExchangeOverGRPCTalksToTheGoLibrary(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		ctx, cancel := context.WithCancel(hosttest.Context(t))
		defer cancel()
		conn, credential := mesh.Dial("a")
		stream := client.Service(conn, credential, qmeshv1connect.NewMailServiceClient).Exchange(ctx)
		send := func(request *qmeshv1.ExchangeRequest) {
			if err := stream.Send(request); err != nil {
				t.Fatal(err)
			}
		}
		send(&qmeshv1.ExchangeRequest{Receive: true, Batches: []*qmeshv1.Batch{{To: "b", Session: 7, First: 1, Payloads: [][]byte{[]byte("ping")}}}})

		mail := checked(mesh.Agent("b").Mail(client.MailOptions{Receive: true}))(t)
		defer mail.Close()
		got := checked(mail.Receive(ctx))(t)
		if len(got) != 1 || string(got[0].Payload) != "ping" {
			t.Fatalf("b got %v", got)
		}
		mail.Confirm(got...)
		checked(mail.Send("a", []byte("pong"), time.Minute))(t)

		for consumed, answered := false, false; !consumed || !answered; {
			update := checked(stream.Receive())(t)
			for _, r := range update.GetReceipts() {
				consumed = consumed || r.GetState() == client.MessageConsumed
			}
			for _, d := range update.GetDeliveries() {
				answered = string(d.GetPayloads()[0]) == "pong"
			}
		}
		if err := stream.CloseRequest(); err != nil {
			t.Fatal(err)
		}
		if update, err := stream.Receive(); !errors.Is(err, io.EOF) {
			t.Errorf("the stream ended with %v, %v", update, err)
		}
	})
}

// upgrade asks for a pipe, and sends some bytes without waiting for the answer.
func upgrade(t *testing.T, mesh *hosttest.Mesh, credential, protocol, early string) (status int, p *pipe.Pipe) {
	t.Helper()
	status, p, _ = upgradeConn(t, mesh, credential, protocol, early)
	return status, p
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

func upgradeConn(t *testing.T, mesh *hosttest.Mesh, credential, protocol, early string) (int, *pipe.Pipe, halfCloser) {
	t.Helper()
	conn := checked(hosttest.Dial(t.Context(), mesh.Socket("a")))(t).(halfCloser)
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	checked(fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n%s",
		pipe.MailPath, credential, protocol, early))(t)
	reader := bufio.NewReader(conn)
	response := checked(http.ReadResponse(reader, nil))(t) //nolint:bodyclose // The connection is closed instead.
	return response.StatusCode, pipe.New(reader, conn, 2<<20), conn
}

func TestPipeRefusesStrangersAndBadFrames(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		_, credential := mesh.Dial("a")
		if status, _ := upgrade(t, mesh, "wrong", pipe.Protocol, ""); status != http.StatusUnauthorized {
			t.Errorf("a stranger got status %d", status)
		}
		if status, _ := upgrade(t, mesh, credential, "websocket", ""); status != http.StatusBadRequest {
			t.Errorf("another protocol got status %d", status)
		}
		for frame, want := range map[string]connect.Code{
			"\x00\xff\xff\xff\xff":     connect.CodeResourceExhausted,
			"\x07\x00\x00\x00\x00":     connect.CodeInvalidArgument,
			"\x00\x00\x00\x00\x01\xff": connect.CodeInvalidArgument,
		} {
			status, p := upgrade(t, mesh, credential, pipe.Protocol, frame)
			if err := p.Receive(new(qmeshv1.ExchangeResponse)); status != http.StatusSwitchingProtocols || !connect.IsWireError(err) || connect.CodeOf(err) != want {
				t.Errorf("the frame %q got status %d and %v", frame, status, err)
			}
		}

		_, p := upgrade(t, mesh, credential, pipe.Protocol, "\x00\x00\x00\x00\x00\x02\x00\x00\x00\x00")
		if hello, end := p.Receive(new(qmeshv1.ExchangeResponse)), p.Receive(new(qmeshv1.ExchangeResponse)); hello != nil || !errors.Is(end, io.EOF) {
			t.Errorf("an empty request and an end got %v, and then %v", hello, end)
		}
	})
}
