package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// startGrace is the longest that a starting host waits for the word of senders' hosts and its neighbours' clocks, before it trusts its own disk and clock.
const startGrace = 3 * time.Second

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
func (m *Mailbox) takeWord(s *inStream, said word) {
	m.confirmKnown(s, said.known)
	s.asking = false
	for _, r := range s.runs {
		switch {
		case !r.missing:
		case said.unfinished: // What it has may end short of what is missing, if its disk is old. So each later status asks again.
			s.asking = true
		case r.outvoted:
			m.waitAtMost(r, m.env.Now()+furtherGrace)
		default:
			m.waitAtMost(r, m.env.Now()+resendGrace)
		}
	}
	m.awaitDropped(s, said)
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
		m.doubt(lane)
	}
	if m.out.held.Runs > 0 || slices.ContainsFunc(m.in.list, func(l *inLane) bool { return l.restored }) {
		m.awaitTime()
	}
}

func (m *Mailbox) awaitTime() {
	m.undated = true
	m.env.After(startGrace, m.endDoubt)
}

// doubt holds back messages that their agent may have had from another host, or from another life of this one.
func (m *Mailbox) doubt(lane *inLane) {
	for _, s := range lane.streams {
		if s.placeKnown, s.given = false, false; s.finished() {
			continue
		}
		lane.unsure += change(s.unsure, true)
		s.unsure, lane.restored = true, true
		s.ask(m.peerOf(s.From))
		for _, r := range s.runs {
			r.mayRepeat = true
		}
	}
	if lane.restored {
		lane.trustAt = m.env.Now() + startGrace
		m.env.After(startGrace, func() {
			if m.env.Now() >= lane.trustAt {
				lane.trustDisk()
			}
		})
	}
}

func (m *Mailbox) endDoubt() {
	m.expire()
	for _, lane := range m.out.list {
		lane.askTurn()
	}
}

func (m *Mailbox) offerRestored() {
	for _, lane := range m.in.list {
		m.offerIfSure(lane)
	}
}

func (m *Mailbox) offerIfSure(lane *inLane) {
	if lane.unsure == 0 && m.env.CatchUp.Complete() && m.calendar.KnowsTime() {
		lane.trustDisk()
	}
}

func (l *inLane) trustDisk() {
	if l.restored {
		l.restored = false
		l.offer()
	}
}

// withdraw takes back the waiting messages of hosts that are quarantined or revoked, and leaves gaps.
// A key that has only been replaced may have been stolen too, so its host must send them again under the new one.
// So it must if the key is from a manifest that this host has lost, which may have readmitted it.
// This host needs no key to know what it took from its own agents.
func (m *Mailbox) withdraw(lanes []*inLane) {
	for _, lane := range lanes {
		if lane.held.Runs == 0 && lane.missing == 0 {
			continue
		}
		host, placed := m.hostOf(lane.From)
		gone := int(lane.From) < len(m.env.Manifest().Agents) && (!placed || m.env.Standing.Quarantined(host))
		for _, s := range lane.streams {
			for _, r := range s.runs {
				if r.blank == 0 && !r.handed {
					m.judgeKey(r)
				} else if r.missing && gone {
					m.waitAtMost(r, m.env.Now()+resendGrace)
				}
			}
		}
		m.boundWait(lane)
	}
}

func (m *Mailbox) judgeKey(r *inRun) {
	manifest := m.env.Manifest()
	host, current := manifest.HostByKey(r.key)
	_, _, convicted := m.env.Standing.Convicted(r.key)
	holder, known := m.env.Chain.HolderOf(r.key)
	switch {
	case !convicted && (known && holder == m.env.Self || current && manifest.Active(host) || known && m.env.Chain.RetiredWith(holder, r.key)):
	case convicted || m.peerOf(r.stream.From) == nil && (known || r.key == keys.Public{}):
		m.giveUp(r)
	default:
		m.miss(r)
	}
}

// mayBeCulprits reports whether a run must wait because this host has a blank store, and so may have forgotten a proof against its sender.
// A blank has no payload to keep back, and is stored without its sender's key.
func (m *Mailbox) mayBeCulprits(r *inRun) bool {
	return r.blank == 0 && !m.env.Standing.Informed() && r.key != m.env.Signer.Public()
}

func (m *Mailbox) offerAll() {
	for _, lane := range m.in.list {
		lane.offer()
	}
}
