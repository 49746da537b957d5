package mailbox

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A run whose own life may be too early is acknowledged once a later one has taken it too. So the disk must have those lives first.

// saveRetaken is for a run that is held, and has gained a life.
func (m *Mailbox) saveRetaken(r *inRun) {
	if r.doubtful && r.stored && !r.retakenOnDisk {
		r.synced, m.unsaved.inRuns = false, append(m.unsaved.inRuns, r)
		m.saveLater()
	}
}

// writeRetaken is also for a run that is in no doubt, since that may be thanks to a later life that it came with.
func (m *Mailbox) writeRetaken(r *inRun) {
	if r.retakenOnDisk = len(r.again) > 0; !r.retakenOnDisk {
		return
	}
	var w wire.Writer
	wire.PutList(&w, r.again, func(w *wire.Writer, o origin) {
		w.Uint(o.life)
		rows.PutTags(w, o.follows)
		w.Bool(o.repeat)
	})
	m.env.Disk.Put(rows.Retaken, r.retakenRow(), w)
}

func (r *inRun) retakenRow() []byte { return slices.Concat(r.stream.row(), rows.Key(r.last())) }

func (m *Mailbox) deleteRetaken(r *inRun) {
	if r.retakenOnDisk {
		r.retakenOnDisk = false
		m.env.Disk.Delete(rows.Retaken, r.retakenRow())
	}
}

func (m *Mailbox) restoreRetaken(key, row *wire.Reader) bool {
	s, last := m.in.streams[readStream(key)], key.Fixed64()
	if key.Finish() != nil || s == nil {
		return false
	}
	at := slices.IndexFunc(s.runs, func(r *inRun) bool { return r.last() == last && r.blank == 0 })
	if at < 0 {
		return false
	}
	r := s.runs[at]
	again := wire.List(row, maxAgain, func(row *wire.Reader) origin {
		// No two share a channel, so none is known to have been taken before another of its life.
		return origin{life: row.Uint(), follows: rows.ReadTags(row), repeat: row.Bool(), heardAt: r.id, heardBy: spell{epoch: int(r.id)}}
	})
	if r.retakenOnDisk = row.Finish() == nil; r.retakenOnDisk {
		r.again = again
	}
	return r.retakenOnDisk
}
