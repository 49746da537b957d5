package store

import (
	"fmt"
	"math"
	"path/filepath"
	"syscall"
)

// ceiling is the longest file that bbolt can map, which is 2 GiB in a 32-bit build.
const ceiling int64 = math.MaxInt

// Headroom returns how much more the store in a folder can hold in this build, however large its disk is.
func Headroom(dir string) uint64 { return headroom(dir, ceiling) }

func headroom(dir string, most int64) uint64 {
	var file syscall.Stat_t
	_ = syscall.Stat(filepath.Join(dir, dbName), &file) // One that is missing holds nothing.
	return uint64(max(0, most-file.Blocks*512))         // Its holes are used again.
}

// blameCeiling names the likely cause of bbolt's failure on a file that is about as long as it can map.
func (w *writer) blameCeiling(err error) error {
	if info, unseen := w.file.Stat(); unseen == nil && info.Size() > ceiling-ceiling/32 {
		return fmt.Errorf("store.db is at the 2 GiB that a 32-bit build can keep; move the host to a 64-bit machine: %w", err)
	}
	return err
}
