package store

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A deleted row lingers in the log and in bbolt's free pages. So each row of a secret table is encrypted under a
// key of its own, from a file of random keys, and deleting the row overwrites that key.
const (
	keyBytes  = 16
	pageBytes = 4096
	// eraseEvery gathers the keys to overwrite, so that few syncs of the log have one of the keys before them.
	eraseEvery   = 2 * time.Second
	sealedSuffix = "+sealed"
	// tableStore holds the store's own rows.
	tableStore core.Table = "store"
)

// scrubbedKey is set once the files hold nothing that format version 1 wrote to a secret table.
var scrubbedKey = []byte("scrubbed")

// keyring is the file of keys, as it is about to be written. A key's slot is its place in it.
type keyring struct {
	keys  []byte
	dirty map[int]bool // pages
	slots map[string]int
	free  []int
	// released slots have had their rows deleted, and for spent ones that is on disk.
	released, spent []int
}

func newKeyring(keys []byte) *keyring {
	return &keyring{keys: keys, dirty: map[int]bool{}, slots: map[string]int{}}
}

// keyFile is the keyring on disk, with a checksum of each page that it should hold.
type keyFile struct {
	disk.File
	sums []uint32
	// checked is when the file had last been changed, as it was last found to hold those.
	checked syscall.Timespec
}

func (f *keyFile) read(path string) (*keyring, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	keys, err := io.ReadAll(io.NewSectionReader(f, 0, size-size%pageBytes))
	if err != nil {
		return nil, &readError{path, 0, size, err}
	}
	for page := range slices.Chunk(keys, pageBytes) {
		f.sums = append(f.sums, crc32.Checksum(page, castagnoli))
	}
	return newKeyring(keys), nil
}

// intact reports whether the file still holds its keys. It reads them only if someone has changed it.
func (f *keyFile) intact(now os.FileInfo) bool {
	changed := now.Sys().(*syscall.Stat_t).Ctim
	if changed == f.checked {
		return true
	}
	pages, page := bufio.NewReaderSize(io.NewSectionReader(f, 0, now.Size()), 16*pageBytes), make([]byte, pageBytes)
	for _, sum := range f.sums {
		if _, err := io.ReadFull(pages, page); err != nil || crc32.Checksum(page, castagnoli) != sum {
			return false
		}
	}
	f.checked = changed
	return true
}

func (k *keyring) cipher(slot int) cipher.AEAD {
	block, _ := aes.NewCipher(k.keys[slot*keyBytes:][:keyBytes]) // The size is right.
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

// zeroNonce will do, since a key seals one value.
var zeroNonce [12]byte

func (k *keyring) seal(row string, value []byte) []byte {
	if len(k.free) == 0 {
		first := len(k.keys) / keyBytes
		k.keys = append(k.keys, make([]byte, pageBytes)...)
		for slot := len(k.keys)/keyBytes - 1; slot >= first; slot-- {
			k.renew(slot)
		}
	}
	slot := k.free[len(k.free)-1]
	k.free, k.slots[row] = k.free[:len(k.free)-1], slot
	sealed := binary.AppendUvarint(make([]byte, 0, len(value)+32), uint64(slot))
	return k.cipher(slot).Seal(sealed, zeroNonce[:], value, []byte(row))
}

// open returns nil for a row whose key is gone.
func (k *keyring) open(row string, sealed []byte) (value []byte, slot int) {
	at, n := binary.Uvarint(sealed)
	if n <= 0 || at >= uint64(len(k.keys)/keyBytes) {
		return nil, 0
	}
	value, _ = k.cipher(int(at)).Open(nil, zeroNonce[:], sealed[n:], []byte(row))
	return value, int(at)
}

func (k *keyring) release(row string) {
	if slot, used := k.slots[row]; used {
		delete(k.slots, row)
		k.released = append(k.released, slot)
	}
}

// renew gives a slot a new key. It is free at once, since each job writes the keys before the rows.
func (k *keyring) renew(slot int) {
	_, _ = rand.Read(k.keys[slot*keyBytes:][:keyBytes]) // It never fails.
	k.dirty[slot*keyBytes/pageBytes] = true
	k.free = append(k.free, slot)
}

// keyJob is one job's share of the keyring.
type keyJob struct {
	pages    map[int][]byte
	released []int
}

func (k *keyring) beginJob() keyJob {
	job := keyJob{released: k.released}
	if len(k.dirty) > 0 {
		job.pages = map[int][]byte{}
	}
	for page := range k.dirty {
		job.pages[page] = slices.Clone(k.keys[page*pageBytes:][:pageBytes])
	}
	clear(k.dirty)
	k.released = nil
	return job
}

func (f *keyFile) write(j keyJob) error {
	if len(j.pages) == 0 {
		return nil
	}
	f.checked = syscall.Timespec{}
	for _, page := range slices.Sorted(maps.Keys(j.pages)) {
		f.sums = append(f.sums, make([]uint32, max(0, page+1-len(f.sums)))...)
		f.sums[page] = crc32.Checksum(j.pages[page], castagnoli)
		if _, err := f.WriteAt(j.pages[page], int64(page)*pageBytes); err != nil {
			return err
		}
	}
	return f.Sync()
}

// distrustFile has the next job write every key.
func (k *keyring) distrustFile() {
	for page := range len(k.keys) / pageBytes {
		k.dirty[page] = true
	}
}

func (s *Store) endKeyJob(job keyJob, err error) {
	k := s.keyring
	if err != nil {
		k.distrustFile()
		k.released = append(k.released, job.released...)
		return
	}
	if len(k.spent) == 0 && len(job.released) > 0 {
		s.loop.After(eraseEvery, func() {
			for _, slot := range k.spent {
				k.renew(slot)
			}
			k.spent, s.due = nil, true
		})
	}
	k.spent = append(k.spent, job.released...)
}

// sealedTable is where a secret table's rows are kept.
func sealedTable(table core.Table) core.Table { return table + sealedSuffix }

func (s *Store) secret(table core.Table) bool { return slices.Contains(s.files.Secret, table) }

// unseal returns nil for a row that is absent or unreadable.
func (s *Store) unseal(table core.Table, key, sealed []byte) []byte {
	value, _ := s.keyring.open(rowKey(sealedTable(table), key), sealed)
	return value
}

// openSecrets finds the keys that are in use, and renews the others: the last process may have died before it did.
func (s *Store) openSecrets() {
	k := s.keyring
	used := make([]bool, len(k.keys)/keyBytes)
	for _, table := range s.files.Secret {
		for _, r := range s.all(sealedTable(table)) {
			row := rowKey(sealedTable(table), []byte(r.key))
			if value, slot := k.open(row, r.value); value == nil {
				s.damage.lost(string(table), "store.keys lacks the key of a waiting message")
				s.put(row, nil)
			} else {
				k.slots[row], used[slot] = slot, true
			}
		}
	}
	for slot, inUse := range slices.Backward(used) {
		if !inUse {
			k.renew(slot)
		}
	}
	if len(s.files.Secret) > 0 && s.Get(tableStore, scrubbedKey) == nil {
		s.sealPlainRows()
	}
}

// sealPlainRows takes over the secret tables of format version 1, and wipes what is left of them in the files.
// If the disk fails, the rows are saved with the next job, and the next start wipes.
func (s *Store) sealPlainRows() {
	for _, table := range s.files.Secret {
		for _, r := range s.all(table) {
			s.put(rowKey(table, []byte(r.key)), nil)
			s.Put(table, []byte(r.key), r.value)
		}
	}
	if s.unread != nil || !s.checkpointNow() {
		return
	}
	if err := errors.Join(s.files.log.release(), s.files.base.releaseFreePages()); err != nil {
		s.log.Warn("old messages may still be readable in the store's files", "error", err)
		return
	}
	s.Put(tableStore, scrubbedKey, []byte{1})
}

// all returns a table's rows as they are stored, by their keys within it.
func (s *Store) all(table core.Table) (rows []row) {
	s.walk(table, nil, upwards, func(key, value []byte) bool {
		rows = append(rows, row{key: string(key), value: value})
		return true
	})
	return rows
}
