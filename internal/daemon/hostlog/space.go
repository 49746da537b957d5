package hostlog

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Available returns how much more the store may take of the log's disk: what is free, and what the log would give up.
func (d Dir) Available() (bytes uint64, err error) {
	var space unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(string(d)), &space); err != nil {
		return 0, os.NewSyscallError("statfs", err)
	}
	segments, err := d.segments()
	for _, s := range segments {
		bytes += uint64(s.size)
	}
	return bytes + space.Bavail*uint64(space.Frsize), err
}
