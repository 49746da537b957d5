package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// putDeadline stores its date, and the time that was left, which caps what wrong clocks can add. putClocks must follow.
func (m *Mailbox) putDeadline(w *wire.Writer, r *run) core.Date {
	left := r.deadline - m.env.Now()
	date := m.env.DateIn(left + time.Millisecond)
	if r.date != nil {
		date = *r.date
	}
	w.Int(date.Own)
	putMillis(w, left)
	return date
}

func putClocks(w *wire.Writer, date core.Date) {
	w.Int(date.Near)
	w.Int(date.Far)
	w.Bool(date.Heard)
}

// readDeadline returns the latest that a deadline can be. Only redate knows better.
func (m *Mailbox) readDeadline(r *wire.Reader) (*core.Date, time.Duration) {
	return &core.Date{Own: r.Int()}, m.env.Now() + readMillis(r)
}

func readClocks(r *wire.Reader, date *core.Date) {
	date.Near, date.Far, date.Heard = r.Int(), r.Int(), r.Bool()
}

// knowsTime is false for a host that has just started, until a neighbour bears out its clock or all have had time to speak.
func (m *Mailbox) knowsTime() bool { return m.env.Now() >= m.graceEnds || m.env.ClockIsBacked() }

// dateRestored fixes the restored deadlines as soon as the time is known, before clocks can step back and put them off.
func (m *Mailbox) dateRestored() {
	if m.undated && m.knowsTime() {
		m.undated = false
		m.expire()
	}
}

// redate takes the time that the host was down out of a restored run's life.
func (m *Mailbox) redate(r *run, now time.Duration) {
	if r.date != nil && m.knowsTime() {
		r.deadline = now + min(r.deadline-now, m.env.Until(*r.date))
	}
}

// redateByAgent takes a repeat from an agent that repeats nothing which has expired. It knows better than any wall clock.
func (m *Mailbox) redateByAgent(s *outStream, again *outRun) {
	for _, r := range s.overlapping(again.first, again.last()) {
		if r.date != nil && r.last() <= again.last() {
			r.deadline, r.date = min(r.deadline, again.deadline), nil
			m.expiry.By(r.deadline)
			s.lane.askTurn()
		}
	}
}
