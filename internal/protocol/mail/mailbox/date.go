package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A stored run has its deadline on the running clock of the start that took it, and one row for each start says when
// that was. So a wall clock that is put right later mends all deadlines at once. Each also has a date of its own, in case that row is lost.

// clockEvery spaces the looks at the wall clocks.
const clockEvery = time.Second

// start is when Loop.Now read 0 in some incarnation.
type start struct {
	id   uint64
	date core.Date
	boot core.Boot
}

// dated is a deadline that was read from the disk.
type dated struct {
	core.Date
	// start is 0 for a row that names none. Otherwise the deadline is at on its clock.
	start uint64
	at    time.Duration
	// limit is when it ends if the host has been down for no time.
	limit time.Duration
}

// putDeadline stores its date, and the time that was left, which caps what wrong clocks can add. putClocks must follow.
func (m *Mailbox) putDeadline(w *wire.Writer, r *run) core.Date {
	left := r.deadline - m.env.Now()
	date := m.env.DateIn(left + time.Millisecond)
	if r.date != nil {
		date = r.date.Date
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
func (m *Mailbox) readDeadline(r *wire.Reader) (*dated, time.Duration) {
	d := &dated{Date: core.Date{Own: r.Int()}, limit: m.env.Now() + readMillis(r)}
	return d, d.limit
}

func readClocks(r *wire.Reader, date *core.Date) {
	date.Near, date.Far, date.Heard = r.Int(), r.Int(), r.Bool()
}

// putStart ends a run's row.
func (m *Mailbox) putStart(w *wire.Writer, r *run) {
	id, at := m.started.id, r.deadline
	if r.date != nil {
		id, at = r.date.start, r.date.at
	}
	w.Fixed64(id)
	putMillis(w, at)
}

// readStart dates a run by its start's row. If the machine has run ever since, no wall clock has a say.
func (m *Mailbox) readStart(r *wire.Reader, stored *run) {
	if r.Left() == 0 {
		return
	}
	d := stored.date
	d.start, d.at = r.Fixed64(), readMillis(r)
	from, known := m.starts[d.start]
	if !known {
		return
	}
	if !slices.Contains(m.startsInUse, d.start) {
		m.startsInUse = append(m.startsInUse, d.start)
	}
	if boot := m.env.Boot; boot.ID != 0 && boot.ID == from.boot.ID && boot.Uptime >= from.boot.Uptime {
		stored.deadline, stored.date = min(stored.deadline, from.boot.Uptime+d.at-boot.Uptime), nil
		return
	}
	d.Date = from.date
	d.Own += (d.at + time.Millisecond).Milliseconds()
}

func (m *Mailbox) restoreStarts() {
	m.started, m.starts = start{id: m.env.Incarnation.Nonce | 1, boot: m.env.Boot}, map[uint64]start{}
	m.wallAtStart = m.env.Wall().Add(-m.env.Now())
	m.scan(tableStarts, func(key, r *wire.Reader) bool {
		s := start{id: key.Fixed64(), date: core.Date{Own: r.Int()}}
		readClocks(r, &s.date)
		s.boot = core.Boot{ID: r.Fixed64(), Uptime: readMillis(r)}
		if key.Finish() != nil || r.Finish() != nil {
			return false
		}
		m.starts[s.id] = s
		return true
	})
}

// forgetStarts comes after the runs are read.
func (m *Mailbox) forgetStarts() {
	m.scan(tableStarts, func(key, _ *wire.Reader) bool { return slices.Contains(m.startsInUse, key.Fixed64()) })
	m.starts, m.startsInUse = nil, nil
}

// noteStart writes when this start was, unless the disk says about the same.
func (m *Mailbox) noteStart() {
	date, was := m.env.DateIn(time.Millisecond-m.env.Now()), m.started.date
	const slack = 100 // In milliseconds.
	moved := max(date.Own-was.Own, was.Own-date.Own, date.Near-was.Near, was.Near-date.Near, date.Far-was.Far, was.Far-date.Far)
	if m.startStored && moved <= slack && date.Heard == was.Heard {
		return
	}
	m.started.date, m.startStored = date, true
	var w wire.Writer
	w.Int(date.Own)
	putClocks(&w, date)
	w.Fixed64(m.started.boot.ID)
	putMillis(&w, m.started.boot.Uptime)
	m.env.Disk.Put(tableStarts, runKey(m.started.id), w)
}

// knowsTime is false for a host that has just started, until a neighbour bears out its clock or all have had time to speak.
func (m *Mailbox) knowsTime() bool { return m.env.Now() >= m.graceEnds || m.env.ClockIsBacked() }

// followClocks fixes the restored deadlines as soon as the time is known, before clocks can step back and put them off.
func (m *Mailbox) followClocks() {
	if m.undated && m.knowsTime() {
		m.undated = false
		m.expire()
	}
	if now := m.env.Now(); now >= m.clockLookAt && m.started.id != 0 {
		m.clockLookAt = now + clockEvery
		m.raiseLife()
		if m.startStored && m.out.held.runs+m.in.held.runs > 0 {
			m.keepStart()
		}
	}
}

func (m *Mailbox) keepStart() {
	was := m.started
	if m.noteStart(); m.started != was {
		m.env.Disk.Sync(func(error) {})
	}
}

// redate takes the time that the host was down out of a restored run's life. Once a neighbour has borne out the clock, that is final.
func (m *Mailbox) redate(r *run, now time.Duration) {
	if r.date == nil || !m.knowsTime() {
		return
	}
	left := m.env.Until(r.date.Date)
	if now+left > r.date.limit+clockEvery { // Most clocks show a time before the run was written, so they say nothing of how long ago that was.
		left = max(time.UnixMilli(r.date.Own).Sub(m.env.Wall()), 0)
	}
	// Its own clock, as it read at the start, is one more. Among those that are close, the one that leaves less counts.
	if first := time.UnixMilli(r.date.Own).Sub(m.wallAtStart.Add(now)); first > left-core.PlainlyWrong {
		left = min(left, max(first, 0))
	}
	r.deadline = now + min(r.deadline-now, left)
	if m.env.ClockIsBacked() && !m.env.Wall().Before(m.env.Manifest().Issued) {
		r.date = nil
	}
}

// disputedUntil returns how long a restored run lives by the half of the clocks that leaves it more, or 0 if they are not evenly split.
func (m *Mailbox) disputedUntil(r *run) time.Duration {
	now := m.env.DateIn(0)
	if r.date == nil || now.Near == now.Far || !m.knowsTime() || m.env.Wall().Before(m.env.Manifest().Issued) {
		return 0
	}
	moved := min(now.Near-r.date.Near, now.Far-r.date.Far)
	return m.env.Now() + min(r.date.limit-m.env.Now(), time.UnixMilli(r.date.Own-moved).Sub(time.UnixMilli(now.Own)))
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
