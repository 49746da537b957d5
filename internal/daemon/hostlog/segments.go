package hostlog

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// Dir is the folder of a log's segments. It may be read while a host writes to it.
type Dir string

// In returns where a host keeps its log, given its data folder.
func In(data string) Dir { return Dir(filepath.Join(data, "log")) }

type segment struct {
	number uint32
	size   int64
}

func (d Dir) path(number uint32) string { return filepath.Join(string(d), block.SegmentName(number)) }

// segments lists the folder, oldest first. A missing folder is an empty log.
func (d Dir) segments() ([]segment, error) {
	files, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var found []segment
	for _, file := range files {
		number, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), ".log"), 10, 32)
		if err != nil || number == 0 || file.Name() != block.SegmentName(uint32(number)) {
			continue
		}
		if info, err := file.Info(); err == nil { // Otherwise it has just been pruned.
			found = append(found, segment{uint32(number), info.Size()})
		}
	}
	return found, nil
}

// Page returns up to size bytes from the given position, or from the first one after it that is still kept.
func (d Dir) Page(from block.LogPosition, size int) (block.Page, error) {
	segments, err := d.segments()
	if err != nil {
		return block.Page{}, err
	}
	return readPage(segments, from, size, d.read)
}

func readPage(segments []segment, from block.LogPosition, size int, read func(at block.LogPosition, size int) ([]byte, error)) (page block.Page, err error) {
	if n := len(segments); n > 0 {
		page.End = block.LogPositionOf(segments[n-1].number, segments[n-1].size)
	}
	for _, s := range segments {
		page.At = max(from, block.LogPositionOf(s.number, 0))
		if page.At >= block.LogPositionOf(s.number, s.size) {
			continue
		}
		page.Data, err = read(page.At, int(min(int64(size), s.size-page.At.Offset())))
		if !errors.Is(err, fs.ErrNotExist) && (err != nil || len(page.Data) > 0) {
			return page, err
		}
	}
	return block.Page{At: page.End, End: page.End}, nil
}

// Tail returns the intact blocks near the end of the log, oldest first.
func (d Dir) Tail() (records []*block.Record) {
	const tail = 256 << 10
	segments, _ := d.segments() // A log that cannot be read has no known end.
	if len(segments) == 0 {
		return nil
	}
	last := segments[len(segments)-1]
	page, _ := readPage(segments, block.LogPositionOf(last.number, max(0, last.size-tail)), tail, d.read)
	s := scanner{damaged: func(block.LogPosition, bool) {}, record: func(_ time.Time, data []byte) {
		if record, err := block.DecodeRecord(bytes.Clone(data)); err == nil {
			records = append(records, record)
		}
	}}
	s.feed(page)
	return records
}

func (d Dir) read(at block.LogPosition, size int) ([]byte, error) {
	file, err := os.Open(d.path(at.Segment()))
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	n, err := file.ReadAt(data, at.Offset())
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], errors.Join(err, file.Close())
}
