package api

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// survey is what one host holds against each host of the mesh, at one moment.
type survey struct {
	node *node.Node
	// suspects holds the reason for each suspicion.
	suspects map[core.HostID]string
}

func newSurvey(n *node.Node) survey {
	s := survey{n, map[core.HostID]string{}}
	for _, suspect := range slices.Concat(n.Routes.Suspects(), n.Gather.Suspects()) {
		if suspect.Host == suspect.Peer {
			s.suspects[suspect.Host] = strings.TrimPrefix(suspect.String(), "suspect: ")
		}
	}
	for _, host := range n.Witness.Suspects() {
		s.suspects[host] = "it has not met this host's audit challenges"
	}
	for _, neighbour := range n.Env.Manifest().Neighbours(n.Env.Self) {
		if !n.Relay.Up(neighbour) {
			s.suspects[neighbour] = "a neighbour with no connection: it is down, or the link is"
		}
	}
	return s
}

// state gives the gravest state that applies.
func (s survey) state(host core.HostID) qmeshv1.HostView_State {
	n := s.node
	entry := &n.Env.Manifest().Hosts[host]
	switch twin := n.Presence.Twin(host); {
	case entry.Retired:
		return qmeshv1.HostView_STATE_RETIRED
	case n.Quarantine.Quarantined(host) && n.Quarantine.Containment().Carriage(host) == core.Confined:
		return qmeshv1.HostView_STATE_CONFINED
	case n.Quarantine.Quarantined(host):
		return qmeshv1.HostView_STATE_REMOVED
	case twin != nil && twin.Key == entry.Key:
		return qmeshv1.HostView_STATE_TWIN
	case s.suspects[host] != "":
		return qmeshv1.HostView_STATE_SUSPECT
	}
	return qmeshv1.HostView_STATE_OK
}

func (s survey) view(host core.HostID) *qmeshv1.HostView {
	n, m := s.node, s.node.Env.Manifest()
	view := &qmeshv1.HostView{Name: m.Hosts[host].Name, State: s.state(host), Basis: qmeshv1.Basis_BASIS_VERIFIED}
	switch view.GetState() {
	case qmeshv1.HostView_STATE_RETIRED:
		view.Reason = fmt.Sprintf("The operator has retired or revoked it, as manifest %d shows.", m.Number)
	case qmeshv1.HostView_STATE_CONFINED, qmeshv1.HostView_STATE_REMOVED:
		record := n.Quarantine.Against(host)
		view.Reason, view.Since = validText(proof.Explain(n.Env.Chain, record.Finding)), timestamppb.New(record.Received)
		view.Dependents = hostNames(m, n.Quarantine.Containment().Dependants(host))
	case qmeshv1.HostView_STATE_TWIN:
		twin := n.Presence.Twin(host)
		view.Reason, view.Since = twin.Explain(n.Env.Chain), timestamppb.New(twin.Received)
	default:
		view.Reason, view.Basis = s.suspects[host], qmeshv1.Basis_BASIS_CLAIMED
	}
	return view
}

func (s survey) views(troubledOnly bool) (views []*qmeshv1.HostView) {
	for i := range s.node.Env.Manifest().Hosts {
		if host := core.HostID(i); !troubledOnly || s.state(host) != qmeshv1.HostView_STATE_OK {
			views = append(views, s.view(host))
		}
	}
	return views
}
