package api_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestHostThatIsCutOffReadmitsNoSilentHost(t *testing.T) {
	tooltest.ExpectFailure(t, "TC6", "alone: <nil>")
	hosttest.Test(t, func(t *testing.T) {
		publishWhileCutOff(t, func(draft *manifest.Draft) {
			draft.Hosts[0] = setup.Enrol("a", draft.Hosts[0].Address, keys.Standard.NewSigner(keys.NewSecret().Signing), len(draft.Hosts[0].Seats))
		})
	})
}
