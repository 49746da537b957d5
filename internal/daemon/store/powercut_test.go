package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// platter is a disk that knows what a power cut would leave: each file as it was at its last good sync.
type platter struct {
	*bench
	durable map[string][]byte
	// step runs before each write and sync, and may fail it.
	step func() error
}

func (p *platter) keep(name string) error {
	data, err := os.ReadFile(filepath.Join(p.dir, name))
	p.durable[name] = data
	return err
}

func (p *platter) Commit(write func() error) error {
	if err := p.step(); err != nil {
		return err
	}
	return errors.Join(write(), p.keep("store.db"))
}

func (p *platter) Open(path string) (disk.File, error) {
	file, err := p.OS.Open(path)
	return platterFile{file, p, filepath.Base(path)}, err
}

type platterFile struct {
	disk.File
	*platter
	name string
}

func (f platterFile) Close() error { return f.File.Close() }

func (f platterFile) WriteAt(data []byte, at int64) (int, error) {
	if err := f.step(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, at)
}

func (f platterFile) Sync() error {
	if err := f.step(); err != nil {
		return err
	}
	return f.keep(f.name)
}

// survivors opens what a power cut would leave now.
func (p *platter) survivors() []string {
	after := &bench{t: p.t, dir: p.t.TempDir(), posted: make(chan func(), 1), fail: func() error { return nil }}
	for name, data := range p.durable {
		if err := os.WriteFile(filepath.Join(after.dir, name), data, 0o600); err != nil {
			p.t.Fatal(err)
		}
	}
	after.open()
	defer after.close()
	if loss := after.loss(); loss != "" {
		p.t.Errorf("after a power cut, the store reports that %s", loss)
	}
	return after.rows("t", "")
}

// Killing a process loses nothing that it wrote, so only this shows a sync that is missing, or whose error is dropped.
func TestAPowerCutAfterAnySyncKeepsAllThatWasConfirmed(t *testing.T) {
	tooltest.Slow(t)
	for failing := range 24 { // 0 fails no call.
		b, calls := newBench(t), 0
		b.close()
		p := &platter{bench: b, durable: map[string][]byte{}, step: func() error {
			calls++
			if calls == failing {
				return syscall.EIO
			}
			return nil
		}}
		var err error
		b.Store, err = Open(b, Options{Dir: b.dir, FS: p, Log: slog.New(slog.DiscardHandler)})
		if err != nil || p.keep("store.db") != nil {
			t.Fatal(err)
		}
		var written []string
		confirmed := 0
		for i := range 6 {
			b.Put("t", fmt.Append(nil, i), []byte("x"))
			written = append(written, fmt.Sprint(i, "=x"))
			if i == 3 {
				b.logged = checkpointBytes + 1
			}
			if b.sync() == nil {
				confirmed = len(written)
			}
			if got := p.survivors(); len(got) < confirmed || !slices.Equal(got, written[:len(got)]) {
				t.Fatalf("with call %d failing, a cut after sync %d leaves %v; %d were confirmed", failing, i, got, confirmed)
			}
		}
	}
}

// A commit's last sync fails, so bbolt's new root is in the kernel's cache alone. The power goes during the next commit,
// between its pages and its root. A process that starts in between knows nothing of the failure.
func TestACommitAfterAFailedOneSparesTheRootOnTheDisk(t *testing.T) {
	tooltest.Slow(t)
	for _, restart := range []bool{false, true} {
		b := newBench(t)
		b.close()
		p := &rootlessPlatter{platter: &platter{bench: b, durable: map[string][]byte{}, step: func() error { return nil }}}
		open := func() {
			var err error
			if b.Store, err = Open(b, Options{Dir: b.dir, FS: p, Log: slog.New(slog.DiscardHandler)}); err != nil {
				t.Fatal(err)
			}
		}
		write := func(value string) error {
			for i := range 500 {
				b.Put("t", numbered(i), bytes.Repeat([]byte(value), 100))
			}
			b.logged = checkpointBytes
			return b.sync()
		}
		open()
		if err := write("a"); err != nil {
			t.Fatal(err)
		}
		p.failing = true
		for _, value := range []string{"b", "c", "d"} {
			if write(value) == nil {
				t.Fatal("the commit hid its failure")
			}
			got := p.survivors()
			if len(got) != 500 || got[0][6:] != got[499][6:] || strings.HasSuffix(got[0], value) {
				t.Fatalf("with restart %v, a cut in the commit of %q leaves %d rows, from %.10q", restart, value, len(got), got[:min(1, len(got))])
			}
			if restart {
				b.close()
				open()
			}
		}
	}
}

// rootlessPlatter can keep the pages of a commit, and fail to keep its root.
type rootlessPlatter struct {
	*platter
	failing bool
}

func (p *rootlessPlatter) Commit(write func() error) error {
	roots := p.durable["store.db"]
	if err := p.platter.Commit(write); err != nil || !p.failing {
		return err
	}
	copy(p.durable["store.db"], roots[:2*os.Getpagesize()])
	return syscall.EIO
}

func TestADamagedLayoutNameIsDamageAndNotANewerBuild(t *testing.T) {
	b := newBench(t)
	b.reopen("store.db", func(data []byte) []byte { return bytes.ReplaceAll(data, layoutBucket, []byte("rows-v4rows-v3")) })
	if aside, _ := filepath.Glob(filepath.Join(b.dir, "*.damaged-*")); len(aside) != 1 {
		t.Errorf("set aside: %v", aside)
	}
}
