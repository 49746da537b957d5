// Package memory keeps a few bytes in the machine's memory, where they outlive a process and are in no backup.
package memory

import (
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
type File struct{ file *os.File }

// Open returns the file of a name, in a folder under root that only this user can write to. It deletes those that nobody uses.
func Open(root, name string) (*File, error) {
	dir := filepath.Join(root, fmt.Sprintf("qmesh-vouchers-%d", os.Geteuid()))
	_ = os.Mkdir(dir, 0o700) // What is there decides.
	info, err := os.Lstat(dir)
	if err != nil {
		return nil, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || int(stat.Uid) != os.Geteuid() || info.Mode() != fs.ModeDir|0o700 {
		return nil, fmt.Errorf("%s is not this user's alone", dir)
	}
	others, _ := os.ReadDir(dir)
	for _, other := range others {
		if info, err := other.Info(); err == nil && other.Name() != name && time.Since(info.ModTime()) > staleAfter {
			_ = os.Remove(filepath.Join(dir, other.Name()))
		}
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &File{file}, nil
}

func (f *File) Read() []byte {
	var content [fileSize]byte
	if _, err := f.file.ReadAt(content[:], 0); err != nil || content[0] == 0 || content[0] >= fileSize {
		return nil
	}
	return content[1 : 1+content[0]]
}

func (f *File) Write(voucher []byte) {
	content := [fileSize]byte{byte(len(voucher))}
	copy(content[1:], voucher)
	if _, err := f.file.WriteAt(content[:], 0); err != nil {
		_ = os.Remove(f.file.Name())
	}
}

// Close leaves the content for the next process.
func (f *File) Close() error { return f.file.Close() }
