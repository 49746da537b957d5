package mailbox

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/oldrows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// restore reads the disk. A row that does not decode is dropped, like one that was lost.
func (m *Mailbox) restore() {
	m.countAgents()
	m.starting = true
	damaged := oldrows.Convert(m.env)
	m.lastAge = rows.ReadAge(m.env.Disk)
	m.calendar.Open(startGrace)
	rows.Scan(m.env.Disk, rows.Out.Streams, m.restoreOutStream)
	m.restoreEntries(rows.Out, m.restoreOutRun)
	rows.Scan(m.env.Disk, rows.In.Streams, m.restoreInStream)
	rows.Scan(m.env.Disk, rows.Lines, m.restoreLine)
	m.listMended = m.restoreEntries(rows.In, m.restoreInRun)
	rows.Scan(m.env.Disk, rows.Counterfoils, m.restoreCounterfoil)
	rows.Scan(m.env.Disk, rows.Retaken, m.restoreRetaken)
	rows.Scan(m.env.Disk, rows.Orphans, m.restoreOrphan)
	rows.Scan(m.env.Disk, rows.Witnesses, m.restoreWitness)
	m.restoreDates()
	m.calendar.ForgetStarts()
	for _, lane := range m.out.list {
		for _, s := range lane.streams {
			slices.SortFunc(s.runs, func(a, b *outRun) int { return cmp.Compare(a.first, b.first) })
			m.keepLife(s.life)
		}
		lane.restart()
	}
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			m.arrange(s)
		}
		m.joinLost(lane)
		for _, r := range lane.queue() { // The line's row may be lost, or from before some of them.
			m.extendLine(r)
		}
	}
	if damaged {
		m.cutInbox()
	}
	m.withdraw(m.in.list)
	for _, lane := range m.in.list {
		m.dropLeftBehind(lane)
	}
	m.doubtRestored()
	m.tellDropped()
}

// restoreEntries reads a box's entries in the order of their places, and deletes those that restore turns down.
// It reports whether the list lacked some, and no entry rested on the list alone.
func (m *Mailbox) restoreEntries(box rows.Box, restore func(*rows.Entry, run) bool) bool {
	var lacked, alone bool
	disk, entries, listed := m.env.Disk, map[uint64]*rows.Entry{}, map[uint64]bool{}
	read := func(key, r *wire.Reader) bool {
		id, e := key.Fixed64(), rows.ReadEntry(r)
		if key.Finish() != nil || r.Finish() != nil || len(e.Payloads) > 0 && !holdsPayloads(&e) {
			return false
		}
		entries[id], listed[id] = &e, listed[id] || len(e.Payloads) == 0
		return true
	}
	rows.Scan(disk, box.List, func(key, r *wire.Reader) bool {
		if box == rows.In && key.Left() > len(rows.Key(0)) {
			return m.restoreCopiedStream(key, r)
		}
		return read(key, r)
	})
	rows.Scan(disk, box.Runs, func(key, r *wire.Reader) bool {
		if box == rows.In && key.Left() > len(rows.Key(0)) {
			return m.restoreDeposit(key, r)
		}
		return read(key, r)
	})
	byPlace := func(a, b uint64) int {
		return cmp.Or(cmp.Compare(entries[a].Place, entries[b].Place), cmp.Compare(a, b))
	}
	for _, id := range slices.SortedFunc(maps.Keys(entries), byPlace) {
		e := entries[id]
		stored := m.runOf(e)
		stored.id, stored.stored, stored.lost, m.lastID = id, true, stored.blank > 0, max(m.lastID, id)
		if !restore(e, stored) {
			box.Delete(disk, id)
		} else if !listed[id] {
			box.Write(disk, id, e)
		}
		lacked, alone = lacked || !listed[id], alone || stored.lost
	}
	return lacked && !alone
}

func holdsPayloads(e *rows.Entry) bool {
	r := wire.NewReader(e.Payloads)
	readPayloads(r, int(min(e.Last-e.First, MaxMessages)+1))
	return r.Finish() == nil && e.Last-e.First < MaxMessages
}

// runOf returns a blank for an entry that has no payloads.
func (m *Mailbox) runOf(e *rows.Entry) run {
	r := run{
		place: e.Place, first: e.First, blank: e.Last - e.First + 1, origin: origin{life: e.Life, leap: e.Leap, follows: e.Follows},
		mayRepeat: true, eraless: e.Flags&rows.Eraless != 0, afterLoss: e.Flags&rows.AfterLoss != 0,
	}
	if len(e.Payloads) > 0 {
		r.blank, r.payloads, r.size = 0, Payloads{int(r.blank), e.Payloads}, len(e.Payloads)+room.RunOverhead
	}
	m.calendar.Restore(&r.Expiry, e.Deadline)
	r.byWall, m.lastID = !r.Sure() || e.Flags&rows.ByWall != 0, max(m.lastID, e.Place)
	return r
}

func (m *Mailbox) restoreOutStream(key, r *wire.Reader) bool {
	stream, row := readStream(key), rows.ReadSent(r)
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	s := m.outStream(stream)
	s.accepted, s.acknowledged, s.consumed, s.keepUntil, s.brief = row.Accepted, row.Acknowledged, row.Consumed, row.KeepUntil, row.Brief
	s.oldest, s.life, s.restored, m.lastID = row.Oldest, row.Life, true, max(m.lastID, row.Oldest)
	m.restoreOutcomes(s, &row)
	return true
}

func (m *Mailbox) restoreOutcomes(s *outStream, row *rows.Sent) {
	for _, o := range row.Outcomes {
		state := Undeliverable
		if o.Consumed {
			state = Consumed
		}
		s.outcomes, m.lastID = append(s.outcomes, outcome{o.First, o.Last, state, row.KeepUntil, o.Place}), max(m.lastID, o.Place)
	}
	s.lane.charged.AddSessions(len(row.Outcomes) * room.OutcomeBytes)
}

func (m *Mailbox) restoreOutRun(e *rows.Entry, stored run) bool {
	s := m.outStream(Stream(e.Stream))
	if !s.restored { // It has lost its own row.
		s.brief, s.restored = false, true
	}
	for _, o := range s.outcomes { // The start of the run may be finished.
		if o.first <= stored.first && stored.last() <= o.last {
			return false
		}
		if o.first <= stored.first {
			stored.trim(o.last)
		}
	}
	m.keepLife(stored.life)
	if tag, tagged := mark.LifeTag(stored.life); tagged && m.lives.OfThisProcess(tag) {
		m.calendar.NeverDown(&stored.Expiry)
	}
	stored.size = max(stored.size, room.RunOverhead)
	m.enqueue(s, &outRun{run: stored, synced: true, held: min(s.acknowledged, stored.last())})
	return true
}

func (m *Mailbox) keepLife(life uint64) {
	if tag, tagged := mark.LifeTag(life); tagged {
		m.lives.Keep(tag)
	}
}

func (m *Mailbox) restoreInStream(key, r *wire.Reader) bool {
	stream, row := readStream(key), rows.ReadHad(r)
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	s := m.restoreStream(stream, row)
	for _, e := range row.Blanks {
		s.runs = append(s.runs, &inRun{run: m.runOf(&e), missing: e.Flags&rows.Missing != 0, unplaced: e.Flags&rows.Unplaced != 0})
	}
	if len(row.Blanks) > 0 { // One of its two rows may be lost.
		s.copied = true
		m.saveIn(s)
	}
	return true
}

func (m *Mailbox) restoreCopiedStream(key, r *wire.Reader) bool {
	if name := *key; m.in.streams[readStream(&name)] != nil {
		return true
	}
	return m.restoreInStream(key, r)
}

func (m *Mailbox) restoreStream(stream Stream, row rows.Had) *inStream {
	s := m.addInStream(stream, m.ownerOf(stream))
	s.charged.AddSessions(gapsCost(row.Consumed))
	s.consumed, s.handed, s.have, s.keepUntil = row.Consumed, Mark{Sequence: row.Consumed.Sequence}, row.Consumed.Sequence, max(s.keepUntil, row.KeepUntil)
	s.forgotten = m.lastAge.DateAt(row.KeepUntil)
	s.setListed(row.Listed)
	s.pass(row.Passed, row.PassedAt)
	m.lastID = max(m.lastID, row.PassedAt)
	return s
}

// ownerOf returns who pays for a stream that was read from the disk.
func (m *Mailbox) ownerOf(s Stream) *room.Account {
	if p := m.peerOf(s.From); p != nil {
		return &p.held
	}
	return &room.Account{}
}

func (m *Mailbox) restoreInRun(e *rows.Entry, stored run) bool {
	s := m.in.streams[Stream(e.Stream)]
	if s == nil {
		s = m.restoreStream(Stream(e.Stream), rows.Had{KeepUntil: m.age(stored.Deadline) + RepeatWithin, Listed: true})
		if e.First > 1 { // Its own row is lost, so nothing says that the numbers before this are gaps, nor where they stood.
			before := run{place: e.Place, first: 1, blank: e.First - 1, Expiry: expiry.At(stored.Deadline), mayRepeat: true, afterLoss: true}
			s.runs = []*inRun{{run: before, missing: true}}
		}
	}
	r := &inRun{run: stored, stream: s, since: e.Since, key: e.Sender, missing: stored.lost, synced: !stored.lost, restored: !stored.Sure()}
	r.unplaced = e.Flags&rows.Unplaced != 0
	r.doubtful, r.cleared = r.unplaced || m.doubtsOrder(r), !r.missing && r.place < s.lane.passedAt
	if s.runs = append(s.runs, r); r.missing { // It moves to its stream's row.
		m.release(&r.run, &rows.In)
		r.done, r.stored = false, false
		m.saveIn(s)
	}
	return true
}

// arrange puts in order the runs and blanks that were read. Where a crash has left both, the blank stands.
func (m *Mailbox) arrange(s *inStream) {
	read := s.runs
	slices.SortStableFunc(read, func(a, b *inRun) int { return cmp.Compare(a.first, b.first) })
	s.runs = nil
	for _, r := range read {
		if r.last() <= s.have {
			m.release(&r.run, &rows.In)
			continue
		}
		r.trim(s.have)
		if n := len(s.runs); n > 0 {
			r.place = max(r.place, s.runs[n-1].place)
		}
		if !r.isGap() {
			s.noteLife(r.life)
		}
		r.stream, r.owner, r.placed, s.have, s.runs = s, m.ownerOf(s.Stream), true, r.last(), append(s.runs, r)
		s.lane.missing += change(false, r.missing)
		s.lane.notePlace(r)
		r.charge(m, r.size)
		s.setListed(true)
		m.expiry.By(r.Deadline)
	}
}
