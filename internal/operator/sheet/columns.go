package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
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
	if last := len(words) - 1; last > 0 && isUnitWord(words[last]) && !slices.ContainsFunc(bracketWords(h.Unit), isUnitWord) {
		h.Unit, words = strings.TrimSpace(words[last]+" "+h.Unit), slices.DeleteFunc(words[:last], func(word string) bool { return word == "in" })
	}
	h.Name = strings.ReplaceAll(strings.ToLower(strings.Join(words, "")), "/", "")
	return h
}

// remarkHeading wants a whole word first, which "Not enrolled" and "Noted" are not.
var remarkHeading = regexp.MustCompile(`^[^\pL\pN]*((?i:(note|comment|remark|description)s?)(\PL|$)|([Nn]ote|[Cc]omment|[Rr]emark|[Dd]escription)s?\p{Lu})`)

func (h Heading) isRemark() bool { return remarkHeading.MatchString(norm.NFKC.String(h.Text)) }

func isUnitWord(word string) bool { return slices.Contains(unitWords, strings.ToLower(word)) }

func bracketWords(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune("()[],;", r) })
}

// provenance matches a word that says where a figure comes from. Any other, such as "thousands" or "x10", may change its scale.
var provenance = regexp.MustCompile(`^(?i:winter|spring|summer|autumn|fall|peak|typical|average|avg|mean|weekday|annual|estimated?|est|approx|forecast|measured|metered|optional|required|in|at|-|20[1-9]\d([/-]\d+)?)\.?$`)

// Measure returns the unit of a column of figures, without a remark such as that of "Load (MW, winter peak)".
func (h Heading) Measure() string {
	return strings.Join(slices.DeleteFunc(bracketWords(h.Unit), provenance.MatchString), " ")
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
		if !heading.isRemark() && !slices.ContainsFunc(read, func(c Column) bool { return c.At == at }) {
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
