package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// mark is a cell's file in memory, which no snapshot of a disk takes back. Only the cell's writer changes it.
type mark struct {
	// Made is the time since the boot at which it was, and Newest the date of the newest order for which a command may have left since.
	Made   time.Duration
	Newest int64
}

// markFolder is emptied by a boot.
const markFolder = "/dev/shm"

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every kernel that Go runs on has this clock.
	return time.Duration(now.Nano())
}

func markPath(cell string) string {
	return filepath.Join(markFolder, fmt.Sprintf("qmesh-gateway-%d-%.16x", os.Geteuid(), sha256.Sum256([]byte(cell))))
}

// updateMark makes a cell's mark if there is none. It returns false if that fails, or another user could have changed it.
func updateMark(cell string, newest int64) (m mark, ok bool) {
	path := markPath(cell)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
	if err != nil {
		_ = os.Remove(path) // It must not stay behind the commands. If it cannot be removed, it is not ours.
		return m, false
	}
	defer func() { _ = file.Close() }() // Nothing is buffered.
	var system unix.Statfs_t
	info, err := file.Stat()
	if err != nil || unix.Fstatfs(int(file.Fd()), &system) != nil || system.Type != unix.TMPFS_MAGIC {
		return m, false
	}
	if own, is := info.Sys().(*syscall.Stat_t); !is || int(own.Uid) != os.Geteuid() || !info.Mode().IsRegular() {
		return m, false
	}
	if binary.Read(file, binary.LittleEndian, &m) != nil {
		m = mark{Made: sinceBoot()}
	} else if newest <= m.Newest { // A standby must not write back what it has read.
		return m, true
	}
	m.Newest = newest
	data, _ := binary.Append(nil, binary.LittleEndian, m) // Its size is fixed.
	_, err = file.WriteAt(data, 0)
	return m, err == nil
}

func (*sockets) remember(cell string, opened time.Time) { updateMark(cell, opened.UnixNano()) }

func (*sockets) recollect(cell string) (reach time.Duration, newest time.Time) {
	m, ok := updateMark(cell, 0)
	if !ok {
		return 0, time.Time{}
	}
	return sinceBoot() - m.Made, time.Unix(0, m.Newest)
}
