// Package memory keeps a few bytes in the machine's memory, where they outlive a process and are in no backup.
package memory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// Shared is the file system in memory that Linux gives to all users.
	Shared = "/dev/shm"
	// fileSize never changes, so that a full file system refuses no later write. The first byte is the content's length.
	fileSize = 255
	// staleAfter is far longer than a running host leaves its file alone.
	staleAfter = 10 * time.Minute
)

// File implements core.Memory.
type File struct {
	file *os.File
	// opened tells file from any other that has taken its name.
	opened fs.FileInfo
	// failed is told of the first of each run of failed writes.
	failed  func(error)
	failing bool
}

// Open returns the file of a name, in a folder under root that only this user can write to. It deletes those that nobody uses.
func Open(root, name string, failed func(error)) (*File, error) {
	dir := filepath.Join(root, fmt.Sprintf("qmesh-vouchers-%d", os.Geteuid()))
	f := &File{failed: failed}
	if err := f.open(filepath.Join(dir, name)); err != nil {
		return nil, err
	}
	others, _ := os.ReadDir(dir)
	for _, other := range others {
		if info, err := other.Info(); err == nil && other.Name() != name && time.Since(info.ModTime()) > staleAfter {
			_ = os.Remove(filepath.Join(dir, other.Name()))
		}
	}
	return f, nil
}

func (f *File) open(path string) error {
	dir := filepath.Dir(path)
	_ = os.Mkdir(dir, 0o700) // What is there decides.
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || int(stat.Uid) != os.Geteuid() || info.Mode() != fs.ModeDir|0o700 {
		return fmt.Errorf("%s is not this user's alone", dir)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_ = f.file.Close() // There is none at first.
	f.file = file
	f.opened, _ = file.Stat() // Without it, the next write opens the file again.
	return nil
}

func (f *File) Read() []byte {
	var content [fileSize]byte
	if _, err := f.file.ReadAt(content[:], 0); f.failing || err != nil || content[0] == 0 || content[0] >= fileSize {
		return nil
	}
	return content[1 : 1+content[0]]
}

// Write makes the file again if it has been deleted, as logind does at a user's logout.
func (f *File) Write(voucher []byte) {
	err := f.write(voucher)
	if err != nil {
		_ = os.Remove(f.file.Name())
		if !f.failing {
			f.failed(err)
		}
	}
	f.failing = err != nil
}

func (f *File) write(voucher []byte) error {
	if named, err := os.Lstat(f.file.Name()); err != nil || !os.SameFile(named, f.opened) {
		if err := f.open(f.file.Name()); err != nil {
			return err
		}
	}
	content := [fileSize]byte{byte(len(voucher))}
	copy(content[1:], voucher)
	_, err := f.file.WriteAt(content[:], 0)
	return err
}

// Close leaves the content for the next process, even if the file was deleted after the last write.
func (f *File) Close() error {
	if _, err := os.Lstat(f.file.Name()); errors.Is(err, fs.ErrNotExist) {
		f.Write(f.Read())
	}
	return f.file.Close()
}
