package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
)

const (
	// The state is compared with its file every saveEvery, and the disk is tried every probeEvery.
	saveEvery, probeEvery = time.Second, 3 * time.Second
	// gatherFor lets the breakers of one order share a save that nobody waits for.
	gatherFor = 100 * time.Millisecond
	// probeBytes is room for a state file. slowSave is how long one may take before that is trouble.
	probeBytes, slowSave = 64 << 10, 2 * time.Second
)

var errSlowDisk = errors.New("a write has not ended for " + slowSave.String())

// disk writes the state in the background, so that only a close waits for it.
type disk struct {
	file   durable.File
	folder string
	// owned reports whether no other gateway can be using the folder.
	owned func() bool
	// replace and probe are the file system.
	replace     func(data []byte) error
	probe       func() error
	wake, hurry chan struct{}

	mu sync.Mutex
	// waiting holds those who want word of the next save.
	waiting []chan error
	// began is when the write that is under way did, or zero. The file holds all changes up to stored.
	began, stored time.Time
	// failures holds the last error of each writer in the folder.
	failures map[string]error
}

func newDisk(path string) *disk {
	d := &disk{file: durable.File{Path: path}, folder: filepath.Dir(path), wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1), failures: map[string]error{}}
	d.replace, d.probe = d.write, d.try
	return d
}

func (d *disk) makeFolder() error { return os.MkdirAll(d.folder, 0o700) }

func (d *disk) write(data []byte) error {
	if !d.owned() {
		return fmt.Errorf("the lock in %s cannot be taken", d.folder)
	}
	return d.file.Replace(data)
}

// try returns what is wrong with the folder. Its file is gone before the system would write it out, so it wears no flash.
func (d *disk) try() error {
	path := filepath.Join(d.folder, "probe")
	err := cmp.Or(d.makeFolder(), os.WriteFile(path, make([]byte, probeBytes), 0o600), os.Remove(path))
	if aside := durable.Aside(d.folder); err == nil && len(aside) > 0 {
		return fmt.Errorf("%q could not be used, so no restore closes what was open then. Look at the breakers, and move that out of %s", aside, d.folder)
	}
	return err
}

// ask has the state saved soon.
func (d *disk) ask() { signal(d.wake) }

// rush has it saved at once.
func (d *disk) rush() { signal(d.hurry) }

// save has it saved at once, and gives the result.
func (d *disk) save() <-chan error {
	done := make(chan error, 1)
	d.mu.Lock()
	d.waiting = append(d.waiting, done)
	d.mu.Unlock()
	d.rush()
	return done
}

// sync returns nil only once all changes so far would survive a power cut.
func (d *disk) sync(ctx context.Context) error {
	select {
	case err := <-d.save():
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// syncIfSound is sync for a trip, which no fault of the disk may stop. It gives up only on a disk that pages.
func (d *disk) syncIfSound(ctx context.Context) {
	for done := d.save(); !d.hangs(); {
		select {
		case <-done:
			return
		case <-ctx.Done():
			return
		case <-time.After(gatherFor):
		}
	}
}

func (d *disk) note(writer string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failures[writer] = err
}

// holds reports whether a change of some moment would survive a power cut.
func (d *disk) holds(changed time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !changed.After(d.stored)
}

func (d *disk) hangs() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.began.IsZero() && time.Since(d.began) > slowSave
}

// awaitWrite returns once the write that is under way has ended, if one is.
func (d *disk) awaitWrite() {
	underWay := func() time.Time {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.began
	}
	for began := underWay(); !began.IsZero() && underWay().Equal(began); {
		time.Sleep(gatherFor)
	}
}

// unwritable reports whether the state's last write has failed, or hangs.
func (d *disk) unwritable() bool {
	hangs := d.hangs()
	d.mu.Lock()
	defer d.mu.Unlock()
	return hangs || d.failures[stateFile] != nil
}

// trouble returns why a close could not be recorded now, or that a state has been set aside.
func (d *disk) trouble() (err error) {
	if d.hangs() {
		return errSlowDisk
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	err = d.failures[theStart] // The others only follow from it.
	for _, failure := range d.failures {
		err = cmp.Or(err, failure)
	}
	return err
}

// awaitNeed reports false if ctx has ended first.
func (d *disk) awaitNeed(ctx context.Context) bool {
	for due, wake := time.After(saveEvery), d.wake; ; {
		select {
		case <-wake:
			due, wake = time.After(gatherFor), nil
		case <-due:
			return true
		case <-d.hurry:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// keep saves each new snapshot, and a last one when ctx ends.
func (d *disk) keep(ctx context.Context, snapshot func(last bool) ([]byte, error)) {
	var saved []byte
	var probed time.Time
	for last := false; !last; {
		last = !d.awaitNeed(ctx)
		d.mu.Lock()
		waiting, began := d.waiting, time.Now()
		d.waiting, d.began = nil, began
		d.mu.Unlock()
		data, err := snapshot(last)
		if err == nil && !bytes.Equal(data, saved) {
			if saved, err = data, d.replace(data); err != nil {
				saved = nil
			}
		}
		for _, done := range waiting {
			done <- err
		}
		if d.note(stateFile, err); time.Since(probed) >= probeEvery {
			probed = time.Now()
			d.mu.Lock()
			d.began = probed // It is a write of its own.
			d.mu.Unlock()
			d.note("probe", d.probe())
		}
		d.mu.Lock()
		if err == nil {
			d.stored = began
		}
		d.began = time.Time{}
		d.mu.Unlock()
	}
}
