package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (m mesh) branch(t *testing.T, notes ...string) *manifest.Chain {
	chain := m.Chain
	for _, note := range notes {
		draft := chain.Latest().Next(time.Now(), note)
		draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		var err error
		if chain, err = chain.Extend(draft.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	return chain
}

func TestNeighboursOnTwoBranchesStayApartAndBothSayWhy(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, notes := range [][]string{{"right"}, {"right", "longer"}} {
			m := newMesh(t, "a-b")
			left, right := m.branch(t, "left"), m.branch(t, notes...)
			a, b := m.start(t, 0, m.Secrets[0].Signing, left), m.start(t, 1, m.Secrets[1].Signing, right)
			ofA := left.Latest().Hash
			ofB, _ := right.HashAt(2)
			const words = "two manifests were signed with one number, so links stay down until all hosts hold the same: " +
				"%s says that its manifest 2 has the hash %.16s, and this host's %.16s"
			for p, want := range map[*peer]string{a: fmt.Sprintf(words, "b", ofB, ofA), b: fmt.Sprintf(words, "a", ofA, ofB)} {
				select {
				case got := <-p.frames:
					if got != want {
						t.Errorf("with %d manifests on b: got %q, want %q", len(notes)+1, got, want)
					}
				case <-time.After(time.Minute):
					t.Fatalf("never got %q", want)
				}
			}
		}
	})
}

// causeLog holds the first cause that is logged.
type causeLog chan error

func (l causeLog) note(_ []string, field slog.Attr) slog.Attr {
	if field.Key == "cause" && len(l) == 0 {
		l <- field.Value.Any().(error)
	}
	return field
}

// The peer's manifest 2 is being checked when this host adopts another.
func TestAHostNamesItsManifestToAPeerThatHasThatNumberAlready(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b")
		m.dial = func(context.Context, core.HostID, string) (net.Conn, error) { return nil, net.ErrClosed }
		a, b := m.start(t, 0, m.Secrets[0].Signing, m.branch(t, "left")), m.start(t, 1, m.Secrets[1].Signing, m.branch(t, "right"))
		near, far := net.Pipe()
		c := &connection{offered: 1, socket: far}
		c.Conn = watchedConn{far, a.links, c}
		c.ctx, c.close = context.WithCancel(t.Context())
		c.peerHolds.Store(2)
		a.links.Post(func() {
			tooltest.Must(0, a.links.takeOver(c))
			a.links.offer(c)
			c.enqueue(kindFrame, []byte("rests on the left"))
		})
		other, causes := &connection{socket: near}, make(causeLog, 1)
		other.Conn = watchedConn{near, b.links, other}
		other.ctx, other.close = context.WithCancel(t.Context())
		b.links.Post(func() {
			b.links.log, b.links.connections[0] = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: causes.note})), other
			tooltest.Must(0, b.links.takeOver(other))
		})
		err := <-causes
		if len(b.frames) > 0 {
			t.Errorf("read %q", <-b.frames)
		}
		if _, apart := errors.AsType[*branchError](err); !apart {
			t.Errorf("the link ended with %v", err)
		}
	})
}
