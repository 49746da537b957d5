package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// ErrInUse marks a store that another process has open.
var ErrInUse = errors.New("another process is using this folder")

var (
	// errDamaged marks what has been read and found wrong.
	errDamaged = errors.New("the store is damaged")
	errShort   = fmt.Errorf("%w: store.db has been cut short", errDamaged)
	// layoutBucket is all that the file holds, and makes every earlier release refuse it.
	// A layout writes its name twice, so that no flipped bit makes another.
	layoutBucket = []byte("rows-v3rows-v3")
	// fourthLayout is that of format version 4, which differs in the rows of messages.
	fourthLayout = []byte("rows-v2rows-v2")
	// rowsBucket is within that, or was at the top before format version 4. Its sequence number is the checkpoint's epoch.
	rowsBucket = []byte("rows-v1")
)

// base holds the checkpointed rows, each with a checksum, which bbolt lacks.
type base struct {
	*damage
	file *os.File
	path string
	// epoch is that of the last checkpoint that is known to be on the disk.
	epoch     epoch
	condemned atomic.Bool
	// fresh says that this process made the file.
	fresh bool

	// These belong to the store's job.
	tree    *tree
	writer  writer
	counted census
	survey  survey
	// released is the least free space in the file since that was last given back.
	released int64

	// reading is held during each of the loop's reads, which run beside the store's job and go through reader.
	reading sync.Mutex
	reader  *tree
	patient patientFile
}

// openBase sets a damaged file aside and begins an empty one, which peers refill.
func openBase(path string, damage *damage) (*base, error) {
	b := &base{path: path, damage: damage}
	err := b.open()
	if errors.Is(err, errDamaged) {
		damage.lost(anyTable, "store.db cannot be read", "error", err)
		damage.rows = nil
		b.condemn()
		err = b.close()
		if err == nil {
			b = &base{path: path, damage: damage}
			err = b.open()
		}
	}
	if err != nil {
		return nil, errors.Join(err, b.close())
	}
	return b, nil
}

func (b *base) open() (err error) {
	if b.file, err = os.OpenFile(b.path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	if err := lock(b.file); err != nil {
		return err
	}
	b.writer, b.patient.file = writer{file: b.file, most: mappable, plain: b.file}, b.file
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		if err := b.writer.open(); err != nil {
			return errors.Join(err, b.file.Truncate(0)) // Half of a new file would pass for damage.
		}
	}
	if err := b.follow(); err != nil {
		return err
	}
	if b.fresh = b.tree.rows == nil; b.fresh {
		b.counted = census{}
		return errors.Join(b.save(newRows(), 0), disk.SyncDir(filepath.Dir(b.path)))
	}
	if info.Size() < int64(b.tree.count())*b.tree.size() {
		return errShort
	}
	b.epoch = b.tree.epoch
	return b.takeCensus()
}

// lock waits a second for a process that is ending. It takes the lock that bbolt does.
func lock(file *os.File) error {
	for range 20 {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return os.NewSyscallError("flock", err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return ErrInUse
}

// CheckIdle returns ErrInUse if a process has the store in a folder open.
func CheckIdle(dir string) error {
	file, err := os.Open(filepath.Join(dir, dbName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(lock(file), file.Close())
}

// follow goes on to the file's newest root. It returns once no read can still be using a page that the last commit freed.
func (b *base) follow() error {
	newest, err := newestPages(b.file)
	if err != nil {
		return err
	}
	next, err := newTree(newest)
	if err != nil {
		return err
	}
	reader := *next
	reader.file, reader.nodes = &b.patient, map[uint64]*node{}
	b.reading.Lock()
	defer b.reading.Unlock()
	b.tree, b.reader = next, &reader
	return nil
}

// condemn has close set the file aside.
func (b *base) condemn() { b.condemned.Store(true) }

func (b *base) close() error {
	if b.file == nil {
		return nil
	}
	var err error
	if b.condemned.Swap(false) {
		err = b.setAside()
	}
	err = errors.Join(err, b.writer.close(), unix.Flock(int(b.file.Fd()), unix.LOCK_UN), b.file.Close())
	return err
}

// setAside spares a file that someone has put in the place of the damaged one.
func (b *base) setAside() error {
	opened, err := b.file.Stat()
	if now, unseen := os.Stat(b.path); err != nil || unseen != nil || !os.SameFile(opened, now) {
		return err
	}
	aside := asideOf(b.path)
	b.log.Error("keeping the damaged store", "file", aside)
	return os.Rename(b.path, aside)
}

const asideInfix = ".damaged-"

func asideOf(path string) string { return fmt.Sprint(path, asideInfix, time.Now().UnixNano()) }

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

func withChecksum(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value))
}

// checked returns a copy of a stored value, or nil if it fails its checksum.
func checked(key, stored []byte) []byte {
	n := len(stored) - crc32.Size
	if n > 0 && checksum(key, stored[:n]) == binary.BigEndian.Uint32(stored[n:]) {
		return slices.Clone(stored[:n])
	}
	return nil
}

// patientFile is the file for the loop, which cannot wait for a hung disk.
type patientFile struct {
	file  io.ReaderAt
	reads uint64
}

func (f *patientFile) ReadAt(data []byte, at int64) (int, error) {
	f.reads++
	if file, ok := f.file.(*os.File); ok { // What is in the kernel's cache needs no other goroutine.
		if n, _ := unix.Preadv2(int(file.Fd()), [][]byte{data}, at, unix.RWF_NOWAIT); n == len(data) {
			return n, nil
		}
	}
	defer runtime.Gosched() // Two goroutines that wake each other would keep the thread from the store's job.
	return disk.Within(readStuckAfter, func() (int, error) { return f.file.ReadAt(data, at) })
}

// view runs one of the loop's reads. What that took from the file counts only if the file is still this store's.
func (b *base) view(read func(*tree) error) error {
	b.reading.Lock()
	defer b.reading.Unlock()
	if b.reader == nil {
		return nil
	}
	before := b.patient.reads
	err := read(b.reader)
	if b.patient.reads == before && err == nil {
		return nil
	}
	return b.reader.confirm(err)
}

// confirm passes on the result of a read, unless the file has been replaced meanwhile.
func (p pages) confirm(err error) error {
	if errors.Is(err, errShort) { // A copy may be under way. The next start judges what is there.
		return errGone
	}
	if err == nil || errors.Is(err, errDamaged) {
		if changed := p.unchanged(); changed != nil {
			return changed
		}
	}
	return err
}

func (b *base) get(key string) (value []byte, err error) {
	present := false
	err = b.view(func(t *tree) (err error) {
		value, present, err = t.get([]byte(key))
		return err
	})
	if err != nil {
		return nil, err
	}
	if present && value == nil {
		b.spoilt(key)
	}
	return value, nil
}

const firstBatch, largestBatch = 2, 16

// walk gives use a function that yields the rows with a prefix, from first on.
// It takes them in small batches, so that no checkpoint waits while a core runs. A batch that fails goes to failed.
func (b *base) walk(prefix, first string, dir direction, failed func(error), use func(next func() (row, bool))) {
	var batch []row
	size, skip, more := firstBatch, false, true
	use(func() (row, bool) {
		if len(batch) == 0 && more {
			var err error
			if batch, err = b.read(prefix, first, skip, dir, size); err != nil {
				failed(err)
			}
			more = len(batch) == size
			if more {
				first, skip, size = batch[size-1].key, true, min(4*size, largestBatch)
			}
		}
		if len(batch) == 0 {
			return row{}, false
		}
		next := batch[0]
		batch = batch[1:]
		if next.value == nil {
			b.spoilt(next.key)
		}
		return next, true
	})
}

func (b *base) read(prefix, first string, skipFirst bool, dir direction, most int) (rows []row, err error) {
	err = b.view(func(t *tree) error {
		return t.scan([]byte(prefix), []byte(first), dir, func(key, value []byte) bool {
			if !skipFirst || string(key) != first {
				rows = append(rows, row{key: string(key), value: value})
			}
			return len(rows) < most
		})
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}
