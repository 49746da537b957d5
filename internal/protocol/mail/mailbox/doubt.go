package mailbox

import (
	"slices"
	"time"
)

// startGrace is how long a starting host waits for the word of senders' hosts, before it trusts its own disk and clock.
const startGrace = 3 * time.Second

// ask has the sender's host say how far it knows a stream to be consumed, and whether it has more of it.
func (s *inStream) ask(p *peer) {
	if p == nil {
		return
	}
	if !s.asking {
		s.asking = true
		p.asked = append(p.asked, s)
	}
	s.statusDue(p)
}

// takeWord takes the answer to ask.
func (m *Mailbox) takeWord(s *inStream, known Mark, unfinished bool) {
	s.asking = false
	m.confirm(s, known)
	if !unfinished && s.missing > s.have {
		m.drop(s, s.missing)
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
		m.env.After(startGrace, func() {
			for _, lane := range m.in.list {
				lane.trustDisk()
			}
		})
	}
}

func (m *Mailbox) offerRestored() {
	for _, lane := range m.in.list {
		m.offerIfSure(lane)
	}
}

func (m *Mailbox) offerIfSure(lane *inLane) {
	if lane.unsure == 0 && m.env.CatchUp.Complete() {
		lane.trustDisk()
	}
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
