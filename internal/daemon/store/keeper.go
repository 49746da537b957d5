package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

const (
	// probeEvery is how often a store with no files looks whether its disk is back.
	probeEvery = 2 * time.Second
	// stillFor is how long files that were being replaced must lie still before they are judged.
	stillFor = time.Second
)

var errUnreachable = errors.New("its folder cannot be reached")

// Keeper opens the store for each of a host's incarnations in turn. While the disk fails or hangs it hands out stores
// without files, and goes on trying beside them.
type Keeper struct {
	Options
	// Succeeds says that this process follows another, which a hung disk may keep from letting go of the store.
	Succeeds bool
	// every is probeEvery, unless a test is in a hurry.
	every time.Duration
	last  *Store
	// opening outlasts the incarnation that began it.
	opening *opening
	closed  chan struct{}
}

type opening struct {
	// answered is closed once an attempt has ended, and ended once no more follow.
	answered, ended chan struct{}
	// first is the error of the first attempt.
	first error
	store *Store
	err   error
}

// NewKeeper opens nothing yet.
func NewKeeper(options Options) *Keeper {
	return &Keeper{Options: options, every: probeEvery, closed: make(chan struct{})}
}

// Open returns the store for an incarnation. The one before must have been closed.
func (k *Keeper) Open(loop Loop) (*Store, error) {
	patience := stuckAfter
	if k.last != nil {
		patience = k.last.Patience()
	}
	if k.opening == nil {
		k.opening = &opening{answered: make(chan struct{}), ended: make(chan struct{})}
		go k.keepTrying(k.opening, k.last)
	}
	o, cause := k.opening, fmt.Errorf("%w: %w", errUnreachable, disk.ErrNoAnswer)
	if disk.Await(patience, o.answered) {
		cause = o.first
	}
	if !diskFault(cause) {
		<-o.ended
	}
	select {
	case <-o.ended:
		if k.last, k.opening = o.store, nil; o.err != nil {
			return nil, o.err
		}
	default:
		k.last = withoutFiles(k.Options, cause)
		go func(s *Store) {
			select {
			case <-o.ended:
				loop.Post(func() { loop.Restart("the disk works again") })
			case <-s.closed:
			}
		}(k.last)
	}
	k.last.start(loop)
	return k.last, nil
}

// Close ends the attempts to open the store.
func (k *Keeper) Close() {
	close(k.closed)
	o := k.opening
	if o == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if <-o.ended; o.store != nil {
			_ = o.store.files.close() // Nothing was promised on it.
		}
	}()
	disk.Await(k.last.Patience(), done)
}

func (k *Keeper) keepTrying(o *opening, last *Store) {
	defer close(o.ended)
	var suspect suspect
	if last != nil {
		<-last.closed
		if errors.Is(last.unread, errGone) {
			k.awaitStillness()
		}
		suspect.note(last.unread)
	}
	for answered := false; ; answered = true {
		if o.err = suspect.reread(k.Options); o.err == nil {
			o.store, o.err = load(k.Options)
		}
		if k.Succeeds && errors.Is(o.err, ErrInUse) {
			o.err = fmt.Errorf("%w: %w", errUnreachable, o.err)
		}
		if !answered {
			o.first = o.err
			close(o.answered)
		}
		if !diskFault(o.err) {
			return
		}
		suspect.note(o.err)
		for works := false; !works; {
			if !k.sleep(k.every) {
				return
			}
			works = suspect.examine(k.Options)
		}
	}
}

func (k *Keeper) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-k.closed:
		return false
	}
}

// awaitStillness lets a restore finish, since half of a file would pass for damage.
func (k *Keeper) awaitStillness() {
	look := func() (seen [3]syscall.Timespec) {
		for i, name := range []string{dbName, logName, keysName} {
			var info syscall.Stat_t
			_ = syscall.Stat(filepath.Join(k.Dir, name), &info) // One that is missing lies still.
			seen[i] = info.Ctim
		}
		return seen
	}
	for before := look(); k.sleep(stillFor) && look() != before; {
		before = look()
	}
}

// diskFault reports whether opening the store may work later.
func diskFault(err error) bool {
	_, unread := errors.AsType[*readError](err)
	return unread || disk.Fault(err) || errors.Is(err, errUnreachable) || errors.Is(err, errGone)
}

// reach makes the folder if need be, and lists it. A mount whose server has gone fails in many ways.
func reach(dir string) error {
	err := os.MkdirAll(dir, 0o750)
	if _, unlisted := os.ReadDir(dir); err == nil || errors.Is(err, os.ErrExist) {
		err = unlisted
	}
	if err == nil || errors.Is(err, os.ErrPermission) {
		return err
	}
	return fmt.Errorf("%w: %w", errUnreachable, err)
}

// Absent reports whether the store only stands in for one that could not be opened.
func (s *Store) Absent() bool { return s.files.absent != nil }

// Unreachable reports whether the store does without its folder, which nothing else should touch either.
func (s *Store) Unreachable() bool { return errors.Is(s.files.absent, errUnreachable) }

// withoutFiles returns a store that is empty and whose every sync fails. The host then relays, and promises nothing.
func withoutFiles(options Options, cause error) *Store {
	s := newStore(options)
	s.failure = fmt.Errorf("the store cannot be opened: %w", cause)
	s.files, s.keyring = &files{Options: options, base: &base{}, absent: s.failure}, newKeyring(nil)
	s.log.Error("the disk is failing; this host only relays until it works again", "error", cause)
	return s
}
