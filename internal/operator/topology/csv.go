package topology

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

// endHeadings are the headings that people give to a link's two ends.
var endHeadings = [][2]string{
	{"a", "b"}, {"from", "to"}, {"source", "target"}, {"src", "dst"}, {"source", "destination"},
	{"node1", "node2"}, {"nodea", "nodeb"}, {"host1", "host2"}, {"hosta", "hostb"},
	{"frombus", "tobus"}, {"fbus", "tbus"}, {"bus0", "bus1"},
}

// columns says where an edge list keeps what. An absent column is -1.
type columns struct{ a, b, delay, rate int }

// readCSV looks for the header. A file without one must have two columns,
// since nothing else would say which of them hold the ends.
func readCSV(text string, d *draft) error {
	c := columns{b: 1}
	table, found := sheet.Find(text, func(headings []string) bool {
		return slices.ContainsFunc(endHeadings, func(ends [2]string) bool {
			a, b := slices.Index(headings, ends[0]), slices.Index(headings, ends[1])
			if a >= 0 && b >= 0 {
				c.a, c.b = a, b
			}
			return a >= 0 && b >= 0
		})
	})
	if !found {
		var first string
		var line int
		if table, first, line, found = sheet.Bare(text, 2); line == 0 {
			return errors.New("no links found")
		} else if !found {
			return fmt.Errorf(`line %d: no header names the two ends of a link in %.60q: head those columns "a" and "b"`, line, first)
		}
	}
	c.delay, c.rate = table.Column("delay"), table.Column("rate")
	names := sheet.Spellings{}
	return table.Each(func(row sheet.Row) error {
		return cmp.Or(c.addRow(row, d), names.Add(row.Cell(c.a)), names.Add(row.Cell(c.b)))
	})
}

func (c columns) addRow(row sheet.Row, d *draft) error {
	a, b := row.Cell(c.a), row.Cell(c.b)
	if a == "" || b == "" {
		return fmt.Errorf("a link needs two ends, but the row is %.60q", strings.Join(row, ","))
	}
	var link Link
	var err error
	if text := row.Cell(c.delay); text != "" {
		link.HasDelay = true
		if link.Delay, err = time.ParseDuration(strings.ReplaceAll(text, " ", "")); err != nil || link.Delay < 0 {
			return fmt.Errorf(`delay %q is not a time with a unit, such as "2.5ms"`, text)
		}
	}
	if text := row.Cell(c.rate); text != "" {
		if link.Rate, err = ParseRate(text); err != nil {
			return err
		}
	}
	d.addLink(a, b, link)
	return errors.Join(d.addNode(a, ""), d.addNode(b, ""))
}

var rateUnits = map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9}

// ParseRate reads a link rate such as "100Mbit", "1.5 Gbit/s" or "64kbps", in bits a second.
func ParseRate(text string) (int64, error) {
	compact := strings.ReplaceAll(text, " ", "")
	for _, suffix := range []string{"bit", "bit/s", "bps"} {
		rest, ok := strings.CutSuffix(compact, suffix)
		number := strings.TrimRight(rest, "kKmMgG")
		value, err := strconv.ParseFloat(number, 64)
		bits := math.Round(value * rateUnits[strings.ToLower(rest[len(number):])])
		if ok && err == nil && bits >= 1 && bits <= 1e15 {
			return int64(bits), nil
		}
	}
	return 0, fmt.Errorf(`rate %q is not a positive number with a unit (bit, kbit, Mbit or Gbit), such as "100Mbit"`, text)
}
