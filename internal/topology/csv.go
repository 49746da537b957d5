package topology

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// endHeadings are the headings that people give to a link's two ends.
var endHeadings = [][2]string{
	{"a", "b"}, {"from", "to"}, {"source", "target"}, {"src", "dst"}, {"source", "destination"},
	{"node1", "node2"}, {"nodea", "nodeb"}, {"host1", "host2"}, {"hosta", "hostb"},
	{"frombus", "tobus"}, {"fbus", "tbus"}, {"bus0", "bus1"},
}

const (
	separators = ",;\t|"
	// headerSearchLines bounds how far below titles and notes the header may lie.
	headerSearchLines = 50
	absent            = -1
)

// layout says how to read an edge list.
type layout struct {
	separator         rune
	header            []string // nil if the file has none
	skipLines         int      // up to and including the header
	a, b, delay, rate int
}

func readCSV(text string, d *draft) error {
	lines := strings.SplitAfterN(text, "\n", headerSearchLines+1)
	l, err := findLayout(lines)
	if err != nil {
		return err
	}
	// Blank lines stand in for the skipped ones, so that errors count lines as an editor does.
	r := newReader(strings.Repeat("\n", l.skipLines)+strings.Join(lines[l.skipLines:], ""), l.separator)
	for {
		row, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := l.addRow(row, d); err != nil {
			line, _ := r.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func newReader(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

// findLayout looks for the header. A file without one must have two columns,
// since nothing else would say which of them hold the ends.
func findLayout(lines []string) (layout, error) {
	lines = lines[:min(len(lines), headerSearchLines)]
	for i, line := range lines {
		for _, separator := range separators {
			row, _ := newReader(line, separator).Read()
			if l, ok := headerLayout(row); ok {
				l.separator, l.skipLines = separator, i+1
				return l, nil
			}
		}
	}
	for i, line := range lines {
		if line = strings.TrimSpace(line); strings.Trim(line, separators) == "" || line[0] == '#' {
			continue
		}
		for _, separator := range separators {
			if row, _ := newReader(line, separator).Read(); len(row) == 2 {
				return layout{separator: separator, b: 1, delay: absent, rate: absent}, nil
			}
		}
		return layout{}, fmt.Errorf(`line %d: no header names the two ends of a link in %.60q: head those columns "a" and "b"`, i+1, line)
	}
	return layout{}, errors.New("no links found")
}

func headerLayout(row []string) (layout, bool) {
	headings := normalHeadings(row)
	for _, ends := range endHeadings {
		l := layout{header: headings, a: slices.Index(headings, ends[0]), b: slices.Index(headings, ends[1])}
		if l.a != absent && l.b != absent {
			l.delay, l.rate = slices.Index(headings, "delay"), slices.Index(headings, "rate")
			return l, true
		}
	}
	return layout{}, false
}

var headingNoise = strings.NewReplacer(" ", "", "_", "", "-", "", "#", "")

func normalHeadings(row []string) []string {
	headings := make([]string, len(row))
	for i, cell := range row {
		headings[i] = headingNoise.Replace(strings.ToLower(strings.TrimSpace(cell)))
	}
	return headings
}

func (l layout) addRow(row []string, d *draft) error {
	cell := func(i int) string {
		if i == absent || i >= len(row) {
			return ""
		}
		return strings.TrimSpace(row[i])
	}
	a, b := cell(l.a), cell(l.b)
	blank := strings.TrimSpace(strings.Join(row, "")) == ""
	comment := strings.HasPrefix(cell(0), "#") && (a == "" || b == "" || strings.HasPrefix(cell(0), "# "))
	if blank || comment || slices.Equal(normalHeadings(row), l.header) {
		return nil
	}
	if a == "" || b == "" {
		return fmt.Errorf("a link needs two ends, but the row is %.60q", strings.Join(row, string(l.separator)))
	}
	var link Link
	var err error
	if text := cell(l.delay); text != "" {
		link.HasDelay = true
		if link.Delay, err = time.ParseDuration(strings.ReplaceAll(text, " ", "")); err != nil || link.Delay < 0 {
			return fmt.Errorf(`delay %q is not a time with a unit, such as "2.5ms"`, text)
		}
	}
	if text := cell(l.rate); text != "" {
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
