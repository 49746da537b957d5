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
	// Headings is empty in a table without a header.
	Headings  []Heading
	separator rune
	body      string
	// titles holds the lines above the header.
	titles string
}

// Find returns the table below the first row whose headings isHeader accepts.
func Find(text string, isHeader func(Table) bool) (Table, bool) {
	lines := strings.SplitAfterN(text, "\n", headerSearchLines+1)
	lines = lines[:min(len(lines), headerSearchLines)]
	top := strings.Join(lines, "")
	for from := 0; len(lines) > 0; from, lines = from+len(lines[0]), lines[1:] {
		for _, separator := range separators {
			r := newReader(top[from:], separator) // A heading may be wrapped within its cell.
			row, _ := r.Read()
			if headings := readHeadings(row); isHeader(Table{Headings: headings}) {
				// Blank lines stand in for the skipped ones, so that errors count lines as an editor does.
				end := from + int(r.InputOffset())
				return Table{headings, separator, strings.Repeat("\n", strings.Count(text[:end], "\n")) + text[end:], text[:from]}, true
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
		first = strings.TrimSpace(first)
		if strings.Trim(first, separators) == "" || first[0] == '#' {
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

// Row is the cells of one line.
type Row []string

// Cell returns a cell without surrounding space, or "" if the row has no such column.
func (r Row) Cell(column Column) string {
	if column.At < 0 || column.At >= len(r) {
		return ""
	}
	return strings.TrimSpace(r[column.At])
}

// Each visits the rows, but for blank ones, comments and repeats of the header. It adds the line to an error.
func (t Table) Each(visit func(Row) error) error { return t.each(false, visit) }

// EachRepeat visits the rows that Each takes for repeats of the header.
func (t Table) EachRepeat(visit func(Row) error) error { return t.each(true, visit) }

func (t Table) each(repeats bool, visit func(Row) error) error {
	shape, err := t.shape()
	if err != nil {
		return err
	}
	return t.records(func(r record) error {
		if r.isComment() || t.isHeader(r.Row) != repeats {
			return nil
		}
		if err := t.checkCells(r.Row, shape); err != nil {
			return err
		}
		return visit(r.Row)
	})
}

// record is a row and the line on which it begins.
type record struct {
	Row
	line int
}

func (r record) isComment() bool {
	return strings.HasPrefix(r.Row[0], "# ") || strings.HasPrefix(r.Row[0], "#") && strings.Join(r.Row[1:], "") == ""
}

// records visits all that are not blank, and adds the line to an error.
func (t Table) records(visit func(record) error) error {
	r, forms := newReader(t.body, t.separator), Forms{}
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := r.FieldPos(0)
		if slices.ContainsFunc(cells, t.joinsRows) {
			return fmt.Errorf("line %d: a lone quotation mark joins this row to a later one: write out what it repeats", line)
		}
		for i, cell := range cells {
			cells[i] = forms.First(strings.TrimSpace(cell))
		}
		if strings.Join(cells, "") == "" {
			continue
		}
		if err := visit(record{cells, line}); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// joinsRows reports whether a cell is all that lies between two ditto marks, which CSV reads as quotes. It then ends where a cell of a later row begins.
func (t Table) joinsRows(cell string) bool {
	cell, separator := strings.Trim(cell, " "), string(t.separator)
	return strings.Contains(cell, "\n") && (strings.HasSuffix(cell, separator) || (strings.HasPrefix(cell, separator) && strings.HasSuffix(cell, "\n")))
}

func newReader(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

func (t Table) isHeader(cells []string) bool {
	return slices.EqualFunc(cells, t.Headings, func(cell string, h Heading) bool { return ReadHeading(cell).Name == h.Name })
}

func readHeadings(row []string) []Heading {
	headings := make([]Heading, len(row))
	for i, cell := range row {
		headings[i] = ReadHeading(cell)
	}
	return headings
}
