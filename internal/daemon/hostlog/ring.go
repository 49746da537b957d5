// Package hostlog keeps a host's signed blocks in a ring of files under a byte
// budget, and reads and checks such a log. Nothing depends on a block being
// kept: losing or damaging the log costs audits their material, and is never guilt.
package hostlog

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

const (
	// Blocks wait for writeAfter, or until writeBytes of them share one write.
	writeAfter = 2 * time.Second
	writeBytes = 256 << 10
	// No promise rests on the log. Syncs only bound what a power cut takes, and what a tally's sync can find ahead of it.
	syncAfter = 30 * time.Second
	syncBytes = 1 << 20
	// maxWaiting bounds what waits for a slow disk. Past it, blocks are left out of the log.
	maxWaiting = 8 << 20
	maxSegment = 16 << 20
	// Whatever its budget, the log leaves this much of its disk free, or a quarter of a smaller one.
	keptFree = 256 << 20
	// maxSegments bounds the files of a host that restarts often, since each start begins a new one.
	maxSegments = 1 << 16
	// indexed is how many of the latest blocks can be found by height. Audits ask for them within seconds.
	indexed = 4096
	// While the disk fails or is short of room, up to keptBatches of the latest, and about keptBytes, stay in memory for them.
	keptBatches, keptBytes = 32, 4 << 20
	// readWait is how long such a block is waited for.
	readWait = time.Second
)

var errNoRoom = errors.New("what is left of the disk is kept for tallies and messages")

// Ring writes one incarnation's blocks after those of the earlier ones. It is safe for concurrent use.
type Ring struct {
	fs     disk.FS
	dir    Dir
	budget int64
	log    *slog.Logger

	hungReads atomic.Int32

	mu       sync.Mutex
	waiting  batch   // Append adds to it.
	writing  batch   // The writer has it.
	kept     []batch // The disk may lack them. Only the writer changes it.
	spare    []byte
	index    []place // By height.
	timer    *time.Timer
	segments []segment // Only the writer changes it, and file.
	file     disk.File // The last segment, if this Ring began it.
	closed   bool

	writer   sync.Mutex
	unsynced int
	syncedAt time.Time
	failing  bool
	verdicts map[uint32]verdict // By segment.
}

type batch struct {
	at   block.LogPosition
	data []byte
}

type place struct {
	height uint64
	at     block.LogPosition
	size   int
}

// Open prepares to write to dir. It creates nothing until there is a block to keep.
// A torn tail needs no repair, because no segment is written to after its Ring has ended.
func Open(fs disk.FS, dir Dir, budget int64, log *slog.Logger) (*Ring, error) {
	segments, err := dir.segments()
	if err != nil {
		return nil, err
	}
	var last uint32
	if len(segments) > 0 {
		last = segments[len(segments)-1].number
	}
	return &Ring{fs: fs, dir: dir, budget: budget, log: log, segments: segments, syncedAt: time.Now(), verdicts: map[uint32]verdict{},
		waiting: batch{at: block.LogPositionOf(last+1, 0)}, index: make([]place, indexed)}, nil
}

// Append copies a block's record. It never waits for the disk.
func (r *Ring) Append(height uint64, at time.Time, record []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := len(r.waiting.data)
	if r.closed || int64(before+headSize+len(record)) > min(maxWaiting, r.budget/2) {
		return
	}
	r.waiting.data = appendEntry(r.waiting.data, at, record)
	r.index[height%indexed] = place{height, r.waiting.at + block.LogPosition(before), len(r.waiting.data) - before}
	if before == 0 {
		r.timer = time.AfterFunc(writeAfter, r.Flush)
	}
	if enough := int(min(writeBytes, r.budget/16)); before < enough && len(r.waiting.data) >= enough {
		r.timer.Reset(0)
	}
}

// Record returns the record of one of this incarnation's latest blocks, or nil if it is not kept or is damaged.
func (r *Ring) Record(height uint64) []byte {
	r.mu.Lock()
	p := r.index[height%indexed]
	var entry []byte
	for _, b := range append([]batch{r.waiting, r.writing}, r.kept...) {
		if start := p.at - b.at; p.at >= b.at && start < block.LogPosition(len(b.data)) {
			entry = bytes.Clone(b.data[start:][:p.size])
		}
	}
	r.mu.Unlock()
	if p.height != height || p.size == 0 {
		return nil
	}
	if entry == nil {
		entry = r.readBriefly(p)
	}
	record := recordOf(entry)
	if record == nil && len(entry) == p.size {
		r.log.Error("the log is damaged", "block", height, "at", p.at.String())
	}
	return record
}

// readBriefly is for the host's loop, which cannot wait for a hung disk. It returns nil for a block that was pruned or never written, too.
func (r *Ring) readBriefly(p place) []byte {
	if r.hungReads.Load() > 0 {
		return nil
	}
	ended := make(chan struct{})
	entry, err := disk.Within(readWait, func() ([]byte, error) {
		defer close(ended)
		return r.read(p.at, p.size)
	})
	if errors.Is(err, disk.ErrNoAnswer) {
		r.hungReads.Add(1)
		go func() {
			<-ended
			r.hungReads.Add(-1)
		}()
	}
	return entry
}

// Page is Dir.Page. A read from the start first writes out what is waiting.
func (r *Ring) Page(from block.LogPosition, size int) (block.Page, error) {
	if from == 0 {
		r.Flush()
	}
	r.mu.Lock()
	segments := slices.Clone(r.segments)
	r.mu.Unlock()
	return readPage(segments, from, size, r.read)
}

// read takes the last segment's bytes from the file that wrote them, since a disk.FS need not show unsynced writes to others.
func (r *Ring) read(at block.LogPosition, size int) ([]byte, error) {
	r.mu.Lock()
	file := r.file
	open := file != nil && r.segments[len(r.segments)-1].number == at.Segment() && at.Offset() < thinBase
	r.mu.Unlock()
	if open {
		data := make([]byte, size)
		if n, _ := file.ReadAt(data, at.Offset()); n == size {
			return data, nil
		}
	}
	return r.dir.read(at, size) // The segment is an earlier one, or has just been ended.
}

// Flush writes what is waiting.
func (r *Ring) Flush() {
	r.writer.Lock()
	defer r.writer.Unlock()
	room := r.room()
	r.mu.Lock()
	b := r.waiting
	if len(b.data) == 0 {
		r.mu.Unlock()
		return
	}
	r.timer.Stop()
	next := b.at + block.LogPosition(len(b.data))
	if next.Offset() >= min(maxSegment, room/8) || r.failing {
		next = block.LogPositionOf(next.Segment()+1, 0)
	}
	r.writing, r.waiting = b, batch{next, r.spare[:0]}
	r.mu.Unlock()

	var err error
	if r.failing && b.at.Offset() > 0 { // The batch before it is missing, and a hole in a segment would read as damage.
		err = r.write(r.kept[len(r.kept)-1], room)
	}
	if err == nil {
		err = r.write(b, room)
	}
	if next.Offset() == 0 {
		err = errors.Join(err, r.endSegment())
	}
	if err != nil && !r.failing {
		r.log.Error("cannot write the log; blocks are left out of it until the disk recovers", "cause", err)
	}
	r.failing = err != nil

	r.mu.Lock()
	r.writing, r.spare = batch{}, nil
	if r.failing || room < r.budget {
		r.keep(b)
	} else {
		r.kept, r.spare = r.kept[min(1, len(r.kept)):], b.data
	}
	r.mu.Unlock()
}

func (r *Ring) keep(b batch) {
	r.kept = append(r.kept, b)
	from, size := len(r.kept)-1, len(b.data)
	for ; from > 0 && len(r.kept)-from < keptBatches && size < keptBytes; from-- {
		size += len(r.kept[from-1].data)
	}
	r.kept = slices.Delete(r.kept, 0, from)
}

// room returns how much the log may take now: its budget, unless the disk has less to spare.
func (r *Ring) room() int64 {
	var space unix.Statfs_t
	if unix.Statfs(filepath.Dir(string(r.dir)), &space) != nil || space.Blocks == 0 {
		return r.budget // The write will tell.
	}
	block := int64(space.Frsize) //nolint:unconvert // It has 32 bits on some machines.
	spare := int64(space.Bavail)*block - min(keptFree, int64(space.Blocks)*block/4)
	for _, s := range r.segments {
		spare += s.size
	}
	return min(r.budget, spare)
}

func (r *Ring) write(b batch, room int64) error {
	if err := r.prune(int64(len(b.data)), room); err != nil {
		return err
	}
	if int64(len(b.data)) > room {
		return errNoRoom
	}
	if r.file == nil {
		if err := os.MkdirAll(string(r.dir), 0o750); err != nil {
			return err
		}
		file, err := r.fs.Open(r.dir.pathOf(segment{number: b.at.Segment()}))
		if err != nil {
			return err
		}
		r.mu.Lock()
		r.file, r.segments = file, append(r.segments, segment{number: b.at.Segment()})
		r.mu.Unlock()
	}
	n, err := r.file.WriteAt(b.data, b.at.Offset())
	if n > 0 {
		r.mu.Lock()
		r.segments[len(r.segments)-1].size = b.at.Offset() + int64(n)
		r.mu.Unlock()
	}
	r.unsynced += n
	if err == nil && (r.unsynced >= syncBytes || time.Since(r.syncedAt) >= syncAfter) {
		r.unsynced, r.syncedAt, err = 0, time.Now(), r.file.Sync()
	}
	return err
}

// prune frees room until size more bytes fit.
func (r *Ring) prune(size, room int64) error {
	for len(r.segments) > 0 && (r.file == nil || len(r.segments) > 1) {
		needed := size
		for _, s := range r.segments {
			needed += s.size
		}
		var err error
		switch {
		case len(r.segments) >= maxSegments:
			err = r.remove(0)
		case needed > room:
			err = r.makeRoom(room)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Ring) remove(i int) error {
	s := r.segments[i]
	if !s.thinned { // A crash may have left a thinned one beside it.
		_ = os.Remove(r.dir.pathOf(segment{number: s.number, thinned: true}))
	}
	if err := r.fs.Remove(r.dir.pathOf(s)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	delete(r.verdicts, s.number)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.segments = slices.Delete(r.segments, i, i+1)
	return nil
}

func (r *Ring) endSegment() error {
	if r.file == nil {
		return nil
	}
	err := errors.Join(r.file.Sync(), r.file.Close())
	r.mu.Lock()
	r.file = nil
	r.mu.Unlock()
	if last := len(r.segments) - 1; r.segments[last].size == 0 {
		err = errors.Join(err, r.remove(last))
	}
	return err
}

// Close writes and syncs what is waiting.
func (r *Ring) Close() error {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.Flush()
	r.writer.Lock()
	defer r.writer.Unlock()
	return r.endSegment()
}
