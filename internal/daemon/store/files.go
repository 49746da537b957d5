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

// minReserveBytes is the least reserve that a host votes with, unless it is set lower. Half of it takes the checkpoint that pruning needs.
const minReserveBytes = 2 * checkpointBytes

var (
	errReserveSpent = fmt.Errorf("the disk's reserve is in use: %w", syscall.ENOSPC)
	errGone         = errors.New("the store's files have been removed or replaced")
	errCut          = errors.New("a file of the store has been cut short or deleted")
)

// files is the store's side on disk. Only the store's one job at a time writes to it.
type files struct {
	Options
	base     *base
	log      *writeAhead
	keys     disk.File
	reserved bool
	// reserveBytes is the size of the reserve when it is not spent. It is under ReserveBytes while other files leave no room for that.
	reserveBytes int64
	// unsettled holds the roots of store.db as bbolt sees them, while the disk may hold others.
	unsettled []byte
	// opened holds the files that are written, by path, as the last job left them.
	opened map[string]os.FileInfo
	// absent says why there are no files, if so.
	absent error
}

func openFiles(options Options, replay func(record []byte) error, damage *damage) (*files, error) {
	base, err := openBase(filepath.Join(options.Dir, "store.db"), damage)
	if err != nil {
		return nil, err
	}
	f := &files{Options: options, base: base, log: &writeAhead{}, reserveBytes: options.ReserveBytes, opened: map[string]os.FileInfo{}}
	f.log.file, err = options.FS.Open(f.logPath())
	if err != nil {
		return nil, errors.Join(err, base.close())
	}
	f.keys, err = options.FS.Open(f.keysPath())
	if err != nil {
		return nil, errors.Join(err, f.log.file.Close(), base.close())
	}
	err = f.log.recover(base.epoch, replay, damage)
	if err == nil && !base.fresh { // The last process may have ended in a commit, or after one that failed.
		f.unsettled, err = base.roots()
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	for _, path := range f.paths() {
		f.opened[path], err = os.Stat(path)
		if err != nil {
			return nil, errors.Join(err, f.close())
		}
	}
	f.reserveWhatFits()
	return f, nil
}

// stillThere notices a file that has been deleted or restored under the running host. Writes to it succeed, and no later start finds them.
// If only the log or the keys are cut or deleted, that is a failed write like any other, which the next job mends from memory.
func (f *files) stillThere() (cut error) {
	for _, path := range f.paths() {
		opened := f.opened[path]
		now, err := os.Stat(path)
		switch {
		case errors.Is(err, os.ErrNotExist) && path != f.base.path:
			return errors.Join(fmt.Errorf("%w: %s", errCut, path), f.remake(path))
		case errors.Is(err, os.ErrNotExist) || (err == nil && !os.SameFile(opened, now)):
			return errGone
		case err != nil:
			continue
		case now.Size() < opened.Size() && path == f.base.path:
			return fmt.Errorf("%w: %w", errDamaged, errCut)
		case now.Size() < opened.Size():
			cut = fmt.Errorf("%w: %s", errCut, path)
		}
		f.opened[path] = now
	}
	return cut
}

// remake opens a new, empty file in place of the log or the keys.
func (f *files) remake(path string) error {
	file, err := f.FS.Open(path)
	if err != nil {
		return err
	}
	if path == f.logPath() {
		f.log.file, file = file, f.log.file
	} else {
		f.keys, file = file, f.keys
	}
	f.opened[path], err = os.Stat(path)
	return errors.Join(err, file.Close())
}

func (f *files) close() error {
	if f.log == nil {
		return nil
	}
	return errors.Join(f.keys.Close(), f.log.file.Close(), f.base.close())
}

// checkpoint saves rows under a new epoch, which voids every record of the log in the same commit.
func (f *files) checkpoint(rows *btree.BTreeG[row]) error {
	if err := f.settle(); err != nil {
		return err
	}
	if err := f.log.prepare(); err != nil {
		return err
	}
	if err := f.FS.Commit(func() error { return f.base.save(rows, f.base.epoch.count()+1) }); err != nil {
		var unread error
		f.unsettled, unread = f.base.roots()
		return errors.Join(err, unread)
	}
	freed := f.base.shrink()
	if !f.reserved {
		_ = f.log.release(f.logPath()) // The log uses the space again if it stays.
	}
	if freed || (f.reserved && f.reserveBytes < f.ReserveBytes) {
		f.reserveWhatFits()
	}
	return f.log.restart(f.base.epoch)
}

// settle makes the disk's root the one that bbolt sees. When a commit's last sync fails, bbolt goes on from the new
// root, and its next commit would write over pages of the old one, which a power cut would bring back.
// A sync alone would not do: Linux does not write a page again after it has failed.
func (f *files) settle() error {
	if f.unsettled == nil {
		return nil
	}
	if err := f.stillThere(); err != nil { // These roots belong in no other file.
		return err
	}
	file, err := f.FS.Open(f.base.path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(f.unsettled, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	f.unsettled = nil
	return nil
}

// tendReserve gives up half of the reserve if a write met a full disk, so that the next can save tallies, and
// takes it back when it can. Until then it returns an error. The other half is for pruning, which needs
// room too: a quarter for the certificate, whose sync is awaited, and a quarter for deleting.
func (f *files) tendReserve(written error, awaited, deleting bool) error {
	switch {
	case full(written) && deleting:
		f.shrinkReserve(0)
	case full(written) && awaited && !f.reserved:
		f.shrinkReserve(f.reserveBytes / 4)
	case full(written):
		f.shrinkReserve(f.reserveBytes / 2)
	case written == nil && !f.reserved:
		f.reserve(f.reserveBytes)
	}
	if !f.reserved {
		return errReserveSpent
	}
	return nil
}

func (f *files) paths() []string     { return []string{f.base.path, f.logPath(), f.keysPath()} }
func (f *files) keysPath() string    { return filepath.Join(f.Dir, "store.keys") }
func (f *files) logPath() string     { return filepath.Join(f.Dir, "store.wal") }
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

// reserveWhatFits makes do with a half of the reserve, or a quarter and so on, if other files have taken the rest.
func (f *files) reserveWhatFits() {
	size := f.ReserveBytes
	for !f.reserve(size) && size/2 >= minReserveBytes {
		size /= 2
	}
}

// reserve takes a reserve of some size, unless that would leave no room for a checkpoint.
// A file system that cannot reserve space is reported, and counts as having it.
func (f *files) reserve(size int64) bool {
	before := f.reserveSize()
	var held unix.Stat_t
	_ = unix.Stat(f.reservePath(), &held) // It may not have been made. A sparse copy has the length and no blocks.
	if size != f.ReserveBytes || size != before || held.Blocks*512 < size {
		file, err := os.OpenFile(f.reservePath(), os.O_CREATE|os.O_WRONLY, 0o600)
		if err == nil {
			if size > 0 {
				err = unix.Fallocate(int(file.Fd()), 0, 0, size+min(size, checkpointBytes))
			}
			err = errors.Join(err, file.Truncate(size), file.Close())
		}
		if full(err) {
			_ = os.Truncate(f.reservePath(), min(before, held.Blocks*512))
			return false
		} else if err != nil {
			f.Log.Warn("cannot reserve space; once the disk is full, this host can neither save tallies nor prune", "error", err)
		}
	}
	f.reserved, f.reserveBytes = true, size
	return true
}

// full reports whether a write met the end of the disk, or of a quota.
func full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
