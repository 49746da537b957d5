package host_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// toBeReplaced runs b so that it may halt, and returns a manifest that gives its part to another machine.
func toBeReplaced(t *testing.T, m *hosttest.Mesh) (file []byte, halted chan error) {
	m.Stop("b")
	ctx, cancel := context.WithCancel(context.Background())
	halted, options := make(chan error, 1), m.Options("b")
	go func() {
		halted <- host.Run(ctx, options)
		close(halted)
	}()
	t.Cleanup(func() {
		cancel()
		<-halted
	})
	time.Sleep(5 * time.Second)
	draft := m.Chain.Latest().Next(time.Now(), "a new machine for b")
	draft.Hosts[1] = setup.Enrol("b", draft.Hosts[1].Address, keys.Standard.NewSigner(keys.NewSecret().Signing), len(draft.Hosts[1].Seats))
	draft.SetTerms(m.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	return draft.Encode(), halted
}

func TestManifestThatHaltsTheMachineWhereItIsPublishedSpreadsThoughItsLinksFail(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := besideB(t)
		file, halted := toBeReplaced(t, m)
		dropLinksAsKeyEnds(m)
		must(t, install(t, m, "b", &qmeshv1.InstallManifestRequest{File: file, Anyway: true}))
		awaitManifest(t, m, "d", 2)
		if err := <-halted; err == nil {
			t.Error("the old machine has not halted")
		}
	})
}

func TestMachineThatNoNeighbourHearsRefusesTheManifestThatWouldHaltIt(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := besideB(t)
		file, _ := toBeReplaced(t, m)
		for _, neighbour := range []string{"a", "c", "e"} {
			m.Stop(neighbour)
		}
		if err := install(t, m, "b", &qmeshv1.InstallManifestRequest{File: file, Anyway: true}); err == nil || !strings.Contains(err.Error(), "publish it at a host that stays") {
			t.Fatalf("publishing gave %v", err)
		}
		awaitManifest(t, m, "b", 1)
	})
}
