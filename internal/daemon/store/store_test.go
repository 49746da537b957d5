package store

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/timers"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// bench is a store with a loop that the test turns by hand, on a disk that can fail.
type bench struct {
	*Store
	disk.OS
	t         *testing.T
	dir       string
	posted    chan func()
	timers    timers.Queue
	fail      func() error
	restarted bool
}

func (b *bench) Post(f func())                              { b.posted <- f }
func (b *bench) After(d time.Duration, f func()) core.Timer { return b.timers.Add(d, f) }
func (b *bench) Restart(string)                             { b.restarted = true }

func (b *bench) Commit(write func() error) error { return errors.Join(write(), b.fail()) }

func (b *bench) Open(path string) (disk.File, error) {
	file, err := b.OS.Open(path)
	return failingFile{file, b}, err
}

type failingFile struct {
	disk.File
	bench *bench
}

func (f failingFile) WriteAt(p []byte, at int64) (int, error) {
	if err := f.bench.fail(); err != nil {
		n, _ := f.File.WriteAt(p[:len(p)/2], at)
		return n, err
	}
	return f.File.WriteAt(p, at)
}

func (f failingFile) Sync() error { return f.bench.fail() }

func newBench(t *testing.T) *bench {
	b := &bench{t: t, dir: t.TempDir(), posted: make(chan func(), 1), fail: func() error { return nil }}
	b.open()
	t.Cleanup(b.close)
	return b
}

func (b *bench) open() {
	var err error
	b.Store, err = Open(b, Options{Dir: b.dir, FS: b, ReserveBytes: 4096, Mended: []core.Table{waiting, waitingToo}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) close() {
	if err := b.Close(); err != nil {
		b.t.Fatal(err)
	}
}

// reopen closes the store, lets damage loose on one of its files, and opens it again.
func (b *bench) reopen(name string, damage func([]byte) []byte) {
	b.close()
	if damage != nil {
		path := filepath.Join(b.dir, name)
		data, err := os.ReadFile(path)
		if err := errors.Join(err, os.WriteFile(path, damage(data), 0o600)); err != nil {
			b.t.Fatal(err)
		}
	}
	b.open()
}

func (b *bench) sync() (err error) {
	b.Sync(func(result error) { err = result })
	b.Flush()
	(<-b.posted)()
	return err
}

func (b *bench) mustSync() {
	if err := b.sync(); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) checkpoint() {
	b.logged = checkpointBytes + 1
	b.mustSync()
}

func (b *bench) rows(table core.Table, from string) (rows []string) {
	b.Scan(table, []byte(from), func(key, value []byte) bool {
		rows = append(rows, string(key)+"="+string(value))
		return true
	})
	return rows
}

func TestTheStoreAgreesWithAMapThroughCheckpointsAndRestarts(t *testing.T) {
	tooltest.Slow(t)
	b, random := newBench(t), rand.New(rand.NewPCG(1, 2))
	model := map[core.Table]map[string]string{"a": {}, "ab": {}, "b": {}}
	for step := range 4000 {
		table, key := []core.Table{"a", "ab", "b"}[random.IntN(3)], fmt.Sprintf("%02d", random.IntN(40))
		switch roll := random.IntN(100); {
		case roll < 55:
			model[table][key] = fmt.Sprint(step)
			b.Put(table, []byte(key), []byte(model[table][key]))
		case roll < 97:
			delete(model[table], key)
			b.Delete(table, []byte(key))
		case roll < 99:
			b.checkpoint()
		default:
			b.mustSync()
			if b.reopen("", nil); b.loss() != "" {
				t.Fatalf("step %d: a sound store reports that %s", step, b.loss())
			}
		}
		key = fmt.Sprintf("%02d", random.IntN(41))
		var from []string
		var last string
		for _, k := range slices.Sorted(maps.Keys(model[table])) {
			if k >= key {
				from = append(from, k+"="+model[table][k])
			} else {
				last = k
			}
		}
		gotLast, _ := b.Last(table, []byte(key))
		if got := b.rows(table, key); !slices.Equal(got, from) || string(gotLast) != last || string(b.Get(table, []byte(key))) != model[table][key] {
			t.Fatalf("step %d, %s from %s: got %v after %q, want %v after %q", step, table, key, got, gotLast, from, last)
		}
	}
}

func TestALogCutAtAnyByteKeepsWholeRecordsInOrder(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	var ends []int
	for _, key := range []string{"1", "2", "3"} {
		b.Put("t", []byte(key+"a"), []byte("x"))
		b.Put("t", []byte(key+"b"), []byte("x"))
		b.mustSync()
		ends = append(ends, int(b.files.log.end))
	}
	for cut := ends[2]; cut >= 0; cut-- {
		b.reopen("store.wal", func(data []byte) []byte { return append(data[:cut], "garbage"...) })
		whole, _ := slices.BinarySearch(ends, cut+1)
		if got := b.rows("t", ""); len(got) != 2*whole {
			t.Fatalf("cut at %d of %v: %v", cut, ends, got)
		}
	}
}

func TestFailingEachWriteInTurnLosesNothingThatWasConfirmed(t *testing.T) {
	tooltest.Slow(t)
	for failing := range 14 {
		b, calls, failed := newBench(t), 0, 0
		b.fail = func() error {
			calls++
			if calls == failing+1 || calls == failing+2 {
				return syscall.ENOSPC
			}
			return nil
		}
		var confirmed, written []string
		for i := 0; i < 9 || calls <= failing+2; i++ { // On past the last failure.
			b.Put("t", fmt.Appendf(nil, "%02d", i), []byte("x"))
			written = append(written, fmt.Sprintf("%02d=x", i))
			if i == 4 {
				b.logged = checkpointBytes + 1
			}
			if b.sync() == nil {
				confirmed = slices.Clone(written)
			} else if failed++; b.Err() == nil {
				t.Errorf("call %d: a failed sync leaves no error", failing)
			}
		}
		if failed == 0 || b.Err() != nil {
			t.Errorf("call %d: %d syncs failed, and the store ends with %v", failing, failed, b.Err())
		}
		b.reopen("", nil)
		if !slices.Equal(b.rows("t", ""), confirmed) {
			t.Errorf("call %d: got %v, want %v", failing, b.rows("t", ""), confirmed)
		}
	}
}

func TestADamagedDatabaseNeverGivesAWrongValue(t *testing.T) {
	tooltest.Slow(t)
	b, random := newBench(t), rand.New(rand.NewPCG(3, 4))
	value := func(key string) string { return strings.Repeat(key, 20) }
	losses := 0
	for trial := range 60 {
		for i := range 200 {
			b.Put("t", fmt.Append(nil, i), []byte(value(fmt.Sprint(i))))
		}
		b.checkpoint()
		b.reopen("store.db", func(data []byte) []byte {
			if trial%3 == 0 {
				return data[:random.IntN(len(data)/2)]
			}
			for range 20 {
				data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			}
			return data
		})
		rows := b.rows("t", "")
		for _, row := range rows {
			if key, got, _ := strings.Cut(row, "="); got != value(key) {
				t.Fatalf("trial %d: %s", trial, row)
			}
		}
		if len(rows) < 200 {
			losses++
		}
		b.files.base.condemn() // The next trial begins with a sound file.
		b.reopen("", nil)
	}
	if losses == 0 {
		t.Fatal("the damage never hit a row")
	}
}

func TestASecondProcessCannotOpenTheFolder(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	if _, err := Open(b, Options{Dir: b.dir, FS: b, Log: slog.New(slog.DiscardHandler)}); !errors.Is(err, ErrInUse) {
		t.Fatalf("got %v", err)
	}
}
