package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

const purposeCounterfoil = keys.Purpose("mail counterfoil")

// maxCovered bounds the sessions whose counterfoils one record brings. One that is full is followed by another.
const maxCovered = 64

// One host can have checkBurst counterfoils checked at once, and then one in each checkGap.
const checkBurst, checkGap = 256, 10 * time.Millisecond

// counterfoil shows that a sender's host once took a stream up to some number. It outlasts that host's disk and key,
// and a move of the sender. The zero value is none.
type counterfoil struct {
	last uint64
	// The signature is under the key that host has in some manifest.
	host      core.HostID
	manifest  uint64
	signature keys.Signature
}

func (m *Mailbox) counterfoilOf(s Stream, last uint64) counterfoil {
	return counterfoil{last, m.env.Self, m.env.Manifest().Number, m.env.Signer.Sign(m.counterfoilDigest(s, last))}
}

func (m *Mailbox) counterfoilDigest(s Stream, last uint64) keys.Hash {
	w := wire.Borrow()
	defer w.Return()
	s.put(w)
	w.Uint(last)
	return keys.Digest(m.env.Manifest().NetworkID(), 0, purposeCounterfoil, *w)
}

// believes reports whether a counterfoil is from a present or former host of the sender, under a key that is not convicted.
// The thief of a replaced one knows only sessions that he could have ended while it was valid.
func (m *Mailbox) believes(s Stream, c counterfoil) bool {
	key, _, err := m.env.Chain.KeyAt(c.manifest, c.host)
	if host, placed := m.hostOf(s.From); err != nil || !placed || c.host != host && !slices.Contains(m.formerHosts(s.From), c.host) {
		return false
	}
	_, _, convicted := m.env.Standing.Convicted(key)
	return !convicted && m.env.Manifest().Suite.Verify(key, m.counterfoilDigest(s, c.last), c.signature)
}

// answerAsk says what the outbox has of a stream. A question that is passed over comes again with the next word of a former host.
func (p *peer) answerAsk(stream Stream, s *outStream, shown counterfoil) {
	said, accepted := word{}, uint64(0)
	if s != nil {
		said, accepted = word{known: s.consumed.Keep(mark.FewGaps), unfinished: len(s.runs) > 0, closed: s.closed()}, s.accepted
	}
	if shown.last > accepted {
		if !p.mayCheck() {
			return
		}
		if p.m.believes(stream, shown) {
			said.kept, said.taken = accepted, shown.last
		}
	}
	p.say(kindWord, stream, said.put)
}

func (p *peer) mayCheck() bool { return p.checks.Take(p.m.env.Now(), checkGap, checkBurst) }

// counterfoilFor is for a run that is about to leave. One covers all that wait behind it.
func (m *Mailbox) counterfoilFor(r *outRun) counterfoil {
	if s := r.stream; !s.begun { // The receiver's host has dropped any that came before it knew the stream.
		s.begun, s.covered = true, 0
	}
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
	bare := slices.DeleteFunc(slices.Clone(l.streams), func(s *outStream) bool { return !s.needsCover() })
	l.written = len(bare) >= maxCovered
	wire.PutList(w, bare[:min(len(bare), maxCovered)], func(w *wire.Writer, s *outStream) {
		w.Fixed64(s.Session)
		l.peer.m.cover(s).put(w)
	})
}

// needsCover is false for a stream of which nothing has left. Its first run brings the counterfoil.
func (s *outStream) needsCover() bool {
	return len(s.runs) > 0 && s.covered != s.accepted && (s.begun || slices.ContainsFunc(s.runs, func(r *outRun) bool { return r.sentTo != 0 }))
}

func (p *peer) receiveWritten(r *wire.Reader) {
	agents, count := readPair(r), r.Count(maxCovered)
	for range count {
		if s, brought := p.m.in.streams[Stream{agents.From, agents.To, r.Fixed64()}], readCounterfoil(r); s != nil && p.maySend(agents) {
			s.keepCounterfoil(brought)
		}
	}
	if lane := p.m.in.lanes[agents]; r.Finish() == nil && lane != nil && count < maxCovered {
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
	wire.PutID(w, c.host)
	w.Uint(c.manifest)
	w.Raw(c.signature[:])
}

func readCounterfoil(r *wire.Reader) counterfoil {
	c := counterfoil{last: rows.ReadNumber(r), host: wire.ID[core.HostID](r), manifest: r.Uint()}
	r.Fill(c.signature[:])
	return c
}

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
