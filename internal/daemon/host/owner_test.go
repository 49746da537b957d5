package host_test

import (
	"errors"
	"os"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestDataOfAnotherNetworkOrHostIsRefusedAndKept(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	for name, marked := range map[string]bool{"marked": true, "format 1": false} {
		t.Run(name, func(t *testing.T) {
			hosttest.Test(t, func(t *testing.T) {
				trial, live := hosttest.Start(t, sim.Layout("a-b")), hosttest.New(t, sim.Layout("a-b b-c"))
				trial.AwaitReady("a", "b")
				synced := make(chan error)
				trial.Do("a", func(n *node.Node) {
					if !marked {
						n.Env.Disk.Delete("owner", []byte("owner"))
					}
					n.Env.Disk.Sync(func(err error) { synced <- err })
				})
				must(t, <-synced)
				trial.Stop("a")
				trial.Stop("b")
				trial.Wipe("b")

				for _, other := range []host.Options{live.Options("a"), trial.Options("b")} {
					must(t, os.Rename(trial.Folder("a").Data(), other.Folder.Data()))
					if err := host.Run(t.Context(), other); !errors.Is(err, host.ErrForeignData) || !errors.Is(err, host.ErrHalted) {
						t.Fatalf("%s ran on another's data, and ended with %v", other.Folder, err)
					}
					must(t, os.Rename(other.Folder.Data(), trial.Folder("a").Data()))
				}
				trial.Start("a")
				trial.Start("b")
				trial.AwaitReady("a", "b")
			})
		})
	}
}
