package block

import "fmt"

// LogPosition is a place in a host's log on disk: a segment's number, from 1, and below it 32 bits of offset.
type LogPosition uint64

// LogPositionOf returns the place at an offset in a segment.
func LogPositionOf(segment uint32, offset int64) LogPosition {
	return LogPosition(segment)<<32 | LogPosition(offset)
}

// Segment returns the segment's number.
func (p LogPosition) Segment() uint32 { return uint32(p >> 32) }

// Offset returns the offset in the segment.
func (p LogPosition) Offset() int64 { return int64(uint32(p)) }

func (p LogPosition) String() string {
	return fmt.Sprintf("byte %d of %s", p.Offset(), SegmentName(p.Segment()))
}

// SegmentName returns the name of a segment's file.
func SegmentName(number uint32) string { return fmt.Sprintf("%010d.log", number) }

// Page is a stretch of one segment, as it lies on disk.
type Page struct {
	At   LogPosition
	Data []byte // Empty at the end of the log.
	// End is where the log ended when the page was read.
	End LogPosition
}
