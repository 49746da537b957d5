package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// unitWords may end a heading without brackets, as in "period_ms" or "Deadline in seconds".
var unitWords = []string{
	"%", "percent", "pct", "us", "μs", "ms", "msec", "milliseconds", "s", "sec", "secs", "second", "seconds", "min", "mins", "minutes", "h", "hours",
	"bit/s", "kbit/s", "mbit/s", "gbit/s", "bps", "kbps", "mbps", "gbps", "kbit", "mbit", "gbit",
}

// Heading is a column's title.
type Heading struct {
	// Text is as its author wrote it. Name is in lower case, with only its letters and digits, and without the Unit.
	Text, Name, Unit string
}

// ReadHeading reads the title of a column, or the name of an attribute.
func ReadHeading(cell string) Heading {
	h := Heading{Text: strings.TrimSpace(cell)}
	name := norm.NFKC.String(h.Text)
	if open := strings.IndexAny(name, "(["); open > 0 {
		name, h.Unit = name[:open], strings.TrimPrefix(strings.Trim(name[open:], "()[] *:"), "in ")
	}
	words := strings.FieldsFunc(strings.ReplaceAll(name, "%", " %"), func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '%' && r != '/'
	})
	if last := len(words) - 1; last > 0 && h.Unit == "" && slices.Contains(unitWords, strings.ToLower(words[last])) {
		h.Unit, words = words[last], slices.DeleteFunc(words[:last], func(word string) bool { return word == "in" })
	}
	h.Name = strings.ReplaceAll(strings.ToLower(strings.Join(words, "")), "/", "")
	return h
}

// Column is a table's column, or none if At is negative.
type Column struct {
	Heading
	At int
}

// Column returns the column that has one of the given names. Two of them are an error, since either could be meant.
func (t Table) Column(names ...string) (Column, error) {
	found := Column{At: -1}
	for at, heading := range t.Headings {
		if !slices.Contains(names, heading.Name) {
			continue
		}
		if found.At >= 0 {
			return found, fmt.Errorf("the columns %q and %q mean the same: keep one", found.Text, heading.Text)
		}
		found = Column{heading, at}
	}
	return found, nil
}

// First returns the column with the earliest of the given names, which are in order of preference.
func (t Table) First(names ...string) (Column, error) {
	for _, name := range names {
		if column, err := t.Column(name); column.At >= 0 {
			return column, err
		}
	}
	return Column{At: -1}, nil
}

// Others returns the columns that are not among the given ones, and whose heading does not call them remarks.
func (t Table) Others(read ...Column) (others []Column) {
	for at, heading := range t.Headings {
		isRemark := slices.ContainsFunc([]string{"note", "comment", "remark", "description"}, func(word string) bool { return strings.HasPrefix(heading.Name, word) })
		if !isRemark && !slices.ContainsFunc(read, func(c Column) bool { return c.At == at }) {
			others = append(others, Column{heading, at})
		}
	}
	return others
}

// Unread says which columns had no effect, or returns nothing if there are none.
func Unread(columns []Column) []string {
	var titles []string
	for _, column := range columns {
		if column.Text != "" {
			titles = append(titles, strconv.Quote(column.Text))
		}
	}
	if len(titles) == 0 {
		return nil
	}
	return []string{"these columns mean nothing to qmesh, and were not read: " + strings.Join(titles, ", ")}
}

// ReadYes reads a mark. An empty cell is a no.
func ReadYes(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "", "no", "n", "false", "0":
		return false, nil
	case "yes", "y", "true", "1", "x":
		return true, nil
	}
	return false, errors.New(`is not "yes", "no" or empty`)
}

// Quantity is a number and the unit that follows it, which may be empty.
type Quantity struct {
	Number float64
	Unit   string
}

// ReadQuantity reads a number with a decimal point or comma, and its unit. If text has no unit, it takes the given one.
func ReadQuantity(text, unit string) (Quantity, error) {
	compact := strings.Join(strings.Fields(norm.NFKC.String(text)), "")
	rest := strings.TrimLeft(compact, "+0123456789.,")
	if exponent := strings.TrimLeft(rest, "eE+-"); strings.IndexAny(rest, "eE") == 0 && strings.IndexAny(exponent, "0123456789") == 0 {
		rest = strings.TrimLeft(exponent, "0123456789")
	}
	digits := compact[:len(compact)-len(rest)]
	if whole, fraction, ok := strings.Cut(digits, ","); ok && len(fraction) == 3 && strings.Trim(whole, "+0") != "" {
		return Quantity{}, errors.New("could have a decimal comma or a thousands separator: write it with a decimal point, or with neither")
	}
	number, err := strconv.ParseFloat(strings.Replace(digits, ",", ".", 1), 64)
	if err != nil {
		return Quantity{}, errors.New("is not a number")
	}
	if rest == "" {
		rest = strings.ReplaceAll(unit, " ", "")
	}
	return Quantity{number, rest}, nil
}

var (
	decimalComma   = regexp.MustCompile(`\d,\d`)
	thousandsPoint = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}(\D|$)`)
)

// CheckDecimalMarks refuses a number such as 1.500 in columns of which another has a decimal comma.
func (t Table) CheckDecimalMarks(columns ...Column) error {
	var comma, point string
	return t.Each(func(row Row) error {
		for _, column := range columns {
			if cell := row.Cell(column); decimalComma.MatchString(cell) {
				comma = cell
			} else if thousandsPoint.MatchString(cell) {
				point = cell
			}
		}
		if comma != "" && point != "" {
			return fmt.Errorf("%q has a decimal comma, so the point in %q could separate thousands: write it without", comma, point)
		}
		return nil
	})
}

var timeUnits = map[string]time.Duration{
	"ns": time.Nanosecond, "us": time.Microsecond, "μs": time.Microsecond,
	"ms": time.Millisecond, "msec": time.Millisecond, "milliseconds": time.Millisecond,
	"s": time.Second, "sec": time.Second, "secs": time.Second, "second": time.Second, "seconds": time.Second,
	"m": time.Minute, "min": time.Minute, "mins": time.Minute, "minute": time.Minute, "minutes": time.Minute,
	"h": time.Hour, "hr": time.Hour, "hrs": time.Hour, "hour": time.Hour, "hours": time.Hour, "d": 24 * time.Hour, "day": 24 * time.Hour, "days": 24 * time.Hour,
}

var clockTime = regexp.MustCompile(`^(\d+):([0-5]\d):([0-5]\d)$`)

// ReadTime reads a time such as "2s", "1m30s", "0:45:00" or "0,5 seconds". A bare number needs the unit of its heading.
func ReadTime(text, unit string) (time.Duration, error) {
	text = clockTime.ReplaceAllString(text, "${1}h${2}m${3}s")
	if d, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", ""))); err == nil && d >= 0 {
		return d, nil
	}
	q, err := ReadQuantity(text, unit)
	if err != nil && strings.Contains(text, ",") {
		return 0, err
	}
	scale, known := timeUnits[strings.ToLower(q.Unit)]
	nanoseconds := q.Number * float64(scale)
	if err != nil || !known || nanoseconds > 1e18 {
		return 0, errors.New(`is not a time with a unit, such as "45m", "2s" or "2.5ms"`)
	}
	return time.Duration(nanoseconds + 0.5), nil
}
