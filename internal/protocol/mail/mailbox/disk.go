package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/oldrows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// PayloadTables are those whose rows the store must make unreadable once they are deleted.
var PayloadTables = []core.Table{rows.Out.Runs, rows.In.Runs, oldrows.OutRuns, oldrows.InRuns}

func (m *Mailbox) write(outRuns []*outRun, inRuns []*inRun) {
	u, disk := &m.unsaved, m.env.Disk
	if len(outRuns)+len(inRuns) > 0 {
		m.calendar.NoteStart()
	}
	for _, r := range outRuns {
		e := m.entry(r.stream.Stream, &r.run)
		e.Payloads, r.stored = r.payloads.data, true
		rows.Out.Write(disk, r.id, &e)
		m.saveOut(r.stream)
	}
	for _, r := range inRuns {
		r.stream.lane.awaited, r.placed = false, true
		if r.blank == 0 {
			e := m.entry(r.stream.Stream, &r.run)
			e.Since, e.Sender, e.Payloads, r.stored = r.since, r.key, r.payloads.data, true
			e.Flags |= bit(r.unplaced, rows.Unplaced)
			m.writeRetaken(r)
			rows.In.Write(disk, r.id, &e)
		}
		m.saveIn(r.stream)
	}
	if len(u.outStreams)+len(u.inStreams) > 0 {
		rows.Age{Ran: m.age(m.env.Now()), Date: m.env.DateIn(0)}.Write(disk)
	}
	for _, key := range u.outStreams {
		if s := m.out.streams[key]; s == nil {
			disk.Delete(rows.Out.Streams, key.row())
		} else {
			s.unsaved = false
			disk.Put(rows.Out.Streams, key.row(), s.encode())
		}
	}
	for _, key := range u.inStreams {
		if s := m.in.streams[key]; s == nil {
			disk.Delete(rows.In.Streams, key.row())
			disk.Delete(rows.In.List, key.row())
		} else {
			m.writeIn(s)
		}
	}
	for _, r := range u.deletes {
		r.box.Delete(disk, r.id)
	}
	u.outStreams, u.inStreams, u.deletes = u.outStreams[:0], u.inStreams[:0], u.deletes[:0]
}

func (s Stream) row() []byte { return rows.Stream(s).Key() }

// entry leaves out the payloads.
func (m *Mailbox) entry(s Stream, r *run) rows.Entry {
	return rows.Entry{
		Stream: rows.Stream(s), Place: r.place, First: r.first, Last: r.last(), Life: r.life, Follows: r.follows, Leap: r.leap,
		Deadline: m.calendar.Stored(&r.Expiry), Flags: bit(r.eraless, rows.Eraless) | bit(r.byWall, rows.ByWall) | bit(r.afterLoss, rows.AfterLoss),
	}
}

func (s *outStream) encode() []byte {
	row := rows.Sent{Accepted: s.accepted, Consumed: s.consumed, KeepUntil: s.keepUntil, Brief: s.brief, Life: s.life}
	if at := slices.IndexFunc(s.runs, func(r *outRun) bool { return r.ahead && !r.stored }); at >= 0 {
		row.Accepted = s.runs[at].first - 1 // After a restart, the rest must count as new.
	}
	for _, o := range s.outcomes {
		if o.first > row.Accepted {
			break
		}
		row.Outcomes = append(row.Outcomes, rows.Outcome{First: o.first, Last: o.last, Place: o.place, Consumed: o.state == Consumed})
	}
	if len(s.runs) > 0 {
		row.Oldest = s.runs[0].place
	}
	for _, r := range s.runs {
		if r.state() == Queued {
			break
		}
		row.Acknowledged = r.last()
	}
	return row.Encode()
}

// writeIn lists the blanks. A run that has a place on the disk and no row yet is missing, as far as a restart can tell.
// A row with blanks has a copy in the list.
func (m *Mailbox) writeIn(s *inStream) {
	row := rows.Had{Consumed: s.consumed, KeepUntil: s.keepUntil, Listed: s.listed, Passed: s.passed, PassedAt: s.passedAt}
	for _, r := range s.runs {
		if r.placed && !r.stored {
			e := m.entry(s.Stream, &r.run)
			e.Flags |= bit(!r.isGap(), rows.Missing) | bit(r.unplaced, rows.Unplaced)
			row.Blanks = append(row.Blanks, e)
		}
	}
	m.writeCounterfoil(s)
	m.deleteDate(s)
	encoded := row.Encode()
	m.env.Disk.Put(rows.In.Streams, s.row(), encoded)
	if len(row.Blanks) > 0 {
		m.env.Disk.Put(rows.In.List, s.row(), encoded)
	} else if s.copied {
		m.env.Disk.Delete(rows.In.List, s.row())
	}
	s.unsaved, s.copied = false, len(row.Blanks) > 0
}

// putUntil writes a time so that no restart puts it off. A wrong clock can bring it forward.
func (m *Mailbox) putUntil(w *wire.Writer, until time.Duration) {
	rows.PutMillis(w, until-m.env.Now())
	rows.PutDate(w, m.env.DateIn(until-m.env.Now()))
}

func (m *Mailbox) readUntil(r *wire.Reader) time.Duration {
	return m.env.Now() + min(rows.ReadMillis(r), m.env.Until(rows.ReadDate(r)))
}
