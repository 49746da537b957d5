// Package inventory reads the operator's table of agents, hosts and authorities,
// and lays it out on a topology as a manifest's body.
package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

const maxFileBytes = 64 << 20

// Inventory lists agents and authorities in the order in which the file first names them.
type Inventory struct {
	Agents      []Agent
	Authorities []*Authority
	// Archivers are hosts. The list is nil if no row says yes or no.
	Archivers []string
	// Defaults, unless nil, changes each authority's caps before those that the file gives apply.
	Defaults func(*manifest.Caps)
	// Notes say what in the file had no effect.
	Notes []string
}

// Agent is a program on a host.
type Agent struct{ Name, Host string }

// Authority names its agents. The hosts of its proposers open its rounds: the first, and then its standbys.
type Authority struct {
	Name              string
	Voters, Proposers []Agent
	// Zero means the default, or for a cap what the last manifest says.
	Period, Deadline, MaxValidity time.Duration
	WinPermille, MaxSteps         int
	// Tolerance is set only if HasTolerance, since zero is a valid one.
	Tolerance    int
	HasTolerance bool
}

// Hosts returns the host of each agent.
func (inv *Inventory) Hosts() (hosts []string) {
	for _, agent := range inv.Agents {
		hosts = append(hosts, agent.Host)
	}
	return hosts
}

// Read reads a CSV file with a row for each agent and each authority that it serves.
func Read(path string) (*Inventory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	text, err := sheet.Text(file, maxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	inventory, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return inventory, nil
}

type reader struct {
	Inventory
	columns
	agentNames, authorityNames sheet.Spellings
	hostOf                     map[string]string
	authorities                map[string]*Authority
	seen                       map[[3]string]bool // Authority, agent and role.
	hashed                     string             // The first name at the start of a row that begins as a comment does.
	above                      [2]string          // The authorities of the last two rows, the nearer first.
	merged                     string             // A note on the first row that may lie under a merged cell.
}

func parse(text string) (*Inventory, error) {
	table, ok := sheet.Find(text, func(t sheet.Table) bool {
		agent, _ := t.First(agentHeadings...) // findColumns reports one that is there twice.
		host, _ := t.First(hostHeadings...)
		return agent.At >= 0 && host.At >= 0
	})
	if !ok {
		return nil, errors.New(`no header with the columns "agent" and "host"`)
	}
	found, err := findColumns(table)
	if err != nil {
		return nil, err
	}
	r := reader{
		columns: found, agentNames: sheet.Spellings{}, authorityNames: sheet.Spellings{},
		hostOf: map[string]string{}, authorities: map[string]*Authority{}, seen: map[[3]string]bool{},
	}
	leftOut, err := table.LeftOut(r.agent, r.host)
	if err := cmp.Or(err, table.CheckDecimalMarks(r.settings...), table.CheckTitles(r.agent, r.host), table.Each(r.addRow)); err != nil {
		return nil, err
	}
	if len(r.Agents) == 0 {
		return nil, errors.New("no agents found")
	}
	r.Notes, err = r.judgeOthers()
	if err != nil {
		return nil, err
	}
	r.Notes = append(r.Notes, leftOut...)
	if r.merged != "" {
		r.Notes = append(r.Notes, r.merged)
	}
	if r.hashed != "" {
		r.Notes = append(r.Notes, fmt.Sprintf(`%.60q is read as a name, like any other cell that begins with "#" and no space; to leave a row out, begin it with "# "`, r.hashed))
	}
	for _, a := range r.Authorities {
		if len(a.Voters) == 0 || len(a.Proposers) == 0 {
			return nil, fmt.Errorf(`authority %q has %d voters and %d proposers, and needs both: give its rows the role "voter", "proposer" or "both"`,
				a.Name, len(a.Voters), len(a.Proposers))
		}
	}
	return &r.Inventory, nil
}

func (r *reader) addRow(row sheet.Row) error {
	agent, name := Agent{row.Cell(r.agent), row.Cell(r.host)}, row.Cell(r.authority)
	if err := cmp.Or(r.addAgent(agent, row), r.agentNames.Add(agent.Name), r.authorityNames.Add(name), r.addArchiver(agent.Host, row)); err != nil {
		return err
	}
	if strings.HasPrefix(row[0], "#") && slices.Contains([]string{agent.Name, agent.Host, name}, row[0]) {
		r.hashed = cmp.Or(r.hashed, row[0])
	}
	r.noteMerged(agent, name)
	if name == "" {
		if role := row.Cell(r.role); role != "" {
			return fmt.Errorf("agent %q has the role %q but no authority", agent.Name, role)
		}
		return r.refuseSettings(row)
	}
	a := r.authorities[name]
	if a == nil {
		a = &Authority{Name: name}
		r.authorities[name], r.Authorities = a, append(r.Authorities, a)
	}
	role := cmp.Or(strings.ToLower(row.Cell(r.role)), "voter")
	if !slices.Contains([]string{"voter", "proposer", "both"}, role) {
		return fmt.Errorf(`role %q is not "voter", "proposer" or "both"`, role)
	}
	for as, list := range map[string]*[]Agent{"voter": &a.Voters, "proposer": &a.Proposers} {
		if key := [3]string{name, agent.Name, as}; (role == as || role == "both") && !r.seen[key] {
			r.seen[key], *list = true, append(*list, agent)
		}
	}
	return r.readSettings(a, row)
}

// noteMerged looks for what a spreadsheet saves of a merged cell: its text on one row, and nothing on the next.
func (r *reader) noteMerged(agent Agent, authority string) {
	if r.merged == "" && authority == "" && r.above[0] != "" && r.above[0] != r.above[1] {
		r.merged = fmt.Sprintf("the row of agent %.60q names no authority, so it gives no vote: if its cell is merged with %.60q above, write that on each row", agent.Name, r.above[0])
	}
	r.above = [2]string{authority, r.above[0]}
}

func (r *reader) addAgent(agent Agent, row sheet.Row) error {
	switch host, known := r.hostOf[agent.Name]; {
	case agent.Name == "" || agent.Host == "":
		return fmt.Errorf("a row needs an agent and its host, but this one is %.60q", strings.Join(row, ","))
	case !known:
		r.hostOf[agent.Name] = agent.Host
		r.Agents = append(r.Agents, agent)
	case host != agent.Host:
		return fmt.Errorf("agent %q is on host %q here, and on %q above", agent.Name, agent.Host, host)
	}
	return nil
}

func (r *reader) addArchiver(host string, row sheet.Row) error {
	text := row.Cell(r.archiver)
	switch archives, err := sheet.ReadYes(text); {
	case err != nil:
		return fmt.Errorf("%s %q %w", r.archiver.Text, text, err)
	case archives && !slices.Contains(r.Archivers, host):
		r.Archivers = append(r.Archivers, host)
	case text != "" && r.Archivers == nil:
		r.Archivers = []string{}
	}
	return nil
}
