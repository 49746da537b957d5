package link

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRemovedNeighbourGainsNothingByConnectingAgain(t *testing.T) {
	for name, c := range map[string]struct{ connections, bytes int }{"large frames": {6, trickleRate / 2}, "none to speak of": {12, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Test(t, func(t *testing.T) {
				m := newMesh(t, "a-b")
				m.dial = func(context.Context, core.HostID, string) (net.Conn, error) { return nil, net.ErrClosed }
				a, b := m.start(t, 0, m.Secrets[0].Signing, m.Chain), m.start(t, 1, m.Secrets[1].Signing, m.Chain)
				removed := make(chan struct{})
				b.links.Post(func() {
					b.removesAll = true
					b.links.env.StandingChanged.Fire()
					close(removed)
				})
				<-removed
				began, frame := time.Now(), bytes.Repeat([]byte{1}, c.bytes)
				for range c.connections {
					raw := tooltest.Must(memnet.Dial(m.listeners[1].Addr().String()))
					conn := tooltest.Must(a.links.greet(t.Context(), raw, &attempt{peer: 1, turn: &turn{}}))
					tooltest.Must(conn.Write(appendMessage(nil, kindFrame, frame)))
					b.await(t, string(frame))
					conn.close()
				}
				if took := time.Since(began); took < 3*time.Second/2 {
					t.Errorf("three seconds' worth was read in %v", took)
				}
			})
		})
	}
}
