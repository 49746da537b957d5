package store

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const waiting, waitingRows = unsharedPrefix + "outbox", 200

// loseSector returns the waiting rows that are left once a store.db with an unreadable page has been set aside, and the tables reported.
// The first row has been deleted, and one has been added, since the checkpoint.
func loseSector(t *testing.T, where func(*tree) int64) (left []string, reported []core.Table) {
	t.Helper()
	b := newBench(t)
	for i := range waitingRows {
		for _, table := range []core.Table{"a", waiting, "t"} {
			b.Put(table, numbered(i), bytes.Repeat(numbered(i), 20))
		}
	}
	b.checkpoint()
	b.Delete(waiting, numbered(0))
	b.Put(waiting, numbered(waitingRows), []byte("logged"))
	b.Put("t", numbered(waitingRows), []byte("logged"))
	b.mustSync()
	db, log, path := b.file(dbName), b.file(logName), filepath.Join(b.dir, dbName)
	clear(db[where(b.files.base.tree):][:pageBytes])
	b.close()
	tooltest.Must(0, os.WriteFile(path, db, 0o600))
	tooltest.Must(0, os.WriteFile(filepath.Join(b.dir, logName), log, 0o600))
	tooltest.Must(0, replaceUnreadable(path, asideOf(path), nil))
	b.open()
	b.OnRowsLost(func(table core.Table) { reported = append(reported, table) })
	if left = b.rows(waiting, ""); len(b.rows("t", "")) > 0 || b.Get(waiting, numbered(0)) != nil || !slices.Contains(reported, core.AnyTable) {
		t.Errorf("rows are back that peers refill or that were deleted, or the loss is not among %q", reported)
	}
	b.Delete(waiting, numbered(1))
	b.mustSync()
	b.close()
	tooltest.Must(0, os.Remove(path))
	if b.open(); len(b.rows(waiting, "")) > 0 {
		t.Error("the old file was used a second time")
	}
	return left, reported
}

func TestABadSectorOfTheDatabaseCostsOnlyItsMessages(t *testing.T) {
	pageOf := func(key string) func(*tree) int64 {
		return func(t *tree) int64 {
			leaf, _, _ := t.find([]byte(key), nil)
			return leaf.start
		}
	}
	for name, where := range map[string]func(*tree) int64{
		"another table":  pageOf(rowKey("t", numbered(waitingRows/2))),
		"the census":     pageOf(censusKey),
		"the free list":  func(t *tree) int64 { return int64(native.Uint64(t.meta[metaFreelist:])) * t.size() },
		"the older root": func(t *tree) int64 { return int64(1-t.tx()%2) * t.size() },
	} {
		if left, reported := loseSector(t, where); len(left) != waitingRows || slices.Contains(reported, waiting) {
			t.Errorf("without a page of %s, %d rows are left, and %q are reported", name, len(left), reported)
		}
	}
	left, reported := loseSector(t, pageOf(rowKey(waiting, numbered(waitingRows/2))))
	if len(left) < waitingRows*3/4 || len(left) == waitingRows || !slices.Contains(reported, waiting) {
		t.Errorf("without a page of their own, %d rows are left, and %q are reported", len(left), reported)
	}
}

func TestABadSectorAtTheTopOfTheDatabaseCostsNoMessage(t *testing.T) {
	tooltest.ExpectFailure(t, "FD5", "0 rows are left")
	if left, _ := loseSector(t, func(t *tree) int64 { return t.rows.start }); len(left) < waitingRows {
		t.Errorf("%d rows are left", len(left))
	}
}
