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
	s := shape{padded: true, numbered: t.titles == ""}
	width, count := 0, -1
	err := t.records(func(r record) error {
		if r.isComment() {
			return nil
		} else if t.isHeader(r.Row) {
			return t.checkRepeat(r.Row)
		}
		number, err := strconv.Atoi(r.Row[0])
		s.numbered = s.numbered && err == nil && number > count
		s.padded = s.padded && (width == 0 || len(r.Row) == width)
		width, count = len(r.Row), number
		return nil
	})
	return s, err
}

// checkRepeat refuses a repeat of the header that gives the rows below it another unit.
func (t Table) checkRepeat(row Row) error {
	for at, cell := range row {
		if first := t.Headings[at]; !strings.EqualFold(ReadHeading(cell).Unit, first.Unit) {
			return fmt.Errorf("the header is repeated with %.60q for %.60q: keep one heading, and write the unit in each cell that has another", cell, first.Text)
		}
	}
	return nil
}

// CheckTitles refuses a line above the header that may be a row, as sorting leaves one. It fills the
// given columns, and has a cell that a row below has too, in the same column or in another of those.
func (t Table) CheckTitles(filled ...Column) error {
	for i, line := range strings.Split(t.titles, "\n") {
		cells, _ := newReader(line, t.separator).Read() // A title need not be CSV.
		title := record{cells, i + 1}
		if !title.fills(filled) || title.isComment() {
			continue
		}
		shared := false
		_ = t.Each(func(row Row) error { // Whoever reads the rows reports a bad one.
			for at, cell := range row[:min(len(row), len(title.Row))] {
				shared = shared || cell != "" && cell == title.Row[at] && cell != strconv.Itoa(at+1) // A title may number the columns.
			}
			for _, a := range filled {
				shared = shared || slices.ContainsFunc(filled, func(b Column) bool { return title.Cell(a) == row.Cell(b) })
			}
			return nil
		})
		if shared {
			return fmt.Errorf(`line %d: %.60q looks like a row, and lies above the header: move it below, or begin it with "# "`, title.line, title.Row[0])
		}
	}
	return nil
}

func (r Row) fills(columns []Column) bool {
	return !slices.ContainsFunc(columns, func(c Column) bool { return r.Cell(c) == "" })
}

// CheckMarks refuses a row that leaves a column of marks unmarked, and has a mark beside it that a cell too many or too few
// may have moved. It looks at the columns that would take any text: remarks, and the given ones of names or numbers.
func (t Table) CheckMarks(marks Column, open ...Column) error {
	widest := 0
	err := t.Each(func(row Row) error {
		widest = max(widest, len(row))
		return nil
	})
	if err != nil || marks.At < 0 {
		return err
	}
	return t.Each(func(row Row) error {
		if marked, err := ReadYes(row.Cell(marks)); marked || err != nil {
			return nil //nolint:nilerr // Whoever reads the cell judges any other word.
		}
		for _, at := range []int{marks.At - 1, marks.At + 1} {
			cell := row.Cell(Column{At: at})
			if marked, _ := ReadYes(cell); !marked || !t.Headings[at].isRemark() && !slices.ContainsFunc(open, func(c Column) bool { return c.At == at }) {
				continue
			}
			short := at < marks.At && len(row) < widest && (cell != "1" || len(row) == marks.At)
			if isWord := len(cell) > 1; isWord || short {
				return fmt.Errorf("%s %q may have slid out of the column %q: give every row all its cells, and write a decimal point", t.Headings[at].Text, cell, marks.Text)
			}
		}
		return nil
	})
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
		if !r.isComment() || t.isHeader(r.Row) || !r.fills(filled) {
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
