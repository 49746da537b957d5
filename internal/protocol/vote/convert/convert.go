// Package convert rewrites the rows about rounds that earlier releases stored, so that the running protocol knows one form of each.
// It describes those rows by itself: they never change, whatever becomes of the packages that once wrote them.
package convert

import (
	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const marks core.Table = "round-marks"

// An authority's rows there.
const (
	rowFloor, rowNoStop, rowMarks, rowIndexed           = 1, 6, 16, 17
	rowMarkTerms, rowOldCustody, rowCustody, rowUnnoted = 21, 23, 31, 34
)

// schemaKey holds the form of the rows. Version 4 wrote 1 there, and those before it nothing.
var schemaKey = []byte("custody")

const schema = 2

// Rows converts a disk, if it needs that. It runs in one event, so a crash leaves all of it or none.
func Rows(env *core.Env) {
	stored, _ := env.GetNumber(marks, schemaKey)
	if stored >= schema {
		return
	}
	beforeVersion4 := stored == 0 && (env.Disk.Get(marks, passedKey) != nil || env.Disk.Get(marks, steadyKey) != nil)
	steadyTime(env)
	for at := range env.Manifest().Authorities {
		id := manifest.AuthorityID(at)
		leases(env, id)
		archiveMarks(env, id)
		if beforeVersion4 { // Such a disk has what its host signed, and perhaps nothing of the terms before. Only openers indexed ids.
			putCustody(env, id, custody{intact: true})
			env.Disk.Delete(marks, core.RowKey(id, rowIndexed))
		} else if old, ok := readCustody(env.Disk.Get(marks, core.RowKey(id, rowOldCustody))); ok {
			putCustody(env, id, old)
			env.Disk.Delete(marks, core.RowKey(id, rowOldCustody))
		}
	}
	env.PutNumber(marks, schemaKey, schema)
}

// passedKey holds the runs of time that have really passed. Version 1 had one time under steadyKey instead, up to which all had.
var passedKey, steadyKey = []byte("passed"), []byte("steady")

func steadyTime(env *core.Env) {
	steady, err := tally.Decode(env.Disk.Get(marks, steadyKey), (*wire.Reader).Int)
	if err != nil {
		return
	}
	runs, _ := tally.Decode(env.Disk.Get(marks, passedKey), interval.ReadSet) // It may be missing.
	env.Disk.Put(marks, passedKey, tally.Encode(runs.With(interval.Span{Below: uint64(max(0, steady))})))
	env.Disk.Delete(marks, steadyKey)
}

// custody is what still holds of version 4's. That took fewer hosts' word for the recent ids than for the whole, so only the whole counts.
type custody struct {
	intact                                bool
	wholeIn, wholeBelow, lostBy, madeUpIn uint64
}

func readCustody(row []byte) (c custody, ok bool) {
	r := wire.NewReader(row)
	c.intact, c.wholeIn, c.wholeBelow = r.Bool(), r.Uint(), r.Uint()
	r.Uint() // The term whose ids it had.
	r.Uint() // The term in which it was upgraded.
	c.lostBy, c.madeUpIn = r.Uint(), r.Uint()
	return c, r.Finish() == nil
}

func putCustody(env *core.Env, id manifest.AuthorityID, c custody) {
	idsIn, keptFrom, madeUpAt := c.wholeIn, uint64(0), c.lostBy
	if c.intact {
		keptFrom = 1
	}
	var w wire.Writer
	w.Bool(c.intact)
	for _, number := range []uint64{c.wholeIn, c.wholeBelow, idsIn, keptFrom, c.lostBy, c.madeUpIn, madeUpAt} {
		w.Uint(number)
	}
	env.Disk.Put(marks, core.RowKey(id, rowCustody), w)
}
