package change

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// CheckDraft refuses a valid body that no clearance could make safe. chain is nil for a first manifest.
func CheckDraft(chain *manifest.Chain, next *manifest.Body) error {
	was := &manifest.Body{}
	if chain != nil {
		was = &chain.Latest().Body
	}
	err := cmp.Or(checkGrants(next), checkThreshold(was, next), checkElectorates(was, next))
	if err == nil && chain != nil {
		err = newStep(chain.Latest(), next).checkRoles()
	}
	return cmp.Or(err, checkArchivers(was, next))
}

// CheckClearance refuses to have a draft signed without the clearance that it needs.
func CheckClearance(chain *manifest.Chain, next *manifest.Body) error {
	why, err := NeedsClearance(chain, next)
	if why != "" {
		return refuse("%s, so a running host must clear it before it is signed: run `qmesh manifest clear` on the draft", why)
	}
	return err
}

// NeedsClearance returns why a running host must still ask the mesh about a draft before it is signed, or "".
func NeedsClearance(chain *manifest.Chain, next *manifest.Body) (string, error) {
	if chain == nil || next.Clearance != nil {
		return "", nil
	}
	s := newStep(chain.Latest(), next)
	if len(s.retired) > 0 {
		return "the manifest retires " + next.HostNames(s.retired), nil
	}
	risks, err := history.Risks(chain, s.next, s.readmitted...)
	if len(risks) > 0 {
		return fmt.Sprintf("the manifest replaces machines that may hold the last copies of the tallies of %q", next.Authorities[risks[0].Authority].Name), nil
	}
	unended, errEnds := s.unended(chain)
	if at := slices.IndexFunc(unended, func(u unendedTerm) bool { return u.needed }); at >= 0 {
		return fmt.Sprintf("the last tallies of %q, which is retired, would no longer verify unless the manifest names their end", unended[at].Name), nil
	}
	return "", cmp.Or(err, errEnds)
}

// CostOfRevocations names the authorities whose last copies a draft may revoke, and the retired ones whose last tallies it may
// leave unverifiable until a manifest names their end. Nothing holds up a revocation, so these are for the signers to weigh.
func CostOfRevocations(chain *manifest.Chain, next *manifest.Body) (lost, unended []string, err error) {
	s := newStep(chain.Latest(), next)
	revoked := s.revoked()
	if len(revoked) == 0 {
		return nil, nil, nil
	}
	risks, err := history.Risks(chain, s.next, revoked...)
	archiverStays := slices.ContainsFunc(s.last.Archivers, next.Active)
	for _, risk := range risks {
		if !archiverStays && !risk.Doubtful && !risk.Handover {
			lost = append(lost, next.Authorities[risk.Authority].Name)
		}
	}
	terms, errEnds := s.unended(chain)
	for _, u := range terms {
		if u.revoked {
			unended = append(unended, u.Name)
		}
	}
	return slices.Compact(lost), unended, cmp.Or(err, errEnds)
}

// checkArchivers refuses to begin a mesh that cannot prune itself, or to make one so by anything but a revocation.
func checkArchivers(was, next *manifest.Body) error {
	needed := history.MinArchivers
	if inService := was.Number > 0 && !was.Trial; inService {
		unrevoked := slices.DeleteFunc(slices.Clone(was.Archivers), func(host core.HostID) bool { return next.Hosts[host].Retired && next.Hosts[host].Revoked })
		needed = min(needed, len(unrevoked))
	}
	if len(next.Archivers) < needed && !next.Trial {
		return refuse("with fewer than two archivers no host deletes a tally, so all disks fill. Name two hosts with large disks, by --archiver or the inventory's " +
			"archiver column, or draft with --trial if the network switches nothing real")
	}
	return nil
}

// checkThreshold sees that any two sets of signers share a key, whose record then refuses a second manifest with one number.
func checkThreshold(was, next *manifest.Body) error {
	isNew := next.Threshold != was.Threshold || !slices.Equal(next.Operators, was.Operators)
	if least := len(next.Operators)/2 + 1; isNew && next.Threshold < least {
		return refuse("with a threshold of %d of %d keys, two groups of operators could each sign their own manifest: make it %d or more", next.Threshold, len(next.Operators), least)
	}
	return nil
}

// checkElectorates refuses a new electorate of one host, whose lost or restored disk nobody could make up for.
func checkElectorates(was, next *manifest.Body) error {
	for _, id := range NewElectorates(was, next) {
		if len(next.AgentsByHost(id)) == 1 && !next.Trial {
			return refuse("authority %q would have one voting host, so nobody could tell when its disk is old. "+
				"Give it five voters with as many agents each, or draft with --trial if the network switches nothing real", next.Authorities[id].Name)
		}
	}
	return nil
}

// NewElectorates returns the authorities that are new, or whose voting hosts or their weights change by more than revocations.
func NewElectorates(was, next *manifest.Body) (changed []manifest.AuthorityID) {
	for at, a := range next.Authorities {
		if a.Retired || a.Term != next.Number {
			continue
		}
		id, before := manifest.AuthorityID(at), map[int]int{}
		if at < len(was.Authorities) {
			before = was.AgentsByHost(id)
			maps.DeleteFunc(before, func(host, _ int) bool { return next.Hosts[host].Retired && next.Hosts[host].Revoked })
		}
		if !maps.Equal(before, next.AgentsByHost(id)) {
			changed = append(changed, id)
		}
	}
	return changed
}

// checkRoles refuses to retire a host that could still take messages or tallies, since its clearance would not last until the manifest is published.
func (s *step) checkRoles() error {
	if len(s.retired) > 0 && s.forces() {
		return refuse("the manifest forces a handover, and retires %s before the new voters can have copied from them: "+
			"retire them with a later manifest, or draft with --revoke for those that are lost", s.next.HostNames(s.retired))
	}
	for _, host := range s.retired {
		if role := roleOf(s.last, host); role != "" {
			return refuse("host %q %s. Keep it in the topology for now, and retire it with a later manifest, once others have taken over. "+
				"If it is stolen or lost for good, draft with --revoke %[1]q", s.name(host), role)
		}
	}
	return nil
}

func roleOf(m *manifest.Manifest, host core.HostID) string {
	if at := slices.IndexFunc(m.Agents, func(a manifest.Agent) bool { return !a.Retired && a.Host == host }); at >= 0 {
		return fmt.Sprintf("still has the agent %q", m.Agents[at].Name)
	}
	if at := slices.IndexFunc(m.Authorities, func(a manifest.Authority) bool { return !a.Retired && slices.Contains(a.Openers, host) }); at >= 0 {
		return fmt.Sprintf("still opens the rounds of %q", m.Authorities[at].Name)
	}
	if slices.Contains(m.Archivers, host) {
		return "is still an archiver, and may hold the last copies of pruned rounds"
	}
	return ""
}
