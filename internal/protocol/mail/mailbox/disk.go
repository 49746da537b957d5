package mailbox

import (
	"cmp"
	"encoding/binary"
	"math"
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
	tableInStreams  core.Table = "mail-had"
	tableStarts     core.Table = "mail-starts"
	// tableLife has one row: the host's age, the number, the life and the leap of its incarnation, and the time by its wall clock.
	tableLife core.Table = "mail-life"
)

// PayloadTables are those whose rows the store must make unreadable once they are deleted.
var PayloadTables = []core.Table{tableOutRuns, tableInRuns}

var lifeKey = []byte{0}

func (m *Mailbox) write(outRuns []*outRun, inRuns []*inRun) {
	u, disk := &m.unsaved, m.env.Disk
	if len(outRuns)+len(inRuns) > 0 {
		m.noteStart()
	}
	for _, r := range outRuns {
		m.writeOutRun(r)
		m.saveOut(r.stream)
	}
	for _, r := range inRuns {
		r.stream.lane.awaited, r.placed = false, true
		if r.blank == 0 {
			w := m.encodeRun(r.stream.Stream, &r.run, r.key)
			w.Uint(r.place)
			m.putStart(&w, &r.run)
			w.Uint(r.since)
			r.leap.put(&w)
			disk.Put(tableInRuns, runKey(r.id), w)
		}
		m.saveIn(r.stream)
	}
	if len(u.outStreams)+len(u.inStreams) > 0 {
		m.writeLife()
	}
	for _, key := range u.outStreams {
		if s := m.out.streams[key]; s == nil {
			disk.Delete(tableOutStreams, streamKey(key))
		} else {
			s.unsaved = false
			disk.Put(tableOutStreams, streamKey(key), s.encode())
		}
	}
	for _, key := range u.inStreams {
		if s := m.in.streams[key]; s == nil {
			disk.Delete(tableInStreams, streamKey(key))
		} else {
			s.unsaved = false
			disk.Put(tableInStreams, streamKey(key), m.encodeIn(s))
			m.writeLastRow(s)
		}
	}
	for _, r := range u.deletes {
		disk.Delete(r.table, runKey(r.id))
	}
	u.outStreams, u.inStreams, u.deletes = u.outStreams[:0], u.inStreams[:0], u.deletes[:0]
}

// writeLastRow notes how far a stream's rows go, so that damage to one pair's puts no other's in doubt.
// The note's key is the stream's and one more byte, for which earlier builds drop it.
func (m *Mailbox) writeLastRow(s *inStream) {
	last := s.lastStored()
	if last == s.lastRow {
		return
	}
	s.lastRow = last
	if key := append(streamKey(s.Stream), 0); last == 0 {
		m.env.Disk.Delete(tableInStreams, key)
	} else {
		m.env.Disk.Put(tableInStreams, key, binary.AppendUvarint(nil, last))
	}
}

func (s *inStream) lastStored() uint64 {
	for _, r := range slices.Backward(s.runs) {
		if r.stored {
			return r.last()
		}
	}
	return 0
}

// restoreLastRow reads that note, which follows its stream's row.
func (m *Mailbox) restoreLastRow(stream Stream, r *wire.Reader) bool {
	s, last := m.in.streams[stream], readSequence(r)
	if s == nil || last == 0 || r.Finish() != nil {
		return false
	}
	s.lastRow = last
	return true
}

func (m *Mailbox) writeLife() {
	var w wire.Writer
	putMillis(&w, m.age(m.env.Now()))
	w.Uint(m.env.Incarnation.Number)
	w.Uint(m.life)
	w.Uint(m.leap.from)
	w.Uint(m.leap.to)
	w.Int(m.env.Wall().UnixMilli())
	m.env.Disk.Put(tableLife, lifeKey, w)
}

// restoreLife returns that of the incarnation which this one replaces, or 0.
func (m *Mailbox) restoreLife() (replaced uint64) {
	r := wire.NewReader(m.env.Disk.Get(tableLife, lifeKey))
	m.ageAtStart = readMillis(r)
	number, life := r.Uint(), r.Uint()
	m.life = max(m.env.Incarnation.Number, min(life, incarnationMask)+1)
	m.leap = readLeap(r).above(m.env.Incarnation.Number)
	if r.Left() > 0 {
		m.wasDown = max(m.env.Wall().Sub(time.UnixMilli(r.Int()))-m.env.Now(), 0)
	}
	if number == m.env.Replaces && number > 0 {
		return life
	}
	return m.env.Replaces
}

func runKey(id uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 8), id) }

func streamKey(s Stream) []byte {
	w := make(wire.Writer, 0, 16)
	s.put(&w)
	return w
}

func (m *Mailbox) writeOutRun(r *outRun) {
	w := m.encodeRun(r.stream.Stream, &r.run, keys.Public{})
	m.putStart(&w, &r.run)
	r.leap.put(&w)
	m.env.Disk.Put(tableOutRuns, runKey(r.id), w)
}

func (m *Mailbox) encodeRun(s Stream, r *run, key keys.Public) wire.Writer {
	r.stored = true
	w := make(wire.Writer, 0, len(r.payloads.data)+128)
	s.put(&w)
	date := m.putDeadline(&w, r)
	r.putMessages(&w)
	w.Uint(r.life)
	w.Raw(key[:])
	putClocks(&w, date)
	return w
}

func (s *outStream) encode() []byte {
	w := make(wire.Writer, 0, 48)
	w.Uint(max(s.accepted, s.counted))
	w.Uint(s.acknowledged)
	putMark(&w, s.consumed)
	wire.PutList(&w, s.outcomes, func(w *wire.Writer, o outcome) {
		w.Uint(o.first)
		w.Uint(o.last)
		w.Bool(o.state == Consumed)
		w.Bool(o.state != Consumed)
	})
	putMillis(&w, s.keepUntil)
	w.Bool(s.brief)
	for _, o := range s.outcomes {
		w.Uint(o.id)
	}
	if len(s.runs) > 0 {
		w.Uint(s.runs[0].id)
	}
	return w
}

// encodeIn lists the blanks. A run that has a place on the disk and no row yet is missing, as far as a restart can tell.
func (m *Mailbox) encodeIn(s *inStream) []byte {
	w := make(wire.Writer, 0, 48)
	putMark(&w, s.consumed)
	putMillis(&w, s.keepUntil)
	w.Bool(s.listed)
	w.Uint(s.passed)
	entries := s.runs
	if s.owesDropped() {
		entries = append(slices.Clip(entries), &inRun{run: run{first: s.have + 1, blank: s.dropped.last - s.have}, place: placeOfDropped, placed: true})
	}
	for _, r := range entries {
		if r.placed && !r.stored {
			w.Uint(r.place)
			w.Uint(r.first)
			w.Uint(r.last())
			w.Uint(r.life)
			w.Bool(!r.isGap())
			putClocks(&w, m.putDeadline(&w, &r.run))
		}
	}
	return w
}

// restore reads the disk. A row that does not decode is dropped, like one that was lost.
// Rows of format version 1 end before the fields that were added since.
func (m *Mailbox) restore() {
	m.countAgents()
	m.starting = true
	m.graceEnds = m.env.Now() + startGrace
	replaced := m.restoreLife()
	m.restoreStarts()
	m.scan(tableOutStreams, m.restoreOutStream)
	m.scan(tableInStreams, m.restoreInStream)
	oldStreams, oldRows := m.readOldStreams()
	m.scan(tableOutRuns, func(key, r *wire.Reader) bool { return m.restoreOutRun(key, r, replaced) })
	// Nothing shows whose run a damaged row was. So the inbox goes back to before it, as on an old disk, and senders' hosts refill it in order.
	damaged := uint64(math.MaxUint64)
	m.scan(tableInRuns, func(key, r *wire.Reader) bool {
		if id := *key; damaged == math.MaxUint64 && !m.restoreInRun(key, r) {
			damaged = id.Fixed64()
		}
		return damaged == math.MaxUint64
	})
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			s.runs = slices.DeleteFunc(s.runs, func(r *inRun) bool { return r.place > damaged })
			m.arrange(s)
			if s.lastRow != s.lastStored() {
				m.saveIn(s)
			}
		}
	}
	m.migrate(oldStreams, oldRows)
	m.forgetStarts()
	if replaced > 0 {
		m.inherit(replaced)
	}
	for _, lane := range m.out.list {
		lane.restart()
	}
	m.withdraw(m.in.list)
	for _, lane := range m.in.list {
		m.dropLeftBehind(lane)
	}
	m.doubtRestored()
	m.tellDropped()
}

// inherit gives the present life to the runs of one that it replaces. That one may have been lower
// than a life which its disk had forgotten, and its runs would seem to have been overtaken.
func (m *Mailbox) inherit(life uint64) {
	for _, lane := range m.out.list {
		for _, s := range lane.streams {
			for _, r := range s.runs {
				if r.life != m.lifeOf(lane.From, life) {
					continue
				}
				m.stamp(&r.run, lane.From)
				if r.stored {
					m.noteStart()
					m.writeOutRun(r)
					m.writeLife()
				}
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
	for i := range outcomes {
		outcomes[i].keepUntil = keepUntil
		if r.Left() > 0 {
			outcomes[i].id = r.Uint()
			m.lastID = max(m.lastID, outcomes[i].id)
		}
	}
	var oldest uint64
	if r.Left() > 0 {
		oldest = r.Uint()
	}
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	s := m.outStream(stream)
	s.oldest, m.lastID = oldest, max(m.lastID, oldest)
	s.accepted, s.acknowledged, s.consumed, s.outcomes, s.keepUntil, s.brief = accepted, acknowledged, consumed, outcomes, keepUntil, brief
	s.lane.charged.addSessions(len(outcomes) * outcomeBytes)
	return true
}

func (m *Mailbox) restoreInStream(key, r *wire.Reader) bool {
	stream := readStream(key)
	if key.Left() == 1 {
		return m.restoreLastRow(stream, r)
	}
	consumed, keepUntil, listed, passed := readMark(r), readMillis(r), r.Bool(), r.Uint()
	var blanks []*inRun
	for r.Left() > 0 && r.Err() == nil {
		b := &inRun{place: r.Uint(), run: run{first: max(readSequence(r), 1)}}
		b.blank, b.life, b.missing = max(readSequence(r), b.first)-b.first+1, r.Uint(), r.Bool()
		b.date, b.deadline = m.readDeadline(r)
		readClocks(r, &b.date.Date)
		blanks = append(blanks, b)
	}
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	s := m.restoreStream(stream, consumed, keepUntil, listed, passed)
	if n := len(blanks) - 1; n >= 0 && blanks[n].place == placeOfDropped {
		s.dropped.last, blanks = blanks[n].last(), blanks[:n]
		s.ask(m.peerOf(s.From))
	}
	s.runs = blanks
	return true
}

func (m *Mailbox) restoreStream(stream Stream, consumed Mark, keepUntil time.Duration, listed bool, passed uint64) *inStream {
	s := m.addInStream(stream, m.ownerOf(stream))
	s.charged.addSessions(gapsCost(consumed))
	s.consumed, s.handed, s.have, s.keepUntil = consumed, Mark{Sequence: consumed.Sequence}, consumed.Sequence, max(s.keepUntil, keepUntil)
	s.overstay = s.keepUntil - keepUntil + min(m.wasDown, keepUntil)
	s.setListed(listed)
	s.pass(passed)
	return s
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
	stream = readStream(r)
	date, deadline := m.readDeadline(r)
	stored, sender = readMessages(r), m.keyOf(stream.From)
	if r.Left() > 0 {
		stored.life = r.Uint()
		r.Fill(sender[:])
	}
	if stored.eraless = r.Left() == 0; !stored.eraless {
		readClocks(r, &date.Date)
	}
	stored.id, stored.stored, stored.mayRepeat, stored.deadline, stored.date = id, true, true, deadline, date
	m.lastID = max(m.lastID, id)
	return stream, stored, sender, key.Finish() == nil && stored.payloads.count > 0
}

func (m *Mailbox) restoreOutRun(key, r *wire.Reader, replaced uint64) bool {
	stream, stored, _, ok := m.readStored(key, r)
	m.readStart(r, &stored)
	stored.leap = readLeap(r)
	if !ok || r.Finish() != nil {
		return false
	}
	rowless := m.out.streams[stream] == nil
	s := m.outStream(stream)
	s.rowless = s.rowless || rowless
	for _, o := range s.outcomes { // The start of the run may be finished.
		if o.first <= stored.first && stored.last() <= o.last {
			return false
		}
		if o.first <= stored.first {
			stored.trim(o.last)
		}
	}
	// This process took it, and so has not been down since. Its clock may have been wrong all along, with no neighbour to say so.
	if replaced > 0 && stored.life&incarnationMask == replaced && stored.date != nil && !stored.date.Heard {
		stored.deadline, stored.date = min(stored.deadline, m.env.Now()+time.UnixMilli(stored.date.Own).Sub(m.env.Wall())), nil
	}
	m.enqueue(s, &outRun{run: stored, synced: true})
	return true
}

func (m *Mailbox) restoreInRun(key, r *wire.Reader) bool {
	stream, stored, sender, ok := m.readStored(key, r)
	place := stored.id
	if r.Left() > 0 {
		place = r.Uint()
	}
	m.readStart(r, &stored)
	since := m.env.Chain.AgentSince(stream.To)
	if r.Left() > 0 {
		since = r.Uint()
	}
	stored.leap = readLeap(r)
	if !ok || r.Finish() != nil {
		return false
	}
	s := m.in.streams[stream]
	if s == nil {
		s = m.restoreStream(stream, Mark{}, m.age(stored.deadline)+RepeatWithin, true, 0)
	}
	s.runs = append(s.runs, &inRun{run: stored, stream: s, place: place, since: since, key: sender, owner: m.ownerOf(stream), synced: true, restored: stored.date != nil})
	return true
}

// arrange puts in order the runs and blanks that were read. Where a crash has left both, the blank stands.
func (m *Mailbox) arrange(s *inStream) {
	read := s.runs
	slices.SortStableFunc(read, func(a, b *inRun) int { return cmp.Compare(a.first, b.first) })
	s.runs = nil
	for _, r := range read {
		if r.last() <= s.have {
			m.release(&r.run, tableInRuns)
			continue
		}
		r.trim(s.have)
		m.restoreEntry(s, r)
		if r.blank == 0 {
			r.charge(m, r.size)
		}
	}
}

// restoreEntry puts a run or a blank at the end of its stream.
func (m *Mailbox) restoreEntry(s *inStream, r *inRun) {
	if n := len(s.runs); n > 0 {
		r.place = max(r.place, s.runs[n-1].place)
	}
	if r.missing {
		s.lane.missing++
	}
	if !r.isGap() {
		s.noteLife(r.life)
	}
	r.stream, r.placed, r.mayRepeat, s.have, s.runs = s, true, true, r.last(), append(s.runs, r)
	m.lastID = max(m.lastID, r.place)
	s.setListed(true)
	m.expiry.By(r.deadline)
}
