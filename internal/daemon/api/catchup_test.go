package api

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestCallIsNotWantedIfItsCallersLeavingIsStillUnread(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	listener := tooltest.Must(Listen(endpoint.Parse("unix:"+path), "", ""))
	defer func() { _ = listener.Close() }()
	for _, what := range []string{"stays", "hangs up", "cancels"} {
		caller := tooltest.Must(net.Dial("unix", path))
		c := tooltest.Must(listener.Accept()).(*connection)
		ctx, cancel := context.WithCancel(t.Context())
		switch what {
		case "hangs up":
			_ = caller.Close()
		case "cancels":
			tooltest.Must(caller.Write([]byte{0}))
		}
		go func() { // The server's reader, which is slow to go on after a pause.
			time.Sleep(20 * time.Millisecond)
			for n := 1; n > 0; {
				if n, _ = c.Read(make([]byte, 1)); n > 0 {
					cancel()
				}
			}
		}()
		if wanted := c.catchUp(ctx, time.Minute); wanted != (what == "stays") {
			t.Errorf("the caller %s, and its call is wanted: %v", what, wanted)
		}
		_, _ = caller.Close(), c.Close()
		cancel()
	}
}
