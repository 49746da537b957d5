package convert

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// archiveMarks converts what a host knew of pruning. Version 1 deleted below a floor, with no mark.
// Version 2 did not note the term of the floor's mark, and no mark had exceptions before version 4.
func archiveMarks(env *core.Env, id manifest.AuthorityID) {
	floor, hasFloor := env.GetNumber(marks, core.RowKey(id, rowFloor))
	row := wire.Writer(slices.Clone(env.Disk.Get(marks, core.RowKey(id, rowMarks))))
	if hasFloor && !hasRow(env, id, rowMarks) && !hasRow(env, id, rowMarkTerms) {
		for _, number := range []uint64{0, floor, 0, floor, 0} { // Deletable, dropped, hearsay, shown, and no marks.
			row.Uint(number)
		}
	}
	r := wire.NewReader(row)
	for range 4 {
		r.Uint()
	}
	held := wire.List(r, len(row), func(r *wire.Reader) tally.Slot {
		slot := tally.ReadSlot(r)
		r.Below(2) // Its stage.
		tally.ReadCertificate(r)
		return slot
	})
	if r.Finish() != nil { // It is missing, damaged, or in the present form.
		return
	}
	interval.Set{}.Put(&row) // The slots that are excepted,
	interval.Set{}.Put(&row) // and those that are kept.
	env.Disk.Put(marks, core.RowKey(id, rowMarks), row)
	if hasRow(env, id, rowMarkTerms) {
		return
	}
	var taken uint64
	for _, mark := range held {
		if mark.Number == floor {
			taken = mark.Term
		}
	}
	var terms wire.Writer
	terms.Uint(taken)
	terms.Uint(0) // That of the hearsay.
	env.Disk.Put(marks, core.RowKey(id, rowMarkTerms), terms)
}

// hasRow is true of a damaged row too.
func hasRow(env *core.Env, id manifest.AuthorityID, row uint64) (has bool) {
	env.ScanRows(marks, id, row, func(first uint64, _ []byte) bool {
		has = first == row
		return false
	})
	return has
}
