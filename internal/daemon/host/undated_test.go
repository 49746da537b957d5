package host_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestUndatedIDThatTimesOutIsOfferedADate(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.Start(t, sim.Layout("a-b b-c c-a c-d"))
		m.AwaitReady("a", "b", "c", "d")
		m.Stop("c")
		dated, err := m.Agent("a").Dated(t.Context(), "main", "shed")
		if err != nil {
			t.Fatal(err)
		}
		for _, id := range []string{"shed", dated} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := m.Agent("a").Decide(ctx, &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}})
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "--dated") != (id != dated) {
				t.Errorf("%s: %v", id, err)
			}
		}
	})
}
