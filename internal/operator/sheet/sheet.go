// Package sheet reads tables as people save them: with any common separator,
// titles above the header, blank rows, comments, and headings in any case.
package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	separators = ",;\t|"
	// headerSearchLines bounds how far below titles and notes the header may lie.
	headerSearchLines = 50
)

// ErrNotText marks a file with binary content, such as a spreadsheet's own format.
var ErrNotText = errors.New("not a text file")

// Text reads at most limit bytes of UTF-8, or of UTF-16 with a byte order mark, and ends all lines with "\n".
func Text(r io.Reader, limit int) (string, error) {
	decoder := unicode.BOMOverride(unicode.UTF8.NewDecoder())
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, decoder), int64(limit)+1))
	switch {
	case err != nil:
		return "", err
	case len(data) > limit:
		return "", fmt.Errorf("larger than the limit of %d MiB", limit>>20)
	case slices.Contains(data, 0):
		return "", ErrNotText
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), nil
}

// Table is the rows below a header.
type Table struct {
	// Headings are in lower case, without spaces, hyphens and underscores. A table without a header has none.
	Headings  []string
	separator rune
	body      string
}

// Find returns the table below the first row whose headings isHeader accepts.
func Find(text string, isHeader func(headings []string) bool) (Table, bool) {
	lines := strings.SplitAfterN(text, "\n", headerSearchLines+1)
	for i, line := range lines[:min(len(lines), headerSearchLines)] {
		for _, separator := range separators {
			row, _ := newReader(line, separator).Read()
			if headings := normalHeadings(row); isHeader(headings) {
				// Blank lines stand in for the skipped ones, so that errors count lines as an editor does.
				return Table{headings, separator, strings.Repeat("\n", i+1) + strings.Join(lines[i+1:], "")}, true
			}
		}
	}
	return Table{}, false
}

// Bare returns text as a table without a header, if its first row has so many
// columns. It also returns that row and its line, or 0 if there is no row.
func Bare(text string, columns int) (table Table, first string, line int, ok bool) {
	for first := range strings.Lines(text) {
		line++
		if first = strings.TrimSpace(first); strings.Trim(first, separators) == "" || first[0] == '#' {
			continue
		}
		for _, separator := range separators {
			if row, _ := newReader(first, separator).Read(); len(row) == columns {
				return Table{separator: separator, body: text}, first, line, true
			}
		}
		return Table{}, first, line, false
	}
	return Table{}, "", 0, false
}

// Column returns the position of the first of the given headings that the table has, or -1.
func (t Table) Column(headings ...string) int {
	for _, heading := range headings {
		if at := slices.Index(t.Headings, heading); at >= 0 {
			return at
		}
	}
	return -1
}

// Row is the cells of one line.
type Row []string

// Cell returns a cell without surrounding space, or "" if the row has no such column.
func (r Row) Cell(column int) string {
	if column < 0 || column >= len(r) {
		return ""
	}
	return strings.TrimSpace(r[column])
}

// Each visits the rows, but for blank ones, comments and repeats of the header. It adds the line to an error.
func (t Table) Each(visit func(Row) error) error {
	r := newReader(t.body, t.separator)
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		row, rest := Row(cells), strings.TrimSpace(strings.Join(cells[1:], ""))
		comment := strings.HasPrefix(row.Cell(0), "# ") || (strings.HasPrefix(row.Cell(0), "#") && rest == "")
		if row.Cell(0)+rest == "" || comment || slices.Equal(normalHeadings(cells), t.Headings) {
			continue
		}
		if err := visit(row); err != nil {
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

var headingNoise = strings.NewReplacer(" ", "", "_", "", "-", "", "#", "")

func normalHeadings(row []string) []string {
	headings := make([]string, len(row))
	for i, cell := range row {
		headings[i] = headingNoise.Replace(strings.ToLower(strings.TrimSpace(cell)))
	}
	return headings
}
