package api

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTheNextIncarnationServesTheSameSocketWithNoWrite(t *testing.T) {
	at := endpoint.Parse("unix:" + tooltest.Must(os.MkdirTemp("", "s")) + "/api.sock")
	t.Cleanup(func() { _ = os.RemoveAll(filepath.Dir(at.Address)) })
	sockets := NewSockets(at)
	_ = tooltest.Must(sockets.Listen(at, "", "")).Close()
	waiting, err := at.Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	next := tooltest.Must(sockets.Listen(at, "", ""))
	_, _, _ = tooltest.Must(next.Accept()).Close(), waiting.Close(), next.Close()
	sockets.Release()
	if _, err := os.Lstat(at.Address); err == nil {
		t.Error("the socket's file is left")
	}
}
