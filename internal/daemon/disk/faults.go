package disk

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// ErrNoAnswer marks a call that a disk has left waiting.
var ErrNoAnswer = errors.New("the disk gives no answer")

// Fault reports whether an error is the disk's, and not that of a file's owner or content.
func Fault(err error) bool {
	return slices.ContainsFunc([]error{
		ErrNoAnswer, syscall.EROFS, syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EUCLEAN, syscall.ENODEV, syscall.ESTALE, syscall.ENOTCONN,
		syscall.EBADMSG, syscall.EFBIG, // A file system gives these for a bad checksum, and at its largest size.
	}, func(fault error) bool { return errors.Is(err, fault) })
}

// Within runs a call that a hung disk may never end, and gives up on it after a limit. The call then runs on by itself.
func Within[T any](limit time.Duration, call func() (T, error)) (T, error) {
	var value, none T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = call()
	}()
	if !Await(limit, done) {
		return none, fmt.Errorf("%w in %v", ErrNoAnswer, limit)
	}
	return value, err
}

// Await reports whether done was closed within a limit. It counts in steps, so that a pause of the process is not held against the disk.
func Await(limit time.Duration, done <-chan struct{}) bool {
	const steps = 20
	for range steps {
		select {
		case <-done:
			return true
		case <-time.After(limit / steps):
		}
	}
	return false
}
