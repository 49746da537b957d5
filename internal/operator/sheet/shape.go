package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// shape is what all the rows of a table have in common.
type shape struct {
	// padded: each ends with the same number of separators too many, as some programs write them.
	padded bool
	// numbered: the first column only counts the rows, and no line above can hold its heading.
	numbered bool
}

func (t Table) shape() (shape, error) {
	s := shape{padded: true, numbered: !t.titled}
	width, count := 0, -1
	err := t.records(func(r record) error {
		if r.isComment() || t.isHeader(r.Row) {
			return nil
		}
		number, err := strconv.Atoi(r.Row[0])
		s.numbered = s.numbered && err == nil && number > count
		s.padded = s.padded && (width == 0 || len(r.Row) == width)
		width, count = len(r.Row), number
		return nil
	})
	return s, err
}

// splitNumber matches two cells that may be the halves of one number.
var splitNumber = regexp.MustCompile(`,\d+,\d+( ?\pL+)?,`)

// checkCells refuses a row whose cells may have slid to the right, or of which one has no heading.
func (t Table) checkCells(row Row, s shape) error {
	if t.Headings == nil {
		return nil
	}
	if len(row) > len(t.Headings) {
		onlyPadded := s.padded && strings.Join(row[len(t.Headings):], "") == "" && !splitNumber.MatchString(strings.Join(row, string(t.separator)))
		if !onlyPadded {
			return fmt.Errorf("%d cells under %d headings: head every column, and put quotes round a cell that holds %q", len(row), len(t.Headings), t.separator)
		}
	}
	for at, cell := range row {
		if cell != "" && t.Headings[at].Text == "" && (at > 0 || !s.numbered) {
			return fmt.Errorf(`column %d holds %.60q, and has no heading: write one in the same row as the others, or "note" if it is not to be read`, at+1, cell)
		}
	}
	return nil
}

// CommentedOut visits the comments that could as well be rows, since they fill the given columns.
func (t Table) CommentedOut(visit func(Row) error, filled ...Column) error {
	return t.records(func(r record) error {
		if !r.isComment() || t.isHeader(r.Row) || slices.ContainsFunc(filled, func(c Column) bool { return r.Cell(c) == "" }) {
			return nil
		}
		return visit(r.Row)
	})
}

// RefuseComment is for a row that may be a comment or not.
func RefuseComment(row Row) error {
	return fmt.Errorf(`%.60q could begin a comment or a row: delete the line, or write it with no space after the "#"`, row[0])
}

var numberedName = regexp.MustCompile(`^# +\d+\S* +\pL`)

// LeftOut names the rows that are commented out. It refuses one such as "# 2 Harbour", whose sign may stand for "number".
func (t Table) LeftOut(filled ...Column) (notes []string, err error) {
	var rows []string
	err = t.CommentedOut(func(row Row) error {
		if numberedName.MatchString(row[0]) {
			return RefuseComment(row)
		}
		rows = append(rows, fmt.Sprintf("%.60q", row[0]))
		return nil
	}, filled...)
	if rows != nil {
		notes = []string{"the lines that begin with these are comments, and were not read: " + strings.Join(rows, ", ")}
	}
	return notes, err
}
