package mailbox

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A host's age stands still while it is down, and other hosts go on to forget the sessions that it still holds.
// So a stream that is unfinished at a start gets a date for that, which later starts keep.

// mayBeForgotten reports whether other hosts may no longer know a stream. The clocks of most neighbours outvote this host's.
func (m *Mailbox) mayBeForgotten(s *inStream) bool {
	return s.forgotten != core.Date{} && (!m.calendar.KnowsTime() || m.env.Until(s.forgotten) == 0)
}

// restoreDates comes after the streams and their runs are read, and before the age is written again.
func (m *Mailbox) restoreDates() {
	rows.Scan(m.env.Disk, rows.Dates, func(key, r *wire.Reader) bool {
		s, date := m.in.streams[readStream(key)], rows.ReadDate(r)
		if key.Finish() != nil || r.Finish() != nil || s == nil || len(s.runs) == 0 {
			return false
		}
		s.forgotten, s.forgottenStored = date, true
		return true
	})
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			if len(s.runs) > 0 && !s.forgottenStored && s.forgotten != (core.Date{}) {
				var w wire.Writer
				rows.PutDate(&w, s.forgotten)
				m.env.Disk.Put(rows.Dates, s.row(), w)
				s.forgottenStored = true
			}
		}
	}
}

func (m *Mailbox) deleteDate(s *inStream) {
	if s.forgottenStored && (s.forgotten == core.Date{} || s.finished()) {
		s.forgottenStored = false
		m.env.Disk.Delete(rows.Dates, s.row())
	}
}
