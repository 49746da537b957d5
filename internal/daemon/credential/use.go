package credential

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// askEvery paces AwaitHost.
const askEvery = 20 * time.Millisecond

// Use shows other processes which book a running host goes by. It is a lock on one byte of the host's folder, at an offset
// that the book gives. That needs no port, setting or working disk, and the kernel ends it with the process.
type Use struct{ folder *os.File }

// BeginUse shows a book that no folder has. Read the folder's only afterwards, so that no replacement falls in between.
func BeginUse(folder config.Folder) (*Use, error) {
	dir, err := os.Open(string(folder))
	if err != nil {
		return nil, err
	}
	u := &Use{dir}
	if err := u.set(unix.F_RDLCK, 0, 1); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return u, nil
}

// Show says that all credentials but those of a book have ended.
func (u *Use) Show(b *Book) error {
	at := b.offset()
	if err := u.set(unix.F_RDLCK, at, 1); err != nil {
		return err
	}
	return errors.Join(u.set(unix.F_UNLCK, 0, at), u.set(unix.F_UNLCK, at+1, 0))
}

// End says that the host takes no credential any more.
func (u *Use) End() error { return u.folder.Close() }

// set takes a length of 0 for all bytes from start on.
func (u *Use) set(kind int16, start, length int64) error {
	return unix.FcntlFlock(u.folder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

// offset is never 0.
func (b *Book) offset() int64 {
	sum := keys.Sum(fmt.Append(nil, b.Seed(), b.salts)) // A map is printed in the order of its keys.
	return int64(binary.BigEndian.Uint64(sum[:])>>2) + 1
}

// AwaitHost waits until no running host takes any credentials but those of the folder's book.
func AwaitHost(ctx context.Context, folder config.Folder) error {
	dir, err := os.Open(string(folder))
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }() // It was only read.
	for {
		book, err := Open(folder)
		if err != nil {
			return err
		}
		below, above := unix.Flock_t{Type: unix.F_WRLCK, Len: book.offset()}, unix.Flock_t{Type: unix.F_WRLCK, Start: book.offset() + 1}
		if err := errors.Join(unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &below), unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &above)); err != nil {
			return fmt.Errorf("the folder does not show whether its host runs: %w", err)
		}
		if below.Type == unix.F_UNLCK && above.Type == unix.F_UNLCK {
			return nil
		}
		select {
		case <-time.After(askEvery):
		case <-ctx.Done():
			return errors.New("the running host has not taken it up: it is paused or stalled, or cannot read its key file")
		}
	}
}
