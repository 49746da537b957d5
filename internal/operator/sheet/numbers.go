package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
)

var (
	onlyDigits     = regexp.MustCompile(`^\d+$`)
	decimalComma   = regexp.MustCompile(`\d,\d`)
	commaNumber    = regexp.MustCompile(`^\d+,(\d\d?|\d{4,})( ?\pL+)?$`)
	decimalPoint   = regexp.MustCompile(`\.\d`)
	thousandsPoint = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}\.\d{3}([^\deE]|$)`)
	thousandsSpace = regexp.MustCompile(`^\+?[1-9]\d{0,2}( \d{3})+([.,]\d+)?\D*$`)
	twoNumbers     = regexp.MustCompile(`\d[.,]?\s+[.,]?\d`)
	// raisedDigit is a footnote's mark or a fraction, which Unicode's plain form would join to the number.
	raisedDigit = regexp.MustCompile(`\p{No}`)

	// ErrThousandsPoint goes on from a cell for which MayHaveThousandsPoint holds.
	ErrThousandsPoint = errors.New("could have a decimal point or a thousands separator: write it without the point, or with more or fewer than three decimals")
	errNoNumber       = errors.New("is not a number")
)

// Quantity is a number and the unit that follows it, which may be empty.
type Quantity struct {
	Number float64
	Unit   string
}

// ReadQuantity reads a number with a decimal point or comma, and its unit. If text has no unit, it takes the given one.
func ReadQuantity(text, unit string) (Quantity, error) {
	plain := strings.TrimSpace(norm.NFKC.String(text))
	if raisedDigit.MatchString(text) || twoNumbers.MatchString(plain) && !thousandsSpace.MatchString(plain) {
		return Quantity{}, errors.New("holds more than one number: keep one")
	}
	compact := strings.Join(strings.Fields(plain), "")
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
		return Quantity{}, errNoNumber
	}
	if rest == "" {
		rest = strings.ReplaceAll(unit, " ", "")
	}
	return Quantity{number, rest}, nil
}

// MayHaveThousandsPoint reports whether a number is written as 1.500 is, which in much of the world is 1500.
func MayHaveThousandsPoint(text string) bool {
	return thousandsPoint.MatchString(norm.NFKC.String(text))
}

// CheckDecimalMarks refuses a number whose point or comma can be read in two ways, given all the numbers of some columns.
func (t Table) CheckDecimalMarks(columns ...Column) error {
	comma, pointsAreDecimal := "", map[int]bool{}
	err := t.Each(func(row Row) error {
		for at, cell := range row {
			if commaNumber.MatchString(cell) || decimalComma.MatchString(cell) && slices.ContainsFunc(columns, func(c Column) bool { return c.At == at }) {
				comma = cmp.Or(comma, cell)
			} else if decimalPoint.MatchString(cell) && !MayHaveThousandsPoint(cell) {
				pointsAreDecimal[at] = true
			}
		}
		return nil
	})
	return cmp.Or(err, t.checkSplitNumbers(columns), t.Each(func(row Row) error {
		for _, column := range columns {
			switch cell := row.Cell(column); {
			case !MayHaveThousandsPoint(cell):
			case comma != "":
				return fmt.Errorf("%q has a decimal comma, so the point in %q could separate thousands: write it without", comma, cell)
			case t.separator != ',' && !pointsAreDecimal[column.At] || HasNoThousandths(cell, column.Heading): // Commas separate cells only where the decimal mark is a point.
				return fmt.Errorf("%s %q %w", column.Text, cell, ErrThousandsPoint)
			}
		}
		return nil
	}))
}

// HasNoThousandths reports whether a cell counts kW, kbit or bits, of which there are often thousands, and never thousandths.
func HasNoThousandths(cell string, column Heading) bool {
	q, _ := ReadQuantity(cell, column.Unit) // Whoever reads the cell reports that.
	unit := strings.ToLower(q.Unit)
	return strings.HasPrefix(unit, "k") || strings.HasPrefix(unit, "b") || q.Unit == "" && strings.HasSuffix(column.Name, "kw")
}

// checkSplitNumbers finds a decimal comma without quotes in a file whose rows leave off their last empty cells, so that the header has room
// for one more. Such a row is longer than some other, and has digits on both sides of that comma.
func (t Table) checkSplitNumbers(columns []Column) error {
	if t.separator != ',' {
		return nil
	}
	for _, column := range columns {
		next, narrowest := Column{At: column.At + 1}, len(t.Headings)
		err := t.Each(func(row Row) error {
			if isTotal := len(row) == next.At && slices.Contains(row, ""); row.Cell(column) != "" && !isTotal {
				narrowest = min(narrowest, len(row))
			}
			return nil
		})
		err = cmp.Or(err, t.Each(func(row Row) error {
			if len(row) <= narrowest || narrowest == len(t.Headings) || !onlyDigits.MatchString(row.Cell(column)) || !mayBeDecimals(row.Cell(next), column) {
				return nil
			}
			return fmt.Errorf("%s may be %s,%s, since the row has more cells than another: write a decimal point, or give every row all its cells", column.Text, row.Cell(column), row.Cell(next))
		}))
		if err != nil {
			return err
		}
	}
	return nil
}

// mayBeDecimals reports whether a cell has only digits, and perhaps the unit of a column.
func mayBeDecimals(cell string, of Column) bool {
	rest := strings.TrimLeft(cell, "0123456789")
	unit := strings.ToLower(strings.TrimSpace(rest))
	return rest != cell && (strings.EqualFold(unit, of.Unit) || strings.HasSuffix(of.Name, unit))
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
	if d, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", ""))); err == nil && d >= 0 && !twoNumbers.MatchString(text) {
		return d, nil
	}
	q, err := ReadQuantity(text, unit)
	if err != nil && !errors.Is(err, errNoNumber) {
		return 0, err
	}
	scale, known := timeUnits[strings.ToLower(q.Unit)]
	nanoseconds := q.Number * float64(scale)
	if err != nil || !known || nanoseconds > 1e18 {
		return 0, errors.New(`is not a time with a unit, such as "45m", "2s" or "2.5ms"`)
	}
	return time.Duration(nanoseconds + 0.5), nil
}
