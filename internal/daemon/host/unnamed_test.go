package host_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestHostWithNoStoreAndAKeyNewerThanItsManifestsAsksItsNeighbours(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		next := keys.NewSecret()
		next.Host = "b"
		must(t, os.WriteFile(m.Folder("b").KeyFile(), next.Encode(), 0o600))
		amend(t, m, func(d *manifest.Draft) {
			d.Hosts[1] = setup.Enrol("b", d.Hosts[1].Address, keys.Standard.NewSigner(next.Signing), len(d.Hosts[1].Seats))
		})
		m.Start("a")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := host.Run(ctx, m.Options("b")); errors.Is(err, host.ErrHalted) {
			t.Fatalf("it halts: %v", err)
		}
		m.Start("b")
		awaitLink(t, m, "b", 0)
	})
}
