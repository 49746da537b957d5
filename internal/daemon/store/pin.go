package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// pin keeps parts of a file, given by start and length, in memory until it is told to let go. bbolt reads them through its
// map, where a fault on a hung disk would hold the whole process. It pins as many as the limit on locked memory allows.
func pin(file *os.File, parts map[int64]int64) (release func()) {
	var pinned [][]byte
	for start, length := range parts {
		before := start % int64(os.Getpagesize())
		part, err := unix.Mmap(int(file.Fd()), start-before, int(before+length), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_LOCKED)
		if err != nil {
			break
		}
		pinned = append(pinned, part)
	}
	return func() {
		for _, part := range pinned {
			_ = unix.Munmap(part) // It fails only for what was never mapped.
		}
	}
}
