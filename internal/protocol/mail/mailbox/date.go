package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// date is a deadline by wall clocks, the only ones that outlive a process. All three are in Unix milliseconds:
// by the host's own clock, and by the earlier and the later middle one among that and its neighbours'.
type date struct {
	own, least, most int64
	// heard says that any neighbour's was known.
	heard bool
}

// putDeadline also stores the time that was left, which caps what wrong clocks can add. putClocks must follow.
func (m *Mailbox) putDeadline(w *wire.Writer, r *run) date {
	left, d := r.deadline-m.env.Now(), r.date
	if d == nil {
		own, clocks := m.env.Wall().Add(left).UnixMilli()+1, m.env.Clocks()
		d = &date{own, own + clocks.Least.Milliseconds(), own + clocks.Most.Milliseconds(), clocks.Heard}
	}
	w.Int(d.own)
	putMillis(w, left)
	return *d
}

func (d date) putClocks(w *wire.Writer) {
	w.Int(d.least - d.own)
	w.Int(d.most - d.own)
	w.Bool(d.heard)
}

// readDeadline returns the latest that a deadline can be. Only redate knows better.
func (m *Mailbox) readDeadline(r *wire.Reader) (time.Duration, *date) {
	own := r.Int()
	return m.env.Now() + readMillis(r), &date{own, own, own, false}
}

func (d date) readClocks(r *wire.Reader) *date {
	return &date{d.own, d.own + r.Int(), d.own + r.Int(), r.Bool()}
}

// knowsTime is false for a host that has just started, until a neighbour bears out its clock or all have had time to speak.
func (m *Mailbox) knowsTime() bool {
	return m.env.Now() >= m.startedAt+startGrace || m.env.Clocks().Backed
}

// redate takes the time that the host was down out of a restored run's life. Where clocks are evenly split, either half can end it.
func (m *Mailbox) redate(r *run) {
	if r.date == nil {
		return
	}
	left := time.UnixMilli(r.date.own).Sub(m.env.Wall())
	if wall, clocks := m.env.Wall(), m.env.Clocks(); clocks.Heard {
		left = min(time.UnixMilli(r.date.least).Sub(wall.Add(clocks.Least)), time.UnixMilli(r.date.most).Sub(wall.Add(clocks.Most)))
	}
	r.deadline = m.env.Now() + min(max(left, 0), r.deadline-m.env.Now())
	m.expiry.By(r.deadline)
}
