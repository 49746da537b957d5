package archive

import (
	"bufio"
	"fmt"
	"io"
	"strconv"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// WriteOutages writes feeders' times off as CSV. One that goes on has no end and no length.
func WriteOutages(to io.Writer, outages []*qmeshv1.Outage) error {
	file, marks := bufio.NewWriter(to), map[bool]string{true: "yes", false: "no"}
	rows := [][]string{{byteOrderMark + "feeder", "substation", "group", "off_utc", "on_utc", "minutes", "mw", "measured", "watch_only", "slot", "end_unseen"}}
	for _, o := range outages {
		off, on, minutes := o.GetOff().AsTime(), "", ""
		if o.GetOn() != nil {
			on, minutes = o.GetOn().AsTime().Format(timeLayout), fmt.Sprintf("%.2f", o.GetOn().AsTime().Sub(off).Minutes())
		}
		rows = append(rows, []string{
			Text(o.GetFeeder()), Text(o.GetSubstation()), Text(o.GetGroup()), off.Format(timeLayout), on, minutes,
			strconv.FormatFloat(o.GetMw(), 'f', -1, 64), marks[o.GetMeasured()], marks[o.GetWatchOnly()], strconv.FormatUint(o.GetSlot(), 10), marks[o.GetEndUnseen()],
		})
	}
	for _, row := range rows {
		_ = writeRow(file, row) // Flush returns the first error.
	}
	return file.Flush()
}
