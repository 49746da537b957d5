package topology

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

// The headings that people give to a link's two ends, its one-way delay, its rate and its packet loss.
var (
	endHeadings = withNouns([][2]string{
		{"a", "b"}, {"from", "to"}, {"source", "target"}, {"src", "dst"}, {"source", "destination"}, {"fbus", "tbus"}, {"bus0", "bus1"},
	})
	delayHeadings = []string{"delay", "latency", "onewaydelay"}
	rateHeadings  = []string{"rate", "bandwidth", "bitrate", "linkrate", "linkspeed"}
	lossHeadings  = []string{"loss", "packetloss"}
)

// withNouns adds headings such as "Site A" and "Site B", or "From bus" and "To bus".
func withNouns(headings [][2]string) [][2]string {
	for _, noun := range []string{"node", "host", "bus", "site", "station", "substation", "location", "end"} {
		for _, end := range [][2]string{{"a", "b"}, {"a", "z"}, {"1", "2"}, {"from", "to"}, {"source", "target"}} {
			headings = append(headings, [2]string{noun + end[0], noun + end[1]}, [2]string{end[0] + noun, end[1] + noun})
		}
	}
	return headings
}

// columns says where an edge list keeps what.
type columns struct{ a, b, delay, rate, loss sheet.Column }

func ends(table sheet.Table) (a, b sheet.Column, found bool, err error) {
	for _, names := range slices.Backward(endHeadings) {
		first, errA := table.Column(names[0])
		second, errB := table.Column(names[1])
		if first.At >= 0 && second.At >= 0 {
			a, b, found, err = first, second, true, cmp.Or(errA, errB)
		}
	}
	return a, b, found, err
}

// readCSV looks for the header. A file without one must have two columns,
// since nothing else would say which of them hold the ends.
func readCSV(text string, d *draft) error {
	var c columns
	var errEnds, errDelay, errRate error
	table, found := sheet.Find(text, func(table sheet.Table) (found bool) {
		c.a, c.b, found, errEnds = ends(table)
		return found
	})
	if !found {
		return readBare(text, d)
	}
	c.delay, errDelay = table.Column(delayHeadings...)
	c.rate, errRate = table.Column(rateHeadings...)
	c.loss, d.badLoss = table.Column(lossHeadings...)
	if err := cmp.Or(errEnds, errDelay, errRate); err != nil {
		return err
	}
	leftOut, err := table.LeftOut(c.a, c.b)
	if err != nil {
		return err
	}
	d.notes = append(sheet.Unread(table.Others(c.a, c.b, c.delay, c.rate, c.loss)), leftOut...)
	if err := c.addRows(table, d); err != nil {
		return err
	}
	if err := table.CheckDecimalMarks(c.delay, c.rate); err != nil {
		return err
	}
	// Under the header "a,b", the row "a,b" is a link if other rows show that a host has one of those names.
	err = table.EachRepeat(func(row sheet.Row) error {
		if d.hasNode(row.Cell(c.a)) || d.hasNode(row.Cell(c.b)) {
			return c.addRow(row, d)
		}
		return nil
	})
	if err != nil || len(table.Headings) > 2 {
		return cmp.Or(err, table.CheckTitles(c.a, c.b))
	}
	// What looks like the header may be a link of a file that has none. Only the header that the manual names stays one then.
	bare, header := newDraft(), c.a.Text+","+c.b.Text
	if readBare(text, bare) == nil && header != "a,b" && bare.joinsOthers(c.a.Text, c.b.Text) {
		*d = *bare
		d.notes = append(d.notes, fmt.Sprintf("%q was read as a link and not as the header, since other rows name those hosts", header))
		return nil
	}
	if _, listed := d.links[pair(c.a.Text, c.b.Text)]; d.joinsOthers(c.a.Text, c.b.Text) && !listed {
		d.notes = append(d.notes, fmt.Sprintf("%q was read as the header, though a host has such a name: if it is a link too, write it twice", header))
	}
	return table.CheckTitles(c.a, c.b)
}

func readBare(text string, d *draft) error {
	table, first, line, found := sheet.Bare(text, 2)
	if line == 0 {
		return errors.New("no links found")
	}
	noHeader := fmt.Sprintf(`line %d: no header names the two ends of a link in %.60q: head those columns "a" and "b"`, line, first)
	if !found {
		return errors.New(noHeader)
	}
	none := sheet.Column{At: -1}
	c := columns{b: sheet.Column{At: 1}, delay: none, rate: none, loss: none}
	leftOut, err := table.LeftOut(c.a, c.b)
	if err := cmp.Or(err, c.addRows(table, d)); err != nil {
		return err
	}
	d.notes = append(d.notes, leftOut...)
	var top sheet.Row
	further := false
	_ = table.Each(func(row sheet.Row) error { // Each row has been read once.
		if top == nil {
			top = row
		}
		further = further || strings.Join(row[2:], "") != ""
		return nil
	})
	if further {
		d.notes = append(d.notes, "only the first two columns were read, since the file has no header")
	}
	if top != nil && len(d.links) > 1 && !d.joinsOthers(top[0], top[1]) {
		return errors.New(noHeader + ". If that row is a link, no other joins it to the rest")
	}
	return nil
}

func (c columns) addRows(table sheet.Table, d *draft) error {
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
	if err := cmp.Or(link.setDelay(row.Cell(c.delay), c.delay.Heading), link.setRate(row.Cell(c.rate), c.rate.Unit)); err != nil {
		return err
	}
	if err := link.setLoss(row.Cell(c.loss), c.loss.Text); err != nil && d.badLoss == nil {
		d.badLoss = fmt.Errorf("link %s - %s: %w", a, b, err)
	}
	d.addLink(a, b, link)
	return errors.Join(d.addNode(a, ""), d.addNode(b, ""))
}

// These match what a heading's brackets say of a delay, beside its unit.
var (
	roundTrip = regexp.MustCompile(`(?i)[\s,;]*\b(round[\s_-]*trip|rt[tdl]?|r/t|(two|2)[\s_-]*way|both ways|ping)\b( time)?[\s,;]*`)
	halved    = regexp.MustCompile(`(?i)half|[/÷]\s*2|0?[.,]5`)
	oneWay    = regexp.MustCompile(`(?i)[\s,;]*\b(one|1)[\s_-]*way\b[\s,;]*`)
)

func (l *Link) setDelay(text string, heading sheet.Heading) (err error) {
	if text == "" {
		return nil
	}
	if roundTrip.MatchString(heading.Unit) && (oneWay.MatchString(heading.Unit) || halved.MatchString(heading.Unit)) {
		return fmt.Errorf("the heading %q could mean a round trip or one way: name only one", heading.Text)
	}
	unit := strings.Trim(oneWay.ReplaceAllString(roundTrip.ReplaceAllString(heading.Unit, ""), ""), "()[] ")
	l.Delay, err = sheet.ReadTime(text, unit)
	if err != nil {
		return fmt.Errorf("delay %q %w", text, err)
	}
	if roundTrip.MatchString(heading.Unit) {
		l.Delay /= 2
	}
	l.HasDelay = true
	return nil
}

func (l *Link) setRate(text, unit string) (err error) {
	if text != "" {
		l.Rate, err = parseRate(text, unit)
	}
	return err
}

func (l *Link) setLoss(text, heading string) (err error) {
	if text == "" {
		return nil
	}
	if strings.Contains(heading, "%") && !strings.HasSuffix(text, "%") {
		text += "%"
	}
	l.Loss, err = ParseLoss(text)
	l.HasLoss = err == nil
	return err
}

// maxLoss is more than TCP can work with.
const maxLoss = 0.5

// ParseLoss reads a share of packets such as "1%", "0,5 %" or "0.01".
func ParseLoss(text string) (float64, error) {
	number, percent := strings.CutSuffix(text, "%")
	share, err := strconv.ParseFloat(strings.Replace(strings.TrimSpace(number), ",", ".", 1), 64)
	if percent {
		share /= 100
	}
	if err != nil || math.IsNaN(share) || share < 0 || share > maxLoss {
		return 0, fmt.Errorf(`loss %.40q is not a share of packets up to %g%%, such as "1%%" or 0.01`, text, 100*maxLoss)
	}
	return share, nil
}

var ratePrefixes = map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9}

// ParseRate reads a link rate such as "100Mbit", "1.5 Gbit/s" or "64kbps", in bits a second.
func ParseRate(text string) (int64, error) { return parseRate(text, "") }

func parseRate(text, unit string) (int64, error) {
	q, err := sheet.ReadQuantity(text, unit)
	if err != nil {
		return 0, fmt.Errorf("rate %q %w", text, err)
	}
	for _, suffix := range []string{"bit", "bit/s", "bps", "b/s"} { // A capital B would be bytes.
		prefix, ok := strings.CutSuffix(strings.NewReplacer("BIT", "bit", "Bit", "bit", "/S", "/s").Replace(q.Unit), suffix)
		bits := math.Round(q.Number * ratePrefixes[strings.ToLower(prefix)])
		if ok && bits >= 1 && bits <= 1e15 {
			return int64(bits), nil
		}
	}
	return 0, fmt.Errorf(`rate %q is not a positive number with a unit (bit, kbit, Mbit or Gbit), such as "100Mbit"`, text)
}
