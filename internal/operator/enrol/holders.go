package enrol

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// checkHolders refuses a manifest that retires all who can hold some history, and also brings in a host.
// Running hosts would refuse it, and the newcomer that starts with it could get no link by which to copy.
func checkHolders(chain *manifest.Chain, next *manifest.Body) error {
	if chain == nil || slices.ContainsFunc(chain.Latest().Archivers, next.Active) {
		return nil
	}
	last := chain.Latest()
	var newcomers []manifest.HostID
	for at, host := range next.Hosts {
		if id := manifest.HostID(at); next.Active(id) && !last.Trusts(id, host.Key) {
			newcomers = append(newcomers, id)
		}
	}
	if len(newcomers) == 0 {
		return nil
	}
	risks, err := history.Risks(chain, &manifest.Manifest{Body: *next})
	for _, risk := range risks {
		if a := last.Authorities[risk.Authority]; (risk.Term == a.Term && !risk.Doubtful) || (risk.Term == 0 && len(last.Archivers) > 0) {
			return fmt.Errorf("the manifest retires the hosts that hold the last copies of the tallies of %q, before %s can have copied them: "+
				"keep those in the topology for now, and retire them in a later manifest; if they are stolen or lost, name them with --revoke", a.Name, next.HostNames(newcomers))
		}
	}
	return err
}
