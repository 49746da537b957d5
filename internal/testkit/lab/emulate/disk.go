package emulate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// maxUnsynced bounds a file's writes in memory. Past it they go to the real
// file without a sync, as the kernel's own write-back would send them.
const maxUnsynced = 4 << 20

// blockBytes is the least that a file system writes.
const blockBytes = 4096

// Disk is a disk.FS over the real one. It keeps an open file's unsynced writes
// in the process's memory, so that SIGKILL loses them as a power cut would.
// The zero value is a healthy disk. It is safe for concurrent use.
type Disk struct {
	// Written, if not nil, counts the bytes that go to the device: each block once for each sync that finds it changed.
	Written *atomic.Int64
	// CPU, if not nil, has each sync wait for the work that led to it, and for its own.
	CPU *CPU

	inner     disk.OS
	syncDelay atomic.Int64
	full      atomic.Bool
}

// Set makes each sync take syncDelay longer, and says whether writes find no space.
func (d *Disk) Set(syncDelay time.Duration, full bool) {
	d.syncDelay.Store(int64(syncDelay))
	d.full.Store(full)
}

func (d *Disk) room(op, path string) error {
	if d.full.Load() {
		return &fs.PathError{Op: op, Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

func (d *Disk) stall() { sleep(time.Duration(d.syncDelay.Load()) + d.CPU.behindLoop()) }

// Open implements disk.FS.
func (d *Disk) Open(path string) (disk.File, error) {
	if full := d.room("create", path); full != nil {
		if _, err := os.Stat(path); err != nil {
			return nil, full
		}
	}
	inner, err := d.inner.Open(path)
	if err != nil {
		return nil, err
	}
	size, err := inner.Size()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return &file{disk: d, path: path, inner: inner, size: size}, nil
}

// Remove implements disk.FS.
func (d *Disk) Remove(path string) error { return d.inner.Remove(path) }

// Commit implements disk.FS.
func (d *Disk) Commit(write func() error) error {
	if err := d.room("commit", "store"); err != nil {
		return err
	}
	d.stall()
	defer d.CPU.Settle()
	if d.Written == nil {
		return write()
	}
	// The embedded store writes whole blocks, to a file of its own.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := writtenByThread()
	defer func() { d.Written.Add(writtenByThread() - before) }()
	return write()
}

// writtenByThread returns the bytes that this thread has passed to write calls, or 0 where the kernel does not say.
func writtenByThread() (written int64) {
	counts, _ := os.ReadFile("/proc/thread-self/io")
	_, _ = fmt.Sscanf(string(counts), "rchar: %d\nwchar: %d", new(int64), &written)
	return written
}

type file struct {
	disk  *Disk
	path  string
	inner disk.File

	mu        sync.RWMutex
	size      int64
	unsynced  int      // the bytes in extents
	extents   []extent // in the order written
	lastBlock int64    // one past the block of the latest byte written, or 0 after a sync
}

type extent struct {
	offset int64
	data   []byte
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.room("write", f.path); err != nil {
		return 0, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.size = max(f.size, offset+int64(len(p)))
	f.count(offset, int64(len(p)))
	if f.unsynced+len(p) > maxUnsynced {
		if err := f.writeBack(); err != nil {
			return 0, err
		}
		return f.inner.WriteAt(p, offset)
	}
	f.unsynced, f.extents = f.unsynced+len(p), append(f.extents, extent{offset, bytes.Clone(p)})
	return len(p), nil
}

// count needs f.mu. Hosts write their files from start to end, so a write can share a block only with the one before it.
func (f *file) count(offset, length int64) {
	first, end := offset/blockBytes, (offset+length+blockBytes-1)/blockBytes
	if first+1 == f.lastBlock {
		first++
	}
	f.lastBlock = end
	if f.disk.Written != nil {
		f.disk.Written.Add((end - first) * blockBytes)
	}
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	length := min(int64(len(p)), max(f.size-offset, 0))
	n, err := f.inner.ReadAt(p[:length], offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	clear(p[n:length])
	for _, e := range f.extents {
		if from, to := max(e.offset, offset), min(e.offset+int64(len(e.data)), offset+length); from < to {
			copy(p[from-offset:to-offset], e.data[from-e.offset:])
		}
	}
	if length < int64(len(p)) {
		return int(length), io.EOF
	}
	return len(p), nil
}

// writeBack needs f.mu.
func (f *file) writeBack() error {
	for _, e := range f.extents {
		if _, err := f.inner.WriteAt(e.data, e.offset); err != nil {
			return err
		}
	}
	f.unsynced, f.extents = 0, nil
	return nil
}

func (f *file) flush() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastBlock = 0
	return f.writeBack()
}

func (f *file) Sync() error {
	if err := f.disk.room("sync", f.path); err != nil {
		return err
	}
	f.disk.stall() // First, so that a kill during a slow sync still loses the writes.
	if err := f.flush(); err != nil {
		return err
	}
	defer f.disk.CPU.Settle()
	return f.inner.Sync()
}

func (f *file) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.size, nil
}

func (f *file) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.disk.room("truncate", f.path); err != nil && size > f.size {
		return err
	}
	if err := errors.Join(f.writeBack(), f.inner.Truncate(size)); err != nil {
		return err
	}
	f.size = size
	return nil
}

func (f *file) Close() error { return errors.Join(f.flush(), f.inner.Close()) }
