package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A stored run has its deadline on the running clock of the start that took it, and one row for each start says when
// that was. So a wall clock that is put right later mends all deadlines at once. Each also has a date of its own, in case that row is lost.

// clockEvery spaces the looks at the wall clocks.
const clockEvery = time.Second

// dated is a deadline that was read from the disk.
type dated struct {
	core.Date
	// start is 0 for a row that names none. Otherwise the deadline is at on its clock.
	start uint64
	at    time.Duration
	// limit is when it ends if the host has been down for no time.
	limit time.Duration
}

func (m *Mailbox) storedDeadline(r *run) rows.Deadline {
	left := r.deadline - m.env.Now()
	if d := r.date; d != nil {
		return rows.Deadline{Date: d.Date, Left: left, Start: d.start, At: d.at}
	}
	return rows.Deadline{Date: m.env.DateIn(left + time.Millisecond), Left: left, Start: m.startID, At: r.deadline}
}

// restoreDeadline sets the latest that a deadline can be. Only redate knows better. If the machine has run ever since, no wall clock has a say.
func (m *Mailbox) restoreDeadline(r *run, stored rows.Deadline) {
	d := &dated{stored.Date, stored.Start, stored.At, m.env.Now() + stored.Left}
	r.date, r.deadline = d, d.limit
	from, known := m.starts[d.start]
	if !known {
		return
	}
	if !slices.Contains(m.startsInUse, d.start) {
		m.startsInUse = append(m.startsInUse, d.start)
	}
	if boot := m.env.Boot; boot.ID != 0 && boot.ID == from.Boot.ID && boot.Uptime >= from.Boot.Uptime {
		r.deadline, r.date = min(r.deadline, from.Boot.Uptime+d.at-boot.Uptime), nil
		return
	}
	d.Date = from.Date
	d.Own += (d.at + time.Millisecond).Milliseconds()
}

func (m *Mailbox) restoreStarts() {
	m.startID, m.started, m.starts = m.env.Incarnation.Nonce|1, rows.Start{Boot: m.env.Boot}, map[uint64]rows.Start{}
	m.wallAtStart = m.env.Wall().Add(-m.env.Now())
	rows.Scan(m.env.Disk, rows.Starts, func(key, r *wire.Reader) bool {
		id, s := key.Fixed64(), rows.ReadStart(r)
		if key.Finish() != nil || r.Finish() != nil {
			return false
		}
		m.starts[id] = s
		return true
	})
}

// forgetStarts comes after the runs are read.
func (m *Mailbox) forgetStarts() {
	rows.Scan(m.env.Disk, rows.Starts, func(key, _ *wire.Reader) bool { return slices.Contains(m.startsInUse, key.Fixed64()) })
	m.starts, m.startsInUse = nil, nil
}

// noteStart writes when this start was, unless the disk says about the same.
func (m *Mailbox) noteStart() {
	date, was := m.env.DateIn(time.Millisecond-m.env.Now()), m.started.Date
	const slack = 100 // In milliseconds.
	moved := max(date.Own-was.Own, was.Own-date.Own, date.Near-was.Near, was.Near-date.Near, date.Far-was.Far, was.Far-date.Far)
	if m.startStored && moved <= slack && date.Heard == was.Heard {
		return
	}
	m.started.Date, m.startStored = date, true
	m.env.Disk.Put(rows.Starts, rows.Key(m.startID), m.started.Encode())
}

// knowsTime is false for a host that has just started, until a neighbour bears out its clock or all have had time to speak.
func (m *Mailbox) knowsTime() bool { return m.env.Now() >= m.graceEnds || m.env.ClockIsBacked() }

// followClocks fixes the restored deadlines as soon as the time is known, before clocks can step back and put them off.
func (m *Mailbox) followClocks() {
	if m.undated && m.knowsTime() {
		m.undated = false
		m.expire()
	}
	if now := m.env.Now(); now >= m.clockLookAt && m.startID != 0 {
		m.clockLookAt = now + clockEvery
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
		if r.byWall && r.last() <= again.last() {
			r.deadline, r.date, r.byWall = min(r.deadline, again.deadline), nil, false
			m.expiry.By(r.deadline)
			s.lane.askTurn()
		}
	}
}
