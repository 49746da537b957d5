package survey

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// ConditionOf returns the mesh as a host's status shows it, or says why that host cannot know it.
func ConditionOf(status *qmeshv1.StatusResponse) (c Condition, err error) {
	for _, host := range status.GetTroubled() {
		state := host.GetState()
		if host.GetDown() || state == qmeshv1.HostView_STATE_DOWN || state == qmeshv1.HostView_STATE_CUT_OFF {
			c.Down = append(c.Down, host.GetName())
		}
		if state == qmeshv1.HostView_STATE_CONFINED || state == qmeshv1.HostView_STATE_REMOVED {
			c.Quarantined = append(c.Quarantined, host.GetName())
		}
		if state == qmeshv1.HostView_STATE_CANNOT_VOTE {
			c.Unable = append(c.Unable, host.GetName())
		}
	}
	for _, link := range status.GetLinksDown() {
		c.LinksDown = append(c.LinksDown, [2]string{link.GetA(), link.GetB()})
	}
	c.Silent = map[string][]string{}
	for _, a := range status.GetAuthorities() {
		for _, host := range a.GetMissing() {
			if !slices.Contains(c.Down, host) && !slices.Contains(c.Quarantined, host) && !slices.Contains(c.Unable, host) {
				c.Unable = append(c.Unable, host)
			}
		}
		if silent := a.GetSilentAgents(); len(silent) > 0 {
			c.Silent[a.GetName()] = silent
		}
	}
	var why string
	switch {
	case slices.Contains(c.Quarantined, status.GetHost()):
		why = "it is quarantined itself"
	case status.GetLinksUp() == 0 && status.GetHosts() > 1:
		why = "it hears no neighbour"
	case !status.GetInformed():
		why = "it has just started, or is catching up"
	case status.GetOutOfTouch():
		why = "it is cut off from a part of the mesh, or was a moment ago"
	default:
		return c, nil
	}
	return Condition{}, fmt.Errorf("host %s does not know which hosts are down or quarantined, since %s: ask another, or again later", status.GetHost(), why)
}

// AddHandovers takes the handovers that wait from a host's export of its manifests.
func (c *Condition) AddHandovers(export *qmeshv1.Bundle) error {
	chain, err := manifest.NewChain(keys.Standard, export.GetManifests()...)
	if err != nil {
		return err
	}
	network, err := verify.Open(chain.Latest().NetworkID().String(), export.GetManifests()...)
	if err != nil {
		return err
	}
	if err := network.Learn(export.GetBoundaries()...); err != nil {
		return err
	}
	c.Outgoing = map[string][]*manifest.Body{}
	for id, a := range chain.Latest().Authorities {
		for _, term := range chain.Terms(manifest.AuthorityID(id)) {
			if term < network.Begun(a.Name) || !network.Waiting(a.Name) {
				continue
			}
			m, err := chain.At(term)
			if err != nil {
				return err
			}
			if m.Authorities[id].ForcedFrom != 0 {
				c.Outgoing[a.Name] = nil
			}
			if term != a.Term {
				c.Outgoing[a.Name] = append(c.Outgoing[a.Name], &m.Body)
			}
		}
	}
	return nil
}
