package archive

import (
	"bufio"
	"io"
)

// Table is a CSV file that a spreadsheet opens as it was written.
type Table struct{ *bufio.Writer }

// NewTable begins one. The first error of any write comes from each later Add, and from Flush.
func NewTable(out io.Writer, columns ...string) Table {
	t := Table{bufio.NewWriter(out)}
	_, _ = t.WriteString(byteOrderMark) // See above.
	_ = writeRow(t, columns)
	return t
}

// Add writes a row. Whatever a user or another host has written must have passed Text.
func (t Table) Add(cells ...string) error { return writeRow(t, cells) }
