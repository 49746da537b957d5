package mailbox

import (
	"encoding/binary"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

const purposeCounterfoil = keys.Purpose("mail counterfoil")

// maxCovered bounds the sessions whose counterfoils one record brings.
const maxCovered = 64

// counterfoil shows a sender's host, whatever its disk says, that it once took a stream up to some number.
// Only that host can make or check one, so it costs a hash and no signature. The zero value is none.
type counterfoil struct{ last, code uint64 }

func (m *Mailbox) counterfoilOf(s Stream, last uint64) counterfoil {
	if m.counterfoilKey == (keys.Hash{}) {
		secret := m.env.Signer.Sign(keys.Digest(m.env.Manifest().NetworkID(), 0, purposeCounterfoil, nil)) // It is never shown.
		m.counterfoilKey = keys.Sum(secret[:])
	}
	w := wire.Borrow()
	defer w.Return()
	w.Raw(m.counterfoilKey[:])
	s.put(w)
	w.Uint(last)
	sum := keys.Sum(*w)
	return counterfoil{last, binary.BigEndian.Uint64(sum[:])}
}

// counterfoilFor is for a run that is about to leave. One covers all that wait behind it.
func (m *Mailbox) counterfoilFor(r *outRun) counterfoil {
	if !r.synced || r.last() <= r.stream.covered {
		return counterfoil{}
	}
	return m.cover(r.stream)
}

func (m *Mailbox) cover(s *outStream) counterfoil {
	s.covered = s.accepted
	return m.counterfoilOf(s.Stream, s.accepted)
}

// putWritten adds those of the runs that left ahead of their sync. None of them can be acknowledged sooner.
func (l *outLane) putWritten(w *wire.Writer) {
	l.put(w)
	bare := slices.DeleteFunc(slices.Clone(l.streams), func(s *outStream) bool { return len(s.runs) == 0 || s.covered == s.accepted })
	wire.PutList(w, bare[max(len(bare)-maxCovered, 0):], func(w *wire.Writer, s *outStream) {
		w.Fixed64(s.Session)
		l.peer.m.cover(s).put(w)
	})
}

func (p *peer) receiveWritten(r *wire.Reader) {
	agents := readPair(r)
	for range r.Count(maxCovered) {
		if s, brought := p.m.in.streams[Stream{agents.From, agents.To, r.Fixed64()}], readCounterfoil(r); s != nil && p.maySend(agents) {
			s.keepCounterfoil(brought)
		}
	}
	if lane := p.m.in.lanes[agents]; r.Finish() == nil && lane != nil {
		p.takeWritten(lane)
	}
}

func (s *inStream) keepCounterfoil(brought counterfoil) {
	if brought.last >= max(s.have, 1) {
		s.counterfoil = brought
	}
}

func (c counterfoil) put(w *wire.Writer) {
	w.Uint(c.last)
	w.Fixed64(c.code)
}

func readCounterfoil(r *wire.Reader) counterfoil { return counterfoil{rows.ReadNumber(r), r.Fixed64()} }

// writeCounterfoil keeps a stream's last one on the disk for as long as anything that it covers is unconfirmed there.
func (m *Mailbox) writeCounterfoil(s *inStream) {
	wanted := bit(len(s.runs) > 0 && s.runs[0].placed, s.counterfoil.last)
	if wanted == s.counterfoilStored {
		return
	}
	if s.counterfoilStored = wanted; wanted == 0 {
		m.env.Disk.Delete(rows.Counterfoils, s.row())
		return
	}
	var w wire.Writer
	s.counterfoil.put(&w)
	m.env.Disk.Put(rows.Counterfoils, s.row(), w)
}

func (m *Mailbox) restoreCounterfoil(key, r *wire.Reader) bool {
	s, stored := m.in.streams[readStream(key)], readCounterfoil(r)
	if key.Finish() != nil || r.Finish() != nil || s == nil || stored.last <= s.consumed.Sequence {
		return false
	}
	s.counterfoil, s.counterfoilStored = stored, stored.last
	return true
}
