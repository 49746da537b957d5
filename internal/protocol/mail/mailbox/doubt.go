package mailbox

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// startGrace is the least that a starting host waits for the word of senders' hosts, before it trusts its own disk and clock.
const startGrace = 3 * time.Second

// resendGrace is how long an agent gets to send again what its host has lost.
const resendGrace = 10 * time.Second

// ask has the sender's host say how far it knows a stream to be consumed, and whether it has more of it.
func (s *inStream) ask(p *peer) {
	s.asking = true
	s.statusDue(p)
}

// askAgain repeats a lane's open questions, for a sender's host that has had none of them or has forgotten them.
func (m *Mailbox) askAgain(lane *inLane) {
	for _, s := range lane.streams {
		if s.asking {
			s.statusDue(m.peerOf(s.From))
		}
	}
}

// takeWord takes the answer to ask. A host that has nothing unfinished may have restarted, and be about to get the
// missing messages from its agent again. If they do not come within resendGrace, they become a gap.
func (m *Mailbox) takeWord(s *inStream, known Mark, unfinished bool) {
	m.confirm(s, known)
	// What the host still has may end short of what is missing, if its disk is old. So each later status asks again.
	s.asking = unfinished && s.missing > s.have
	if !unfinished && s.missing > s.have {
		s.missingUntil = min(s.missingUntil, m.env.Now()+resendGrace)
		m.expiry.By(s.missingUntil)
	}
	if !unfinished && s.finished() && !m.local(s.From) && m.Limits.crowded(s.lane) {
		s.listUntil = min(s.listUntil, m.age(m.env.Now())+listMargin)
	}
	if s.unsure {
		s.unsure = false
		s.lane.unsure--
		m.offerIfSure(s.lane)
	}
}

// doubtRestored holds back what was read from the disk. The disk may be old and the messages long
// consumed, or their sender's host may have been quarantined meanwhile.
func (m *Mailbox) doubtRestored() {
	m.startedAt = m.env.Now()
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			if !s.finished() {
				s.unsure, lane.restored = true, true
				lane.unsure++
				s.ask(m.peerOf(s.From))
			}
		}
	}
	if slices.ContainsFunc(m.in.list, func(l *inLane) bool { return l.restored }) {
		m.doubtEnds = core.NewAlarm(m.env, m.offerRestored)
		m.doubtEnds.By(m.startedAt + startGrace)
	}
}

func (m *Mailbox) offerRestored() {
	for _, lane := range m.in.list {
		m.offerIfSure(lane)
	}
}

func (m *Mailbox) offerIfSure(lane *inLane) {
	if !lane.restored {
		return
	}
	if until := m.doubtUntil(lane); m.env.Now() < until && (lane.unsure > 0 || !m.env.CatchUp.Complete()) {
		m.doubtEnds.By(until)
		return
	}
	lane.trustDisk()
}

// doubtUntil is when a lane is served without its sender's word. A message that no cursor guards against a repeat
// waits for half of the time that it had left, which leaves its receiver the other half to take it.
func (m *Mailbox) doubtUntil(lane *inLane) time.Duration {
	if m.env.Now() < m.startedAt+startGrace { // Most words come by then, and none need visit all the runs.
		return m.startedAt + startGrace
	}
	left, unguarded := MaxExpiry, false
	for _, s := range lane.streams {
		for _, r := range s.runs {
			left, unguarded = min(left, r.deadline-m.startedAt), unguarded || s.unsure && !s.inCursor
		}
	}
	if !unguarded {
		return m.startedAt + startGrace
	}
	return m.startedAt + max(startGrace, left/2)
}

func (l *inLane) trustDisk() {
	if l.restored && l.box.reader != nil {
		l.box.reader.offerLane(l, 0)
	}
	l.restored = false
}

// miss notes messages that are gone from this host, and that their sender's host may send again until some time.
func (m *Mailbox) miss(s *inStream, through uint64, until time.Duration) {
	s.missing, s.missingUntil = max(s.missing, through), max(s.missingUntil, until)
	m.expiry.By(s.missingUntil)
	m.saveIn(s)
}

// withdraw takes back the waiting messages of hosts that are quarantined or revoked, and leaves gaps.
// A key that has only been replaced may have been stolen too, so its host must send them again under the new one.
// This host needs no key to know what it took from its own agents.
func (m *Mailbox) withdraw(lanes []*inLane) {
	for _, lane := range lanes {
		if lane.held.runs == 0 {
			continue
		}
		for _, s := range lane.streams {
			m.withdrawFrom(s)
		}
	}
}

// vouch moves held runs to their host's present key, once it has sent the same messages again. They escaped withdrawal
// because a reader had them. If they were withdrawn when that reader went, nobody would send them a third time.
func (m *Mailbox) vouch(s *inStream, again *run, key keys.Public) {
	for _, r := range s.runs {
		first, last := max(r.first, r.vouched+1), min(r.last(), again.last())
		if r.first > again.last() {
			return
		}
		if r.key == key || first < again.first || first > last {
			continue
		}
		part := func(of *run) [][]byte { return of.payloads.Unpack()[first-of.first : last-of.first+1] }
		if !slices.EqualFunc(part(&r.run), part(again), bytes.Equal) {
			continue
		}
		r.vouched = last
		if last < r.last() {
			continue
		}
		r.key, r.life, r.vouched = key, again.life, 0
		if r.stored {
			m.writeRun(tableInRuns, s.Stream, &r.run, key)
		}
	}
}

func (m *Mailbox) withdrawFrom(s *inStream) {
	manifest, replaced := m.env.Manifest(), false
	s.runs = slices.DeleteFunc(s.runs, func(r *inRun) bool {
		host, current := manifest.HostByKey(r.key)
		_, _, convicted := m.env.Standing.Convicted(r.key)
		holder, known := m.env.Chain.HolderOf(r.key)
		own := known && holder == m.env.Self
		if r.handed || (own || current && manifest.Active(host)) && !convicted {
			return false
		}
		if convicted || m.peerOf(s.From) == nil {
			m.drop(s, r.last())
		} else {
			replaced = true
			m.miss(s, r.last(), r.deadline)
		}
		m.releaseIn(r)
		return true
	})
	if !replaced {
		return
	}
	s.have = s.consumed.Sequence
	if s.lane.box.reader != nil {
		s.have = s.handed.Sequence
	}
	if n := len(s.runs); n > 0 {
		s.have = max(s.have, s.runs[n-1].last())
	}
	s.synced, s.missing = min(s.synced, s.have), max(s.missing, s.dropped)
	s.dropped = min(s.dropped, s.have) // Or after a restart a gap behind these messages would cover them too.
	s.ask(m.peerOf(s.From))
}
