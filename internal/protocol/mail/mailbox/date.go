package mailbox

import "github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"

// followClocks fixes the restored deadlines as soon as the time is known, before clocks can step back and put them off.
func (m *Mailbox) followClocks() {
	if m.undated && m.calendar.KnowsTime() {
		m.undated = false
		m.expire()
	}
	if m.out.held.Runs+m.in.held.Runs > 0 {
		m.calendar.Follow()
	}
}

// redateByAgent takes a repeat from an agent that repeats nothing which has expired. It knows better than any wall clock.
func (m *Mailbox) redateByAgent(s *outStream, again *outRun) {
	for _, r := range s.overlapping(again.first, again.last()) {
		if r.byWall && r.last() <= again.last() {
			r.Expiry, r.byWall = expiry.At(min(r.Deadline, again.Deadline)), false
			m.expiry.By(r.Deadline)
			s.lane.askTurn()
		}
	}
}
