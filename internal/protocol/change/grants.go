package change

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	orders "github.com/quarantine-mesh/qmesh/internal/format/step"
)

// checkGrants refuses one under which no order could be given.
func checkGrants(b *manifest.Body) error {
	const longestPeriod = orders.ValidFor / 3
	for _, g := range b.Grants {
		for _, id := range g.Approvers {
			if asker, approver := b.Agents[g.Agent], b.Agents[id]; asker.Host == approver.Host {
				return refuse("%q cannot give %q a second person's approval, since one host speaks for both: put them on two hosts", approver.Name, asker.Name)
			}
		}
		if a := &b.Authorities[g.Authority]; a.MaxValidity < orders.Lapse || a.Period > longestPeriod {
			return refuse("authority %q has a dispatcher, so it needs a max_validity of %v or more, and a period of %v or less", a.Name, orders.Lapse, longestPeriod)
		}
	}
	return nil
}
