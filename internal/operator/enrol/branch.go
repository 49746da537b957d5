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

// since returns a branch's manifests from the common one on.
func (f Fork) since(branch *manifest.Chain) ([]*manifest.Manifest, error) {
	all := []*manifest.Manifest{f.Common}
	for number := f.Common.Number + 1; number <= branch.Latest().Number; number++ {
		m, err := branch.At(number)
		if err != nil {
			return nil, err
		}
		all = append(all, m)
	}
	return all, nil
}

// CheckProofs refuses to leave a branch on which alone a host is proved guilty, unless the kept one has revoked or readmitted that host.
// Signatures cover their branch, so the proof would count for nothing afterwards.
func (f Fork) CheckProofs(dir string, remark func(string)) error {
	guilty, err := convictions(f.Left, dir, remark)
	if err != nil {
		return err
	}
	left, err := f.since(f.Left)
	if err != nil {
		return err
	}
	stillGuilty, err := convictions(f.Kept, dir, func(string) {})
	for _, finding := range guilty {
		name, held := f.Left.Latest().Hosts[finding.Host].Name, keysOf(left, finding.Host)
		held = held[:slices.Index(held, finding.Key)+1]
		if !slices.ContainsFunc(stillGuilty, func(still blame.Finding) bool { return still.Key == finding.Key }) && f.keepsHolder(name, held...) {
			return fmt.Errorf("%s The proof holds only on the branch that is left. First draft a manifest on the kept one with --revoke %[2]s, "+
				"or with --readmit %[2]s and a new key, and install that too", proof.Explain(f.Left, finding), name)
		}
	}
	return err
}

// keysOf returns the key that each of some manifests gives a host.
func keysOf(manifests []*manifest.Manifest, host manifest.HostID) (held []keys.Public) {
	for _, m := range manifests {
		if int(host) < len(m.Hosts) {
			held = append(held, m.Hosts[host].Key)
		}
	}
	return held
}

// keepsHolder reports whether the kept branch has a host in the mesh under one of some keys, or under one that it has rotated to from there.
func (f Fork) keepsHolder(name string, held ...keys.Public) bool {
	host, named := f.Kept.Latest().HostByName(name)
	return named && f.Kept.Latest().Active(host) && slices.ContainsFunc(held, func(key keys.Public) bool {
		return f.Kept.Latest().Trusts(host, key) || f.Kept.RotatedIn(host, key) != 0
	})
}

// CheckKeys refuses to give back a key, a credential or a right that only the left branch has taken away, unless its holder is among the meant.
func (f Fork) CheckKeys(meant []string) error {
	history, err := f.since(f.Left)
	if err != nil {
		return err
	}
	left, kept := f.Left.Latest(), f.Kept.Latest()
	refuse := func(what, name string) {
		if !slices.Contains(meant, name) {
			meant = append(slices.Clip(meant), name)
			err = errors.Join(err, fmt.Errorf("only the branch that is left has %s: first do that on the kept one, and install that manifest too; "+
				"or add --trust-again %q", what, name))
		}
	}
	for at, host := range left.Hosts {
		id := manifest.HostID(at)
		if slices.ContainsFunc(keysOf(history, id), func(key keys.Public) bool { return !left.Trusts(id, key) && f.comesBack(id, key) }) {
			refuse("shut out the key of "+strconv.Quote(host.Name), host.Name)
		}
	}
	for at, agent := range left.Agents {
		if f.revivesCredential(history, at) {
			refuse("shut out the key of agent "+strconv.Quote(agent.Name), agent.Name)
		}
	}
	for _, r := range f.regained(history) {
		// One that went with its host comes back with it.
		if id, named := left.AgentByName(r.name); !named || left.Active(left.Agents[id].Host) {
			refuse("taken away "+r.what, r.name)
		}
	}
	for _, m := range history {
		for at, key := range m.Operators {
			if slices.Contains(kept.Operators, key) && !slices.Contains(left.Operators, key) {
				refuse("shut out the key of operator "+m.OperatorAt(at), key.String())
			}
		}
	}
	return err
}

// comesBack reports whether the holder of a key that the left branch has put out of use has a say on the kept one.
// A rotation shuts out the key alone. Anything else shuts out the machine, with the next key that it holds.
func (f Fork) comesBack(host manifest.HostID, key keys.Public) bool {
	left, kept := f.Left.Latest(), f.Kept.Latest()
	id, named := kept.HostByName(left.Hosts[host].Name)
	if left.Active(host) && (f.Left.RotatedIn(host, key) != 0 || (named && kept.Hosts[id].Key == left.Hosts[host].Key)) {
		return named && kept.Trusts(id, key)
	}
	return f.keepsHolder(left.Hosts[host].Name, key)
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
	m := f.Kept.Latest()
	var lacks []string
	for d := range left {
		host, hostNamed := m.HostByName(d.host)
		_, agentNamed := m.AgentByName(d.agent)
		switch {
		case hostNamed && m.Hosts[host].Revoked:
		case d.agent == "" && kept[d] == 0:
			lacks = append(lacks, fmt.Sprintf("name %q an archiver, or revoke it", d.host))
		// Receivers order an agent's messages by the numbers of its moves. Those of an unknown agent or host are dropped, with the operator's consent.
		case agentNamed && hostNamed && kept[d] < left[d]:
			lacks = append(lacks, fmt.Sprintf("move %q to %q, in manifest %d or a later one", d.agent, d.host, max(left[d], f.Common.Number+1)))
		}
	}
	if slices.Sort(lacks); len(lacks) > 0 {
		return fmt.Errorf("the branch that is left has put rounds or messages where the kept one would not look. First have the kept one %s; "+
			"and install that too. A later manifest can undo it", strings.Join(lacks, "; "))
	}
	return nil
}

// duties returns those that a branch has given since the fork, each with the last manifest that did. An agent's first place counts from manifest 1.
func (f Fork) duties(branch *manifest.Chain) (map[duty]uint64, error) {
	all, err := f.since(branch)
	given := map[duty]uint64{}
	for i := 1; i < len(all); i++ {
		last, m := all[i-1], all[i]
		for _, host := range m.Archivers {
			if !slices.Contains(last.Archivers, host) {
				given[duty{host: m.Hosts[host].Name}] = m.Number
			}
		}
		for id, agent := range m.Agents {
			if d := (duty{m.Hosts[agent.Host].Name, agent.Name}); id >= len(last.Agents) {
				given[d] = 1
			} else if agent.Host != last.Agents[id].Host {
				given[d] = m.Number
			}
		}
	}
	return given, err
}
