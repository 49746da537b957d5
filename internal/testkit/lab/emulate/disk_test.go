package emulate

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOnlySyncedWritesReachTheRealFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	f := tooltest.Must(new(Disk).Open(path))
	tooltest.Must(f.WriteAt([]byte("kept"), 0))
	if err := f.Sync(); err != nil {
		t.Fatal(err)
	}
	tooltest.Must(f.WriteAt([]byte("lost"), 2))
	if got := tooltest.Must(os.ReadFile(path)); string(got) != "kept" {
		t.Errorf("a kill would leave %q", got)
	}
}

func TestAFileReadsLikeARealOne(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	emulated, plain := tooltest.Must(new(Disk).Open(filepath.Join(dir, "a"))), tooltest.Must(disk.OS{}.Open(filepath.Join(dir, "b")))
	for step := range 2000 {
		offset, data := random.Int64N(300), bytes.Repeat([]byte{byte(step)}, 1+random.IntN(40))
		var err error
		switch random.IntN(40) {
		case 0:
			err = emulated.Sync()
		case 1:
			err = errors.Join(emulated.Truncate(offset), plain.Truncate(offset))
		default:
			tooltest.Must(emulated.WriteAt(data, offset))
			tooltest.Must(plain.WriteAt(data, offset))
		}
		if err != nil {
			t.Fatal(err)
		}
		got, want, from := bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{1}, 100), random.Int64N(350)
		n, gotErr := emulated.ReadAt(got, from)
		m, wantErr := plain.ReadAt(want, from)
		if !bytes.Equal(got[:n], want[:m]) || !errors.Is(gotErr, wantErr) || tooltest.Must(emulated.Size()) != tooltest.Must(plain.Size()) {
			t.Fatalf("step %d: read %v, %v; want %v, %v", step, got[:n], gotErr, want[:m], wantErr)
		}
	}
}

func TestAFullDiskRefusesWritesUntilItHasRoom(t *testing.T) {
	d, dir := new(Disk), t.TempDir()
	f := tooltest.Must(d.Open(filepath.Join(dir, "f")))
	d.Set(0, true)
	_, write := f.WriteAt([]byte("x"), 0)
	_, create := d.Open(filepath.Join(dir, "new"))
	for _, err := range []error{write, create, f.Sync(), f.Truncate(9), d.Commit(nil)} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("on a full disk: %v", err)
		}
	}
	d.Set(0, false)
	tooltest.Must(f.WriteAt([]byte("x"), 0))
}

func TestWritesCountInBlocksOnceForEachSync(t *testing.T) {
	d, dir := &Disk{Written: new(atomic.Int64)}, t.TempDir()
	f, err := d.Open(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	write := func(offset int64) error {
		_, err := f.WriteAt(make([]byte, 3000), offset)
		return err
	}
	commit := func() error { return os.WriteFile(filepath.Join(dir, "store"), make([]byte, 5*blockBytes), 0o600) }
	// Blocks 0 and 1, then 1 and 2, and the store's five.
	if err := errors.Join(write(0), write(3000), f.Sync(), write(6000), f.Close(), d.Commit(commit)); err != nil {
		t.Fatal(err)
	}
	if blocks := d.Written.Load() / blockBytes; blocks != 9 {
		t.Errorf("%d blocks were counted", blocks)
	}
}
