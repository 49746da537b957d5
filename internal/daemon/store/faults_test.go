package store

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// overwrite keeps the file's inode, as cp does.
func (b *bench) overwrite(name string, data []byte) {
	if err := os.WriteFile(filepath.Join(b.dir, name), data, 0o600); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) setAside() []string {
	names, _ := filepath.Glob(filepath.Join(b.dir, "*.damaged-*"))
	return names
}

func TestWhatIsConfirmedAfterABackupWasCopiedOverTheStoreLasts(t *testing.T) {
	tooltest.Slow(t)
	for _, restored := range [][]string{{dbName, logName, keysName}, {dbName}, {logName}, {keysName}, {logName, keysName}} {
		for _, sameCheckpoint := range []bool{false, true} {
			b := newBench(t)
			b.reopenWithSecrets()
			b.Put("s", []byte("early"), []byte("x"))
			b.Put("s", []byte("spent"), []byte("x"))
			b.checkpoint()
			backup := map[string][]byte{dbName: b.file(dbName), logName: b.file(logName), keysName: b.file(keysName)}
			b.Delete("s", []byte("spent")) // Its key is renewed, and is the next to be used.
			b.mustSync()
			b.ringTimers()
			if b.mustSync(); !sameCheckpoint {
				b.checkpoint()
			}
			for _, name := range restored {
				b.overwrite(name, backup[name])
			}
			for b.Put("s", []byte("late"), []byte("x")); b.sync() != nil; {
				if b.restarted {
					b.restarted = false
					b.reopenWithSecrets()
					b.Put("s", []byte("late"), []byte("x"))
				}
			}
			if b.reopenWithSecrets(); b.Get("s", []byte("late")) == nil || len(b.setAside()) > 0 {
				t.Errorf("%v, of the same checkpoint %v: %v are left, and %v set aside", restored, sameCheckpoint, b.rows("s", ""), b.setAside())
			}
		}
	}
}

func TestNoReadIsAnsweredFromAFileThatWasEmptiedOrOverwritten(t *testing.T) {
	tooltest.Slow(t)
	for _, emptied := range []bool{false, true} {
		b := newBench(t)
		b.fillWithRows()
		backup := b.file(dbName)
		b.Put("t", numbered(5), []byte("new"))
		if b.checkpoint(); emptied {
			backup = nil
		}
		b.overwrite(dbName, backup)
		for range 2 {
			if got := b.Get("t", numbered(manyRows/2)); got != nil || !b.restarted {
				t.Fatalf("emptied %v: a read gave %.10q, and the host restarted: %v", emptied, got, b.restarted)
			}
		}
		if b.reopen("", nil); len(b.setAside()) > 0 || b.loss() == "" {
			t.Errorf("emptied %v: %v were set aside, and the loss is %q", emptied, b.setAside(), b.loss())
		}
	}
}

func TestAFaultWithinBboltLeavesTheStoreAbleToWriteAndToClose(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	b.fillWithRows()
	whole, w := b.file(dbName), &b.files.base.writer
	err := w.guard(func() error {
		return w.db.Update(func(tx *bolt.Tx) error {
			b.overwrite(dbName, nil)
			return tx.Bucket(layoutBucket).Bucket(rowsBucket).Put([]byte("k"), []byte("v"))
		})
	})
	if b.overwrite(dbName, whole); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the fault gave %v", err)
	}
	if _, err := Open(b, b.files.Options); !errors.Is(err, ErrInUse) {
		t.Errorf("a second process gets %v", err)
	}
	b.checkpoint()
	if b.reopen("", nil); len(b.rows("t", "")) != manyRows || len(b.setAside()) > 0 {
		t.Errorf("%v were set aside", b.setAside())
	}
}

type readerFunc func([]byte, int64) (int, error)

func (f readerFunc) ReadAt(data []byte, at int64) (int, error) { return f(data, at) }

func TestAReadThatFailsOrHangsRestartsTheHostAndSetsNothingAside(t *testing.T) {
	tooltest.Slow(t)
	for _, hangs := range []bool{false, true} {
		b := newBench(t)
		b.fillWithRows()
		b.Put("u", []byte("queued"), []byte("x"))
		b.mustSync()
		b.files.base.patient.file = readerFunc(func([]byte, int64) (int, error) {
			if hangs {
				<-t.Context().Done()
			}
			return 0, syscall.EIO
		})
		if b.Get("t", numbered(1)); !b.restarted {
			t.Fatal("the row passed for absent")
		}
		if b.reopen("", nil); len(b.rows("t", "")) != manyRows || len(b.rows("u", "")) != 1 || b.loss() != "" {
			t.Errorf("%v were set aside, and the loss is %q", b.setAside(), b.loss())
		}
	}
}

func TestALogOrKeysDeletedJustBeforeAStopAreWrittenAgain(t *testing.T) {
	for _, names := range [][]string{{logName}, {keysName}, {logName, keysName}} {
		b := newBench(t)
		b.reopenWithSecrets()
		b.Put("s", []byte("k"), []byte("secret"))
		b.mustSync()
		for _, name := range names {
			if err := os.Remove(filepath.Join(b.dir, name)); err != nil {
				t.Fatal(err)
			}
		}
		b.Mend()
		if b.reopenWithSecrets(); len(b.rows("s", "")) != 1 || b.loss() != "" {
			t.Errorf("without %v, the loss is %q", names, b.loss())
		}
	}
}

// drive fails the reads that bad picks, and counts them.
type drive struct {
	disk.OS
	bad    func(file os.FileInfo, at, end int64) bool
	failed atomic.Int64
}

type driveFile struct {
	disk.File
	drive *drive
	info  os.FileInfo
}

func (d *drive) Open(path string) (disk.File, error) {
	file, err := d.OS.Open(path)
	info, _ := os.Stat(path)
	return driveFile{file, d, info}, err
}

func (f driveFile) ReadAt(data []byte, at int64) (int, error) {
	if f.drive.bad(f.info, at, at+int64(len(data))) {
		f.drive.failed.Add(1)
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, at)
}

// onDrive starts the host again on a drive. It wants it to do without its store at first, and waits until it has that.
func (b *bench) onDrive(d disk.FS, meanwhile func()) {
	b.close()
	keeper := NewKeeper(Options{Dir: b.dir, FS: d, Secret: []core.Table{"s"}, Log: slog.New(slog.DiscardHandler)})
	keeper.every = time.Millisecond
	b.t.Cleanup(keeper.Close)
	var err error
	if b.Store, err = keeper.Open(b); err != nil {
		b.t.Fatal(err)
	}
	meanwhile()
	if b.files.absent == nil {
		return // This machine has stalled.
	}
	(<-b.posted)()
	b.close()
	if b.Store, err = keeper.Open(b); err != nil || !b.restarted || b.files.absent != nil {
		b.t.Fatalf("with the disk back, opening gives %v", errors.Join(err, b.Err()))
	}
}

func TestABadSectorCostsOnlyWhatItHeldAndItsFileIsKept(t *testing.T) {
	tooltest.Slow(t)
	for name, left := range map[string]int{logName: 4, keysName: 3} {
		b := newBench(t)
		b.reopenWithSecrets()
		b.logThreeRows()
		b.Put("s", []byte("k"), []byte("secret"))
		b.mustSync()
		content := b.file(name)
		spoilt, _ := os.Stat(filepath.Join(b.dir, name))
		b.onDrive(&drive{bad: func(file os.FileInfo, at, _ int64) bool { return os.SameFile(file, spoilt) && at < pageBytes }}, func() {})
		aside := b.setAside()
		if kept := append(b.rows("s", ""), b.rows("t", "")...); len(kept) != left || (b.loss() == "") != (left == 4) || len(aside) != 1 {
			t.Fatalf("%s: %v are left, %v set aside, and the loss is %q", name, kept, aside, b.loss())
		}
		if !bytes.Equal(b.file(filepath.Base(aside[0])), content) {
			t.Errorf("%s has been changed", aside[0])
		}
	}
}

func TestNothingIsSetAsideHoweverLongTheWholeDiskFailsItsReads(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	b.reopenWithSecrets()
	b.logThreeRows()
	var mended atomic.Bool
	d := &drive{bad: func(os.FileInfo, int64, int64) bool { return !mended.Load() }}
	b.onDrive(d, func() {
		for d.failed.Load() < 40*fileTries { // A probe reads 32 sectors.
			time.Sleep(time.Millisecond)
		}
		mended.Store(true)
	})
	if !slices.Equal(b.rows("t", ""), threeRows) || len(b.setAside()) > 0 {
		t.Errorf("%v are left, and %v set aside", b.rows("t", ""), b.setAside())
	}
}

// fullDrive has no room for a probe.
type fullDrive struct{ *drive }

func (d fullDrive) Open(path string) (disk.File, error) {
	if strings.HasPrefix(filepath.Base(path), ".probe-") {
		return nil, syscall.ENOSPC
	}
	return d.drive.Open(path)
}

func TestAStoreOnAFullDiskOpensOnceItsReadsWorkAgain(t *testing.T) {
	b := newBench(t)
	b.logThreeRows()
	var mended atomic.Bool
	b.onDrive(fullDrive{&drive{bad: func(os.FileInfo, int64, int64) bool { return !mended.Load() }}}, func() { mended.Store(true) })
	if !slices.Equal(b.rows("t", ""), threeRows) || len(b.setAside()) > 0 {
		t.Errorf("%v are left, and %v set aside", b.rows("t", ""), b.setAside())
	}
}

func TestAHostOnAHungDiskStartsWithoutItsStoreAndGetsItLater(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	b := newBench(t)
	b.logThreeRows()
	mended := make(chan struct{})
	b.onDrive(&drive{bad: func(os.FileInfo, int64, int64) bool { <-mended; return false }}, func() {
		if !errors.Is(b.Err(), disk.ErrNoAnswer) {
			t.Errorf("the store reports %v", b.Err())
		}
		close(mended)
	})
	if !slices.Equal(b.rows("t", ""), threeRows) {
		t.Errorf("%v are left", b.rows("t", ""))
	}
}

// earlierReleasesRefuse is how each of them decides that a file is not its own.
func earlierReleasesRefuse(tx *bolt.Tx) bool {
	name, _ := tx.Cursor().First()
	return tx.Bucket([]byte("rows-v1")) == nil && string(name) != "rows-v2rows-v2" && bytes.HasPrefix(name, []byte("rows-v")) && bytes.Equal(name[:len(name)/2], name[len(name)/2:])
}

func TestAStoreOfAnEarlierReleaseOpensWholeAndIsThenRefusedByIt(t *testing.T) {
	tooltest.Slow(t)
	for turn, rows := range []int{1, manyRows, 1, manyRows} { // A small bucket has no page of its own.
		b := newBench(t)
		for i := range rows {
			b.Put("t", numbered(i), []byte("x"))
		}
		b.checkpoint()
		behindItsBack := func(change func(*bolt.Tx) error) {
			b.close()
			db, err := bolt.Open(filepath.Join(b.dir, dbName), 0o600, nil)
			if err == nil {
				err = errors.Join(db.Update(change), db.Close())
			}
			if err != nil {
				t.Fatal(err)
			}
			b.open()
		}
		behindItsBack(func(tx *bolt.Tx) error {
			var earlier *bolt.Bucket
			var err error
			if turn >= 2 {
				earlier, err = tx.CreateBucket([]byte("rows-v2rows-v2"))
			}
			return errors.Join(err, tx.MoveBucket(rowsBucket, tx.Bucket(layoutBucket), earlier), tx.DeleteBucket(layoutBucket))
		})
		behindItsBack(func(tx *bolt.Tx) error {
			if !earlierReleasesRefuse(tx) {
				t.Error("an earlier release would open it")
			}
			return nil
		})
		if len(b.rows("t", "")) != rows || b.loss() != "" {
			t.Errorf("%d of %d rows are left, and the loss is %q", len(b.rows("t", "")), rows, b.loss())
		}
	}
}

func TestAStoreOfALaterReleaseIsRefusedAndLeftAsItIs(t *testing.T) {
	b := newBench(t)
	b.close()
	ours := b.file(dbName)
	later := bytes.ReplaceAll(ours, layoutBucket, []byte("rows-v4rows-v4"))
	b.overwrite(dbName, later)
	if _, err := Open(b, b.files.Options); err == nil || !strings.Contains(err.Error(), "newer") || !bytes.Equal(b.file(dbName), later) {
		t.Errorf("opening gives %v", err)
	}
	b.overwrite(dbName, ours)
	b.open()
}

func TestWhatWaitsForAHungWriteIsBounded(t *testing.T) {
	for _, size := range []int{0, 8 << 10} {
		b, mended := newBench(t), make(chan struct{})
		var log bytes.Buffer
		b.log, b.fail = slog.New(slog.NewTextHandler(&log, nil)), func() error { <-mended; return nil }
		b.Sync(func(error) {})
		b.Flush()
		b.began = b.began.Add(-2 * stuckAfter)
		for i := 0; i <= maxUnwritten/max(size, waiterBytes) && !b.restarted; i++ {
			b.Put("t", numbered(i), make([]byte, size))
			b.Sync(func(error) {})
			b.Flush()
		}
		if close(mended); !b.restarted || strings.Count(log.String(), errStuck.Error()) != 1 {
			t.Errorf("rows of %d bytes: restarted is %v, and the log has %q", size, b.restarted, log.String())
		}
	}
}

func TestAStartThatWritesMuchToAFullDiskIsNotRepeatedForIt(t *testing.T) {
	b := newBench(t)
	b.fail = func() error { return syscall.ENOSPC }
	for _, atStart := range []bool{true, false} {
		b.Put("t", []byte("converted"), make([]byte, maxUnwritten+1))
		if b.Delete("t", []byte("converted")); b.sync() == nil || b.restarted == atStart {
			t.Fatalf("at the start %v: restarted is %v", atStart, b.restarted)
		}
	}
}
