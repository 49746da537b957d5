package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidwall/btree"
)

const dbName, logName, keysName = "store.db", "store.wal", "store.keys"

var (
	errGone = errors.New("the store's files have been removed or replaced")
	errCut  = errors.New("a file of the store has been cut short, overwritten or deleted")
)

// files is the store's side on disk. Only the store's one job at a time writes to it.
type files struct {
	Options
	base     *base
	log      *writeAhead
	keys     keyFile
	reserved bool
	// reserveBytes is the size of the reserve when it is not spent. It is under ReserveBytes while other files leave no room for that.
	reserveBytes int64
	// unsettled holds the roots of store.db as bbolt sees them, while the disk may hold others.
	unsettled []byte
	// opened holds the files that are written, by path, as the last job left them.
	opened map[string]os.FileInfo
	// absent says why there are no files, if so. failed is the error of the last job.
	absent, failed error
}

func openFiles(options Options, replay func(record []byte) error, damage *damage) (*files, error) {
	base, err := openBase(filepath.Join(options.Dir, dbName), damage)
	if err != nil {
		return nil, err
	}
	f := &files{Options: options, base: base, log: &writeAhead{path: filepath.Join(options.Dir, logName)}, reserveBytes: options.ReserveBytes, opened: map[string]os.FileInfo{}}
	f.log.file, err = options.FS.Open(f.logPath())
	if err != nil {
		return nil, errors.Join(err, base.close())
	}
	f.keys.File, err = options.FS.Open(f.keysPath())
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

// job is one visit to the disk. It appends a record to the log, or makes a checkpoint if it has rows, or else only looks.
type job struct {
	keys    keyJob
	record  []byte
	rows    *btree.BTreeG[row]
	awaited bool
}

// run returns nil once a later start would find all that the job holds. short is set while the reserve is spent.
func (f *files) run(j job) (err, short error) {
	if f.absent != nil {
		return f.absent, nil
	}
	err = f.write(j)
	if full(err) && j.rows != nil {
		err = f.borrowReserve(j, err)
	}
	f.failed = err
	return err, f.tendReserve(err, j.awaited)
}

func (f *files) write(j job) error {
	err := f.base.tree.unchanged() // A backup that has been put back must stay as it is.
	if err != nil {
		return err
	}
	switch err = f.keys.write(j.keys); {
	case err != nil:
	case j.rows != nil:
		err = f.checkpoint(j.rows)
	case len(j.record) > 0 || j.awaited:
		err = f.log.append(j.record)
	}
	moved := f.stillThere()
	if errors.Is(moved, errGone) {
		return moved
	}
	return cmp.Or(err, moved)
}

// stillThere notices a file that has been deleted or restored under the running host. Writes to it succeed, and no later start finds them.
// If only the log or the keys are harmed, that is a failed write like any other, which the next job mends from memory.
func (f *files) stillThere() (cut error) {
	if err := f.base.tree.unchanged(); err != nil {
		return err
	}
	for _, path := range f.paths() {
		opened := f.opened[path]
		now, err := os.Stat(path)
		switch {
		case errors.Is(err, os.ErrNotExist) && path != f.base.path:
			cut = errors.Join(fmt.Errorf("%w: %s", errCut, path), f.remake(path))
			continue
		case errors.Is(err, os.ErrNotExist) || (err == nil && !os.SameFile(opened, now)):
			return errGone
		case err != nil:
			return err
		case now.Size() < opened.Size() && path == f.base.path:
			return errGone
		case path == f.logPath() && !f.log.intact(), path == f.keysPath() && !f.keys.intact(now), now.Size() < opened.Size():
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
		f.log.file, f.log.heads, file = file, nil, f.log.file
	} else {
		f.keys.File, file = file, f.keys.File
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
	if err := f.stillThere(); err != nil { // These rows and roots belong in no other file.
		return err
	}
	if err := f.settle(); err != nil {
		return err
	}
	if err := f.log.prepare(); err != nil {
		return err
	}
	if err := f.FS.Commit(func() error { return f.base.save(rows, f.base.epoch.count()+1) }); err != nil {
		var unread error
		f.unsettled, unread = f.base.roots()
		return errors.Join(err, f.base.tree.confirm(unread))
	}
	freed := f.base.shrink()
	if !f.reserved {
		_ = f.log.release() // The log uses the space again if it stays.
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

func (f *files) paths() []string     { return []string{f.base.path, f.logPath(), f.keysPath()} }
func (f *files) keysPath() string    { return filepath.Join(f.Dir, keysName) }
func (f *files) logPath() string     { return filepath.Join(f.Dir, logName) }
func (f *files) reservePath() string { return filepath.Join(f.Dir, "reserve") }
