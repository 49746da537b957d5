package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

// Headings are in order of preference.
var (
	agentHeadings = []string{"agent", "agentname", "agentid"}
	hostHeadings  = []string{"host", "hostname", "hostid", "node"}
)

// setting is a value of an authority, which any of its rows may give.
type setting struct {
	// headings are the names that people give to its column. The first is the manual's.
	headings []string
	read     func(a *Authority, text, unit string) error
}

var settings = []setting{
	{[]string{"period", "roundperiod", "interval", "cycle", "cycletime"}, func(a *Authority, text, unit string) error { return setTime(&a.Period, text, unit) }},
	{[]string{"deadline", "rounddeadline"}, func(a *Authority, text, unit string) error { return setTime(&a.Deadline, text, unit) }},
	{[]string{"win_share", "winshare", "winningshare"}, func(a *Authority, text, unit string) error { return setShare(&a.WinPermille, text, unit) }},
	{[]string{"max_validity", "maxvalidity", "validity"}, func(a *Authority, text, unit string) error { return setTime(&a.MaxValidity, text, unit) }},
	{[]string{"max_steps", "maxsteps", "steps"}, func(a *Authority, text, unit string) error {
		steps, err := readSteps(text, unit, 2)
		return cmp.Or(err, set(&a.MaxSteps, steps, a.MaxSteps != 0))
	}},
	{[]string{"tolerance"}, func(a *Authority, text, unit string) error {
		steps, err := readSteps(text, unit, 0)
		err = cmp.Or(err, set(&a.Tolerance, steps, a.HasTolerance))
		a.HasTolerance = true
		return err
	}},
}

// columns says where an inventory keeps what.
type columns struct {
	agent, host, authority, role, archiver sheet.Column
	settings                               []sheet.Column // One for each of the settings.
	others                                 []*otherColumn
	stray                                  string // A note on the first setting that is given for no authority.
}

// otherColumn is one whose heading is unknown. A setting that is passed over would leave its default
// in force, and a period can never be changed, so the cells decide whether it could be one.
type otherColumn struct {
	sheet.Column
	values map[string]string // By authority.
	// unlikeSetting is set once a cell is no quantity, or differs from another of the same authority.
	unlikeSetting bool
}

func findColumns(table sheet.Table) (c columns, err error) {
	var read []sheet.Column
	keep := func(column sheet.Column, twice error) sheet.Column {
		read, err = append(read, column), cmp.Or(err, twice)
		return column
	}
	c.agent, c.host = keep(table.First(agentHeadings...)), keep(table.First(hostHeadings...))
	c.authority, c.role = keep(table.First("authority", "authorityname")), keep(table.Column("role"))
	c.archiver = keep(table.Column("archiver"))
	for _, s := range settings {
		c.settings = append(c.settings, keep(table.Column(s.headings...)))
	}
	for _, other := range table.Others(read...) {
		c.others = append(c.others, &otherColumn{Column: other, values: map[string]string{}})
	}
	return c, err
}

func (c *columns) readSettings(a *Authority, row sheet.Row) error {
	for i, column := range c.settings {
		if text := row.Cell(column); text != "" {
			if err := settings[i].read(a, text, column.Measure()); err != nil {
				return fmt.Errorf("%s %q %w", column.Text, text, err)
			}
		}
	}
	for _, other := range c.others {
		if text := row.Cell(other.Column); text != "" && !other.unlikeSetting {
			_, err := sheet.ReadQuantity(text, "")
			other.unlikeSetting = err != nil || cmp.Or(other.values[a.Name], text) != text
			other.values[a.Name] = text
		}
	}
	return nil
}

// refuseSettings is for a row without an authority.
func (c *columns) refuseSettings(row sheet.Row) error {
	for _, column := range c.settings {
		switch {
		case row.Cell(column) == "":
		case c.authority.At < 0:
			return fmt.Errorf(`%s is a setting of an authority, but no column is headed "authority"`, column.Text)
		default:
			c.stray = cmp.Or(c.stray, fmt.Sprintf("%s %.60q has no effect on the row of agent %.60q, nor has any other setting on a row with no authority", column.Text, row.Cell(column), row.Cell(c.agent)))
		}
	}
	return nil
}

// judgeOthers refuses an unknown column that holds one quantity for each authority, and names the rest.
func (c *columns) judgeOthers() ([]string, error) {
	var unread []sheet.Column
	var known []string
	for _, s := range settings {
		known = append(known, s.headings[0])
	}
	for _, other := range c.others {
		if len(other.values) > 0 && !other.unlikeSetting {
			return nil, fmt.Errorf(`column %d, %q, looks like a setting of the authorities, but is none of %s: give it one of those headings, or begin its heading with "note"`,
				other.At+1, other.Text, strings.Join(known, ", "))
		}
		unread = append(unread, other.Column)
	}
	notes := sheet.Unread(unread)
	if c.stray != "" {
		notes = append(notes, c.stray)
	}
	return notes, nil
}

func set[T comparable](setting *T, value T, isSet bool) error {
	if isSet && *setting != value {
		return errors.New("differs from an earlier row of the same authority")
	}
	*setting = value
	return nil
}

func setTime(setting *time.Duration, text, unit string) error {
	d, err := sheet.ReadTime(text, unit)
	if err == nil && d == 0 {
		return errors.New("is no time at all")
	}
	return cmp.Or(err, set(setting, d, *setting != 0))
}

func setShare(setting *int, text, unit string) error {
	q, err := sheet.ReadQuantity(text, unit)
	scale := map[string]float64{"": 1000, "%": 10, "percent": 10, "pct": 10}[strings.ToLower(q.Unit)]
	permille := math.Round(scale * q.Number)
	if err != nil || permille < 500 || permille >= 1000 {
		return errors.New(`is not a share from a half to less than all, such as "0.6" or "60%"`)
	}
	return set(setting, int(permille), *setting != 0)
}

func readSteps(text, unit string, least float64) (int, error) {
	q, err := sheet.ReadQuantity(text, unit)
	if err != nil || !slices.Contains([]string{"", "step", "steps"}, strings.ToLower(q.Unit)) || q.Number != math.Trunc(q.Number) || q.Number < least || q.Number > 1e6 {
		return 0, fmt.Errorf("is not a whole number of steps, from %v", least)
	}
	return int(q.Number), nil
}
