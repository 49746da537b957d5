package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const waiting, waitingToo, waitingRows = unsharedPrefix + "outbox", unsharedPrefix + "streams", 200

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
	tooltest.Slow(t)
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
	if left, _ := loseSector(t, func(t *tree) int64 { return t.rows.start }); len(left) < waitingRows {
		t.Errorf("%d rows are left", len(left))
	}
}

// The tree has several levels, and its free pages hold rows that have since been deleted or replaced.
func TestNoPageButItsOwnCostsAMessageOrBringsOneBack(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	key := func(i int) []byte { return append(numbered(i), make([]byte, 600)...) }
	for turn := range 4 {
		for i := turn * 6; i < 24+turn; i++ {
			for _, table := range []core.Table{"a", waiting, "t"} {
				b.Put(table, key(i), numbered(turn))
			}
		}
		if b.Delete(waiting, key(turn*5)); turn < 3 {
			b.checkpoint()
		}
	}
	b.mustSync()
	want, db, log, tree := b.rows(waiting, ""), b.file(dbName), b.file(logName), b.files.base.tree
	own := map[int64]bool{}
	for i := range 30 {
		leaf, found, _ := tree.find([]byte(rowKey(waiting, key(i))), nil)
		for at := leaf.start; found != nil && at < leaf.start+leaf.length; at += tree.size() {
			own[at] = true
		}
	}
	for at := int64(0); at < int64(tree.count())*tree.size(); at += tree.size() {
		for _, unreadable := range []bool{true, false} {
			b.close()
			tooltest.Must(0, os.RemoveAll(b.dir))
			b.dir = t.TempDir()
			path, spoilt := filepath.Join(b.dir, dbName), bytes.Clone(db)
			clear(spoilt[at:][:tree.size()])
			tooltest.Must(0, os.WriteFile(path, spoilt, 0o600))
			tooltest.Must(0, os.WriteFile(filepath.Join(b.dir, logName), log, 0o600))
			if unreadable {
				tooltest.Must(0, replaceUnreadable(path, asideOf(path), nil))
			}
			b.open()
			got, reported := b.rows(waiting, ""), false
			b.OnRowsLost(func(table core.Table) { reported = reported || table == waiting })
			stale := slices.ContainsFunc(got, func(row string) bool { return !slices.Contains(want, row) })
			if lost := len(got) < len(want); stale || lost && !reported || (lost || reported) && !own[at] {
				t.Errorf("page %d, unreadable %v: %d of %d rows are left, stale %v, reported %v", at/tree.size(), unreadable, len(got), len(want), stale, reported)
			}
		}
	}
}

// Some waiting rows share that leaf, and the other table of messages lies well after it.
func TestALeafWithTheCensusCostsOnlyItsOwnMessages(t *testing.T) {
	b := newBench(t)
	for i := range waitingRows {
		b.Put(waiting, numbered(i), bytes.Repeat(numbered(i), 20))
		b.Put(waitingToo, numbered(i), numbered(i))
	}
	b.checkpoint()
	b.Put(waitingToo, numbered(waitingRows), []byte("logged"))
	b.mustSync()
	leaf, _, _ := b.files.base.tree.find([]byte(censusKey), nil)
	reported := b.losePage(leaf.start)
	if left := len(b.rows(waiting, "")) + len(b.rows(waitingToo, "")); left != 2*waitingRows+1-(len(leaf.entries)-1) || !slices.Equal(reported, []core.Table{core.AnyTable, waiting}) {
		t.Errorf("%d rows are left, and %q are reported", left, reported)
	}
}

func TestTheEpochOfAFileOfVersion5CostsNoMessage(t *testing.T) {
	b := newBench(t)
	for i := range waitingRows {
		b.Put(waiting, numbered(i), numbered(i))
	}
	b.checkpoint()
	base := b.files.base
	next := base.epoch + 1<<32 + 1
	tooltest.Must(0, base.writer.db.Update(func(tx *bolt.Tx) error {
		rows, key := tx.Bucket(layoutBucket).Bucket(rowsBucket), []byte(censusKey)
		return errors.Join(rows.Put(key, withChecksum(key, base.counted.encode(0))), rows.SetSequence(uint64(next)))
	}))
	tooltest.Must(0, errors.Join(base.follow(), b.files.log.restart(next)))
	if reported := b.losePage(base.tree.above[1].start); len(b.rows(waiting, "")) != waitingRows || slices.Contains(reported, waiting) {
		t.Errorf("%d rows are left, and %q are reported", len(b.rows(waiting, "")), reported)
	}

	for b.files.base.epoch.count() < next.count() {
		b.checkpoint()
	}
	b.close()
	tooltest.Must(0, errors.Join(os.Remove(filepath.Join(b.dir, dbName)), os.Chtimes(filepath.Join(b.dir, logName), time.Time{}, time.Now().Add(time.Minute))))
	if b.open(); len(b.rows(waiting, "")) > 0 {
		t.Error("the old file was used for a later log with the same count")
	}
}

// losePage opens the store again with a page of zeros, and returns the tables that are reported.
func (b *bench) losePage(at int64) (reported []core.Table) {
	b.reopen(dbName, func(data []byte) []byte { clear(data[at:][:pageBytes]); return data })
	b.OnRowsLost(func(table core.Table) { reported = append(reported, table) })
	return reported
}
