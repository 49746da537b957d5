// Package disk is the seam between a host and its files, so that tests and the
// lab can lose unsynced writes, slow syncs down or fill the disk.
package disk

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FS opens the files that a running host writes.
type FS interface {
	// Open opens a file for reading and writing. If it has to create the file, it syncs the folder.
	Open(path string) (File, error)
	// Remove deletes a file.
	Remove(path string) error
	// Commit runs write, which writes and syncs a file that was not opened here,
	// such as the embedded store's, and returns its error.
	Commit(write func() error) error
}

// File is an open file. Reads may run beside one writer.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync returns nil only once all earlier writes would survive a power cut.
	Sync() error
	Size() (int64, error)
	Truncate(size int64) error
}

// OS is the real file system.
type OS struct{}

// Open implements FS.
func (OS) Open(path string) (File, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err := WriteNew(path, nil, 0o600); err != nil {
			return nil, err
		}
		f, err = os.OpenFile(path, os.O_RDWR, 0)
	}
	if err != nil {
		return nil, err
	}
	return file{f}, nil
}

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// Commit implements FS.
func (OS) Commit(write func() error) error { return write() }

type file struct{ *os.File }

func (f file) Sync() error { return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd()))) }

func (f file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// WriteNew makes a file that appears whole or not at all, and survives a power cut. It never replaces one.
func WriteNew(path string, data []byte, mode fs.FileMode) error {
	return publish(path, data, mode, renameToNew)
}

// renameToNew locks the folder while it looks and renames. A hard link would do both
// at once, but the FAT and exFAT of the sticks that hold offline keys have none.
func renameToNew(temporary, path string) error {
	return Locked(filepath.Dir(path), func() error {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or[error](err, &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist})
		}
		return os.Rename(temporary, path)
	})
}

// Locked runs change while no other process that asks for the folder's lock can.
func Locked(folder string, change func() error) error {
	dir, err := os.Open(folder)
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }() // That also unlocks it.
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return &fs.PathError{Op: "lock", Path: dir.Name(), Err: err}
	}
	return change()
}

// Replace is WriteNew for a file that may exist.
func Replace(path string, data []byte, mode fs.FileMode) error {
	return publish(path, data, mode, os.Rename)
}

func publish(path string, data []byte, mode fs.FileMode, move func(temporary, path string) error) error {
	f, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".new-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(f.Name()) }() // Already gone after a rename.
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := move(f.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir makes the creations and renames in a folder durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
