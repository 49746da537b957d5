package block

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A packet that carries its origin's signature may cross a link ahead, in a frame that nobody signs.
// The connection's next signed frame covers it: it lists the packet as if it had carried it.

// MaxAhead is the most packets that one frame may cover.
const MaxAhead = 128

// unsignedMark begins a frame that goes ahead. A signed one begins with fewer skipped blocks.
const unsignedMark = MaxGap

// SelfSigned reports whether the packet carries its origin's signature.
func (p *Packet) SelfSigned() bool { return p.Flooded || p.Seal != nil }

// Listed returns the entry by which blocks list the packet.
func (p *Packet) Listed() *Entry {
	if p.Seal != nil {
		return &p.Seal.entry
	}
	return &p.Entry
}

// CountAhead returns how many packets a frame has if it is unsigned and can be decoded, and 0 if it claims to be signed.
func CountAhead(frame []byte) int {
	if len(frame) < 2 || frame[0] != unsignedMark {
		return 0
	}
	return int(frame[1])
}

// appendAhead appends a frame of self-signed packets.
func (s *Builder) appendAhead(frame wire.Writer, packets []Packet) []byte {
	frame.Byte(unsignedMark)
	frame.Byte(byte(len(packets)))
	frame.Uint(s.author().Manifest.Number)
	s.cutRuns(nil, packets)
	s.putRuns(&frame)
	clear(s.runs)
	return frame
}

func (f *Frame) readAhead(r *wire.Reader) {
	count := CountAhead(r.Raw(2))
	f.Header, f.Skipped = Header{Manifest: r.Uint()}, nil
	f.readRuns(r)
	if len(f.packets) != count || count > MaxAhead || slices.ContainsFunc(f.Runs, func(run Run) bool { return !run.Flooded() && !run.Sealed() }) {
		r.Fail("no frame that may go ahead")
	}
}

// appendCovers appends the runs that list packets without carrying them.
func appendCovers(runs []Run, covered Entries) []Run {
	for some := range slices.Chunk(covered, MaxGroup*entrySize) {
		runs = append(runs, Run{tag: tagCovered, entries: some})
	}
	return runs
}
