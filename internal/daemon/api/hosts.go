package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// faults gives each of a host's faults its words, and its label in the metrics.
var faults = []struct {
	fault        watch.Faults
	label, words string
}{
	{watch.WrongClock, "clock", "its clock is wrong"},
	{watch.DiskFailing, "disk", "its disk takes no writes"},
	{watch.NotCounted, "not_counted", "its ballots are not being counted"},
	{watch.CatchingUp, "catching_up", "it is still catching up"},
	{watch.DiskLow, "disk_space", "its disk will be full within a week"},
	{watch.Keyless, "old_key", "it lacks the earlier key that a handover needs"},
	{watch.OffRelease, "release", "it or a neighbour lacks the manifest's release, or has gone back from it"},
}

// survey is what one host knows of each host of the mesh, at one moment.
type survey struct {
	node     *node.Node
	watch    *watch.Watch
	suspects *suspect.Ranking
}

func (s *Server) survey(n *node.Node) survey {
	s.watch.Refresh()
	return survey{n, s.watch, s.watch.Suspects()}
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
	case s.watch.Reach(host) == watch.Down:
		return qmeshv1.HostView_STATE_DOWN
	case s.watch.Reach(host) == watch.CutOff:
		return qmeshv1.HostView_STATE_CUT_OFF
	case s.watch.Report(host).Faults.StopVoting():
		return qmeshv1.HostView_STATE_CANNOT_VOTE
	case s.isSuspect(host):
		return qmeshv1.HostView_STATE_SUSPECT
	case len(s.watch.Report(host).Silent) > 0:
		return qmeshv1.HostView_STATE_AGENTS_SILENT
	}
	return qmeshv1.HostView_STATE_OK
}

// handicap says what stops a host from voting now, or returns "".
func (s survey) handicap(host core.HostID) string {
	switch outage := s.watch.Outage(host); outage.Reach {
	case watch.Down:
		return "its neighbours have lost it (" + some(hostNames(s.node.Env.Manifest(), outage.LostBy)) + "): it is stopped or paused, or those links are down"
	case watch.CutOff:
		return "no working link leads to it from this host; it may be running or not"
	}
	var words []string
	for _, kind := range faults {
		if fault := s.watch.Report(host).Faults & kind.fault; fault.StopVoting() {
			words = append(words, kind.words)
		}
	}
	return strings.Join(words, ", and ")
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
	case qmeshv1.HostView_STATE_DOWN, qmeshv1.HostView_STATE_CUT_OFF:
		view.Reason, view.Basis, view.Since = s.handicap(host), qmeshv1.Basis_BASIS_CLAIMED, timestamppb.New(s.watch.Outage(host).Since)
	default:
		view.Reason, view.Basis = cmp.Or(s.handicap(host), s.unwitnessed(host), s.silentAgents(host)), qmeshv1.Basis_BASIS_CLAIMED
	}
	if state := view.GetState(); state == qmeshv1.HostView_STATE_TWIN || state == qmeshv1.HostView_STATE_CONFINED {
		view.Down = s.watch.Reach(host) == watch.Down
		if handicap := s.handicap(host); handicap != "" {
			view.Reason += " Now " + handicap + "."
		}
	}
	s.addSuspicion(view, host)
	s.addEvidence(view, host)
	return view
}

func (s survey) silentAgents(host core.HostID) string {
	var names []string
	for _, voter := range s.watch.Report(host).Silent {
		names = append(names, s.node.Env.Manifest().Agents[voter.Agent].Name)
	}
	if slices.Sort(names); names == nil {
		return ""
	}
	return "it runs, but says that these of its agents have stopped voting: " + some(slices.Compact(names))
}

// unwitnessed says so if no host whose word counts would report this one lost.
func (s survey) unwitnessed(host core.HostID) string {
	n := s.node
	if host == n.Env.Self || slices.ContainsFunc(n.Env.Manifest().Neighbours(host), func(next core.HostID) bool {
		return next == n.Env.Self || !n.Quarantine.Quarantined(next)
	}) {
		return ""
	}
	return "all its neighbours are quarantined, so it may be down without anybody saying so"
}

// addEvidence keeps a proof in view after its host has been revoked or readmitted.
func (s survey) addEvidence(view *qmeshv1.HostView, host core.HostID) {
	n := s.node
	view.Evidence = n.Presence.Twin(host) != nil
	for _, record := range n.Quarantine.Records() {
		if record.Finding.Host != host {
			continue
		}
		view.Evidence = true
		if record != n.Quarantine.Against(host) || view.GetState() == qmeshv1.HostView_STATE_RETIRED {
			view.Reason = strings.TrimSpace(fmt.Sprintf("%s (A key that is no longer in use has a proof against it: %s)", view.GetReason(), validText(proof.Explain(n.Env.Chain, record.Finding))))
		}
	}
}

func (s survey) views(troubledOnly bool) (views []*qmeshv1.HostView) {
	for i := range s.node.Env.Manifest().Hosts {
		if host := core.HostID(i); !troubledOnly || s.state(host) != qmeshv1.HostView_STATE_OK {
			views = append(views, s.view(host))
		}
	}
	return views
}

// concerns lists what needs attention among the hosts and their links.
func (s survey) concerns(troubled []*qmeshv1.HostView) (concerns []string) {
	list := func(words string, names []string) {
		if len(names) > 0 {
			if len(names) == 1 {
				words = strings.Replace(words, "pairs of", "pair of", 1)
			}
			concerns = append(concerns, fmt.Sprintf("%d %s: %s", len(names), words, some(names)))
		}
	}
	for _, kind := range []struct {
		state qmeshv1.HostView_State
		words string
	}{
		{qmeshv1.HostView_STATE_REMOVED, "quarantined and removed"},
		{qmeshv1.HostView_STATE_CONFINED, "quarantined, and still carrying for others"},
		{qmeshv1.HostView_STATE_TWIN, "with a twin alarm"},
		{qmeshv1.HostView_STATE_DOWN, "down"},
		{qmeshv1.HostView_STATE_CUT_OFF, "cut off from this host"},
	} {
		var names []string
		for _, host := range troubled {
			if host.GetState() == kind.state || (host.GetDown() && kind.state == qmeshv1.HostView_STATE_DOWN) {
				names = append(names, host.GetName())
			}
		}
		list(kind.words, names)
	}
	list("starting again and again", hostNames(s.node.Env.Manifest(), s.watch.KeepStarting()))
	list("suspect, in rank (see qmesh suspects)", s.suspectNames())
	list("accusing many hosts, and perhaps lying", s.accuserNames())
	list("whose earlier key is proved guilty, and that await readmission or revocation, and vote meanwhile", s.unsettled())
	var archivers []string
	for _, host := range s.node.Env.Manifest().Archivers {
		if !s.watch.Running(host) {
			archivers = append(archivers, s.node.Env.Manifest().Hosts[host].Name)
		}
	}
	list(fmt.Sprintf("of the %d archivers quarantined or out of reach, so old tallies have fewer copies and disks may fill", len(s.node.Env.Manifest().Archivers)), archivers)
	for _, kind := range faults {
		list(fmt.Sprintf("reporting %q", kind.words), s.withFault(kind.fault))
	}
	list("pairs of neighbours whose link is down", s.pairNames(s.watch.LinksDown()))
	list("pairs of neighbours whose link carries under a quarter of its declared rate", s.pairNames(s.watch.LinksSlow()))
	list("pairs of neighbours whose clocks differ", s.pairNames(s.watch.ClocksApart()))
	return concerns
}

// unsettled names the hosts that have a new key, and whose earlier one is convicted, perhaps unknown to the operator.
func (s survey) unsettled() (names []string) {
	for id, host := range s.node.Env.Manifest().Hosts {
		if s.node.Quarantine.RekeyedUnawares(core.HostID(id)) {
			names = append(names, host.Name)
		}
	}
	return names
}

func (s survey) withFault(fault watch.Faults) (names []string) {
	for id, host := range s.node.Env.Manifest().Hosts {
		if s.watch.Report(core.HostID(id)).Faults&fault != 0 {
			names = append(names, host.Name)
		}
	}
	return names
}

func (s survey) pairNames(links []manifest.Link) (names []string) {
	m := s.node.Env.Manifest()
	for _, link := range links {
		names = append(names, m.Hosts[link.A].Name+" and "+m.Hosts[link.B].Name)
	}
	return names
}
