// Package inventory reads the operator's table of agents, hosts and authorities,
// and lays it out on a topology as a manifest's body.
package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

const maxFileBytes = 64 << 20

// Inventory lists agents and authorities in the order in which the file first names them.
type Inventory struct {
	Agents      []Agent
	Authorities []*Authority
}

// Agent is a program on a host.
type Agent struct{ Name, Host string }

// Authority names its agents. The hosts of its proposers open its rounds: the first, and then its standbys.
type Authority struct {
	Name              string
	Voters, Proposers []Agent
	// Zero means the default.
	Period, Deadline time.Duration
	WinPermille      int
}

// Read reads a CSV file with the columns agent and host, and optionally
// authority, role, period, deadline and win_share. An agent has a row for each authority that it serves.
func Read(path string) (*Inventory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	text, err := sheet.Text(file, maxFileBytes)
	if err == nil {
		var inventory *Inventory
		if inventory, err = parse(text); err == nil {
			return inventory, nil
		}
	}
	return nil, fmt.Errorf("%s: %w", path, err)
}

type reader struct {
	Inventory
	table                      sheet.Table
	agentNames, authorityNames sheet.Spellings
	hostOf                     map[string]string
	authorities                map[string]*Authority
	seen                       map[[3]string]bool // Authority, agent and role.
}

var (
	agentHeadings = []string{"agent", "agentname", "agentid"}
	hostHeadings  = []string{"host", "hostname", "hostid", "node"}
)

func parse(text string) (*Inventory, error) {
	table, ok := sheet.Find(text, func(headings []string) bool {
		t := sheet.Table{Headings: headings}
		return t.Column(agentHeadings...) >= 0 && t.Column(hostHeadings...) >= 0
	})
	if !ok {
		return nil, errors.New(`no header with the columns "agent" and "host"`)
	}
	r := reader{
		table: table, agentNames: sheet.Spellings{}, authorityNames: sheet.Spellings{},
		hostOf: map[string]string{}, authorities: map[string]*Authority{}, seen: map[[3]string]bool{},
	}
	if err := table.Each(r.addRow); err != nil {
		return nil, err
	}
	if len(r.Agents) == 0 {
		return nil, errors.New("no agents found")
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
	cell := func(headings ...string) string { return row.Cell(r.table.Column(headings...)) }
	agent := Agent{cell(agentHeadings...), cell(hostHeadings...)}
	switch host, known := r.hostOf[agent.Name]; {
	case agent.Name == "" || agent.Host == "":
		return fmt.Errorf("a row needs an agent and its host, but this one is %.60q", strings.Join(row, ","))
	case !known:
		r.hostOf[agent.Name] = agent.Host
		r.Agents = append(r.Agents, agent)
	case host != agent.Host:
		return fmt.Errorf("agent %q is on host %q here, and on %q above", agent.Name, agent.Host, host)
	}
	name, role := cell("authority", "authorityname"), strings.ToLower(cell("role"))
	if err := cmp.Or(r.agentNames.Add(agent.Name), r.authorityNames.Add(name)); err != nil {
		return err
	}
	if name == "" {
		if role != "" {
			return fmt.Errorf("agent %q has the role %q but no authority", agent.Name, role)
		}
		return nil
	}
	a := r.authorities[name]
	if a == nil {
		a = &Authority{Name: name}
		r.authorities[name], r.Authorities = a, append(r.Authorities, a)
	}
	if role = cmp.Or(role, "voter"); !slices.Contains([]string{"voter", "proposer", "both"}, role) {
		return fmt.Errorf(`role %q is not "voter", "proposer" or "both"`, role)
	}
	for as, list := range map[string]*[]Agent{"voter": &a.Voters, "proposer": &a.Proposers} {
		if key := [3]string{name, agent.Name, as}; (role == as || role == "both") && !r.seen[key] {
			r.seen[key], *list = true, append(*list, agent)
		}
	}
	return errors.Join(
		set(&a.Period, "period", cell("period"), parseTime),
		set(&a.Deadline, "deadline", cell("deadline"), parseTime),
		set(&a.WinPermille, "win_share", cell("winshare"), parseShare),
	)
}

// set reads a setting of an authority, which any of its rows may give.
func set[T comparable](setting *T, column, text string, parse func(string) (T, error)) error {
	if text == "" {
		return nil
	}
	value, err := parse(strings.ReplaceAll(strings.ToLower(text), " ", ""))
	if err != nil {
		return fmt.Errorf("%s %q %w", column, text, err)
	}
	if cmp.Or(*setting, value) != value {
		return fmt.Errorf("%s %q differs from an earlier row of the same authority", column, text)
	}
	*setting = value
	return nil
}

func parseTime(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 {
		return 0, errors.New(`is not a time with a unit, such as "2s"`)
	}
	return d, nil
}

func parseShare(text string) (int, error) {
	number, percent := strings.CutSuffix(text, "%")
	share, err := strconv.ParseFloat(strings.Replace(number, ",", ".", 1), 64) // No share has thousands.
	if percent {
		share /= 100
	}
	if permille := math.Round(1000 * share); err == nil && permille >= 500 && permille < 1000 {
		return int(permille), nil
	}
	return 0, errors.New(`is not a share from a half to less than all, such as "0.6" or "60%"`)
}
