package mailbox

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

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
)

// blockedPause is how often a pair is looked at that waits for something other than bytes.
const blockedPause = 5 * time.Second

// clockStep is how far a wall clock may seem to have gone back over a restart, and still be believed.
const clockStep = time.Second

// unsaved is what the next commit writes. A run that is finished before then is never written.
type unsaved struct {
	outRuns               []*outRun
	inRuns                []*inRun
	outStreams            []*outStream
	inStreams             []*inStream
	outDeletes, inDeletes []uint64
	waiters               []func(error)
}

func (m *Mailbox) saveOut(s *outStream) {
	if !s.unsaved {
		s.unsaved = true
		m.unsaved.outStreams = append(m.unsaved.outStreams, s)
		m.commits.soon(0)
	}
}

func (m *Mailbox) saveIn(s *inStream) {
	if !s.unsaved {
		s.unsaved = true
		m.unsaved.inStreams = append(m.unsaved.inStreams, s)
		m.commits.soon(0)
	}
}

func (m *Mailbox) release(r *run, deletes *[]uint64) {
	if r.done, r.payloads.data = true, nil; r.stored {
		*deletes = append(*deletes, r.id)
	}
	m.commits.soon(0)
}

// Sync calls done once all that has been sent and confirmed is on disk. It waits for no other work.
func (m *Mailbox) Sync(done func(error)) {
	m.unsaved.waiters = append(m.unsaved.waiters, done)
	m.commits.after(0)
}

// commit writes what has changed, and sends the statuses and acknowledgements that are owed.
func (m *Mailbox) commit() {
	for _, p := range m.duePeers {
		p.due = false
		p.channel.Wake()
	}
	m.duePeers = m.duePeers[:0]
	if m.in.blocking = slices.DeleteFunc(m.in.blocking, (*peer).unblock); len(m.in.blocking) > 0 {
		m.commits.after(blockedPause)
	}

	u := &m.unsaved
	u.outRuns = slices.DeleteFunc(u.outRuns, func(r *outRun) bool { return r.done })
	u.inRuns = slices.DeleteFunc(u.inRuns, func(r *inRun) bool { return r.done })
	waiters := u.waiters
	u.waiters = nil
	if err := m.env.Disk.Err(); err != nil {
		// Messages still flow from memory, where they are bounded. Only the promises stop.
		m.commits.after(retryPause)
		tellAll(waiters, err)
		return
	}
	m.write()
	outRuns, inRuns, lastID := u.outRuns, u.inRuns, m.lastID
	u.outRuns, u.inRuns = nil, nil
	if len(outRuns)+len(inRuns)+len(waiters) == 0 {
		return // Nothing is promised on the strength of the other writes.
	}
	m.env.Disk.Sync(func(err error) {
		if err == nil {
			m.synced(outRuns, inRuns, lastID)
		} else {
			u.outRuns, u.inRuns = append(outRuns, u.outRuns...), append(inRuns, u.inRuns...)
			m.commits.after(retryPause)
		}
		tellAll(waiters, err)
	})
}

func tellAll(waiters []func(error), err error) {
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrDisk, err)
	}
	for _, done := range waiters {
		done(err)
	}
}

func (m *Mailbox) synced(outRuns []*outRun, inRuns []*inRun, lastID uint64) {
	m.durable = max(m.durable, lastID)
	for _, r := range outRuns {
		if !r.done {
			r.stream.tell()
		}
	}
	for _, r := range inRuns {
		if s := r.stream; !r.done {
			s.synced = max(s.synced, r.last())
			s.statusDue(m.peerOf(s.From))
		}
	}
}

func (m *Mailbox) write() {
	u, disk := &m.unsaved, m.env.Disk
	for _, r := range u.outRuns {
		m.writeRun(tableOutRuns, r.stream.Stream, &r.run)
	}
	for _, r := range u.inRuns {
		m.writeRun(tableInRuns, r.stream.Stream, &r.run)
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
			disk.Put(tableInStreams, streamKey(s.Stream), current.encode(m.env.Now()))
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

// writeRun stores the deadline by the wall clock, the only one that outlives the process, and the
// time that was left, which caps what a wrong wall clock can add.
func (m *Mailbox) writeRun(table core.Table, s Stream, r *run) {
	if r.stored {
		return
	}
	r.stored = true
	left := r.deadline - m.env.Now()
	w := make(wire.Writer, 0, len(r.payloads.data)+48)
	s.put(&w)
	w.Int(m.env.Wall().Add(left).UnixMilli() + 1)
	putMillis(&w, left)
	r.putMessages(&w)
	m.env.Disk.Put(table, runKey(r.id), w)
}

func (s *outStream) encode() []byte {
	w := make(wire.Writer, 0, 32)
	w.Uint(s.accepted)
	w.Uint(s.acknowledged)
	putMark(&w, s.consumed)
	wire.PutList(&w, s.outcomes, func(w *wire.Writer, r Receipt) {
		w.Uint(r.First)
		w.Uint(r.Last)
		w.Bool(r.State == Consumed)
		w.Bool(r.MayHaveArrived)
	})
	return w
}

func (s *inStream) encode(now time.Duration) []byte {
	w := make(wire.Writer, 0, 16)
	putMark(&w, s.consumed)
	putMillis(&w, s.keepUntil-now)
	return w
}

// restore reads the disk. A record that does not decode is dropped, like one that was lost.
func (m *Mailbox) restore() {
	m.scan(tableOutStreams, m.restoreOutStream)
	m.scan(tableInStreams, m.restoreInStream)
	m.scan(tableOutRuns, m.restoreOutRun)
	m.scan(tableInRuns, m.restoreInRun)
	m.durable = m.lastID
	for _, lane := range m.out.list {
		lane.restart()
	}
}

// scan deletes the records for which restore returns false.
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
	outcomes := wire.List(r, keptOutcomes, func(r *wire.Reader) Receipt {
		outcome := Receipt{Stream: stream, First: readSequence(r), Last: readSequence(r), State: Undeliverable}
		if r.Bool() {
			outcome.State = Consumed
		}
		outcome.MayHaveArrived = r.Bool()
		return outcome
	})
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	s := m.outStream(stream)
	s.accepted, s.acknowledged, s.consumed, s.outcomes = accepted, acknowledged, consumed, outcomes
	return true
}

func (m *Mailbox) restoreInStream(key, r *wire.Reader) bool {
	stream, consumed, keep := readStream(key), readMark(r), readMillis(r)
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	s := m.inStream(stream, nil)
	if s != nil {
		s.consumed, s.handed, s.have = consumed, consumed, consumed.Sequence
		s.keepUntil = m.env.Now() + max(keep, markMargin)
	}
	return s != nil
}

func (m *Mailbox) readRun(key, r *wire.Reader) (stream Stream, stored run, ok bool) {
	id := key.Fixed64()
	stream, expires, left := readStream(r), time.UnixMilli(r.Int()), readMillis(r)
	stored = readMessages(r)
	stored.id, stored.stored, stored.deadline = id, true, m.env.Now()+min(max(expires.Sub(m.env.Wall()), 0), left)
	if expires.Sub(m.env.Wall()) > left+clockStep {
		stored.expires = expires
	}
	m.lastID = max(m.lastID, id)
	return stream, stored, key.Finish() == nil && r.Finish() == nil && stored.payloads.count > 0
}

func (m *Mailbox) restoreOutRun(key, r *wire.Reader) bool {
	stream, stored, ok := m.readRun(key, r)
	if !ok {
		return false
	}
	s := m.outStream(stream)
	for _, outcome := range s.outcomes { // The start of the run may be finished.
		if outcome.First <= stored.first && stored.last() <= outcome.Last {
			return false
		}
		if outcome.First <= stored.first {
			stored.trim(outcome.Last)
		}
	}
	if stored.last() <= s.acknowledged {
		stored.expires = time.Time{} // It cannot have been reported as never arriving.
	}
	m.enqueue(s, &outRun{run: stored, left: true})
	return true
}

// restoreInRun leaves no gap for a run that seems expired. The wall clock may be wrong, and if so
// the sender's host is about to send the run again.
func (m *Mailbox) restoreInRun(key, r *wire.Reader) bool {
	stream, stored, ok := m.readRun(key, r)
	if !ok || stored.deadline <= m.env.Now() {
		return false
	}
	s := m.inStream(stream, nil)
	if s == nil || stored.last() <= s.have {
		return false
	}
	stored.trim(s.have)
	m.hold(s, stored)
	s.synced, s.keepUntil = s.have, max(s.keepUntil, stored.deadline+markMargin)
	return true
}
