package hostlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// An entry on disk is a head and then a block's record. The head is the mark, the
// record's length, the time in Unix milliseconds, the record's checksum and the
// head's own. The mark lets a reader find the next entry after damage.
const (
	mark     = "qml1"
	headSize = 24
	// maxRecord is more than a block of full frames to every neighbour needs.
	maxRecord = 32 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendEntry(b []byte, at time.Time, record []byte) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint32(append(b, mark...), uint32(len(record)))
	b = binary.BigEndian.AppendUint64(b, uint64(at.UnixMilli()))
	b = binary.BigEndian.AppendUint32(b, crc32.Checksum(record, castagnoli))
	b = binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
	return append(b, record...)
}

// entrySize returns the size of the entry whose head begins b, or 0 if that is no intact head.
func entrySize(b []byte) int {
	length := binary.BigEndian.Uint32(b[4:])
	if string(b[:4]) != mark || length > maxRecord || crc32.Checksum(b[:20], castagnoli) != binary.BigEndian.Uint32(b[20:]) {
		return 0
	}
	return headSize + int(length)
}

// recordOf returns a whole entry's record, or nil if it is damaged.
func recordOf(entry []byte) []byte {
	if len(entry) < headSize || entrySize(entry) != len(entry) ||
		crc32.Checksum(entry[headSize:], castagnoli) != binary.BigEndian.Uint32(entry[16:]) {
		return nil
	}
	return entry[headSize:]
}

// scanner cuts pages into entries, and steps over damage.
type scanner struct {
	// record is called for each intact entry. Its bytes are good only during the call.
	record func(at time.Time, record []byte)
	// damaged is called for each stretch of bad bytes. Torn says that the stretch ends its segment, as a crash leaves it.
	damaged func(at block.LogPosition, torn bool)

	unread []byte
	next   block.LogPosition // Where unread ends.
	bad    block.LogPosition // Where the present stretch of bad bytes began, or 0.
}

func (s *scanner) feed(page block.Page) {
	if page.At != s.next {
		s.end()
	}
	s.unread, s.next = append(s.unread, page.Data...), page.At+block.LogPosition(len(page.Data))
	rest := s.unread
	for len(rest) >= headSize {
		size := entrySize(rest)
		if size > len(rest) {
			break
		}
		if record := recordOf(rest[:size]); record != nil {
			s.mend(false)
			s.record(time.UnixMilli(int64(binary.BigEndian.Uint64(rest[8:]))), record)
		} else if s.bad == 0 {
			s.bad = s.next - block.LogPosition(len(rest))
		}
		if size == 0 {
			size = 1 + bytes.IndexByte(rest[1:], mark[0])
			if size == 0 {
				size = len(rest)
			}
		}
		rest = rest[size:]
	}
	s.unread = s.unread[:copy(s.unread, rest)]
}

// end closes a segment.
func (s *scanner) end() {
	if s.bad == 0 && len(s.unread) > 0 {
		s.bad = s.next - block.LogPosition(len(s.unread))
	}
	s.unread = s.unread[:0]
	s.mend(true)
}

func (s *scanner) mend(torn bool) {
	if s.bad != 0 {
		s.damaged(s.bad, torn)
		s.bad = 0
	}
}
