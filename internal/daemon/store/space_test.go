package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

const manyRows = 8000

func numbered(i int) []byte { return fmt.Appendf(nil, "%06d", i) }

func (b *bench) fillWithRows() {
	for i := range manyRows {
		b.Put("t", numbered(i), bytes.Repeat(numbered(i), 100))
	}
	b.checkpoint()
}

func TestDeletingGivesSpaceBackAndKeepsTheRest(t *testing.T) {
	b := newBench(t)
	used := func() int64 {
		var info syscall.Stat_t
		if err := syscall.Stat(filepath.Join(b.dir, "store.db"), &info); err != nil {
			t.Fatal(err)
		}
		return info.Blocks * 512
	}
	for range 2 { // The second time, it writes into the holes.
		b.fillWithRows()
		full := used()
		for i := range manyRows * 9 / 10 {
			b.Delete("t", numbered(i))
		}
		b.mustSync()
		if left := used(); left > full/4 {
			t.Errorf("with nine rows in ten deleted, the file takes %d bytes of %d", left, full)
		}
		b.reopen("", nil)
		if rows := b.rows("t", ""); len(rows) != manyRows/10 || !bytes.Equal(b.Get("t", numbered(manyRows-1)), bytes.Repeat(numbered(manyRows-1), 100)) {
			t.Fatalf("%d rows are left", len(rows))
		}
	}
}

// The loop's read is held open while the store's job deletes all that it is reading.
func TestNoPageIsReleasedUnderAnOpenRead(t *testing.T) {
	b := newBench(t)
	for range 3 { // The file then has room, so the commit below need not wait for reads in order to grow it.
		b.fillWithRows()
	}
	for i := range manyRows {
		b.Delete("t", numbered(i))
	}
	err := b.files.base.view(func(rows *bolt.Bucket) {
		b.Sync(func(error) {})
		b.Flush()
		select {
		case finish := <-b.posted:
			b.posted <- finish
		case <-time.After(300 * time.Millisecond):
		}
		for i := range manyRows {
			if !bytes.HasPrefix(rows.Get([]byte(rowKey("t", numbered(i)))), bytes.Repeat(numbered(i), 100)) {
				t.Errorf("row %d has gone", i)
				return
			}
		}
	})
	if err != nil {
		t.Error(err)
	}
	(<-b.posted)()
}

func TestRowsReadTrueWhileTheirNeighboursSpaceIsGivenBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // As hosts run.
	b := newBench(t)
	for cycle := range 2 {
		b.fillWithRows()
		for i := range manyRows {
			if i%10 != 0 {
				b.Delete("t", numbered(i))
			}
		}
		b.Sync(func(error) {})
		b.Flush()
		for i := 0; len(b.posted) == 0; i = (i + 10) % manyRows {
			if got := b.Get("t", numbered(i)); !bytes.Equal(got, bytes.Repeat(numbered(i), 100)) {
				t.Fatalf("checkpoint %d: a row that was never deleted reads as %d bytes", cycle, len(got))
			}
		}
		(<-b.posted)()
	}
}

func TestALoopOfPagesIsSetAside(t *testing.T) {
	for entry := range 3 {
		b := newBench(t)
		b.fillWithRows()
		var root int
		_ = b.files.base.db.View(func(tx *bolt.Tx) error { root = int(tx.Bucket(rowsBucket).Root()); return nil })
		at := root*b.files.base.db.Info().PageSize + pageHeader + entry*branchEntry + 8
		b.reopen("store.db", func(data []byte) []byte {
			native.PutUint64(data[at:], uint64(root))
			return data
		})
		if aside, _ := filepath.Glob(filepath.Join(b.dir, "store.db.damaged-*")); len(aside) != 1 || len(b.rows("t", "")) > 0 {
			t.Errorf("with entry %d of the root naming the root, %v were set aside", entry, aside)
		}
	}
}

func TestAStartReadsASampleOfALargeTreeAndSomeStartFindsALoop(t *testing.T) {
	b := newBench(t)
	b.fillWithRows()
	verdicts := map[bool]int{}
	err := b.files.base.db.View(func(tx *bolt.Tx) error {
		p := b.files.base.pages(tx)
		root := uint64(tx.Bucket(rowsBucket).Root())
		branches, err := p.children(root)
		if err == nil {
			_, err = p.WriteAt(native.AppendUint64(nil, root), int64(branches[3])*p.size+pageHeader+8)
		}
		for range 50 * len(branches) {
			verdicts[errors.Is(p.checkTree(root, 1), errDamaged)]++
		}
		return err
	})
	if err != nil || verdicts[true] == 0 || verdicts[false] == 0 {
		t.Errorf("%d starts found the loop and %d did not: %v", verdicts[true], verdicts[false], err)
	}
}

func TestAReserveThatWasCopiedSparselyIsMadeReal(t *testing.T) {
	b := newBench(t)
	path := b.files.reservePath()
	if err := errors.Join(os.Truncate(path, 0), os.Truncate(path, b.files.ReserveBytes)); err != nil {
		t.Fatal(err)
	}
	b.reopen("", nil)
	var held syscall.Stat_t
	if err := syscall.Stat(path, &held); err != nil || held.Blocks*512 < b.files.ReserveBytes {
		t.Errorf("the reserve holds %d blocks: %v", held.Blocks, err)
	}
}

func TestAQuotaSpendsTheReserveAsAFullDiskDoes(t *testing.T) {
	b := newBench(t)
	b.fail = func() error { return syscall.EDQUOT }
	if b.sync() == nil || b.files.reserveSize() != b.files.ReserveBytes/2 {
		t.Errorf("%d bytes of the reserve are still held", b.files.reserveSize())
	}
}

type readOnly struct{ disk.OS }

func (readOnly) Open(string) (disk.File, error) { return nil, syscall.EROFS }

func TestAStoreThatItsDiskWillNotOpenPromisesNothingAndLosesNothing(t *testing.T) {
	b := newBench(t)
	b.Put("t", []byte("k"), []byte("kept"))
	b.mustSync()
	options := b.files.Options
	b.close()
	options.FS = readOnly{}
	var err error
	b.Store, err = Open(b, options)
	if err != nil {
		t.Fatal(err)
	}
	b.Put("t", []byte("k"), []byte("new"))
	if err := b.sync(); !errors.Is(err, syscall.EROFS) || b.Err() == nil || b.restarted {
		t.Fatalf("a sync with no disk gave %v", err)
	}
	b.Put("t", []byte("large"), make([]byte, maxUnwritten))
	if b.sync() == nil || !b.restarted {
		t.Error("writes pile up without bound")
	}
	b.reopen("", nil)
	if got := b.Get("t", []byte("k")); string(got) != "kept" {
		t.Errorf("with the disk back, the row reads %q", got)
	}
}

func TestAWriteThatHangsCountsAsAFailingDisk(t *testing.T) {
	b := newBench(t)
	b.Sync(func(error) {})
	b.Flush()
	if b.Err() != nil {
		t.Fatal(b.Err())
	}
	b.began = b.began.Add(-stuckAfter - time.Second)
	if !errors.Is(b.Err(), errStuck) {
		t.Errorf("a hanging write gives %v", b.Err())
	}
	(<-b.posted)()
	if b.Err() != nil {
		t.Errorf("once it has finished: %v", b.Err())
	}
}

func TestNoSyncSucceedsIntoAFileThatWasDeletedOrRestored(t *testing.T) {
	for name, meddle := range map[string]func(dir string) error{
		"deleted": os.RemoveAll,
		"restored": func(dir string) error {
			return disk.Replace(filepath.Join(dir, "store.wal"), nil, 0o600)
		},
	} {
		b := newBench(t)
		b.Put("t", []byte("k"), []byte("v"))
		if err := meddle(b.dir); err != nil {
			t.Fatal(err)
		}
		if err := b.sync(); !errors.Is(err, errGone) || !b.restarted {
			t.Errorf("%s: the sync gave %v, and the host restarted: %v", name, err, b.restarted)
		}
	}
}
