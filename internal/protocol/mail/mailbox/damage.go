package mailbox

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/oldrows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// The store drops a row that it cannot read, and names only its table. Each entry is in two tables, so one that
// loses its payloads keeps its place. Only damage to both leaves holes that no old disk has.

// MendedTables are those on whose losses rowsLost acts.
var MendedTables = []core.Table{
	rows.Out.Runs, rows.Out.List, rows.Out.Streams, rows.In.Runs, rows.In.List, rows.In.Streams,
	oldrows.OutRuns, oldrows.Sent, oldrows.InRuns, oldrows.Had,
}

// rowsLost acts on what a start has found. Later on, memory has all that the rows held.
func (m *Mailbox) rowsLost(table core.Table) {
	if !m.starting {
		return
	}
	m.damaged = append(m.damaged, table)
	lost := func(tables ...core.Table) bool {
		return slices.ContainsFunc(tables, func(table core.Table) bool { return slices.Contains(m.damaged, table) })
	}
	if lost(rows.Out.Runs, rows.Out.List, rows.Out.Streams, oldrows.OutRuns, oldrows.Sent) {
		for _, lane := range m.out.list {
			for _, s := range lane.streams {
				m.awaitUnknown(s, s.consumed.Sequence+1, s.accepted)
			}
		}
	}
	if table == rows.Out.Streams || table == oldrows.Sent {
		m.markLoss()
	}
	if lost(rows.In.List) && (!m.listMended || lost(rows.In.Runs, rows.In.Streams)) || lost(oldrows.InRuns, oldrows.Had) {
		m.cutInbox()
		m.withdraw(m.in.list)
		m.save(-1, nil) // The next start sees no sign of the damage.
	}
}

// markLoss is for an outbox that has lost the row of some stream, and with it any gaps that it owed.
func (m *Mailbox) markLoss() {
	for _, lane := range m.out.list {
		for _, s := range lane.streams {
			for _, r := range s.runs {
				if r.afterLoss = true; r.stored {
					m.saveRun(r, true)
				}
			}
		}
	}
	m.save(-1, nil) // The next start sees no sign of the damage.
}

// cutInbox lets all runs go, since any may have stood behind one that is lost. Their senders' hosts send them again, in order.
func (m *Mailbox) cutInbox() {
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			if s.finished() || m.peerOf(s.From) == nil { // If its sender has left the mesh, nothing more can come, in any order.
				continue
			}
			all := &inRun{stream: s, owner: m.ownerOf(s.Stream), placed: true, unplaced: true, run: run{
				place: s.runs[0].place, first: s.consumed.Sequence + 1, blank: s.have - s.consumed.Sequence, Expiry: expiry.At(m.env.Now() + MaxExpiry), mayRepeat: true,
			}}
			for _, r := range s.runs {
				r.setMissing(false)
				m.releaseIn(r)
			}
			s.runs, lane.last = []*inRun{all}, nil
			all.setMissing(true)
			m.saveIn(s)
		}
	}
}

// retakenBy returns how far a life has had the run from its agent. One start has a new life each time that the agent comes back to its host.
func (r *outRun) retakenBy(life uint64) uint64 { return bit(r.retakenIn == life, r.retaken) }

// retake takes a repeat of unfinished messages. Those of an earlier life count as of this one too, and those that have lost their payloads get them back.
func (m *Mailbox) retake(s *outStream, again *outRun, b *Batch) {
	from := again.first
	if b.Consumed+1 >= from {
		from = 1
	}
	for _, r := range slices.Clone(s.overlapping(again.first, again.last())) {
		switch retaken := r.retakenBy(again.life); {
		case r.lost && m.room(s.lane, again) == nil:
			m.refillOut(r, again)
		case r.blank == 0 && r.life != again.life && retaken < r.last() && from <= max(r.first, retaken+1):
			m.lives.Use()
			if r.retaken, r.retakenIn, r.owed = max(retaken, again.last()), again.life, true; s.lane.lacked || m.leftBehind(r) {
				s.sendAgainFrom(r.first)
			}
		}
	}
}

// refillOut replaces an entry that has lost its payloads by the repeated part, and what is left of it on either side.
func (m *Mailbox) refillOut(hole, again *outRun) {
	s, before, part, after := hole.stream, *hole, *again, *hole
	part.cut(hole.first, hole.last())
	part.place, part.origin, part.eraless, part.retaken, part.mayRepeat, part.stream = hole.place, hole.origin, hole.eraless, part.last(), true, s
	part.retakenIn, part.afterLoss, before.blank = again.life, hole.afterLoss, part.first-hole.first
	after.first, after.blank = part.last()+1, hole.last()-part.last()
	pieces := slices.DeleteFunc([]*outRun{&before, &part, &after}, func(r *outRun) bool { return r.last() < r.first })
	m.lives.Use()
	m.releaseOut(hole)
	for _, r := range pieces {
		r.stored, r.held = false, 0
		m.own(&r.run)
		m.charge(s, r)
		m.saveRun(r, true)
	}
	at := slices.Index(s.runs, hole)
	s.runs = slices.Replace(s.runs, at, at+1, pieces...)
	s.sendAgainFrom(part.first)
}

// awaitUnknown is for messages that the outbox has counted, and has neither an entry nor an outcome for. The receiver's
// host may have a good copy, so they stay unfinished, as runs with no payloads, until its mark covers them or they have expired.
func (m *Mailbox) awaitUnknown(s *outStream, first, last uint64) {
	if last = min(last, s.accepted); first > last || s.knows(first, last) {
		return
	}
	next, latest := uint64(1), s.latestDeadline(m)
	for _, known := range append(s.describe(1, s.accepted), Receipt{First: s.accepted + 1}) {
		if next < known.First && next <= last && first < known.First {
			r := &outRun{run: run{first: next, blank: known.First - next, size: room.RunOverhead, Expiry: expiry.At(latest)}, stream: s, synced: true}
			at, _ := slices.BinarySearchFunc(s.runs, next, compareLast)
			s.runs = slices.Insert(s.runs, at, r)
			s.lane.charged.AddRuns(r.size)
		}
		next = known.Last + 1
	}
	m.expiry.By(latest)
	m.finishConsumed(s)
}

// knows reports whether each of some messages has a run or an outcome.
func (s *outStream) knows(first, last uint64) bool {
	known := uint64(0)
	for _, r := range s.describe(first, last) {
		known += r.Last - r.First + 1
	}
	return known > last-first
}
