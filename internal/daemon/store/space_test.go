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

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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
	tooltest.Slow(t)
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
	tooltest.Slow(t)
	b := newBench(t)
	for range 3 { // The file then has room, so the commit below need not wait for reads in order to grow it.
		b.fillWithRows()
	}
	for i := range manyRows {
		b.Delete("t", numbered(i))
	}
	err := b.files.base.view(func(rows *tree) error {
		b.Sync(func(error) {})
		b.Flush()
		select {
		case finish := <-b.posted:
			b.posted <- finish
		case <-time.After(300 * time.Millisecond):
		}
		for i := range manyRows {
			if got, _, err := rows.get([]byte(rowKey("t", numbered(i)))); !bytes.Equal(got, bytes.Repeat(numbered(i), 100)) {
				return errors.Join(fmt.Errorf("row %d has gone", i), err)
			}
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
	(<-b.posted)()
}

func TestRowsReadTrueWhileTheirNeighboursSpaceIsGivenBack(t *testing.T) {
	tooltest.Slow(t)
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
	tooltest.Slow(t)
	for entry := range 3 {
		b := newBench(t)
		b.fillWithRows()
		root := b.files.base.tree.rows.start
		at, root := root+int64(pageHeader+entry*pageEntry+8), root/b.files.base.tree.size()
		b.reopen("store.db", func(data []byte) []byte {
			native.PutUint64(data[at:], uint64(root))
			return data
		})
		if aside, _ := filepath.Glob(filepath.Join(b.dir, "store.db.damaged-*")); len(aside) != 1 || len(b.rows("t", "")) > 0 {
			t.Errorf("with entry %d of the root naming the root, %v were set aside", entry, aside)
		}
	}
}

func TestALoopOfPagesThatAStartDoesNotReachIsFollowedByNoReadOrWrite(t *testing.T) {
	tooltest.Slow(t)
	last := numbered(rowsCheckedAtOpen * 3 / 2)
	for name, meet := range map[string]func(*bench){
		"a read":     func(b *bench) { b.Get("t", last) },
		"a write":    func(b *bench) { b.Put("t", last, []byte("y")); b.logged = checkpointBytes; _ = b.sync() },
		"the survey": func(b *bench) { (<-b.posted)() },
	} {
		b := newBench(t)
		for i := range 2 * rowsCheckedAtOpen {
			b.Put("t", numbered(i), []byte("x"))
			b.Put("u", numbered(i%20000), []byte("x"))
		}
		b.checkpoint()
		b.posted = make(chan func(), 2) // The survey may find it too.
		var at, loop int64
		_, _, _ = b.files.base.tree.find([]byte(rowKey("t", last)), func(branch place, i int) error {
			at, loop = branch.start+int64(pageHeader+i*pageEntry+8), branch.start/b.files.base.tree.size()
			return nil
		})
		b.reopen(dbName, func(data []byte) []byte {
			native.PutUint64(data[at:], uint64(loop))
			return data
		})
		if len(b.setAside()) > 0 {
			t.Fatal("the start has found the loop")
		}
		meet(b)
		if b.reopen("", nil); !b.restarted || len(b.setAside()) != 1 {
			t.Errorf("after %s the host restarted: %v, and %v were set aside", name, b.restarted, b.setAside())
		}
	}
}

// fillDisk leaves no room until all of the reserve is given up.
func (b *bench) fillDisk() {
	b.fail = func() error {
		if b.files.reserveSize() > 0 {
			return syscall.ENOSPC
		}
		b.fail = func() error { return nil }
		return nil
	}
}

func TestOnlyACheckpointThatFreesSpaceGetsTheLastOfTheReserve(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	b.fillWithRows()
	b.files.ReserveBytes = 16 << 20
	b.files.reserveWhatFits()
	b.fillDisk()
	for i := range 2 * manyDeleted {
		b.Delete("t", numbered(i))
	}
	for range 3 {
		if b.sync() == nil || b.files.reserveSize() < b.files.ReserveBytes/4 {
			t.Fatalf("a few deletions leave %d bytes of the reserve", b.files.reserveSize())
		}
	}
	for i := range manyRows {
		b.Delete("t", numbered(i))
	}
	if err := b.sync(); err != nil || b.Err() != nil {
		t.Errorf("pruning gives %v, and leaves %v", err, b.Err())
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
	keeper := NewKeeper(options)
	b.Store, err = keeper.Open(b)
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
	keeper.Close()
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
