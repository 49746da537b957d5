package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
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
	return after.rows("t", "")
}

// Killing a process loses nothing that it wrote, so only this shows a sync that is missing, or whose error is dropped.
func TestAPowerCutAfterAnySyncKeepsAllThatWasConfirmed(t *testing.T) {
	for failing := range 12 { // 0 fails no call.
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

func TestAFlippedBitAnywhereInTheLogLeavesAnOlderStoreAndNoWrongValue(t *testing.T) {
	b := newBench(t)
	var ends []int
	written := []string{"1=x", "2=x", "3=x"}
	for _, row := range written {
		b.Put("t", []byte(row[:1]), []byte("x"))
		b.mustSync()
		ends = append(ends, int(b.files.log.end))
	}
	for at := ends[2] - 1; at >= 0; at-- {
		b.reopen("store.wal", func(data []byte) []byte {
			data[at] ^= 1 << (at % 8)
			return data
		})
		if whole, _ := slices.BinarySearch(ends, at+1); !slices.Equal(b.rows("t", ""), written[:whole]) {
			t.Fatalf("with byte %d of %v damaged: %v", at, ends, b.rows("t", ""))
		}
	}
}

func TestADamagedLayoutNameIsDamageAndNotANewerBuild(t *testing.T) {
	b := newBench(t)
	b.reopen("store.db", func(data []byte) []byte { return bytes.ReplaceAll(data, rowsBucket, []byte("rows-v3")) })
	if aside, _ := filepath.Glob(filepath.Join(b.dir, "*.damaged-*")); len(aside) != 1 {
		t.Errorf("set aside: %v", aside)
	}
}
