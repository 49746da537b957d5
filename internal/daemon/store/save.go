package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/tidwall/btree"
	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// releaseBytes is the least free space that is worth giving back. Less is soon used again.
const releaseBytes = 256 << 10

// pageFill is how full a page is left when its node splits. Most keys come in rising order.
const pageFill = 0.9

// writer is bbolt. After any failure it is opened anew, since it may have lost its map or be holding its locks.
type writer struct {
	file *os.File
	db   *bolt.DB
	// twin is bbolt's copy of the file's descriptor.
	twin *os.File
	// most is mappable, unless a test has lowered it.
	most int64
	// plain is file, for writes without bbolt.
	plain pageFile
}

func (w *writer) open() error {
	if w.db != nil {
		return nil
	}
	return w.guard(func() (err error) {
		w.db, err = bolt.Open(w.file.Name(), 0o600, &bolt.Options{
			Timeout: time.Second, FreelistType: bolt.FreelistMapType,
			OpenFile: func(name string, _ int, _ os.FileMode) (*os.File, error) {
				fd, err := unix.FcntlInt(w.file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
				if err != nil {
					return nil, os.NewSyscallError("dup", err)
				}
				w.twin = os.NewFile(uintptr(fd), name)
				return w.twin, nil
			},
		})
		return err
	})
}

// guard turns bbolt's panics into errors. A fault in its map is a read that failed. Anything else is what it made of the bytes.
func (w *writer) guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
			if _, fault := cause.(interface{ Addr() uintptr }); fault {
				err = fmt.Errorf("reading %s: %w", w.file.Name(), unix.EIO)
			}
			w.db = nil // Closing it could wait for ever, so its map stays.
			_ = w.twin.Close()
		}
		if err != nil {
			err = errors.Join(err, w.retire())
		}
	}()
	return use()
}

// update ends by unmapping the pages that bbolt has read. They stay in the kernel's cache, and would otherwise count as the host's memory.
func (w *writer) update(write func(*bolt.Tx) error) error {
	var mapped int64 // The map never shrinks.
	err := w.db.Update(func(tx *bolt.Tx) error {
		mapped = tx.Size()
		return write(tx)
	})
	if err == nil {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, w.db.Info().Data, uintptr(mapped), unix.MADV_DONTNEED)
	}
	return err
}

func (w *writer) close() (err error) {
	if w.db != nil {
		err, w.db = w.db.Close(), nil
	}
	return err
}

// retire keeps the file locked, which bbolt ends as it closes.
func (w *writer) retire() error { return errors.Join(w.close(), lock(w.file)) }

// plan is what a checkpoint will do.
type plan struct {
	counted  census
	surveyed keySet
	// gain is how many more bytes it frees than it writes.
	gain int64
	// touched has the length of each node that it will read, by its start.
	touched map[int64]int64
}

func (b *base) plan(rows *btree.BTreeG[row]) (p plan, err error) {
	p.counted, p.surveyed = maps.Clone(b.counted), b.survey.found
	read, visited := map[int64]int64{}, 0
	p.touched = read
	clear(b.tree.nodes) // What the disk holds now is what bbolt will find.
	if _, err := newTree(b.tree.pages); err != nil {
		return p, b.tree.confirm(err)
	}
	if _, err := b.tree.rehearse([]byte(censusKey), false, read); err != nil {
		return p, b.tree.confirm(err)
	}
	rows.Scan(func(r row) bool {
		if visited++; visited%128 == 0 {
			runtime.Gosched() // The loop may share this core.
		}
		key := []byte(r.key)
		var old *entry
		old, err = b.tree.rehearse(key, r.value == nil, read)
		if p.gain -= int64(len(r.value)); old != nil {
			p.gain += old.length
		}
		if table := tableOf(r.key); (old == nil) == (r.value != nil) {
			p.counted[table] = p.counted[table].with(key, old == nil)
			if b.survey.passed(r.key) {
				p.surveyed = p.surveyed.with(key, old == nil)
			}
		}
		return err == nil
	})
	return p, b.tree.confirm(err)
}

// save writes rows and a new epoch in one transaction.
func (b *base) save(rows *btree.BTreeG[row], count uint32) error {
	p, err := b.plan(rows)
	if err != nil {
		return err
	}
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	next, before := epoch(count)<<32|epoch(rand.Uint32()), b.tree.pages
	if info.Size() > b.writer.most && b.tree.rows != nil {
		if err := b.writer.retire(); err != nil {
			return err
		}
		err = b.writeUnmapped(rows, p.counted, next)
	} else {
		if err := b.writer.open(); err != nil {
			return err
		}
		defer pin(b.file, p.touched)()
		err = b.writer.guard(func() error {
			return b.writer.update(func(tx *bolt.Tx) error { return b.write(tx, rows, p.counted, next) })
		})
	}
	// A commit that failed may be there all the same, and the next goes on from it.
	if unread := before.confirm(b.follow()); unread != nil {
		return fmt.Errorf("%w: %w", errAdrift, unread)
	}
	switch {
	case b.tree.epoch == next:
		b.counted, b.survey.found = p.counted, p.surveyed
	case err == nil:
		return errGone
	}
	if err == nil {
		b.epoch = next
	}
	return err
}

// errAdrift marks a store that does not know which root its file has.
var errAdrift = errors.New("store.db cannot be read back")

func (b *base) write(tx *bolt.Tx, rows *btree.BTreeG[row], counted census, next epoch) error {
	layout, err := tx.CreateBucketIfNotExists(layoutBucket)
	if err == nil && b.tree.earlier {
		from := tx.Bucket(fourthLayout) // With nil, it is moved from the top.
		if err = tx.MoveBucket(rowsBucket, from, layout); err == nil && from != nil {
			err = tx.DeleteBucket(fourthLayout)
		}
	}
	if err != nil {
		return err
	}
	bucket, err := layout.CreateBucketIfNotExists(rowsBucket)
	if err != nil {
		return err
	}
	bucket.FillPercent = pageFill
	visited := 0
	rows.Scan(func(r row) bool {
		if visited++; visited%128 == 0 {
			runtime.Gosched()
		}
		if key := []byte(r.key); r.value == nil {
			err = bucket.Delete(key)
		} else {
			err = bucket.Put(key, withChecksum(key, r.value))
		}
		return err == nil
	})
	key := []byte(censusKey)
	return cmp.Or(err, bucket.Put(key, withChecksum(key, counted.encode(next))), bucket.SetSequence(uint64(next)))
}

// roots returns the file's first two pages, which say where its trees begin.
func (b *base) roots() ([]byte, error) { return b.tree.readAt(0, 2*b.tree.size()) }

// shrink releases the free pages, once there are many more than after the last time.
func (b *base) shrink() (freed bool) {
	free := int64(len(b.tree.unused)) * b.tree.size()
	b.released = min(b.released, free)
	if free-b.released < releaseBytes {
		return false
	}
	b.released = free
	if err := b.releaseFreePages(); err != nil {
		b.log.Warn("cannot give the store's free space back; it will be used again", "error", err)
	}
	return true
}
