package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func (b *bench) reopenWithSecrets() {
	b.close()
	var err error
	b.Store, err = Open(b, Options{Dir: b.dir, FS: b, Secret: []core.Table{"s"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) file(name string) []byte {
	data, err := os.ReadFile(filepath.Join(b.dir, name))
	if err != nil {
		b.t.Fatal(err)
	}
	return data
}

func (b *bench) ringTimers() {
	for due := b.timers.Pop(time.Hour); due != nil; due = b.timers.Pop(time.Hour) {
		due()
	}
}

// anyKeyOpens tries every key in the file, as a thief would.
func (b *bench) anyKeyOpens(key string, sealed []byte) bool {
	ring := keyring{keys: b.file("store.keys")}
	for slot := range len(ring.keys) / keyBytes {
		if _, err := ring.cipher(slot).Open(nil, zeroNonce[:], sealed[1:], []byte(rowKey(sealedTable("s"), []byte(key)))); err == nil {
			return true
		}
	}
	return false
}

func TestDeletedSecretCannotBeOpenedWithAnyKeyOnDisk(t *testing.T) {
	for _, crash := range []bool{false, true} {
		b := newBench(t)
		b.reopenWithSecrets()
		b.Put("s", []byte("gone"), []byte("open"))
		b.Put("s", []byte("kept"), []byte("close"))
		b.mustSync()
		sealed := b.Get(sealedTable("s"), []byte("gone"))
		if !b.anyKeyOpens("gone", sealed) {
			t.Fatal("the key of a synced row is not on disk")
		}
		b.Delete("s", []byte("gone"))
		b.mustSync()
		if crash {
			b.reopenWithSecrets()
		} else {
			b.ringTimers()
		}
		b.mustSync()
		if b.anyKeyOpens("gone", sealed) {
			t.Errorf("with crash %v, the deleted row can still be read", crash)
		}
		b.reopenWithSecrets()
		if got := b.rows("s", ""); !slices.Equal(got, []string{"kept=close"}) {
			t.Errorf("with crash %v, the table holds %v", crash, got)
		}
	}
}

func TestSecretsOutliveAFailedWriteOfTheirKeys(t *testing.T) {
	b := newBench(t)
	b.reopenWithSecrets()
	for i := range 1000 {
		b.Put("s", fmt.Append(nil, i), []byte("x"))
	}
	b.fail = func() error { return syscall.EIO }
	if b.sync() == nil {
		t.Fatal("the sync hid its failure")
	}
	b.fail = func() error { return nil }
	b.mustSync()
	b.reopenWithSecrets()
	if got := len(b.rows("s", "")); got != 1000 {
		t.Errorf("%d of 1000 rows are left", got)
	}
}

func TestPlainRowsOfAnOlderStoreAreKeptAndWipedFromItsFiles(t *testing.T) {
	b := newBench(t)
	text := func(i int) []byte { return bytes.Repeat([]byte("breaker "), 1+300*i) }
	for i := range 6 {
		b.Put("s", fmt.Append(nil, i), text(i))
		if i%2 == 1 {
			b.Delete("s", fmt.Append(nil, i-1))
		} else {
			b.logged = checkpointBytes + 1
		}
		b.mustSync()
	}
	for range 2 {
		b.reopenWithSecrets()
		for _, name := range []string{"store.db", "store.wal"} {
			if bytes.Contains(b.file(name), []byte("breaker")) {
				t.Errorf("%s holds a secret in clear", name)
			}
		}
		if len(b.rows("s", "")) != 3 || !bytes.Equal(b.Get("s", []byte("5")), text(5)) {
			t.Errorf("the table holds %.20q", b.rows("s", ""))
		}
	}
}
