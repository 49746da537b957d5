package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// A sector is bad once it has failed so many reads in a row, each between two that showed the disk to work.
// If nothing of its file can be read, the fault may lie elsewhere, and it has about five minutes.
const sectorTries, fileTries = 5, 150

// readError is a read that failed. It says nothing of what the file holds.
type readError struct {
	path       string
	at, length int64
	cause      error
}

func (e *readError) Error() string { return e.cause.Error() }
func (e *readError) Unwrap() error { return e.cause }

// suspect is the part of a file that keeps the store from opening.
type suspect struct {
	*readError
	failures int
}

func (s *suspect) note(err error) {
	unread, _ := errors.AsType[*readError](err)
	if unread == nil || s.readError == nil || unread.path != s.path || unread.at != s.at {
		*s = suspect{readError: unread}
	}
}

// reread fails as long as the part cannot be read. A start might not come across it.
func (s *suspect) reread(options Options) error {
	if s.readError == nil {
		return nil
	}
	if _, bad, _ := readSectors(options.FS, s.path, s.at, s.length); bad > 0 { // A start reports a file that does not open.
		return s.readError
	}
	return nil
}

// examine reports whether the disk may work. If it does, and the part still cannot be read, its file is at last replaced.
// A full disk shows nothing about a sector, but a store can be opened on it.
func (s *suspect) examine(options Options) (works bool) {
	if err := probe(options); err != nil || s.readError == nil {
		s.failures = 0
		return err == nil || errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
	}
	data, bad, _ := readSectors(options.FS, s.path, s.at, s.length)
	if s.failures++; bad == 0 || probe(options) != nil {
		s.failures = 0
	}
	if s.failures >= fileTries || (s.failures >= sectorTries && partlyReadable(options.FS, s.path)) {
		aside := asideOf(s.path)
		err := replaceUnreadable(s.path, aside, data)
		options.Log.Error("a file of the store has a bad sector, and is kept under another name", "file", aside, "cause", s.cause, "error", err)
		*s = suspect{}
	}
	return true
}

// partlyReadable reports whether either end of a file can be read. One of a single sector has nothing else to show.
func partlyReadable(fs disk.FS, path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return false
	}
	for _, at := range []int64{0, max(0, info.Size()-pageBytes)} {
		if _, bad, err := readSectors(fs, path, at, pageBytes); err == nil && bad == 0 {
			return true
		}
	}
	return info.Size() <= pageBytes
}

// replaceUnreadable keeps a file under another name. The log and the keys are read whole, so what could be read of them takes
// their place, and the zeros in it are damage like any other. Peers refill the database.
func replaceUnreadable(path, aside string, readable []byte) error {
	if filepath.Base(path) == dbName {
		return os.Rename(path, aside)
	}
	if os.Link(path, aside) != nil { // Without links there is a moment with no file.
		if err := os.Rename(path, aside); err != nil {
			return err
		}
	}
	return disk.Replace(path, readable, 0o600)
}

// readSectors reads from the disk itself, a sector at a time. It leaves zeros for those that fail, and counts them.
func readSectors(fs disk.FS, path string, at, length int64) (data []byte, bad int, err error) {
	cached, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	_ = unix.Fadvise(int(cached.Fd()), at, length, unix.FADV_DONTNEED) // Advice that is not taken makes a sector look sound.
	_ = cached.Close()
	file, err := fs.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	size, err := file.Size()
	if err != nil {
		return nil, 0, err
	}
	data = make([]byte, max(0, min(length, size-at)))
	for from := 0; from < len(data); from += pageBytes {
		sector := data[from:min(from+pageBytes, len(data))]
		if _, err := file.ReadAt(sector, at+int64(from)); err != nil && !errors.Is(err, io.EOF) {
			clear(sector)
			bad++
		}
	}
	return data, bad, nil
}

// probe returns nil if the folder can take an empty store, and give it back.
func probe(options Options) error {
	dir := options.Dir
	const emptyStore = 128 << 10
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".probe-*")
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, emptyStore))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		var bad int
		if _, bad, err = readSectors(options.FS, file.Name(), 0, emptyStore); bad > 0 {
			err = fmt.Errorf("reading %s: %w", file.Name(), unix.EIO)
		}
	}
	return errors.Join(err, os.Remove(file.Name()), disk.SyncDir(dir))
}
