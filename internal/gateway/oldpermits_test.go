package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// restoreAfterARestart has a gateway shed, restart and restore. Version 5 leaves no stamp beside its permits.
func restoreAfterARestart(t *testing.T, stamped bool) {
	onBench(t, counted, func(b *bench) {
		b.order("shed", "30")
		b.want(5*second, "trip=1", "")
		if !stamped {
			tooltest.Must(0, os.Remove(filepath.Join(b.g.mesh.State, permitsFile)))
		}
		b.restart(0)
		b.order("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestStampedPermitOutlastsARestart(t *testing.T) { restoreAfterARestart(t, true) }

func TestPermitOfVersion5OutlastsTheUpgrade(t *testing.T) {
	tooltest.ExpectFailure(t, "EL5", "shut=1")
	restoreAfterARestart(t, false)
}
