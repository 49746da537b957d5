//go:build open_bugs

package api_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
)

func TestHostThatIsCutOffReadmitsNoSilentHost(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		publishWhileCutOff(t, func(draft *manifest.Draft) {
			draft.Hosts[0] = setup.Enrol("a", draft.Hosts[0].Address, keys.Standard.NewSigner(keys.NewSecret().Signing), len(draft.Hosts[0].Seats))
		})
	})
}
