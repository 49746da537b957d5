package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

const (
	recordHeader = 8
	// A mark is a row of its own, so that records keep the shape that they have always had.
	markPrefix = "\x01\x00\x08"
	markBytes  = len(markPrefix) + 8
	// recordOverhead is what a record takes besides its rows.
	recordOverhead = recordHeader + markBytes
	// secondCopy is where the file holds each record again, far from the first, and logBytes is the file's length.
	secondCopy = checkpointBytes
	logBytes   = 2 * secondCopy
	// endAt is where the file notes how far the log has been synced, in a sector of its own.
	endAt, endBytes = logBytes, markBytes + 8
	// growBytes is the step in which the file's holes are filled with zeros. A sync that
	// overwrites changes no metadata, and takes half the time of one that allocates.
	growBytes = 64 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// An epoch names a checkpoint: its count in the high half, and a random salt in the low.
// The count is 0 for a new store, and for one of format version 1 or 2, whose records have one copy and no mark.
type epoch uint64

func (e epoch) count() uint32 { return uint32(e >> 32) }
func (e epoch) salt() uint32  { return uint32(e) }
func (e epoch) mark() []byte  { return binary.BigEndian.AppendUint64([]byte(markPrefix), uint64(e)) }

// writeAhead is one file of records, reused from its start after each checkpoint.
// A record is a length, a checksum, the mark of the checkpoint that it follows, and rows. Each checksum continues the
// last, and the first continues the checkpoint's salt. The log ends at a record of which neither copy is sound.
type writeAhead struct {
	path        string
	file        disk.File
	mark        []byte
	end, filled int64
	checksum    uint32
	buffer      []byte
	// heads holds the beginnings of the last two records that this process wrote.
	heads []head
}

type head struct {
	at    int64
	bytes [recordOverhead]byte
}

// recover replays the log that follows a checkpoint, and reports what no crash can explain.
func (w *writeAhead) recover(after epoch, replay func([]byte) error, damage *damage) error {
	w.mark, w.checksum = after.mark(), after.salt()
	defer w.uncache()
	size, err := w.file.Size()
	if err != nil {
		return err
	}
	data := make([]byte, endAt+endBytes)
	if _, err := w.file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		return &readError{w.path, 0, int64(len(data)), err}
	}
	copies, oneCopyAt := [2][]byte{data[:logBytes], data[secondCopy:logBytes]}, int64(-1)
	for {
		first, second := w.next(copies[0]), w.next(copies[1])
		record := first
		if record == nil {
			record = second
		}
		if record == nil {
			break
		}
		rows, marked := bytes.CutPrefix(record, w.mark)
		if err := replay(rows); err != nil {
			return err
		}
		if marked && oneCopyAt < 0 && (first == nil || second == nil) {
			oneCopyAt = w.end
		}
		w.checksum, w.end = crc32.Update(w.checksum, castagnoli, record), w.end+int64(recordHeader+len(record))
	}
	switch {
	case after.count() > 0 && size < logBytes:
		damage.lost(anyTable, "store.wal was deleted or cut short")
	case w.end == 0 && !follows(after, copies):
		damage.lost(anyTable, "store.wal does not follow from store.db, so one of them was damaged or replaced")
	case w.writtenAfter(w.end, copies) || w.notedEnd(data[endAt:]) > w.end:
		damage.lost(anyTable, "both copies of a record in store.wal are damaged")
	case oneCopyAt >= 0 && w.writtenAfter(oneCopyAt, copies):
		damage.log.Warn("a record in store.wal is damaged; its other copy is sound, so nothing is lost", "offset", oneCopyAt)
	}
	// The last process may have died between a write and its sync, and cores will act on what was read.
	// A disk that fails here must not stop the start: the first job is a checkpoint, and nothing is promised before it.
	if w.end > 0 {
		_ = w.file.Sync()
	}
	return nil
}

// named returns the checkpoints whose marks the two copies of the first record have.
func (w *writeAhead) named() (checkpoints []epoch) {
	for _, at := range []int64{0, secondCopy} {
		mark := make([]byte, markBytes)
		_, err := w.file.ReadAt(mark, at+recordHeader)
		if number, marked := bytes.CutPrefix(mark, []byte(markPrefix)); err == nil && marked {
			checkpoints = append(checkpoints, epoch(binary.BigEndian.Uint64(number)))
		}
	}
	return checkpoints
}

// next returns one copy's record at the end of the log so far, or nil if that is not sound.
func (w *writeAhead) next(data []byte) []byte {
	data = data[min(w.end, int64(len(data))):]
	if len(data) < recordHeader {
		return nil
	}
	length := int64(binary.BigEndian.Uint32(data))
	if length == 0 || length > int64(len(data)-recordHeader) {
		return nil
	}
	record := data[recordHeader : recordHeader+length]
	if crc32.Update(w.checksum, castagnoli, record) != binary.BigEndian.Uint32(data[4:]) {
		return nil
	}
	return record
}

// writtenAfter reports whether a record was begun after the one at an offset. That one had then been synced, and cannot be torn.
func (w *writeAhead) writtenAfter(offset int64, copies [2][]byte) bool {
	from := min(offset+int64(recordOverhead), secondCopy)
	return bytes.Contains(copies[0][from:secondCopy], w.mark) || bytes.Contains(copies[1][from:], w.mark)
}

// follows reports whether a crash can have left a log with no sound record beside a checkpoint.
// It is then the log that the checkpoint made void, or its first record is torn.
func follows(checkpoint epoch, copies [2][]byte) bool {
	marked := false
	for _, data := range copies {
		if number, ok := bytes.CutPrefix(data[recordHeader:], []byte(markPrefix)); ok {
			found := epoch(binary.BigEndian.Uint64(number))
			if found == checkpoint || (found.count() < checkpoint.count() && found.salt() != checkpoint.salt()) {
				return true
			}
			marked = true
		}
	}
	earlierRelease := binary.BigEndian.Uint32(copies[0]) != 0 && binary.BigEndian.Uint32(copies[1]) == 0
	return !marked && (checkpoint.count() == 0 || (checkpoint.count() == 1 && earlierRelease))
}

// append returns nil once the rows, and all before them, are durable. The caller keeps the log within checkpointBytes.
func (w *writeAhead) append(rows []byte) error {
	if len(rows) == 0 && w.end > 0 {
		return w.file.Sync()
	}
	checksum := crc32.Update(crc32.Update(w.checksum, castagnoli, w.mark), castagnoli, rows)
	w.buffer = binary.BigEndian.AppendUint32(w.buffer[:0], uint32(markBytes+len(rows)))
	w.buffer = binary.BigEndian.AppendUint32(w.buffer, checksum)
	w.buffer = append(append(w.buffer, w.mark...), rows...)
	end, filled := w.end+int64(len(w.buffer)), w.filled
	if end > filled {
		filled = (end + growBytes - 1) / growBytes * growBytes
		if err := errors.Join(w.fill(end, filled), w.fill(secondCopy+end, secondCopy+filled)); err != nil {
			return err
		}
	}
	for _, at := range [...]int64{w.end, secondCopy + w.end} {
		if _, err := w.file.WriteAt(w.buffer, at); err != nil {
			return err
		}
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.heads = append(w.heads[max(0, len(w.heads)-1):], head{w.end, [recordOverhead]byte(w.buffer)})
	w.checksum, w.end, w.filled = checksum, end, filled
	// The note needs no sync, and may be lost: it never says more than has been synced.
	_, _ = w.file.WriteAt(w.endNote(uint32(end)), endAt)
	return nil
}

// fill writes zeros, a page at a time. Linux caches a larger write or read in one piece, which each small write would then dirty whole.
func (w *writeAhead) fill(from, to int64) (err error) {
	for zeros := make([]byte, pageBytes); from < to && err == nil; from += pageBytes - from%pageBytes {
		_, err = w.file.WriteAt(zeros[from%pageBytes:], from)
	}
	return err
}

// uncache drops the pieces that reading the whole file has left.
func (w *writeAhead) uncache() {
	if file, err := os.Open(w.path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only advice.
		_ = file.Close()
	}
}

// endNote tells damage to both copies of the last record from a write that a crash tore.
func (w *writeAhead) endNote(end uint32) []byte {
	note := binary.BigEndian.AppendUint32(slices.Clip(w.mark), end)
	return binary.BigEndian.AppendUint32(note, crc32.Checksum(note, castagnoli))
}

// notedEnd returns 0 for a note that is damaged, or is of another checkpoint.
func (w *writeAhead) notedEnd(note []byte) int64 {
	if end := binary.BigEndian.Uint32(note[markBytes:]); bytes.Equal(note, w.endNote(end)) {
		return int64(end)
	}
	return 0
}

// intact reports whether the last record, and the one that it continues, are still in the file. It reports each harm once.
func (w *writeAhead) intact() bool {
	for _, h := range w.heads {
		for _, at := range [...]int64{h.at, secondCopy + h.at} {
			var found [recordOverhead]byte
			if _, err := w.file.ReadAt(found[:], at); err != nil || found != h.bytes {
				w.heads = nil
				return false
			}
		}
	}
	return true
}

// prepare gives the file a first record and its full length before a checkpoint, so that a lack of either shows damage.
func (w *writeAhead) prepare() error {
	if w.end == 0 {
		if err := w.append(nil); err != nil {
			return err
		}
	}
	size, err := w.file.Size()
	if err == nil && size < logBytes {
		err = w.file.Truncate(logBytes)
	}
	return errors.Join(err, w.file.Sync())
}

// restart begins a checkpoint's log with an empty record, which shows a later start that the checkpoint was made.
func (w *writeAhead) restart(after epoch) error {
	w.mark, w.checksum, w.end, w.heads = after.mark(), after.salt(), 0, nil
	return w.append(nil)
}

// release erases a log that a checkpoint has just made void, and gives its space back.
// It leaves the first step of each copy, which a process's first record overwrites.
func (w *writeAhead) release() error {
	file, err := os.OpenFile(w.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	w.filled = min(w.filled, growBytes)
	return errors.Join(punch(file, growBytes, secondCopy-growBytes), punch(file, secondCopy+growBytes, secondCopy-growBytes), file.Close())
}
