package enrol

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
)

// Fork is two branches of a network's manifests. What only the left one has done is forgotten with it, so the checks want the kept one to do it too.
type Fork struct {
	// Common is the last manifest that both have.
	Common     *manifest.Manifest
	Left, Kept *manifest.Chain
}

// CheckProofs refuses to leave a branch on which alone a host is proved guilty, unless the kept one has revoked or readmitted that host.
// Signatures cover their branch, so the proof would count for nothing afterwards.
func (f Fork) CheckProofs(dir string, remark func(string)) error {
	guilty, err := convictions(f.Left, dir, remark)
	if err != nil {
		return err
	}
	stillGuilty, err := convictions(f.Kept, dir, func(string) {})
	for _, finding := range guilty {
		if !slices.ContainsFunc(stillGuilty, func(still blame.Finding) bool { return still.Key == finding.Key }) && f.keepsHolder(finding) {
			return fmt.Errorf("%s The proof holds only on the branch that is left. First draft a manifest on the kept one with --revoke %[2]s, "+
				"or with --readmit %[2]s and a new key, and install that too", proof.Explain(f.Left, finding), f.Left.Latest().Hosts[finding.Host].Name)
		}
	}
	return err
}

// keepsHolder reports whether the kept branch has a culprit's machine in the mesh, under any key that it had or has rotated to.
func (f Fork) keepsHolder(finding blame.Finding) bool {
	kept := f.Kept.Latest()
	host, named := kept.HostByName(f.Left.Latest().Hosts[finding.Host].Name)
	held := []keys.Public{finding.Key}
	if int(finding.Host) < len(f.Common.Hosts) {
		held = append(held, f.Common.Hosts[finding.Host].Key)
	}
	return named && kept.Active(host) && slices.ContainsFunc(held, func(key keys.Public) bool {
		return kept.Trusts(host, key) || f.Kept.RotatedIn(host, key) != 0
	})
}

// CheckKeys refuses to trust a key again that only the left branch has revoked or replaced, unless its holder is among the meant.
func (f Fork) CheckKeys(meant []string) (err error) {
	left, kept := f.Left.Latest(), f.Kept.Latest()
	refuse := func(whose, name string) {
		if !slices.Contains(meant, name) {
			err = errors.Join(err, fmt.Errorf("only the branch that is left has shut out the key of %s: first do that on the kept one, and install that manifest too; "+
				"or add --trust-again %q", whose, name))
		}
	}
	for at, host := range f.Common.Hosts {
		if id := manifest.HostID(at); kept.Trusts(id, host.Key) && !left.Trusts(id, host.Key) {
			refuse(strconv.Quote(host.Name), host.Name)
		}
	}
	for at, agent := range f.Common.Agents {
		// One that went with its host comes back with it.
		if !kept.Agents[at].Retired && left.Agents[at].Retired && left.Active(agent.Host) {
			refuse("agent "+strconv.Quote(agent.Name), agent.Name)
		}
	}
	for at, key := range f.Common.Operators {
		if slices.Contains(kept.Operators, key) && !slices.Contains(left.Operators, key) {
			refuse("operator "+f.Common.OperatorAt(at), key.String())
		}
	}
	return err
}

// duty is a host's part in keeping an agent's messages, or the pruned rounds if there is no agent.
type duty struct{ host, agent string }

// CheckDuties refuses to forget a host to which only the left branch has given messages or pruned rounds. Nobody would ask it for them.
func (f Fork) CheckDuties() error {
	left, err := f.duties(f.Left)
	if err != nil {
		return err
	}
	kept, err := f.duties(f.Kept)
	if err != nil {
		return err
	}
	var lacks []string
	for d := range left {
		switch host, named := f.Kept.Latest().HostByName(d.host); {
		case !named || !f.Kept.Latest().Active(host):
		case d.agent == "" && kept[d] == 0:
			lacks = append(lacks, fmt.Sprintf("name %q an archiver", d.host))
		case d.agent != "" && kept[d] < left[d]: // Receivers order an agent's messages by the numbers of its moves.
			lacks = append(lacks, fmt.Sprintf("move %q to %q, in manifest %d or a later one", d.agent, d.host, left[d]))
		}
	}
	if slices.Sort(lacks); len(lacks) > 0 {
		return fmt.Errorf("the branch that is left has put rounds or messages where the kept one would not look. First have the kept one %s; "+
			"and install that too. A later manifest can undo it", strings.Join(lacks, "; "))
	}
	return nil
}

// duties returns those that a branch has given since the fork, each with the last manifest that did.
func (f Fork) duties(branch *manifest.Chain) (map[duty]uint64, error) {
	given := map[duty]uint64{}
	for last := f.Common; last.Number < branch.Latest().Number; {
		m, err := branch.At(last.Number + 1)
		if err != nil {
			return nil, err
		}
		for _, host := range m.Archivers {
			if !slices.Contains(last.Archivers, host) {
				given[duty{host: m.Hosts[host].Name}] = m.Number
			}
		}
		for id, was := range last.Agents {
			if now := m.Agents[id]; now.Host != was.Host {
				given[duty{m.Hosts[now.Host].Name, now.Name}] = m.Number
			}
		}
		last = m
	}
	return given, nil
}
