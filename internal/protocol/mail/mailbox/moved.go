package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A host that an agent has left speaks for it no more, so none of its runs is delivered. It can still say which messages
// it holds. Those count as missing: the agent may send them again from its new host, and otherwise they become gaps.

// formerGrace is the longest that the first run from a sender's new host waits for the word of its former ones.
const formerGrace = 3 * time.Second

// move is what a lane of the inbox knows of its sender's last one.
type move struct {
	// since is the manifest that made it.
	since uint64
	// silent lists the former hosts that may have more, which are waited for until some time.
	silent []*peer
	until  time.Duration
}

func (m *Mailbox) formerHosts(agent AgentID) []core.HostID {
	hosts, known := m.formers[agent]
	if !known && int(agent) < len(m.env.Manifest().Agents) {
		hosts = m.env.Chain.FormerHosts(agent)
		m.formers[agent] = hosts
	}
	return hosts
}

// wasLeft is maySend for a host that the sender has left.
func (p *peer) wasLeft(agents pair) bool {
	return p.m.local(agents.To) && p.wasHostOf(agents.From)
}

func (p *peer) wasHostOf(agent AgentID) bool {
	return slices.Contains(p.m.formerHosts(agent), p.channel.Host)
}

// movedIn returns the lowest era of a sender on its present host.
func (m *Mailbox) movedIn(agent AgentID) uint64 {
	return min(max(m.env.Chain.AgentSince(agent), 1)-1, mark.MaxEra)
}

// leftBehind reports whether a run's sender has been on another host since, and may have sent later messages from there.
func (m *Mailbox) leftBehind(r *outRun) bool {
	return !r.stream.lane.left && !r.eraless && mark.LifeEra(r.life) < m.movedIn(r.stream.From)
}

// roomForFormer leaves most of a pair's sessions to the host that its sender is on.
func (m *Mailbox) roomForFormer(lane *inLane) bool {
	return lane.listed < m.Limits.ListRoom(lane.box.listed)/2
}

// admitLeft is admit for a former host.
func (m *Mailbox) admitLeft(from *peer, key Stream, last uint64) *inStream {
	if lane := m.inLane(key.pair()); m.in.streams[key] == nil && !m.roomForFormer(lane) {
		m.sweepIn()
		return nil
	}
	return m.admit(from, key, last)
}

// takeLeft is takeRun from a former host.
func (m *Mailbox) takeLeft(p *peer, h *runHeader, r *inRun) bool {
	s := m.admitLeft(p, h.stream, r.last())
	if s == nil {
		return false
	}
	p.takeWritten(s.lane) // That host is alive, and about to write them.
	now := m.env.Now()
	if _, placed := m.hostOf(s.From); placed {
		if s.era >= m.movedIn(s.From) { // The session has gone on, so its own host tells of its gaps.
			p.tellFormer(s, flagGoneOn)
			return true
		}
		r.origin = p.originOf(s, r.origin, h.present, false)
		tag, _ := mark.LifeTag(r.life)
		r.origin = origin{life: mark.NewLife(min(mark.LifeEra(r.life), m.movedIn(s.From)-1), tag)}
		r.missing = (r.blank == 0 || r.lost) && r.Deadline > now
		r.afterLoss = true // That host no longer tells of sessions that have gone on.
	}
	s.former, s.keepUntil = p, max(s.keepUntil, m.age(max(r.Deadline, now))+retention(h.brief))
	s.vouch(p, r.last())
	m.confirmKnown(s, h.known)
	if r.last() <= s.have {
		p.tellFormer(s, 0)
		return true
	}
	r.trim(s.have)
	r.makeBlank()
	r.stream, r.takenAt, r.owner, r.size, r.mayRepeat, r.ahead = s, now, &p.held, 0, true, false
	if r.missing && s.lane.missing < maxMissing {
		if s.lane.missing++; s.lane.era >= m.movedIn(s.From) { // Later messages have gone ahead.
			m.waitAtMost(r, now+resendGrace)
		}
	} else {
		r.missing, r.Deadline = false, now
	}
	m.appendRun(p, r)
	return true
}

// tellFormer lets a former host forget a stream.
func (p *peer) tellFormer(s *inStream, flags uint64) {
	if len(p.early) < maxEarly {
		putStatus(&p.early, s.Stream, status{consumed: s.consumed.Keep(mark.FewGaps), flags: flags})
		p.channel.Wake()
	}
}

// forgetGoneOn is for a session that goes on at its sender's new host. No mark may stand for that: it would end those messages if the sender came back.
func (m *Mailbox) forgetGoneOn(s *outStream) {
	for _, r := range s.runs {
		m.releaseOut(r)
	}
	isIts := func(r *outRun) bool { return r.stream == s }
	s.runs, s.lane.unsent = nil, slices.DeleteFunc(s.lane.unsent, isIts)
	s.lane.streams = slices.DeleteFunc(s.lane.streams, func(other *outStream) bool { return other == s })
	m.forgetOut(s)
}

// awaitsFormer reports whether a run from a sender's new host must wait, so that its former hosts' gaps come first.
// None that is alive waits for over half of the time that it has left.
func (m *Mailbox) awaitsFormer(agents pair, deadline time.Duration) bool {
	since := m.env.Chain.AgentSince(agents.From)
	if since == 0 {
		return false
	}
	lane, now := m.inLane(agents), m.env.Now()
	if lane.move.since != since && lane.era < m.movedIn(agents.From) {
		lane.move = move{since, m.askFormer(agents.From, kindLeft, agents), now + formerGrace}
	}
	if len(lane.move.silent) == 0 {
		return false
	}
	if deadline > now {
		lane.move.until = min(lane.move.until, (now+deadline)/2)
	}
	if now >= lane.move.until {
		lane.move.silent = nil
		return false
	}
	m.later(lane.move.until)
	return true
}

// askFormer returns those of an agent's former hosts that it has asked.
func (m *Mailbox) askFormer(agent AgentID, question recordKind, agents pair) (asked []*peer) {
	for _, host := range m.formerHosts(agent) {
		if m.env.Manifest().Active(host) && !m.env.Standing.Quarantined(host) {
			former, _ := m.channels.To(host).(*peer)
			asked = append(asked, former)
			former.sayOfPair(question, agents)
		}
	}
	return asked
}

func (p *peer) sayOfPair(kind recordKind, agents pair) {
	p.say(kind, Stream{From: agents.From, To: agents.To}, func(*wire.Writer) {})
}

// answerLeft tells the receiver's host when it has had all of a pair's runs.
func (p *peer) answerLeft(agents pair) {
	if p.m.peerOf(agents.To) == p {
		p.tellOrphans(Stream{From: agents.From, To: agents.To})
	}
	if lane := p.m.out.lanes[agents]; lane != nil && lane.peer == p {
		lane.farewell = true
		lane.askTurn()
	} else {
		p.sayOfPair(kindFarewell, agents)
	}
}

func (p *peer) takeFarewell(agents pair) {
	if lane := p.m.in.lanes[agents]; lane != nil && p.blocked[agents] == nil {
		lane.move.silent = slices.DeleteFunc(lane.move.silent, func(former *peer) bool { return former == p })
		p.m.soon()
	}
}

// followMoves has the outbox go by a new manifest, and doubts what waits for an agent that has been elsewhere meanwhile.
func (m *Mailbox) followMoves() {
	for _, lane := range m.out.list {
		left, to := !m.local(lane.From), m.peerOf(lane.To)
		if from := lane.peer; !left && from != nil && to != nil && from != to && from.channel.Host != m.env.Self {
			m.keepWitnesses(lane)
			m.sendDeposit(lane)
		}
		lane.moveTo(to)
		if lane.left != left {
			lane.left = left
			lane.reopen()
		}
	}
	for _, lane := range m.in.list {
		if since := m.env.Chain.AgentSince(lane.To); lane.since != since {
			lane.since, lane.highest, lane.arrival, lane.returned = since, lane.head, nil, true
			lane.forgetPresent()
			m.doubt(lane)
			m.dropLeftBehind(lane)
		}
	}
	m.tellDropped()
}

// forgetPresent is for a receiver that has moved. A life that was heard running may be earlier than one that it meets elsewhere.
func (l *inLane) forgetPresent() {
	for _, s := range l.streams {
		for _, r := range s.runs {
			for o := range r.origins {
				o.present = false
			}
		}
	}
}

// dropLeftBehind is for a receiver that has moved. Later messages may go to it elsewhere, and only their sender's host
// could tell, if it has neither changed nor lost its disk. So a waiting message keeps its place, and must come again.
func (m *Mailbox) dropLeftBehind(lane *inLane) {
	for _, s := range lane.streams {
		for _, r := range s.runs {
			if r.blank == 0 && !r.handed && r.since < lane.since {
				m.miss(r)
			}
		}
	}
	m.boundWait(lane)
}
