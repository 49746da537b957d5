package schedule

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// amend has the operator sign a manifest that changes one thing about one host, and give it to some host.
func (w *world) amend() {
	last, h := w.chain.Latest(), w.anyHost()
	draft := last.Next(sim.Epoch, "")
	authority := &draft.Authorities[0]
	var seed keys.Seed
	change := pick(w.Rand, "electorate", "electorate", "openers", "rule", "key", "key", "revocation")
	if at := slices.IndexFunc(last.Hosts, func(h manifest.Host) bool { return h.Retired }); at >= 0 && w.oneIn(2) {
		change, h = "readmission", w.Hosts[at]
	} else if !last.Active(h.ID) {
		return
	}
	rekeyed := change == "key" || change == "readmission"
	if rekeyed {
		seed = w.history.seeds[h.ID].Derive(fmt.Sprint("manifest ", draft.Number))
		draft.Hosts[h.ID] = setup.Enrol(h.Name, "sim:0", sim.Cheap.NewSigner(seed), agentsEach)
	}
	switch change {
	case "electorate":
		authority.Voters = toggled(authority.Voters, firstAgent(h.ID))
		authority.Voters = toggled(authority.Voters, firstAgent(w.anyHost().ID))
		slices.Sort(authority.Voters)
	case "openers":
		authority.Openers = toggled(authority.Openers, h.ID)
	case "rule":
		authority.WinPermille += 50
	case "readmission":
		draft.Links = slices.DeleteFunc(slices.Clone(w.Chain.Latest().Links), func(l manifest.Link) bool {
			return draft.Hosts[l.A].Retired || draft.Hosts[l.B].Retired
		})
		authority.Voters = slices.Sorted(slices.Values(append(authority.Voters, firstAgent(h.ID))))
	case "revocation":
		draft.Drop(h.ID)
	}
	draft.SetTerms(last)
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	longer, err := w.chain.Extend(draft.Encode())
	if err != nil || authority.Retired || !w.overrun && !w.tolerated(&draft.Body) {
		return // The operator's tools refuse the first, and no promise covers the last.
	}
	w.tell("manifest %d changes the %s (host %d): %+v", draft.Number, change, h.ID, *authority)
	w.count("manifests: " + change)
	w.chain = longer
	if rekeyed {
		w.knockOut(h)
		w.history.seeds[h.ID], h.Signer, h.Chain = seed, sim.Cheap.NewSigner(seed), longer
	}
	w.anyHost().Install(longer)
}

func toggled[T core.HostID | manifest.AgentID](list []T, item T) []T {
	if at := slices.Index(list, item); at >= 0 {
		return slices.Delete(list, at, at+1)
	}
	return append(list, item)
}
