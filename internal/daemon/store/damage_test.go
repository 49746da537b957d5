package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var threeRows = []string{"1=x", "2=x", "3=x"}

// logThreeRows syncs each in a record of its own, after a checkpoint, and returns where the records begin and end.
func (b *bench) logThreeRows() (bounds []int) {
	b.checkpoint()
	bounds = append(bounds, int(b.files.log.end))
	for _, row := range threeRows {
		b.Put("t", []byte(row[:1]), []byte("x"))
		b.mustSync()
		bounds = append(bounds, int(b.files.log.end))
	}
	return bounds
}

func (b *bench) loss() (cause string) {
	b.OnLoss(func(told string) { cause = told })
	return cause
}

// flip changes one bit of the log in place.
func (b *bench) flip(at int) {
	file, err := os.OpenFile(filepath.Join(b.dir, "store.wal"), os.O_RDWR, 0)
	if err != nil {
		b.t.Fatal(err)
	}
	var value [1]byte
	_, unread := file.ReadAt(value[:], int64(at))
	value[0] ^= 1 << (at % 8)
	_, err = file.WriteAt(value[:], int64(at))
	if err := errors.Join(unread, err, file.Close()); err != nil {
		b.t.Fatal(err)
	}
}

func TestAFlippedBitAnywhereInTheLogLosesNothing(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	for at := range b.logThreeRows()[3] {
		for _, at := range []int{at, secondCopy + at} {
			b.flip(at)
			b.reopen("", nil)
			if got := b.rows("t", ""); !slices.Equal(got, threeRows) || b.loss() != "" {
				t.Fatalf("with byte %d damaged: %v %s", at, got, b.loss())
			}
			b.flip(at)
		}
	}
}

func TestDamageToBothCopiesOfAnyRecordIsReported(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	bounds := b.logThreeRows()
	for at := range bounds[3] {
		for range 2 {
			b.flip(at)
			b.flip(secondCopy + at)
			b.reopen("", nil)
			got, loss := b.rows("t", ""), b.loss()
			whole, _ := slices.BinarySearch(bounds[1:], at+1)
			if len(got) < 3 && (!slices.Equal(got, threeRows[:whole]) || loss == "") {
				t.Fatalf("with byte %d of %v damaged: %v, and the loss %q", at, bounds, got, loss)
			}
		}
	}
}

func TestARecordThatACrashToreIsNoLoss(t *testing.T) {
	b := newBench(t)
	b.logThreeRows()
	b.Put("t", []byte("4"), bytes.Repeat([]byte("x"), 2*growBytes))
	b.fail = func() error { return syscall.EIO }
	if b.sync() == nil {
		t.Fatal("the write hid its failure")
	}
	if b.reopen("", nil); !slices.Equal(b.rows("t", ""), threeRows) || b.loss() != "" {
		t.Errorf("%.20q are left, and the loss is %q", b.rows("t", ""), b.loss())
	}
}

func TestEveryLossOfSyncedWritesIsReported(t *testing.T) {
	tooltest.Slow(t)
	page := os.Getpagesize()
	zeros := func(data []byte) []byte { return make([]byte, len(data)) }
	half := func(data []byte) []byte { return data[:len(data)/2] }
	empty := func([]byte) []byte { return nil }
	for name, damage := range map[string]map[string]func([]byte) []byte{
		"store.wal": {"zeroed": zeros, "emptied": empty, "cut": func(data []byte) []byte { return data[:30] }},
		"store.db": {
			"zeroed": zeros, "emptied": empty, "cut": func(data []byte) []byte { return half(data[:4*page]) },
			"its newest root": func(data []byte) []byte {
				newest := 0
				if native.Uint64(data[page+metaTx:]) > native.Uint64(data[metaTx:]) {
					newest = page
				}
				data[newest+metaTx] ^= 1
				return data
			},
			"a row": func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("early"), []byte("earlz")) },
		},
		"store.keys": {"zeroed": zeros, "emptied": empty, "cut": half},
	} {
		for how, spoil := range damage {
			b := newBench(t)
			b.reopenWithSecrets()
			b.Put("u", []byte("k"), []byte("early"))
			b.Put("s", []byte("k"), []byte("secret"))
			b.logThreeRows()
			if err := os.WriteFile(filepath.Join(b.dir, name), spoil(b.file(name)), 0o600); err != nil {
				t.Fatal(err)
			}
			b.reopenWithSecrets()
			if kept := slices.Concat(b.rows("s", ""), b.rows("t", ""), b.rows("u", "")); len(kept) == 5 || b.loss() == "" {
				t.Errorf("%s, %s: %v are left, and the loss is %q", name, how, kept, b.loss())
			}
			b.Put("u", []byte("k"), []byte("again"))
			b.mustSync()
			if b.reopenWithSecrets(); b.loss() != "" {
				t.Errorf("%s, %s: the next start reports %q", name, how, b.loss())
			}
		}
	}
}

func TestADeletedLogIsReportedHoweverYoungTheStoreIs(t *testing.T) {
	tooltest.Slow(t)
	for checkpoints := range 3 {
		b := newBench(t)
		b.dir = t.TempDir()
		b.reopenWithSecrets() // A new store, with the options of a host.
		for range checkpoints {
			b.checkpoint()
		}
		b.Put("t", []byte("k"), []byte("synced"))
		b.mustSync()
		if err := os.Remove(filepath.Join(b.dir, "store.wal")); err != nil {
			t.Fatal(err)
		}
		if b.reopenWithSecrets(); b.loss() == "" {
			t.Errorf("after %d checkpoints, %v are left and no loss is reported", checkpoints, b.rows("t", ""))
		}
	}
}

var damageStep = flag.Int("damage.step", 13, "flip a bit in every so many of store.db's bytes")

func TestNoFlippedBitInTheDatabaseHidesARowSilently(t *testing.T) { flipBitsOfDatabase(t, mappable) }

func TestNoFlippedBitHidesARowThatWasWrittenWithoutAMap(t *testing.T) { flipBitsOfDatabase(t, 0) }

func flipBitsOfDatabase(t *testing.T, mostMapped int64) {
	tooltest.Slow(t)
	b := newBench(t)
	b.files.base.writer.most = mostMapped
	const rows = 120 // Enough for a branch and several leaves.
	for i := range rows {
		b.Put([]core.Table{"t", "u"}[i%2], numbered(i), bytes.Repeat(numbered(i), 8))
	}
	b.checkpoint()
	db, log, noticed := b.file("store.db"), b.file("store.wal"), 0
	for at := 0; at < len(bytes.TrimRight(db, "\x00")); at += *damageStep {
		if !slices.ContainsFunc(db[max(0, at-8):at+8], func(c byte) bool { return c != 0 }) {
			continue // Most of the file is padding.
		}
		b.close()
		db[at] ^= 1 << (at % 7)
		if err := os.WriteFile(filepath.Join(b.dir, "store.db"), db, 0o600); err != nil {
			t.Fatal(err)
		}
		db[at] ^= 1 << (at % 7)
		b.restarted = false
		b.open()
		whole := len(b.rows("t", ""))+len(b.rows("u", "")) == rows
		for i := range rows {
			whole = whole && bytes.Equal(b.Get([]core.Table{"t", "u"}[i%2], numbered(i)), bytes.Repeat(numbered(i), 8))
		}
		if !whole && b.loss() == "" && !b.restarted {
			t.Fatalf("with byte %d damaged, rows are missing and nothing says so", at)
		} else if !whole {
			noticed++
		}
	}
	if noticed == 0 || !bytes.Equal(log, b.file("store.wal")) {
		t.Errorf("the damage hit a row %d times, and the log must not have changed", noticed)
	}
}

func TestATableTooLargeToCountRaisesNoAlarm(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	for i := range rowsCheckedAtOpen + 10 {
		b.Put("t", numbered(i), []byte("x"))
	}
	for step := range 3 { // It shrinks below the bound.
		b.Put("u", numbered(step), []byte("x"))
		for i := range 8 * step {
			b.Delete("t", numbered(i))
		}
		b.checkpoint()
		if b.reopen("", nil); b.loss() != "" {
			t.Fatalf("step %d: %s", step, b.loss())
		}
	}
}

// hide deletes a row behind the store's back, as damage to a page's count does.
func (b *bench) hide(table core.Table, key []byte) {
	b.close()
	db, err := bolt.Open(filepath.Join(b.dir, dbName), 0o600, nil)
	if err == nil {
		err = errors.Join(db.Update(func(tx *bolt.Tx) error {
			return tx.Bucket(layoutBucket).Bucket(rowsBucket).Delete([]byte(rowKey(table, key)))
		}), db.Close())
	}
	if err != nil {
		b.t.Fatal(err)
	}
	b.open()
}

func TestAHiddenMessageIsReportedHoweverManyWait(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	for i := range rowsCheckedAtOpen + 10 {
		b.Put("mail-out", numbered(i), []byte("x"))
	}
	b.checkpoint()
	if b.hide("mail-out", numbered(7)); b.loss() == "" {
		t.Error("nothing says that a row is missing")
	}
}

// surveying asks the store's job.
func (b *bench) surveying() bool {
	answer := make(chan bool)
	b.jobs <- func() { answer <- len(b.files.base.survey.tables) > 0 }
	return <-answer
}

func TestTheSurveyFindsARowHiddenInALargeTableAndNoneThatTheHostChanged(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	const rows = rowsCheckedAtOpen + 2000
	for i := range rows {
		b.Put("t", numbered(i), []byte("x"))
	}
	b.checkpoint()
	for _, hidden := range []bool{false, true, false} {
		if b.reopen("", nil); hidden {
			b.hide("t", numbered(rows-7))
		}
		var lost []core.Table
		b.OnRowsLost(func(table core.Table) { lost = append(lost, table) })
		for step, more := 0, true; more; step++ { // Rows come and go on both sides of the survey.
			more = b.surveying()
			b.Delete("t", numbered(step%1000))
			b.Put("t", numbered(rows+len(lost)+step), []byte("x"))
			synced := false
			b.logged = checkpointBytes
			b.Sync(func(error) { synced = true })
			for b.Flush(); !synced; {
				(<-b.posted)()
			}
		}
		if (len(lost) > 0) != hidden || (hidden && !slices.Equal(lost, []core.Table{"t"})) {
			t.Fatalf("with a row hidden %v, the cores hear of %q", hidden, lost)
		}
	}
}

func TestADamagedRowIsReportedOnceWithItsTable(t *testing.T) {
	tooltest.Slow(t)
	for _, running := range []bool{false, true} {
		b := newBench(t)
		b.fillWithRows()
		b.Put("u", []byte("k"), []byte("early"))
		b.checkpoint()
		spoil := func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("early"), []byte("earlz")) }
		if running {
			b.overwrite(dbName, spoil(b.file(dbName)))
		} else {
			b.reopen(dbName, spoil)
		}
		var lost []core.Table
		b.OnRowsLost(func(table core.Table) { lost = append(lost, table) })
		for range 2 {
			if got := b.Get("u", []byte("k")); got != nil {
				t.Fatalf("the row reads %q", got)
			}
			b.ringTimers()
		}
		if !slices.Equal(lost, []core.Table{"u"}) || b.loss() == "" {
			t.Errorf("running %v: the cores hear of %q, and the status says %q", running, lost, b.loss())
		}
		b.mustSync()
		if b.reopen("", nil); b.Get("u", []byte("k")) != nil || b.loss() != "" {
			t.Errorf("running %v: the next start reports %q", running, b.loss())
		}
	}
}

func TestACrashBetweenACheckpointAndItsLogIsNoLoss(t *testing.T) {
	b := newBench(t)
	b.logThreeRows()
	void := b.file("store.wal")
	b.checkpoint()
	b.reopen("store.wal", func([]byte) []byte { return void })
	if got := b.rows("t", ""); !slices.Equal(got, threeRows) || b.loss() != "" {
		t.Errorf("%v are left, and the loss is %q", got, b.loss())
	}
}

func TestALogOrKeysLostUnderTheRunningStoreAreWrittenAgain(t *testing.T) {
	cut := func(path string) error { return os.Truncate(path, 10) }
	for i, name := range []string{"store.wal", "store.keys", "store.wal", "store.keys"} {
		b := newBench(t)
		b.reopenWithSecrets()
		b.Put("s", []byte("k"), []byte("secret"))
		b.logThreeRows()
		spoil := []func(string) error{cut, os.Remove}[i/2]
		if err := spoil(filepath.Join(b.dir, name)); err != nil {
			t.Fatal(err)
		}
		if err := b.sync(); !errors.Is(err, errCut) {
			t.Errorf("%s: the sync gave %v", name, err)
		}
		b.mustSync()
		b.reopenWithSecrets()
		if kept := append(b.rows("s", ""), b.rows("t", "")...); len(kept) != 4 || b.loss() != "" {
			t.Errorf("%s: %v are left, and the loss is %q", name, kept, b.loss())
		}
	}
}

// Such a log did not count its headers towards a checkpoint, so it can run on into the place of the second copy.
func TestALogOfAnEarlierReleaseIsReadWhole(t *testing.T) {
	const records = 2100
	b := newBench(t)
	var log []byte
	checksum := b.files.base.epoch.salt()
	for i := range records {
		var record wire.Writer
		record.Text(rowKey("t", fmt.Appendf(nil, "%04d", i)))
		record.Bytes(make([]byte, 988))
		checksum = crc32.Update(checksum, castagnoli, record)
		log = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(log, uint32(len(record))), checksum), record...)
	}
	b.reopen("store.wal", func([]byte) []byte { return log })
	for range 2 {
		if got := len(b.rows("t", "")); got != records || len(log) <= secondCopy || b.loss() != "" {
			t.Errorf("%d rows are left of a log of %d bytes, and the loss is %q", got, len(log), b.loss())
		}
		b.mustSync()
		b.reopen("", nil)
	}
}
