package e2e

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
)

func TestRunningMachinesAreNotReplacedWithTheLastCopiesOrAsARotation(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decideAndPrune(t)
	first, secrets := a.Chain, map[manifest.HostID]keys.Secret{4: keys.NewSecret(), 5: keys.NewSecret()}
	rekey := func(readmitted bool, hosts ...manifest.HostID) string {
		a.Chain = first
		return a.signNext(t, time.Now(), func(b *manifest.Body) {
			for _, id := range hosts {
				b.Hosts[id] = setup.Enrol(b.Hosts[id].Name, b.Hosts[id].Address, keys.Standard.NewSigner(secrets[id].Signing), len(b.Hosts[id].Seats))
			}
			if !readmitted {
				b.SetRotations(first.Latest())
			}
		})
	}
	a.qmesh(t, "a", "manifest", "publish", rekey(true, 4, 5)).Want(2, "last copies of the pruned rounds")
	a.qmesh(t, "a", "manifest", "publish", rekey(false, 4)).Want(2, "--readmit e")
	must(t, config.SaveKey(a.Options("e").Folder.NextKeyFile(), secrets[4]))
	must(t, config.SaveKey(a.Options("f").Folder.NextKeyFile(), secrets[5]))
	a.qmesh(t, "a", "manifest", "publish", rekey(false, 4, 5)).Want(0)
}
