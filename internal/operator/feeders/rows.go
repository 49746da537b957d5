package feeders

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

const maxFileBytes = 64 << 20

// layout describes one kind of sheet. Each column has a key, by which messages call it.
type layout struct {
	// headings holds the names that a column may have, as sheet.Heading reduces them.
	headings map[string][]string
	// The first of required finds the header.
	required []string
	// decimals are the columns whose numbers must share a decimal mark.
	decimals []string
	// guards matches the names of columns that protect something, or say where a command goes. One that is not read is refused.
	guards *regexp.Regexp
	// marks are the columns in which a "yes" protects something.
	marks []string
	// dashed are the columns in which a dash or "N/A" stands for an empty cell. It lifts no protection there.
	dashed []string
	// measured are the columns whose heading may give a unit, and named those that hold names, whose heading may remark on anything.
	measured, named []string
}

// idleRemarks may stand in brackets after any heading. Others, such as "(hex)" or "(1 = last)", may change what the cells mean.
var idleRemarks = []string{"", "optional", "required", "yes/no", "y/n", "yes/no/both", "index", "point", "dnp3", "modbus"}

func (l *layout) checkBrackets(key string, column sheet.Column) error {
	remark := strings.ToLower(strings.ReplaceAll(column.Unit, " ", ""))
	if unit := strings.ToLower(column.Measure()); strings.HasSuffix(column.Name, "kw") && unit == "mw" || strings.HasSuffix(column.Name, "mw") && unit == "kw" {
		return fmt.Errorf("the heading %q has two units: keep one", column.Text)
	}
	if slices.Contains(l.measured, key) || slices.Contains(l.named, key) || slices.Contains(idleRemarks, remark) {
		return nil
	}
	return fmt.Errorf("the %q of the heading %q would not be heeded: make the cells mean what the manual says, and take it out", column.Unit, column.Text)
}

// read visits a sheet's rows, and returns remarks on what had no effect.
func (l *layout) read(path string, visit func(*row)) (notes []string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	text, err := sheet.Text(file, maxFileBytes)
	if err == nil {
		notes, err = l.parse(text, visit)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := range notes {
		notes[i] = path + ": " + notes[i]
	}
	return notes, nil
}

func (l *layout) isHeader(t sheet.Table) bool {
	has := func(key string) bool {
		column, _ := t.Column(l.headings[key]...) // parse reports one that is there twice.
		return column.At >= 0
	}
	return has(l.required[0]) && slices.ContainsFunc(l.required[1:], has)
}

func (l *layout) parse(text string, visit func(*row)) (notes []string, err error) {
	table, found := sheet.Find(text, l.isHeader)
	if !found {
		return nil, fmt.Errorf("no header with the columns %q", l.required)
	}
	columns := map[string]sheet.Column{}
	for _, key := range slices.Sorted(maps.Keys(l.headings)) {
		if columns[key], err = table.Column(l.headings[key]...); err != nil {
			return nil, err
		} else if columns[key].At < 0 && slices.Contains(l.required, key) {
			return nil, fmt.Errorf("no column is headed %q", key)
		} else if err := l.checkBrackets(key, columns[key]); err != nil {
			return nil, err
		}
	}
	pick := func(keys ...string) (picked []sheet.Column) {
		for _, key := range keys {
			picked = append(picked, columns[key])
		}
		return picked
	}
	err = cmp.Or(table.CheckDecimalMarks(pick(l.decimals...)...), table.CheckTitles(pick(l.required[:2]...)...))
	for _, marks := range pick(l.marks...) {
		err = cmp.Or(err, table.CheckMarks(marks, pick(l.dashed...)...))
	}
	if err != nil {
		return nil, err
	}
	refuseRow := func(cells sheet.Row) error {
		if len(cells) < len(l.required) || !strings.ContainsAny(strings.Join(cells, ""), "0123456789") && len(cells) < len(table.Headings) {
			return nil // It is a sentence with commas.
		}
		return sheet.RefuseComment(cells)
	}
	if err := table.CommentedOut(refuseRow, columns[l.required[0]], columns[l.required[1]]); err != nil {
		return nil, err
	}
	others := table.Others(slices.Collect(maps.Values(columns))...)
	for _, column := range others {
		if l.guards.MatchString(column.Name) {
			return nil, fmt.Errorf(`the column %q would not be read, and may be meant to protect or to address something: give it one of the manual's headings, or begin it with "note"`, column.Text)
		}
	}
	return sheet.Unread(others), table.Each(func(cells sheet.Row) error {
		r := &row{cells: cells, columns: columns, unread: others, dashed: l.dashed}
		visit(r)
		return r.err
	})
}

// row reads cells by their columns' keys, and keeps its first error. An empty cell gives the zero value.
type row struct {
	cells   sheet.Row
	columns map[string]sheet.Column
	unread  []sheet.Column
	dashed  []string
	err     error
}

func (r *row) fail(format string, args ...any) { r.check(fmt.Errorf(format, args...)) }
func (r *row) check(err error)                 { r.err = cmp.Or(r.err, err) }

var placeholders = []string{"-", "–", "—", "n/a"}

var failedFormula = regexp.MustCompile(`^(#N/[AD]|#NV|#[\p{Lu}/0¡¿]+[!?]|###+|Err:\d+)$`)

func (r *row) text(key string) string {
	cell := r.cells.Cell(r.columns[key])
	if slices.Contains(placeholders, strings.ToLower(cell)) && slices.Contains(r.dashed, key) {
		return ""
	}
	if failedFormula.MatchString(cell) {
		r.fail("%s %q is what a spreadsheet shows for a formula that failed", r.columns[key].Text, cell)
	}
	return cell
}

// typed gives a name as a dispatcher would type it. Text that was pasted into a sheet often has spaces that do not break.
func typed(name string) string { return strings.ReplaceAll(name, "\u00a0", " ") }

// refuse puts a column and its cell before an error that goes on from there, such as "is not a number".
func (r *row) refuse(key string, err error) {
	if err != nil {
		r.fail("%s %.60q %w", r.columns[key].Text, r.text(key), err)
	}
}

func (r *row) need(why string, keys ...string) {
	for _, key := range keys {
		if r.text(key) == "" {
			r.fail("%q is empty, and %s", key, why)
		}
	}
}

func (r *row) quantity(key, unit string) sheet.Quantity {
	if r.text(key) == "" {
		return sheet.Quantity{}
	}
	q, err := sheet.ReadQuantity(r.text(key), unit)
	r.refuse(key, err)
	return q
}

func (r *row) whole(key string) uint64 {
	q := r.quantity(key, "")
	if q.Unit != "" || q.Number != math.Trunc(q.Number) || q.Number > math.MaxUint32 || sheet.MayHaveThousandsPoint(r.text(key)) {
		r.refuse(key, errors.New("is not a whole number"))
	}
	return uint64(q.Number)
}

func (r *row) kilowatts(key string) uint64 {
	q := r.quantity(key, r.columns[key].Measure())
	for unit, scale := range map[string]float64{"mw": 1000, "kw": 1} {
		given := strings.EqualFold(q.Unit, unit) || q.Unit == "" && strings.HasSuffix(r.columns[key].Name, unit)
		if given && q.Number*scale <= manifest.MaxKW {
			return uint64(math.Round(q.Number * scale))
		}
	}
	if q != (sheet.Quantity{}) {
		if !strings.EqualFold(q.Unit, "mw") && !strings.EqualFold(q.Unit, "kw") {
			r.blameBrackets(key)
		}
		r.refuse(key, fmt.Errorf("needs the unit MW or kW, in the cell or the heading, and must be at most %d MW", manifest.MaxKW/1000))
	}
	return 0
}

// blameBrackets is for a cell whose unit is not known. If it is a bare number, the heading's brackets are the cause.
func (r *row) blameBrackets(key string) {
	if column := r.columns[key]; column.Measure() != "" && r.quantity(key, "").Unit == "" {
		r.fail("the %q of the heading %q is no unit for that column, and may change what its numbers mean: leave only the unit", column.Measure(), column.Text)
	}
}

func (r *row) time(key string) time.Duration {
	if r.text(key) == "" {
		return 0
	}
	if sheet.MayHaveThousandsPoint(r.text(key)) {
		r.refuse(key, sheet.ErrThousandsPoint)
	}
	d, err := sheet.ReadTime(r.text(key), r.columns[key].Measure())
	if _, noUnit := sheet.ReadTime("1", r.columns[key].Measure()); err != nil && noUnit != nil {
		r.blameBrackets(key)
	}
	r.refuse(key, err)
	return d
}

func (r *row) yes(key string) bool {
	yes, err := sheet.ReadYes(r.text(key))
	r.refuse(key, err)
	return yes
}

// list splits a cell at commas and semicolons.
func (r *row) list(key string) (names []string) {
	for name := range strings.FieldsFuncSeq(r.text(key), func(c rune) bool { return c == ',' || c == ';' || c == '\n' }) {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// index finds the entries of one of a manifest's lists by name, in whichever Unicode form.
type index struct {
	kind  string
	names []string
	at    map[string]int
}

func indexOf[T any](kind string, list []T, name func(*T) string) *index {
	x := &index{kind: kind, at: map[string]int{}}
	for i := range list {
		x.names, x.at[norm.NFC.String(name(&list[i]))] = append(x.names, name(&list[i])), i
	}
	return x
}

func (x *index) lookUp(name string) (at int, known bool) {
	at, known = x.at[norm.NFC.String(name)]
	return at, known
}

// find fails the row, and returns 0, for a name that the list lacks.
func (x *index) find(r *row, name string) int {
	at, known := x.lookUp(name)
	if !known {
		r.check(errors.Join(fmt.Errorf("there is no %s %.60q", x.kind, name), sheet.Misspelt(name, x.names)))
	}
	return at
}
