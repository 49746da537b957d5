// Package store is a host's durable key-value store. Writes go to a table in
// memory and a write-ahead log, so that a sync is one fdatasync for everything;
// now and then a checkpoint moves what is left of them into bbolt.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// checkpointBytes is how far the log grows before a checkpoint. It bounds memory and the time to recover.
	checkpointBytes = 2 << 20
	// maxSpareBytes bounds a buffer that is kept for the next sync.
	maxSpareBytes = 256 << 10
	// lazySync is how long a write may wait if nobody asks for a sync.
	lazySync = 2 * time.Second
	// retryEvery paces attempts on a failing disk.
	retryEvery = 250 * time.Millisecond
	// stuckAfter is how long a write may take before the disk counts as failing.
	stuckAfter = 10 * time.Second
	// maxUnwritten bounds what piles up in memory on a failing disk. Past it, the host starts again from what was synced.
	maxUnwritten = 4 * checkpointBytes
	// deletedBytes is what a deletion counts towards the next checkpoint, which frees its space.
	deletedBytes = 512
	// manyDeleted rows show pruning, which a full disk must not hold up.
	manyDeleted = 8
)

var errStuck = fmt.Errorf("a write has not finished in %v", stuckAfter)

// Loop is what the store needs of the host's event loop.
type Loop interface {
	Post(func())
	After(time.Duration, func()) core.Timer
	Restart(reason string)
}

// Options say where a store lives.
type Options struct {
	Dir string
	FS  disk.FS
	// ReserveBytes of disk are held back, and let go when the disk fills.
	ReserveBytes int64
	// Secret lists the tables whose rows become unreadable within seconds of being deleted or replaced.
	Secret []core.Table
	Log    *slog.Logger
}

// Store implements core.Disk. Only the loop may call it.
type Store struct {
	loop    Loop
	log     *slog.Logger
	files   *files
	keyring *keyring
	damage  *damage

	recent    *btree.BTreeG[row] // Writes since the last checkpoint; a nil value is a deletion.
	writes    uint64
	unlogged  wire.Writer // Writes that no job has taken.
	taken     wire.Writer // The last job's, whose buffer is used again once that has finished.
	logged    int         // Bytes given to the log since the last checkpoint.
	deleted   int         // Checkpointed rows deleted since then, as far as is known.
	waiters   []func(error)
	lazy      core.Timer
	due, busy bool
	began     time.Time // The last job.
	failure   error     // Of the last job; only a checkpoint can mend it.
	short     error     // Set while the reserve is spent.
	jobs      chan func()
	closed    chan struct{}
}

type row struct {
	key   string // Table, a zero byte, key.
	value []byte
	write uint64
}

func newRows() *btree.BTreeG[row] {
	return btree.NewBTreeGOptions(func(a, b row) bool { return a.key < b.key }, btree.Options{Degree: 16, NoLocks: true})
}

func rowKey(table core.Table, key []byte) string { return string(table) + "\x00" + string(key) }

// Open opens or creates the store in a folder, which no other process may be using.
func Open(loop Loop, options Options) (*Store, error) {
	s := &Store{
		loop: loop, log: options.Log, jobs: make(chan func(), 1), closed: make(chan struct{}),
		recent: newRows(), damage: &damage{log: options.Log},
	}
	switch err := s.open(options); {
	case diskFault(err):
		s.goWithoutFiles(options, err)
	case err != nil:
		return nil, fmt.Errorf("store in %s: %w", options.Dir, err)
	}
	go func() {
		defer close(s.closed)
		for job := range s.jobs {
			runtime.Gosched() // A sync keeps the host's one thread for a moment, so the frames of its batch leave first.
			job()
		}
	}()
	return s, nil
}

func (s *Store) open(options Options) (err error) {
	if err := reach(options.Dir); err != nil {
		return err
	}
	if err := disk.SyncDir(filepath.Dir(options.Dir)); err != nil {
		return err
	}
	s.files, err = openFiles(options, s.replay, s.damage)
	if err != nil {
		return err
	}
	s.keyring, err = readKeyring(s.files.keys)
	if err != nil {
		return errors.Join(err, s.files.close())
	}
	// Nobody knows whether the last process's writes reached the disk, so a store that has any begins with a checkpoint.
	if !s.files.base.fresh || s.damage.first != "" {
		s.logged = checkpointBytes
	}
	s.openSecrets()
	return nil
}

func (s *Store) replay(record []byte) error {
	r := wire.NewReader(record)
	for r.Left() > 0 {
		key, value := r.Text(len(record)), r.Bytes(len(record))
		if len(value) == 0 {
			value = nil
		}
		s.recent.Set(row{key: key, value: value})
	}
	return r.Finish()
}

// Close waits for the job in hand and closes the files. Call it after the loop has ended. Unsynced writes are lost.
func (s *Store) Close() error {
	close(s.jobs)
	<-s.closed
	return s.files.close()
}

// Get implements core.Disk.
func (s *Store) Get(table core.Table, key []byte) []byte {
	if s.secret(table) {
		return s.unseal(table, key, s.Get(sealedTable(table), key))
	}
	full := rowKey(table, key)
	if found, ok := s.recent.Get(row{key: full}); ok {
		return found.value
	}
	value, err := s.files.base.get(full)
	s.checkRead(err)
	return value
}

// Scan implements core.Disk.
func (s *Store) Scan(table core.Table, from []byte, visit func(key, value []byte) bool) {
	s.walkOpened(table, from, upwards, visit)
}

// Last implements core.Disk.
func (s *Store) Last(table core.Table, below []byte) (key, value []byte) {
	s.walkOpened(table, below, downwards, func(k, v []byte) bool {
		if string(k) != string(below) {
			key, value = k, v
		}
		return value == nil
	})
	return key, value
}

type direction int

const (
	upwards   direction = 1
	downwards direction = -1
)

func (s *Store) walkOpened(table core.Table, start []byte, dir direction, visit func(key, value []byte) bool) {
	if !s.secret(table) {
		s.walk(table, start, dir, visit)
		return
	}
	s.walk(sealedTable(table), start, dir, func(key, sealed []byte) bool {
		value := s.unseal(table, key, sealed)
		return value == nil || visit(key, value)
	})
}

// walk merges the recent writes with the checkpointed rows, beginning at start itself.
func (s *Store) walk(table core.Table, start []byte, dir direction, visit func(key, value []byte) bool) {
	prefix, first := rowKey(table, nil), rowKey(table, start)
	emit := func(r row) bool { return r.value == nil || visit([]byte(r.key[len(prefix):]), r.value) }
	recent := s.recent.Ascend
	if dir == downwards {
		recent = s.recent.Descend
	}
	s.checkRead(s.files.base.walk(prefix, first, dir, func(next func() (row, bool)) {
		old, haveOld := next()
		going := true
		recent(row{key: first}, func(r row) bool {
			if !strings.HasPrefix(r.key, prefix) {
				return false
			}
			for ; going && haveOld && strings.Compare(old.key, r.key) != int(dir); old, haveOld = next() {
				going = old.key == r.key || emit(old)
			}
			going = going && emit(r)
			return going
		})
		for ; going && haveOld; old, haveOld = next() {
			going = emit(old)
		}
	}))
}

// checkRead starts the host again if the database is unreadable, rather than let cores take that for absence.
func (s *Store) checkRead(err error) {
	if err != nil {
		s.files.base.condemn()
		s.loop.Restart(err.Error())
	}
}

// Put implements core.Disk.
func (s *Store) Put(table core.Table, key, value []byte) {
	if !s.secret(table) {
		s.put(rowKey(table, key), value)
		return
	}
	full := rowKey(sealedTable(table), key)
	s.keyring.release(full)
	if len(value) > 0 {
		value = s.keyring.seal(full, value)
	}
	s.put(full, value)
}

func (s *Store) put(key string, value []byte) {
	if len(value) == 0 {
		value = nil
	}
	s.writes++
	r := row{key, value, s.writes}
	_, replaced := s.recent.Set(r)
	if value == nil && !replaced {
		s.deleted++
	}
	s.unlogged.Text(r.key)
	s.unlogged.Bytes(value)
	s.flushWithin(lazySync)
}

// Delete implements core.Disk.
func (s *Store) Delete(table core.Table, key []byte) { s.Put(table, key, nil) }

// Sync implements core.Disk.
func (s *Store) Sync(done func(error)) { s.waiters = append(s.waiters, done) }

// Err implements core.Disk.
func (s *Store) Err() error {
	switch {
	case s.failure != nil:
		return s.failure
	case s.busy && time.Since(s.began) > stuckAfter:
		return errStuck
	}
	return s.short
}

func (s *Store) flushWithin(d time.Duration) {
	if s.lazy == nil {
		s.lazy = s.loop.After(d, func() { s.lazy, s.due = nil, true })
	}
}

// Flush starts writing if anyone waits for it. The loop calls it after each batch of events.
func (s *Store) Flush() {
	if s.busy || (len(s.waiters) == 0 && !s.due && len(s.unlogged) < checkpointBytes) {
		return
	}
	if s.lazy != nil {
		s.lazy.Stop()
	}
	record, waiters := s.unlogged, s.waiters
	s.unlogged, s.waiters, s.lazy, s.due, s.busy = s.taken[:0], nil, nil, false, true
	s.taken = nil
	if cap(record) <= maxSpareBytes {
		s.taken = record
	}
	s.began = time.Now()
	if len(record) > 0 {
		s.logged += recordOverhead + len(record)
	}
	deleting := s.deleted >= manyDeleted
	var snapshot *btree.BTreeG[row]
	write := func() error { return s.files.log.append(record) }
	// After a failure nobody knows what the log holds, so only a checkpoint, which writes everything, will do.
	if s.failure != nil || s.logged+recordOverhead > checkpointBytes || (s.short != nil && deleting) || s.deleted*deletedBytes > checkpointBytes {
		snapshot = s.recent.Copy()
		write = func() error { return s.files.checkpoint(snapshot) }
	}
	keys := s.keyring.beginJob()
	s.jobs <- func() {
		err := s.files.absent
		if err == nil {
			err = keys.write(s.files.keys)
		}
		if err == nil {
			err = cmp.Or(write(), s.files.stillThere())
		}
		short := s.files.tendReserve(err, len(waiters) > 0, deleting)
		s.loop.Post(func() {
			s.endKeyJob(keys, err)
			s.finish(snapshot, waiters, err, short)
		})
	}
}

func (s *Store) finish(snapshot *btree.BTreeG[row], waiters []func(error), err, short error) {
	was := s.Err()
	s.busy, s.failure, s.short = false, err, short
	if errors.Is(err, errDamaged) {
		s.checkRead(err)
	}
	if errors.Is(err, errGone) {
		s.loop.Restart(err.Error())
	}
	if err != nil && s.logged > maxUnwritten {
		s.loop.Restart("too much waits for a disk that takes no writes")
	}
	if s.Err() != nil {
		if was == nil {
			s.log.Error("the disk is failing; this host promises only what it can sync", "error", s.Err())
		}
		if s.lazy != nil {
			s.lazy.Stop()
			s.lazy = nil
		}
		s.flushWithin(retryEvery)
	} else if was != nil {
		s.log.Info("the disk works again")
	}
	if err == nil && snapshot != nil {
		s.logged, s.deleted = 0, 0
		snapshot.Scan(func(saved row) bool {
			if now, _ := s.recent.Get(saved); now.write == saved.write {
				s.recent.Delete(saved)
			}
			return true
		})
	}
	for _, done := range waiters {
		done(err)
	}
}
