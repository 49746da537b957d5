//go:build unix

package convert

import (
	"io/fs"
	"os"
	"syscall"
)

// giveOwner gives a file the owner of another. Only root may.
func giveOwner(path string, like fs.FileInfo) error {
	if status, is := like.Sys().(*syscall.Stat_t); is && os.Geteuid() == 0 {
		return os.Lchown(path, int(status.Uid), int(status.Gid))
	}
	return nil
}
