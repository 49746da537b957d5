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

// retirement names the one change that may retire an authority.
const retirement = "retirement"

// amend has the operator sign a manifest that changes one thing about one host, and give it to some host.
func (w *world) amend() {
	last, h := w.chain.Latest(), w.anyHost()
	change := pick(w.Rand, "electorate", "electorate", "openers", "rule", "key", "key", "revocation")
	if at := slices.IndexFunc(last.Hosts, func(h manifest.Host) bool { return h.Retired }); at >= 0 && w.oneIn(2) {
		change, h = "readmission", w.Hosts[at]
	} else if !last.Active(h.ID) {
		return
	}
	draft := w.draft()
	a := w.anyAuthority()
	authority := &draft.Authorities[a.id]
	switch change {
	case "electorate":
		authority.Voters = toggled(authority.Voters, firstAgent(h.ID))
		authority.Voters = toggled(authority.Voters, firstAgent(w.anyHost().ID))
		slices.Sort(authority.Voters)
	case "openers":
		authority.Openers = toggled(authority.Openers, h.ID)
	case "rule":
		authority.WinPermille += 50
	case "key":
		w.enrolAgain(draft, h)
	case "readmission":
		w.enrolAgain(draft, h)
		draft.Links = slices.DeleteFunc(slices.Clone(w.Chain.Latest().Links), func(l manifest.Link) bool {
			return draft.Hosts[l.A].Retired || draft.Hosts[l.B].Retired
		})
		authority.Voters = slices.Sorted(slices.Values(append(authority.Voters, firstAgent(h.ID))))
	case "revocation":
		draft.Drop(h.ID)
		draft.Hosts[h.ID].Revoked = true
	}
	if w.publish(draft, change) {
		w.anyHost().Install(w.chain)
		if w.oneIn(2) {
			w.cabal.straddle(a, last.Authorities[a.id].Term)
		}
	} else if change == "key" {
		w.keysWithdrawn = append(w.keysWithdrawn, h)
	}
}

func (w *world) draft() *manifest.Draft { return w.chain.Latest().Next(sim.Epoch.Add(w.Now()), "") }

func (w *world) nextSeed(h *sim.Host, draft *manifest.Draft) keys.Seed {
	return w.past.seeds[h.ID].Derive(fmt.Sprint("manifest ", draft.Number))
}

func (w *world) enrolAgain(draft *manifest.Draft, h *sim.Host) {
	draft.Hosts[h.ID] = setup.Enrol(h.Name, "sim:0", sim.Cheap.NewSigner(w.nextSeed(h, draft)), agentsEach)
	h.NextKey = draft.Hosts[h.ID].Key
}

// judged has a draft signed, and then judged by a healthy host, as `publish` would. It returns nil if either refuses, or if no promise covers the change.
// A storm goes on meanwhile.
func (w *world) judged(draft *manifest.Draft, change string) *manifest.Chain {
	last, healthy := w.chain.Latest(), w.healthy()
	draft.Trial = true // Electorates of any size and weight are drawn.
	for id, was := range last.Hosts {
		if host := &draft.Hosts[id]; host.Retired && !was.Retired {
			host.Revoked = true
		}
	}
	retires := slices.ContainsFunc(draft.Authorities, func(a manifest.Authority) bool { return a.Retired })
	if w.publishing || len(healthy) == 0 || draft.Validate() != nil || (retires && change != retirement) || (!w.overrun && !w.tolerated(&draft.Body)) {
		return nil
	}
	w.publishing = true
	defer func() { w.publishing = false }()
	at := w.Hosts[pick(w.Rand, healthy...)]
	at.Install(w.chain)
	longer, err := w.Sign(w.chain, draft, at)
	if err == nil {
		err = at.Judge(longer)
	}
	if err != nil {
		w.tell("host %d does not publish manifest %d, which changes the %s: %v", at.ID, draft.Number, change, err)
		w.count("manifests withdrawn: " + change)
		return nil
	}
	return longer
}

// publish adopts a draft, unless it is refused, and stops each host that it gives a new key. Such a host
// keeps its old key if it has rotated it, and not if it was revoked. The caller chooses where it spreads from.
func (w *world) publish(draft *manifest.Draft, change string) bool {
	last, longer := w.chain.Latest(), w.judged(draft, change)
	if longer == nil {
		return false
	}
	w.tell("manifest %d changes the %s: %+v", draft.Number, change, draft.Authorities)
	w.count("manifests: " + change)
	running := w.healthy()
	w.chain = longer
	for _, h := range w.originals() {
		if !longer.Latest().Active(h.ID) || longer.Latest().Hosts[h.ID].Key == h.Signer.Public() {
			continue
		}
		if !last.Active(h.ID) {
			w.past.revokedKeys = append(w.past.revokedKeys, w.past.signers[h.ID]...)
		}
		w.past.seeds[h.ID] = w.nextSeed(h, draft)
		next := sim.Cheap.NewSigner(w.past.seeds[h.ID])
		w.past.signers[h.ID] = append(w.past.signers[h.ID], next)
		if slices.Contains(running, h.ID) && w.oneIn(2) {
			w.tell("host %d takes up its new key", h.ID)
			w.count("keys taken up by running hosts")
			h.Rotate(next, longer)
			continue
		}
		w.knockOut(h)
		h.OldSigners, h.Signer, h.Chain = append(h.OldSigners, h.Signer), next, longer
		if !last.Active(h.ID) {
			h.OldSigners = nil
		}
	}
	return true
}

func toggled[T core.HostID | manifest.AgentID](list []T, item T) []T {
	if at := slices.Index(list, item); at >= 0 {
		return slices.Delete(list, at, at+1)
	}
	return append(list, item)
}
