package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// bbolt returns the errors of mmap, flock and fdatasync bare.
func TestAStoreThatTheSystemWillNotMapIsNotTakenForDamaged(t *testing.T) {
	b := newBench(t)
	b.fillWithRows()
	w := &b.files.base.writer
	if err := w.guard(func() error { return syscall.ENOMEM }); !errors.Is(err, syscall.ENOMEM) || errors.Is(err, errDamaged) {
		t.Errorf("a lack of memory gave %v", err)
	}

	unmappable, err := os.OpenFile(filepath.Join(b.dir, dbName), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unmappable.Close() }()
	if err := errors.Join(syscall.Flock(int(w.file.Fd()), syscall.LOCK_UN), w.close()); err != nil {
		t.Fatal(err)
	}
	refused := writer{file: unmappable}
	if err := refused.open(); err == nil || errors.Is(err, errDamaged) {
		t.Errorf("opening a file that cannot be mapped gave %v", err)
	}
}
