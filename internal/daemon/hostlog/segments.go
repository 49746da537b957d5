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
	// thinned is for one that a flood had filled. Its file has another ending, which version 6 passes over.
	thinned bool
}

const thinnedEnding = ".thinned"

// at returns the position of one of its bytes.
func (s segment) at(offset int64) block.LogPosition {
	if s.thinned {
		offset += thinBase
	}
	return block.LogPositionOf(s.number, offset)
}

func (d Dir) pathOf(s segment) string {
	path := filepath.Join(string(d), block.SegmentName(s.number))
	if s.thinned {
		path += thinnedEnding
	}
	return path
}

// segments lists the folder, oldest first. A missing folder is an empty log.
func (d Dir) segments() ([]segment, error) {
	files, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var found []segment
	for _, file := range files {
		name, thinned := strings.CutSuffix(file.Name(), thinnedEnding)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 32)
		if err != nil || number == 0 || name != block.SegmentName(uint32(number)) || len(found) > 0 && found[len(found)-1].number == uint32(number) {
			continue
		}
		if info, err := file.Info(); err == nil { // Otherwise it has just been pruned.
			found = append(found, segment{uint32(number), info.Size(), thinned})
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
		page.End = segments[n-1].at(segments[n-1].size)
	}
	for _, s := range segments {
		page.At = max(from, s.at(0))
		if page.At >= s.at(s.size) {
			continue
		}
		page.Data, err = read(page.At, int(min(int64(size), int64(s.at(s.size)-page.At))))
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
	page, _ := readPage(segments, last.at(max(0, last.size-tail)), tail, d.read)
	s := scanner{damaged: func(block.LogPosition, bool) {}, record: func(_ time.Time, data []byte) {
		if record, err := block.DecodeRecord(bytes.Clone(data)); err == nil {
			records = append(records, record)
		}
	}}
	s.feed(page)
	return records
}

func (d Dir) read(at block.LogPosition, size int) ([]byte, error) {
	file, err := os.Open(d.pathOf(segment{number: at.Segment(), thinned: at.Offset() >= thinBase}))
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	n, err := file.ReadAt(data, at.Offset()%thinBase)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], errors.Join(err, file.Close())
}
