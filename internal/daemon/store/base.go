package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidwall/btree"
	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// ErrInUse marks a store that another process has open.
var ErrInUse = errors.New("another process is using this folder")

var (
	errDamaged = errors.New("the store is damaged")
	// rowsBucket names the layout's version too. Its sequence number is the checkpoint's epoch.
	rowsBucket = []byte("rows-v1")
)

// base holds the checkpointed rows, each with a checksum, which bbolt lacks.
type base struct {
	*damage
	db *bolt.DB
	// file is bbolt's own, which it closes.
	file      *os.File
	pageSize  int64
	path      string
	epoch     epoch
	condemned atomic.Bool
	// counted is the census of the file as it was opened, until a checkpoint has stored it.
	counted census
	// fresh says that this process made the file.
	fresh bool
	// reading is held during each of the loop's reads, which run beside the store's job.
	reading sync.Mutex
	// released is the least free space in the file since that was last given back.
	released int
}

// openBase sets a damaged file aside and begins an empty one, which peers refill.
func openBase(path string, damage *damage) (*base, error) {
	b := &base{path: path, damage: damage}
	err := b.open()
	if errors.Is(err, errDamaged) {
		damage.lost("store.db cannot be read", "error", err)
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

func (b *base) open() error {
	err := guard(func() (err error) {
		b.db, err = bolt.Open(b.path, 0o600, &bolt.Options{Timeout: time.Second, FreelistType: bolt.FreelistMapType, OpenFile: b.openFile})
		if err == nil {
			b.pageSize = int64(b.db.Info().PageSize)
		}
		return err
	})
	if err != nil {
		return openingError(err)
	}
	err = guard(func() error {
		return b.db.View(func(tx *bolt.Tx) (err error) {
			b.fresh, err = b.inspect(tx)
			return err
		})
	})
	if err != nil || !b.fresh {
		return err
	}
	return errors.Join(b.save(newRows(), 0), disk.SyncDir(filepath.Dir(b.path)))
}

func (b *base) openFile(path string, flag int, mode os.FileMode) (_ *os.File, err error) {
	b.file, err = os.OpenFile(path, flag, mode)
	return b.file, err
}

// openingError blames the file only if the system has not refused a call, as for a lack of memory or of space.
func openingError(err error) error {
	if errors.Is(err, bolterrors.ErrTimeout) {
		return ErrInUse
	}
	if _, refused := errors.AsType[syscall.Errno](err); refused {
		return err
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

func (b *base) inspect(tx *bolt.Tx) (fresh bool, err error) {
	info, err := os.Stat(b.path)
	if err != nil {
		return false, err
	}
	if info.Size() < tx.Size() {
		return false, fmt.Errorf("%w: cut from %d to %d bytes", errDamaged, tx.Size(), info.Size())
	}
	if err := b.pages(tx).checkTree(uint64(tx.Cursor().Bucket().Root()), branchesCheckedAtOpen); err != nil {
		return false, err
	}
	bucket := tx.Bucket(rowsBucket)
	if bucket == nil {
		name, _ := tx.Cursor().First()
		if name == nil {
			return true, nil
		}
		// Later layouts write their name twice, as "rows-v2rows-v2", so that no flipped bit makes one.
		if half := len(name) / 2; bytes.HasPrefix(name, []byte("rows-v")) && bytes.Equal(name[:half], name[half:]) {
			return false, fmt.Errorf("its layout %.16q is newer than this build", name[:half])
		}
		return false, fmt.Errorf("%w: it names no layout", errDamaged)
	}
	if root := uint64(bucket.Root()); root != 0 { // A small bucket has no page of its own.
		if err := b.pages(tx).checkTree(root, branchesCheckedAtOpen); err != nil {
			return false, err
		}
	}
	b.epoch = epoch(bucket.Sequence())
	b.counted, err = b.takeCensus(bucket)
	return false, err
}

// guard turns the panics and faults that a damaged file causes in bbolt into errDamaged.
func guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return use()
}

// condemn has close set the file aside.
func (b *base) condemn() { b.condemned.Store(true) }

func (b *base) close() (err error) {
	if b.db != nil {
		err = b.db.Close()
	}
	if !b.condemned.Swap(false) {
		return err
	}
	// A file system that has just failed makes a sound file unreadable too.
	if err := probe(filepath.Dir(b.path)); diskFault(err) && !full(err) {
		return err
	}
	aside := fmt.Sprintf("%s.damaged-%d", b.path, time.Now().UnixNano())
	b.log.Error("keeping the damaged store", "file", aside)
	return os.Rename(b.path, aside)
}

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
}

func withChecksum(key string, value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value))
}

// checked returns a copy of a stored value, or nil if it fails its checksum.
func checked(key string, stored []byte) []byte {
	n := len(stored) - crc32.Size
	if n > 0 && checksum(key, stored[:n]) == binary.BigEndian.Uint32(stored[n:]) {
		return slices.Clone(stored[:n])
	}
	return nil
}

// value is checked for the loop, and reports a row that fails.
func (b *base) value(key string, stored []byte) []byte {
	value := checked(key, stored)
	if value == nil && stored != nil {
		b.lost("a row of store.db is damaged", "key", fmt.Sprintf("%.64q", key))
	}
	return value
}

func (b *base) get(key string) (value []byte, err error) {
	if b.db == nil {
		return nil, nil
	}
	err = b.view(func(rows *bolt.Bucket) { value = b.value(key, rows.Get([]byte(key))) })
	return value, err
}

func (b *base) view(read func(rows *bolt.Bucket)) error {
	b.reading.Lock()
	defer b.reading.Unlock()
	return guard(func() error {
		return b.db.View(func(tx *bolt.Tx) error {
			read(tx.Bucket(rowsBucket))
			return nil
		})
	})
}

// outwaitReads returns once no read can still be using a page that the last commit freed.
func (b *base) outwaitReads() {
	b.reading.Lock()
	defer b.reading.Unlock()
}

// walk gives use a function that yields the rows with a prefix, from first on.
// It takes them in small batches, so that no transaction is open while a core runs.
func (b *base) walk(prefix, first string, dir direction, use func(next func() (row, bool))) (err error) {
	var batch []row
	size, skip, more := 2, false, b.db != nil
	use(func() (row, bool) {
		if len(batch) == 0 && more {
			batch, err = b.read(prefix, first, skip, dir, size)
			more = err == nil && len(batch) == size
			if more {
				first, skip, size = batch[size-1].key, true, min(4*size, 128)
			}
		}
		if len(batch) == 0 {
			return row{}, false
		}
		next := batch[0]
		batch = batch[1:]
		return next, true
	})
	return err
}

func (b *base) read(prefix, first string, skipFirst bool, dir direction, most int) (rows []row, err error) {
	err = b.view(func(bucket *bolt.Bucket) {
		cursor := bucket.Cursor()
		step := cursor.Next
		key, stored := cursor.Seek([]byte(first))
		if dir == downwards {
			step = cursor.Prev
			if key == nil {
				key, stored = cursor.Last()
			} else if string(key) != first {
				key, stored = step()
			}
		}
		if skipFirst && string(key) == first {
			key, stored = step()
		}
		for ; len(rows) < most && strings.HasPrefix(string(key), prefix); key, stored = step() {
			rows = append(rows, row{key: string(key), value: b.value(string(key), stored)})
		}
	})
	return rows, err
}

// save writes rows and a new epoch in one transaction.
func (b *base) save(rows *btree.BTreeG[row], count uint32) error {
	defer b.outwaitReads()
	next := epoch(count)<<32 | epoch(rand.Uint32())
	err := guard(func() error {
		return b.db.Update(func(tx *bolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists(rowsBucket)
			if err != nil {
				return err
			}
			bucket.FillPercent = 0.9 // Most keys come in rising order.
			tables, visited := maps.Clone(b.counted), 0
			if tables == nil || epoch(bucket.Sequence()) != b.epoch { // A commit that failed may be there all the same.
				tables, _ = storedCensus(bucket)
			}
			rows.Scan(func(r row) bool {
				visited++
				if visited%128 == 0 {
					runtime.Gosched() // The loop may share this core.
				}
				key := []byte(r.key)
				if absent := bucket.Get(key) == nil; absent == (r.value != nil) {
					tables.note(key, absent)
				}
				if r.value == nil {
					err = bucket.Delete(key)
				} else {
					err = bucket.Put(key, withChecksum(r.key, r.value))
				}
				return err == nil
			})
			return errors.Join(err, bucket.Put([]byte(censusKey), withChecksum(censusKey, tables.encode())), bucket.SetSequence(uint64(next)))
		})
	})
	if errors.Is(err, bolterrors.ErrIncompatibleValue) { // A flipped bit has made a row a bucket.
		return fmt.Errorf("%w: %w", errDamaged, err)
	} else if err == nil {
		b.epoch, b.counted = next, nil
	}
	return err
}

// roots returns the file's first two pages, which say where its trees begin.
func (b *base) roots() ([]byte, error) {
	roots := make([]byte, 2*b.pageSize)
	if _, err := b.file.ReadAt(roots, 0); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return roots, nil
}

// shrink releases the free pages, once there are many more than after the last time.
func (b *base) shrink() (freed bool) {
	free := b.db.Stats().FreeAlloc
	b.released = min(b.released, free)
	if free-b.released < releaseBytes {
		return false
	}
	b.released = free
	if err := guard(b.releaseFreePages); err != nil {
		b.log.Warn("cannot give the store's free space back; it will be used again", "error", err)
	}
	return true
}
