package client_test

import (
	"errors"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestCallWaitsItsTurnAtASocketWhoseBacklogIsFull(t *testing.T) {
	tooltest.Slow(t)
	t.Chdir(t.TempDir()) // A socket's path is short.
	const path = "socket"
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err = errors.Join(err, unix.Bind(fd, &unix.SockaddrUnix{Name: path}), unix.Listen(fd, 0)); err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(fd), path)
	defer func() { _ = file.Close() }()
	listener, err := net.FileListener(file)
	if err != nil {
		t.Fatal(err)
	}
	for !errors.Is(err, unix.EAGAIN) {
		var other net.Conn
		if other, err = new(net.Dialer).DialContext(t.Context(), "unix", path); err == nil {
			t.Cleanup(func() { _ = other.Close() })
		} else if !errors.Is(err, unix.EAGAIN) {
			t.Fatal(err)
		}
	}
	server := &http.Server{Handler: http.NotFoundHandler(), Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute}
	server.Protocols.SetUnencryptedHTTP2(true)
	defer func() { _ = server.Close() }()
	time.AfterFunc(time.Second/2, func() { _ = server.Serve(listener) })
	conn, err := client.Dial("unix:" + path)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, err = client.Service(conn, "", qmeshv1connect.NewAgentServiceClient).Describe(hosttest.Context(t), connect.NewRequest(&qmeshv1.DescribeRequest{}))
	if connect.CodeOf(err) != connect.CodeUnimplemented {
		t.Errorf("the server's answer did not come: %v", err)
	}
}
