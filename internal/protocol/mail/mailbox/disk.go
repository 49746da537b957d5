package mailbox

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Runs are kept by id, and streams by name. Losing any of them costs nothing while the agents and
// the other host keep theirs.
const (
	tableOutRuns    core.Table = "mail-out"
	tableOutStreams core.Table = "mail-sent"
	tableInRuns     core.Table = "mail-in"
	tableInStreams  core.Table = "mail-read"
	// tableLife has one row: the host's age, and the number of the incarnation that wrote it.
	tableLife core.Table = "mail-life"
)

// PayloadTables are those whose rows the store must make unreadable once they are deleted.
var PayloadTables = []core.Table{tableOutRuns, tableInRuns}

var lifeKey = []byte{0}

// clockStep is how far a wall clock may seem to have gone back over a restart, and still be believed.
const clockStep = time.Second

func (m *Mailbox) write(outRuns []*outRun, inRuns []*inRun) {
	u, disk := &m.unsaved, m.env.Disk
	for _, r := range outRuns {
		r.stream.lane.awaited = false
		m.writeRun(tableOutRuns, r.stream.Stream, &r.run, keys.Public{})
		m.saveOut(r.stream)
	}
	for _, r := range inRuns {
		r.stream.lane.awaited = false
		m.writeRun(tableInRuns, r.stream.Stream, &r.run, r.key)
		m.saveIn(r.stream)
	}
	if len(u.outStreams)+len(u.inStreams) > 0 {
		m.writeLife()
	}
	for _, s := range u.outStreams {
		s.unsaved = false
		if current := m.out.streams[s.Stream]; current == nil {
			disk.Delete(tableOutStreams, streamKey(s.Stream))
		} else {
			disk.Put(tableOutStreams, streamKey(s.Stream), current.encode())
		}
	}
	for _, s := range u.inStreams {
		s.unsaved = false
		if current := m.in.streams[s.Stream]; current == nil {
			disk.Delete(tableInStreams, streamKey(s.Stream))
		} else {
			disk.Put(tableInStreams, streamKey(s.Stream), current.encode())
		}
	}
	for _, id := range u.outDeletes {
		disk.Delete(tableOutRuns, runKey(id))
	}
	for _, id := range u.inDeletes {
		disk.Delete(tableInRuns, runKey(id))
	}
	u.outStreams, u.inStreams, u.outDeletes, u.inDeletes = u.outStreams[:0], u.inStreams[:0], u.outDeletes[:0], u.inDeletes[:0]
}

func runKey(id uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 8), id) }

func streamKey(s Stream) []byte {
	w := make(wire.Writer, 0, 16)
	s.put(&w)
	return w
}

func (m *Mailbox) writeLife() {
	var w wire.Writer
	putMillis(&w, m.age(m.env.Now()))
	w.Uint(m.env.Incarnation.Number)
	m.env.Disk.Put(tableLife, lifeKey, w)
}

// writeRun stores the deadline by the wall clock, the only one that outlives the process, and the
// time that was left, which caps what a wrong wall clock can add.
func (m *Mailbox) writeRun(table core.Table, s Stream, r *run, key keys.Public) {
	r.stored = true
	left := r.deadline - m.env.Now()
	w := make(wire.Writer, 0, len(r.payloads.data)+96)
	s.put(&w)
	w.Int(m.env.Wall().Add(left).UnixMilli() + 1)
	putMillis(&w, left)
	r.putMessages(&w)
	w.Uint(r.life)
	w.Raw(key[:])
	m.env.Disk.Put(table, runKey(r.id), w)
}

// encode stops before the first run that is not written. After a restart its agent must be able to send that anew.
func (s *outStream) encode() []byte {
	accepted, outcomes := s.accepted, s.outcomes
	if i := slices.IndexFunc(s.runs, func(r *outRun) bool { return !r.stored }); i >= 0 {
		accepted = s.runs[i].first - 1
		for len(outcomes) > 0 && outcomes[len(outcomes)-1].first > accepted {
			outcomes = outcomes[:len(outcomes)-1]
		}
	}
	w := make(wire.Writer, 0, 48)
	w.Uint(accepted)
	w.Uint(s.acknowledged)
	putMark(&w, s.consumed)
	wire.PutList(&w, outcomes, func(w *wire.Writer, o outcome) {
		w.Uint(o.first)
		w.Uint(o.last)
		w.Bool(o.state == Consumed)
		w.Bool(o.state != Consumed)
	})
	putMillis(&w, s.keepUntil)
	w.Bool(s.brief)
	return w
}

// encode leaves out the gaps behind a run that is not written, or after a restart that run would seem part of them.
func (s *inStream) encode() []byte {
	dropped, missing := s.dropped, s.missing
	if i := slices.IndexFunc(s.runs, func(r *inRun) bool { return !r.stored }); i >= 0 {
		dropped, missing = min(dropped, s.runs[i].first-1), min(missing, s.runs[i].first-1)
	}
	w := make(wire.Writer, 0, 72)
	putMark(&w, s.consumed)
	putMillis(&w, s.listUntil)
	putMillis(&w, s.keepUntil)
	w.Bool(s.listed)
	w.Uint(dropped)
	w.Uint(missing)
	w.Uint(s.passed.life)
	w.Raw(s.passed.key[:])
	return w
}

// restore reads the disk. A row that does not decode is dropped, like one that was lost.
// Rows of format version 1 end before the fields that were added since.
func (m *Mailbox) restore(restarted bool) {
	m.countAgents()
	life := wire.NewReader(m.env.Disk.Get(tableLife, lifeKey))
	m.ageAtStart = readMillis(life)
	lastLife := life.Uint()
	m.scan(tableOutStreams, m.restoreOutStream)
	m.scan(tableInStreams, m.restoreInStream)
	m.scan(tableOutRuns, m.restoreOutRun)
	m.scan(tableInRuns, m.restoreInRun)
	if restarted && lastLife > 0 {
		m.inherit(lastLife)
	}
	m.writeLife()
	for _, lane := range m.out.list {
		lane.restart()
	}
	for _, s := range m.in.streams {
		s.have = max(s.have, s.dropped)
	}
	m.withdraw(m.in.list)
	m.closeGaps()
	m.doubtRestored()
}

// closeGaps gives up at once on runs that seem to have expired while the host was down, if a held message of another
// session may follow them. Were the wall clock wrong, they would be sent again and come out of order.
func (m *Mailbox) closeGaps() {
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			if s.lapsed > s.have && lane.held.runs > 0 {
				m.drop(s, s.lapsed)
			}
		}
	}
}

// inherit makes the runs of the incarnation that this one replaces its own. That one may have had a lower number
// than a life which its disk had forgotten, and its runs would seem to have been overtaken.
func (m *Mailbox) inherit(life uint64) {
	for _, lane := range m.out.list {
		for _, r := range lane.unsent {
			if r.life == life {
				r.life = m.env.Incarnation.Number
				m.writeRun(tableOutRuns, r.stream.Stream, &r.run, keys.Public{})
			}
		}
	}
}

// scan deletes the rows for which restore returns false.
func (m *Mailbox) scan(table core.Table, restore func(key, value *wire.Reader) bool) {
	var useless [][]byte
	m.env.Disk.Scan(table, nil, func(key, value []byte) bool {
		if !restore(wire.NewReader(key), wire.NewReader(value)) {
			useless = append(useless, key)
		}
		return true
	})
	for _, key := range useless {
		m.env.Disk.Delete(table, key)
	}
}

func (m *Mailbox) restoreOutStream(key, r *wire.Reader) bool {
	stream, accepted, acknowledged, consumed := readStream(key), readSequence(r), readSequence(r), readMark(r)
	outcomes := wire.List(r, r.Left(), func(r *wire.Reader) outcome {
		o := outcome{first: readSequence(r), last: readSequence(r), state: Undeliverable}
		if r.Bool() {
			o.state = Consumed
		}
		r.Bool() // "May have arrived", which is never false now.
		return o
	})
	keepUntil, brief := RepeatWithin, false
	if r.Left() > 0 {
		keepUntil, brief = readMillis(r), r.Bool()
	}
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	for i := range outcomes {
		outcomes[i].keepUntil = keepUntil
	}
	s := m.outStream(stream)
	s.accepted, s.acknowledged, s.consumed, s.outcomes, s.keepUntil, s.brief = accepted, acknowledged, consumed, outcomes, keepUntil, brief
	s.lane.charged.addSessions(len(outcomes) * outcomeBytes)
	return true
}

func (m *Mailbox) restoreInStream(key, r *wire.Reader) bool {
	stream, consumed, listUntil := readStream(key), readMark(r), readMillis(r)
	keepUntil, listed, dropped, missing, passed := listUntil+RepeatWithin, true, uint64(0), uint64(0), place{}
	if r.Left() > 0 {
		keepUntil, listed, dropped, missing, passed.life = readMillis(r), r.Bool(), readSequence(r), readSequence(r), r.Uint()
		r.Fill(passed.key[:])
	}
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	s := m.addInStream(stream, m.ownerOf(stream))
	s.consumed, s.handed, s.have, s.passed = consumed, consumed, consumed.Sequence, passed
	s.listUntil, s.keepUntil = listUntil, max(s.keepUntil, keepUntil)
	s.dropped = dropped
	s.setListed(listed)
	if passed.key == m.keyOf(stream.From) {
		s.lane.order.note(s, passed)
	}
	if missing > s.have {
		until := m.env.Now() + startGrace
		if !m.local(stream.From) { // It is listed until markMargin after its last message expires.
			until = max(until, listUntil-markMargin-m.ageAtStart)
		}
		m.miss(s, missing, until)
	}
	return true
}

// ownerOf returns who pays for a stream that was read from the disk.
func (m *Mailbox) ownerOf(s Stream) *account {
	if p := m.peerOf(s.From); p != nil {
		return &p.held
	}
	return &account{}
}

// keyOf returns the present key of an agent's host, or a zero one.
func (m *Mailbox) keyOf(agent AgentID) (key keys.Public) {
	if host, ok := m.hostOf(agent); ok {
		key = m.env.Manifest().Hosts[host].Key
	}
	return key
}

func (m *Mailbox) readStored(key, r *wire.Reader) (stream Stream, stored run, sender keys.Public, ok bool) {
	id := key.Fixed64()
	stream, expires, left := readStream(r), r.Int(), readMillis(r)
	stored, sender = readMessages(r), m.keyOf(stream.From)
	if r.Left() > 0 {
		stored.life = r.Uint()
		r.Fill(sender[:])
	}
	leftByWall := time.UnixMilli(expires).Sub(m.env.Wall())
	stored.id, stored.stored, stored.deadline = id, true, m.env.Now()+min(max(leftByWall, 0), left)
	if leftByWall > left+clockStep {
		stored.expires = expires
	}
	m.lastID = max(m.lastID, id)
	return stream, stored, sender, key.Finish() == nil && r.Finish() == nil && stored.payloads.count > 0
}

func (m *Mailbox) restoreOutRun(key, r *wire.Reader) bool {
	stream, stored, _, ok := m.readStored(key, r)
	if !ok {
		return false
	}
	s := m.outStream(stream)
	for _, o := range s.outcomes { // The start of the run may be finished.
		if o.first <= stored.first && stored.last() <= o.last {
			return false
		}
		if o.first <= stored.first {
			stored.trim(o.last)
		}
	}
	if stored.last() <= s.acknowledged {
		stored.expires = 0 // The receiver's host has a deadline of its own for it.
	}
	m.enqueue(s, &outRun{run: stored, synced: true})
	return true
}

// restoreInRun leaves no gap yet for a run that seems expired. The wall clock may be wrong, and if so
// the sender's host is about to send the run again.
func (m *Mailbox) restoreInRun(key, r *wire.Reader) bool {
	stream, stored, sender, ok := m.readStored(key, r)
	if !ok {
		return false
	}
	s := m.in.streams[stream]
	if s == nil {
		s = m.addInStream(stream, m.ownerOf(stream))
		s.keepUntil = m.age(stored.deadline) + RepeatWithin
	}
	if stored.last() <= s.have {
		return false
	}
	s.setListed(true)
	s.listUntil = max(s.listUntil, m.age(stored.deadline)+markMargin)
	if stored.deadline <= m.env.Now() {
		s.lapsed = stored.last()
		m.miss(s, s.lapsed, m.env.Now()+startGrace)
		m.release(&stored, &m.unsaved.inDeletes) // In one write with the gap that it leaves.
		return true
	}
	stored.trim(s.have)
	m.keep(s, &inRun{run: stored, key: sender, owner: m.ownerOf(stream)})
	s.synced = s.have
	return true
}
