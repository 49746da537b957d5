package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tidwall/btree"
	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

var errReserveSpent = fmt.Errorf("the disk's reserve is in use: %w", syscall.ENOSPC)

// files is the store's side on disk. Only the store's one job at a time writes to it.
type files struct {
	Options
	base     *base
	log      *writeAhead
	keys     disk.File
	reserved bool
	// absent says why there are no files, if so.
	absent error
}

func openFiles(options Options, replay func(record []byte) error) (*files, error) {
	base, err := openBase(filepath.Join(options.Dir, "store.db"), options.Log)
	if err != nil {
		return nil, err
	}
	f := &files{Options: options, base: base}
	f.log, err = openWriteAhead(options.FS, filepath.Join(options.Dir, "store.wal"), base.salt, replay)
	if err != nil {
		return nil, errors.Join(err, base.close())
	}
	f.keys, err = options.FS.Open(filepath.Join(options.Dir, "store.keys"))
	if err != nil {
		return nil, errors.Join(err, f.log.file.Close(), base.close())
	}
	f.reserve()
	return f, nil
}

func (f *files) close() error {
	if f.log == nil {
		return nil
	}
	return errors.Join(f.keys.Close(), f.log.file.Close(), f.base.close())
}

// checkpoint saves rows under a new salt, which voids every record of the log in the same commit.
func (f *files) checkpoint(rows *btree.BTreeG[row]) error {
	if err := f.FS.Commit(func() error { return f.base.save(rows) }); err != nil {
		return err
	}
	f.log.restart(f.base.salt)
	f.base.shrink()
	return nil
}

// tendReserve gives up half of the reserve if a write met a full disk, so that the next can save tallies, and
// takes it back when it can. Until then it returns an error. The other half is for pruning, which needs
// room too: a quarter for the certificate, whose sync is awaited, and a quarter for deleting.
func (f *files) tendReserve(written error, awaited, deleting bool) error {
	switch {
	case errors.Is(written, syscall.ENOSPC) && deleting:
		f.shrinkReserve(0)
	case errors.Is(written, syscall.ENOSPC) && awaited && !f.reserved:
		f.shrinkReserve(f.ReserveBytes / 4)
	case errors.Is(written, syscall.ENOSPC):
		f.shrinkReserve(f.ReserveBytes / 2)
	case written == nil && !f.reserved:
		f.reserve()
	}
	if !f.reserved {
		return errReserveSpent
	}
	return nil
}

func (f *files) reservePath() string { return filepath.Join(f.Dir, "reserve") }

func (f *files) reserveSize() int64 {
	info, err := os.Stat(f.reservePath())
	if err != nil {
		return 0
	}
	return info.Size()
}

func (f *files) shrinkReserve(size int64) {
	f.reserved = false
	_ = os.Truncate(f.reservePath(), min(size, f.reserveSize())) // It may not have been made.
}

// reserve takes the reserve, unless that would leave no room for a checkpoint.
// A file system that cannot reserve space counts as having it.
func (f *files) reserve() {
	f.reserved = true
	before := f.reserveSize()
	if before == f.ReserveBytes {
		return
	}
	file, err := os.OpenFile(f.reservePath(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err == nil {
		err = unix.Fallocate(int(file.Fd()), 0, 0, f.ReserveBytes+min(f.ReserveBytes, checkpointBytes))
		err = errors.Join(err, file.Truncate(f.ReserveBytes), file.Close())
	}
	if errors.Is(err, syscall.ENOSPC) {
		f.shrinkReserve(before)
	}
}
