package store

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// probeEvery is how often a store with no files looks whether its disk is back.
const probeEvery = 2 * time.Second

// diskFault reports whether an error is the disk's, and not that of the folder's owner or content.
func diskFault(err error) bool {
	for _, fault := range []error{
		errUnreachable, syscall.EROFS, syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EUCLEAN, syscall.ENODEV, syscall.ESTALE,
	} {
		if errors.Is(err, fault) {
			return true
		}
	}
	return false
}

var errUnreachable = errors.New("its folder cannot be reached")

// reach makes the folder if need be, and lists it. A mount whose server has gone fails in many ways, or never answers.
func reach(dir string) error {
	answer := make(chan error, 1)
	go func() {
		err := os.MkdirAll(dir, 0o750)
		if _, unlisted := os.ReadDir(dir); err == nil || errors.Is(err, os.ErrExist) {
			err = unlisted
		}
		answer <- err
	}()
	select {
	case err := <-answer:
		if err == nil || errors.Is(err, os.ErrPermission) {
			return err
		}
		return fmt.Errorf("%w: %w", errUnreachable, err)
	case <-time.After(stuckAfter):
		return fmt.Errorf("%w: no answer in %v", errUnreachable, stuckAfter)
	}
}

// Unreachable reports whether the store does without its folder, which nothing else should touch either.
func (s *Store) Unreachable() bool { return errors.Is(s.files.absent, errUnreachable) }

// probe returns nil if the folder can take an empty store.
func probe(dir string) error {
	const emptyStore = 128 << 10
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".probe-*")
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, emptyStore))
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()), disk.SyncDir(dir))
}

// goWithoutFiles makes this a store that is empty and whose every sync fails. The host then relays, and promises nothing.
func (s *Store) goWithoutFiles(options Options, cause error) {
	s.failure = fmt.Errorf("the store cannot be opened: %w", cause)
	s.files, s.keyring = &files{Options: options, base: &base{}, absent: s.failure}, &keyring{dirty: map[int]bool{}, slots: map[string]int{}}
	s.recent, s.logged = newRows(), 0
	s.log.Error("the disk is failing; this host only relays until it works again", "error", cause)
	var look func()
	look = func() {
		go func() {
			err := probe(options.Dir)
			s.loop.Post(func() {
				if err == nil {
					s.loop.Restart("the disk works again")
					return
				}
				s.loop.After(probeEvery, look)
			})
		}()
	}
	s.loop.After(probeEvery, look)
}
