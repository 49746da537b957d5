package mailbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A run that does not fit in a segment goes in pieces, between which other lanes and all answers have their turns.
const (
	// leastPiece is how far a record may overrun its segment, to save it from being cut.
	leastPiece = 256
	// maxBegun bounds the records that one host has begun to send another. Each takes half of what is left at most.
	maxBegun = 4 * MaxBytes
	// smallRecord waits for no larger one.
	smallRecord = 16 << 10
)

var errPieces = errors.New("its pieces add up to no run, or to too many")

// pieces holds the beginnings of records, of size bytes in all.
type pieces struct {
	begun map[pair][]byte
	size  int
}

// mayBegin has large records begin in the order in which they found no room, so that smaller ones cannot keep the largest out.
func (p *peer) mayBegin(l *outLane) bool {
	if l.rest != nil || l.resume || l.written || l.saysFarewell() {
		return true
	}
	if !l.unsent[0].Sure() && !p.m.calendar.KnowsTime() {
		return false
	}
	size := l.unsent[0].onWire()
	if 2*(size+leastPiece) <= maxBegun-p.begun && (size <= smallRecord || len(p.line) == 0 || p.line[0] == l) {
		return true
	}
	if !l.inLine {
		l.inLine, p.line = true, append(p.line, l)
	}
	return false
}

func (p *peer) tidyLine() {
	p.line = slices.DeleteFunc(p.line, func(l *outLane) bool {
		l.inLine = l.inLine && l.hasMore()
		return !l.inLine
	})
}

func (p *peer) begin(l *outLane, framed []byte) {
	_, header := binary.Uvarint(framed)
	l.rest = bytes.Clone(framed[header:])
	l.begun = len(l.rest)
	p.begun += l.begun
}

func (p *peer) putPiece(w *wire.Writer, l *outLane, size int) {
	size = min(size, len(l.rest))
	putRecord(w, kindPiece, func(w *wire.Writer) {
		l.put(w)
		w.Bool(size == len(l.rest))
		w.Raw(l.rest[:size])
	})
	l.rest = l.rest[size:]
	if len(l.rest) == 0 {
		p.begun, l.rest = p.begun-l.begun, nil
	}
}

// abandon has the other host drop the pieces that it has of a lane's record: an empty one says so.
func (p *peer) abandon(l *outLane) {
	if l.rest != nil {
		l.rest = l.rest[:0]
		p.putPiece(&p.early, l, 0)
		p.channel.Wake()
	}
}

func (p *peer) receivePiece(r *wire.Reader) error {
	agents, last, piece := readPair(r), r.Bool(), r.Rest()
	held := &p.pieces
	if held.begun == nil {
		held.begun = map[pair][]byte{}
	}
	held.begun[agents], held.size = append(held.begun[agents], piece...), held.size+len(piece)
	record := held.begun[agents]
	if r.Err() != nil || held.size > maxBegun || !last && len(piece) < leastPiece || len(piece) > 0 && recordKind(record[0]) != kindRun {
		return errPieces
	}
	if !last {
		return nil
	}
	delete(held.begun, agents)
	held.size -= len(record)
	if len(piece) == 0 {
		return nil
	}
	return p.Record(record)
}
