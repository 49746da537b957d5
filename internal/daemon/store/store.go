// Package store is a host's durable key-value store. Writes go to a table in
// memory and a write-ahead log, so that a sync is one fdatasync for everything;
// now and then a checkpoint moves what is left of them into bbolt.
package store

import (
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
	// No sync can pass a checkpoint. So from half of that on, one begins as soon as nobody has wanted a sync for a lull.
	lull = 200 * time.Millisecond
	// maxSpareBytes bounds a buffer that is kept for the next sync.
	maxSpareBytes = 256 << 10
	// lazySync is how long a write may wait if nobody asks for a sync, and how often an idle store looks at its files.
	lazySync = 2 * time.Second
	// retryEvery paces attempts on a failing disk.
	retryEvery = 250 * time.Millisecond
	// stuckAfter is how long a write may take before the disk counts as failing.
	stuckAfter = 10 * time.Second
	// Between two incarnations the host has no links. So it waits only restartPatience for a disk, and hungPatience for one that is known to hang.
	restartPatience, hungPatience = 3 * time.Second, 100 * time.Millisecond
	// readStuckAfter is how long the loop waits for a read. Then the host starts again, and relays without the store.
	readStuckAfter = 5 * time.Second
	// maxUnwritten bounds what piles up in memory on a failing disk. Past it, the host starts again from what was synced.
	maxUnwritten = 4 * checkpointBytes
	// waiterBytes is what a sync that waits counts towards that.
	waiterBytes = 1 << 10
	// deletedBytes is what a deletion counts towards the next checkpoint, which frees its space.
	deletedBytes = 512
	// manyDeleted rows may be pruning, which a full disk must not hold up.
	manyDeleted = 8
)

var errStuck = fmt.Errorf("a write has not finished in %v", stuckAfter)

// Loop is what the store needs of the host's event loop.
type Loop interface {
	Post(func())
	After(time.Duration, func()) core.Timer
	// Restart need not return. It should not after a read that failed, or a core would take the row for absent.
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
	// Mended lists the unshared tables of whose lost rows a core must hear by name, even if the census is lost too.
	Mended []core.Table
	Log    *slog.Logger
}

// Store implements core.Disk. Only the loop may call it.
type Store struct {
	loop    Loop
	log     *slog.Logger
	files   *files
	keyring *keyring
	damage  *damage
	// rowsLost tells the cores of damage, and reporting says that it is about to.
	rowsLost  func(core.Table)
	reporting bool

	recent    *btree.BTreeG[row] // Writes since the last checkpoint; a nil value is a deletion.
	newer     *btree.BTreeG[row] // Those since the beginning of a checkpoint that is under way, or nil.
	unlogged  wire.Writer        // Writes that no job has taken.
	taken     wire.Writer        // The last job's, whose buffer is used again once that has finished.
	logged    int                // Bytes given to the log since the last checkpoint.
	deleted   int                // Checkpointed rows deleted since then, as far as is known.
	atStart   int                // Bytes that the host wrote as it started, until a checkpoint has them.
	running   bool               // The first batch of events has ended.
	saidStuck bool               // The log has a line on the job in hand.
	waiters   []func(error)
	lazy      core.Timer
	due, busy bool
	hung      bool      // AwaitEnd has waited in vain.
	succeeded bool      // Another incarnation follows.
	began     time.Time // The last job.
	failure   error     // Of the last job; only a checkpoint can mend it.
	short     error     // Set while the reserve is spent.
	unread    error     // Why the files must be opened again.
	jobs      chan func()
	closed    chan struct{}
	warming   chan struct{}
	unclosed  error
}

type row struct {
	key   string // Table, a zero byte, key.
	value []byte
}

func newRows() *btree.BTreeG[row] {
	return btree.NewBTreeGOptions(func(a, b row) bool { return a.key < b.key }, btree.Options{Degree: 16, NoLocks: true})
}

func rowKey(table core.Table, key []byte) string { return string(table) + "\x00" + string(key) }

// Open opens or creates the store in a folder, which no other process may be using. A host needs a Keeper, in case its disk fails.
func Open(loop Loop, options Options) (*Store, error) {
	s, err := load(options)
	if err == nil {
		s.start(loop)
	}
	return s, err
}

// Read shows visit the store of a host that is stopped. What it writes is not kept.
func Read(options Options, visit func(core.Disk) error) error {
	s, err := load(options)
	if err != nil {
		return err
	}
	err = visit(s)
	return errors.Join(err, s.unread, s.files.close())
}

func newStore(options Options) *Store {
	return &Store{log: options.Log, jobs: make(chan func(), 2), closed: make(chan struct{}), warming: make(chan struct{}, maxWarming), recent: newRows(), damage: &damage{log: options.Log}}
}

// load returns a store that has no loop yet.
func load(options Options) (*Store, error) {
	s := newStore(options)
	if err := s.open(options); err != nil {
		return nil, fmt.Errorf("store in %s: %w", options.Dir, err)
	}
	return s, nil
}

func (s *Store) start(loop Loop) {
	s.loop = loop
	s.flushWithin(lazySync)
	go s.work()
}

// work runs the jobs, and the survey between them.
func (s *Store) work() {
	defer close(s.closed)
	var surveyDue <-chan time.Time
	for {
		if surveyDue == nil && len(s.files.base.survey.tables) > 0 {
			surveyDue = time.After(surveyEvery)
		}
		select {
		case <-surveyDue:
			surveyDue = nil
			s.surveySome()
		case job, open := <-s.jobs:
			if !open {
				s.unclosed = s.files.close()
				return
			}
			runtime.Gosched() // A sync keeps the host's one thread for a moment, so the frames of its batch leave first.
			job()
		}
	}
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
	s.keyring, err = s.files.keys.read(s.files.keysPath())
	if err != nil {
		return errors.Join(err, s.files.close())
	}
	if s.files.log.end == 0 && s.damage.first != "" {
		s.salvage()
	}
	// Nobody knows whether the last process's writes reached the disk, so a store that has any begins with a checkpoint.
	if !s.files.base.fresh || s.damage.first != "" {
		s.logged = checkpointBytes
	}
	s.reportDamage()
	if s.openSecrets(); s.unread != nil {
		return errors.Join(s.unread, s.files.close())
	}
	if s.files.base.tree.earlier { // From here on, earlier releases must refuse the folder. If this fails, the first job does it.
		s.checkpointNow()
	}
	return nil
}

// checkpointNow is for a store that has no loop yet.
func (s *Store) checkpointNow() (done bool) {
	if s.failure = s.files.write(job{keys: s.keyring.beginJob(), rows: s.recent}); s.failure != nil {
		s.keyring.distrustFile()
		return false
	}
	s.recent, s.unlogged, s.logged, s.deleted = newRows(), nil, 0, 0
	return true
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

// Mend writes what nobody has synced, and what the files have lost since the last job, such as a log that was deleted. It is for a host
// that was asked to stop, and goes before Close: an incarnation that failed may have left an event half done.
func (s *Store) Mend() { s.writeLast(len(s.unlogged) > 0) }

// Finish is Mend, but writes in any case. It is for an incarnation that ends for a new key.
func (s *Store) Finish() { s.writeLast(true) }

func (s *Store) writeLast(always bool) {
	if s.files.absent != nil || s.unread != nil {
		return
	}
	s.keyring.distrustFile()
	all := job{keys: s.keyring.beginJob(), rows: s.recent}
	s.jobs <- func() {
		if !always && !errors.Is(s.files.stillThere(), errCut) && s.files.failed == nil {
			return
		}
		if err, _ := s.files.run(all); err != nil {
			s.log.Error("the last attempt to write the store has failed", "error", err)
		}
	}
}

// Close closes the files once the job in hand has ended, or gives up waiting for that.
// Call it after the loop has ended. Unsynced writes are lost.
func (s *Store) Close() error {
	close(s.jobs)
	if !s.AwaitEnd(s.closed) {
		return nil
	}
	return s.unclosed
}

// AwaitEnd reports whether some last work on the store's disk is done within its Patience. If not, the disk is known to hang.
// Call it after the loop has ended.
func (s *Store) AwaitEnd(done <-chan struct{}) bool {
	ended := disk.Await(s.Patience(), done)
	s.hung = s.hung || !ended
	return ended
}

// Patience returns how long it is worth waiting for the store's disk: hardly at all, if that is known to hang.
func (s *Store) Patience() time.Duration {
	if s.hung || errors.Is(s.unread, disk.ErrNoAnswer) || errors.Is(s.failure, disk.ErrNoAnswer) || s.stuck() {
		return hungPatience
	}
	if s.succeeded {
		return restartPatience
	}
	return stuckAfter
}

// Hurry shortens the store's Patience, since the next incarnation waits to relay. On a slow disk that one begins without the store.
func (s *Store) Hurry() { s.succeeded = true }

func (s *Store) stuck() bool { return s.busy && time.Since(s.began) > stuckAfter }

// Get implements core.Disk.
func (s *Store) Get(table core.Table, key []byte) []byte {
	if s.secret(table) {
		return s.unseal(table, key, s.Get(sealedTable(table), key))
	}
	full := rowKey(table, key)
	if found, ok := s.recent.Get(row{key: full}); ok {
		return found.value
	}
	if s.unread != nil {
		return nil
	}
	value, err := s.files.base.get(full)
	s.checkRead(err)
	s.reportSoon()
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
	if s.unread != nil {
		return
	}
	defer s.reportSoon()
	s.files.base.walk(prefix, first, dir, s.checkRead, func(next func() (row, bool)) {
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
	})
}

// checkRead starts the host again if the database is unreadable, rather than let cores take that for absence.
// The file is set aside only if it has been read and found wrong.
func (s *Store) checkRead(err error) {
	if err == nil {
		return
	}
	if s.unread = err; errors.Is(err, errDamaged) {
		s.files.base.condemn()
	}
	if s.loop != nil {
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
	r := row{key, value}
	if s.newer != nil {
		s.newer.Set(r)
	}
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
	case s.stuck():
		return errStuck
	}
	return s.short
}

func (s *Store) flushWithin(d time.Duration) {
	if s.lazy == nil && s.loop != nil {
		s.lazy = s.loop.After(d, func() { s.lazy, s.due = nil, true })
	}
}

func (s *Store) flushAfter(d time.Duration) {
	if s.lazy != nil {
		s.lazy.Stop()
		s.lazy = nil
	}
	s.flushWithin(d)
}

// Flush starts writing if anyone waits for it. The loop calls it after each batch of events.
func (s *Store) Flush() {
	if !s.running {
		s.running, s.atStart = true, len(s.unlogged)
	}
	if s.stuck() {
		if !s.saidStuck {
			s.saidStuck = true
			s.sayFailing()
		}
		s.boundBacklog()
	}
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
	j := job{keys: s.keyring.beginJob(), record: record, awaited: len(waiters) > 0}
	// After a failure nobody knows what the log holds, so only a checkpoint, which writes everything, will do.
	freesSpace := s.short != nil && s.deleted >= manyDeleted || s.deleted*deletedBytes > checkpointBytes
	if s.failure != nil || s.logged+recordOverhead > checkpointBytes || s.halfFull() && !j.awaited || freesSpace {
		j.rows, s.newer = s.recent.Copy(), newRows()
	}
	s.jobs <- func() {
		err, short := s.files.run(j)
		s.loop.Post(func() {
			s.endKeyJob(j.keys, err)
			s.finish(waiters, err, short)
		})
	}
}

// boundBacklog starts the host again if too much waits for a disk that fails or hangs.
// What it wrote as it started does not count, since the next start would write that again.
func (s *Store) boundBacklog() {
	if s.logged+len(s.unlogged)+len(s.waiters)*waiterBytes-s.atStart > maxUnwritten {
		s.loop.Restart("too much waits for a disk that takes no writes")
	}
}

func (s *Store) sayFailing() {
	s.log.Error("the disk is failing; this host promises only what it can sync", "error", s.Err())
}

func (s *Store) halfFull() bool { return s.logged > checkpointBytes/2 }

func (s *Store) finish(waiters []func(error), err, short error) {
	was := s.Err()
	s.busy, s.saidStuck, s.failure, s.short = false, false, err, short
	_, unread := errors.AsType[*readError](err)
	if s.files.absent == nil && (unread || errors.Is(err, errDamaged) || errors.Is(err, errGone) || errors.Is(err, errAdrift)) {
		s.checkRead(err)
	}
	if err != nil {
		s.boundBacklog()
	}
	if s.Err() != nil {
		if was == nil {
			s.sayFailing()
		}
		s.flushAfter(retryEvery)
	} else if was != nil {
		s.log.Info("the disk works again")
	}
	if err == nil && s.newer != nil {
		s.recent, s.logged, s.deleted, s.atStart = s.newer, 0, 0, 0
	}
	if s.newer = nil; s.Err() == nil && s.halfFull() {
		s.flushAfter(lull)
	}
	s.flushWithin(lazySync)
	for _, done := range waiters {
		done(err)
	}
}
