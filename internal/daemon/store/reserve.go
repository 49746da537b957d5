package store

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// minReserveBytes is the least reserve that a host votes with, unless it is set lower. Half of it takes the checkpoint that pruning needs.
const minReserveBytes = 2 * checkpointBytes

var errReserveSpent = fmt.Errorf("the disk's reserve is in use: %w", syscall.ENOSPC)

// tendReserve gives up half of the reserve if a write met a full disk, so that the next can save tallies, and
// takes it back when it can. Until then it returns an error. The other half is for pruning, which needs
// room too: a quarter for the certificate, whose sync is awaited, and a quarter that deleting borrows.
func (f *files) tendReserve(written error, awaited bool) error {
	switch {
	case full(written) && awaited && !f.reserved:
		f.shrinkReserve(f.reserveBytes / 4)
	case full(written):
		f.shrinkReserve(f.reserveBytes / 2)
	case written == nil && !f.reserved:
		f.reserve(f.reserveBytes)
	}
	if !f.reserved {
		return errReserveSpent
	}
	return nil
}

// borrowReserve tries a checkpoint that met a full disk again with all of the reserve, if it frees more than it writes.
// It takes the reserve back at once, before other programs can.
func (f *files) borrowReserve(j job, failed error) error {
	held := f.reserveSize()
	if p, err := f.base.plan(j.rows); err != nil || p.gain < releaseBytes || held == 0 {
		return failed
	}
	f.shrinkReserve(0)
	err := f.write(j)
	for ; !f.reserved && held >= pageBytes && f.allocate(held, 0) != nil; held -= held / 8 {
		f.shrinkReserve(0)
	}
	return err
}

// allocate makes the reserve so large, if the disk has that and some to spare.
func (f *files) allocate(size, spare int64) error {
	file, err := os.OpenFile(f.reservePath(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	if size > 0 {
		err = unix.Fallocate(int(file.Fd()), 0, 0, size+spare)
	}
	return errors.Join(err, file.Truncate(size), file.Close())
}

func (f *files) reserveSize() int64 {
	info, err := os.Stat(f.reservePath())
	if err != nil {
		return 0
	}
	return info.Size()
}

func (f *files) shrinkReserve(size int64) {
	f.reserved = false
	_ = os.Truncate(f.reservePath(), min(size, f.reserveSize())) // It may not have been made.
}

// reserveWhatFits makes do with a half of the reserve, or a quarter and so on, if other files have taken the rest.
func (f *files) reserveWhatFits() {
	size := f.ReserveBytes
	for !f.reserve(size) && size/2 >= minReserveBytes {
		size /= 2
	}
}

// reserve takes a reserve of some size, unless that would leave no room for a checkpoint.
// A file system that cannot reserve space is reported, and counts as having it.
func (f *files) reserve(size int64) bool {
	before := f.reserveSize()
	var held unix.Stat_t
	_ = unix.Stat(f.reservePath(), &held) // It may not have been made. A sparse copy has the length and no blocks.
	if size != f.ReserveBytes || size != before || held.Blocks*512 < size {
		err := f.allocate(size, min(size, checkpointBytes))
		if full(err) {
			_ = os.Truncate(f.reservePath(), min(before, held.Blocks*512))
			return false
		} else if err != nil {
			f.Log.Warn("cannot reserve space; once the disk is full, this host can neither save tallies nor prune", "error", err)
		}
	}
	f.reserved, f.reserveBytes = true, size
	return true
}

// full reports whether a write met the end of the disk, or of a quota.
func full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
