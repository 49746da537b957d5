package archive

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/quarantine-mesh/qmesh/verify"
)

// byteOrderMark is the only sign by which a spreadsheet knows that a CSV file is UTF-8.
const byteOrderMark = "\ufeff"

var (
	// valueLike matches what a spreadsheet may take for a number, a sum of money, a date or a time, if it has a digit.
	valueLike = regexp.MustCompile(`(?i)^([\d\s.,:/%()+\-\p{Sc}]|\d(\s*[ap]m?|[etz])|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sept?(ember)?|oct(ober)?|(nov|dec)(ember)?)+$`)
	// keyword matches the words that it takes for values.
	keyword = regexp.MustCompile(`(?i)^\s*(true|false|#n/a|#[a-z/0]+[!?])\s*$`)
	// plainNumber matches the numbers that it shows as they were written.
	plainNumber = regexp.MustCompile(`^([1-9]\d{0,10}|(0|[1-9]\d{0,5})(\.\d{0,2}[1-9])?)$`)
)

// isRewritten reports whether a spreadsheet may turn a text into a value, and so show or save something else: 007 as 7, or 3/4 as a day in March.
func isRewritten(text string) bool {
	return keyword.MatchString(text) || (strings.ContainsAny(text, "0123456789") && valueLike.MatchString(text) && !plainNumber.MatchString(text))
}

// Text keeps a user's text as text: no formula or value in a spreadsheet, and no command in a terminal. A spreadsheet
// that is set to another separator begins a new cell at each semicolon, so a formula after one is guarded too.
func Text(text string) string {
	var safe strings.Builder
	begins := !isRewritten(text)
	if !begins {
		safe.WriteByte('\'')
	}
	for _, r := range text {
		if begins && strings.ContainsRune("=+-@＝＋－＠", r) {
			safe.WriteByte('\'')
		}
		if unicode.IsControl(r) || unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			safe.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			safe.WriteRune(r)
		}
		begins = r == ';' || (begins && (r == '"' || unicode.IsSpace(r)))
	}
	return safe.String()
}

// writeRow also quotes a cell with a semicolon, which encoding/csv cannot. By default LibreOffice would split it, and shift the rest of the row.
func writeRow(to io.Writer, cells []string) error {
	cells = slices.Clone(cells)
	for i, text := range cells {
		if strings.ContainsAny(text, `,;"`) || strings.TrimSpace(text) != text {
			cells[i] = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
	}
	_, err := fmt.Fprintln(to, strings.Join(cells, ","))
	return err
}

// votesText gives the count of each option. Of an amount's steps it leaves out those without a vote, but
// never all others than one: "30: 4" alone would be a time of day.
func votesText(o *verify.Outcome) string {
	var votes []string
	voted := len(slices.DeleteFunc(slices.Clone(o.Votes), func(count int) bool { return count == 0 }))
	for i, count := range o.Votes {
		pads := count == 0 && voted == 1
		if pads {
			voted++
		}
		if count > 0 || pads || !o.Ordered {
			votes = append(votes, fmt.Sprintf("%s: %d", o.Options[i], count))
		}
	}
	return strings.Join(votes, " | ")
}
