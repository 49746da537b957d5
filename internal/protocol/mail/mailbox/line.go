package mailbox

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/lives"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// The head at a run's turn can be the life of any run before it, since those in between may expire. A run itself notes only a few.
// So its lane keeps the order of all lives since the last confirm.

// maxLine is how many lives that may be. The runs of a further one wait at their sender's host, unacknowledged.
const maxLine = 1 << 10

// hasRoomFor reports whether the lane can keep the order of a life.
func (l *inLane) hasRoomFor(life uint64) bool {
	tag, _ := mark.LifeTag(life)
	if l.line.Len() < maxLine || l.line.Has(tag) {
		return true
	}
	l.shortenLine()
	return l.line.Len() < maxLine
}

// shortenLine forgets the lives that can be the head no more.
func (l *inLane) shortenLine() {
	if !slices.ContainsFunc(l.streams, func(s *inStream) bool { return len(s.runs) > 0 }) {
		l.line = lives.Line{}
	} else if passed, tagged := mark.LifeTag(l.passed); tagged {
		l.line.DropBefore(passed)
	}
}

// extendLine is for a run that is about to join the queue, or to fill a place there. The row reaches the disk ahead of the run's.
func (m *Mailbox) extendLine(r *inRun) {
	l := r.stream.lane
	for o := range r.origins {
		tag, tagged := mark.LifeTag(o.life)
		if !tagged || l.line.Has(tag) || !l.hasRoomFor(o.life) {
			continue
		}
		l.shortenLine()
		earlier := slices.Clone(o.follows)
		if o.present {
			earlier = append(earlier, l.waitingLives()...)
		} else if last := l.line.Last(); last != nil && !slices.Contains(earlier, last[0]) {
			continue
		}
		if l.line.Add(tag, earlier); l.line.Len() > 1 {
			m.env.Disk.Put(rows.Lines, Stream{From: l.From, To: l.To}.row(), l.line.Encode())
		}
	}
}

func (l *inLane) waitingLives() (tags []uint32) {
	for _, s := range l.streams {
		for _, r := range s.runs {
			if tag, tagged := mark.LifeTag(r.life); tagged && len(tags) < maxLine && !slices.Contains(tags, tag) {
				tags = append(tags, tag)
			}
		}
	}
	return tags
}

func (m *Mailbox) restoreLine(key, r *wire.Reader) bool {
	stream, line := readStream(key), lives.ReadLine(r)
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	m.inLane(stream.pair()).line = line
	return true
}

// named returns a position's life with the tag that its delivery may have left out, if this host still has that message.
func (s *inStream) named(at Position) uint64 {
	if tag, tagged := mark.LifeTag(at.Life); !tagged || tag != 0 {
		return at.Life
	}
	for _, r := range slices.Backward(s.runs) {
		if last, missed := at.Stretch(r.first); r.first <= at.Sequence && (!missed || last < min(r.last(), at.Sequence)) {
			tag, _ := mark.LifeTag(r.life)
			return at.Life | bit(r.blank <= 1, uint64(tag)) // A longer gap may have been joined from several lives.
		}
	}
	return at.Life
}
