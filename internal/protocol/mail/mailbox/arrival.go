package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// arrival holds a lane back after its receiver has come to this host, so that the gaps which only its former hosts know of come first.
// It does the same for those of orphans.
type arrival struct {
	// silent lists the former hosts that have yet to answer. They and the sender's host have until some time.
	silent []*peer
	until  time.Duration
	// ends is the latest that the lane is held, or 0.
	ends  time.Duration
	alarm *core.Alarm
}

// askFormerInboxes does so for a pair's first run since the move.
func (m *Mailbox) askFormerInboxes(agents pair) {
	lane := m.inLane(agents)
	if handedHere := lane.passedAt > 0 && !lane.returned; lane.since == 0 || lane.arrival != nil || handedHere {
		return
	}
	m.beginHold(lane).silent = m.askFormer(lane.To, kindArrived, lane.pair)
}

// holdForGaps is for a lane whose sender's host tells of orphans.
func (m *Mailbox) holdForGaps(lane *inLane) {
	if m.askFormerInboxes(lane.pair); lane.arrival == nil || lane.arrival.until <= m.env.Now() || lane.arrival.ends == 0 {
		m.beginHold(lane)
	}
}

func (m *Mailbox) beginHold(lane *inLane) *arrival {
	if lane.arrival == nil {
		lane.arrival = &arrival{alarm: core.NewAlarm(m.env, func() { m.endHold(lane) })}
	}
	a := lane.arrival
	a.silent, a.until = nil, m.env.Now()+formerGrace
	a.ends = max(a.ends, a.until)
	return a
}

func (p *peer) answerArrived(agents pair) {
	if host, placed := p.m.hostOf(agents.To); !placed || host != p.channel.Host {
		return
	}
	if lane := p.m.in.lanes[agents]; lane != nil {
		for _, s := range lane.streams {
			if p.m.owesDropped(s) {
				p.sayDropped(s)
			}
		}
	}
	p.sayOfPair(kindAllTold, agents)
}

func (p *peer) takeAllTold(agents pair) {
	if lane := p.m.in.lanes[agents]; lane != nil && lane.arrival != nil {
		lane.arrival.silent = slices.DeleteFunc(lane.arrival.silent, func(former *peer) bool { return former == p })
		lane.offer()
	}
}

// awaitsGap reports whether the lane's next message must wait. None does so for over half of the time that it has.
func (m *Mailbox) awaitsGap(lane *inLane, now time.Duration) bool {
	a := lane.arrival
	if a == nil || a.ends <= now {
		return false
	}
	limit := time.Duration(0)
	if len(a.silent) > 0 {
		limit = a.until
	}
	for _, s := range lane.streams {
		switch {
		case s.dropped.last <= s.have || s == lane.waiting[0].stream:
		case s.dropped.gapAt == 0:
			limit = max(limit, a.until)
		case s.dropped.proved: // Or a stolen former host could hold up every message.
			limit = a.ends
		}
	}
	if a.alarm.Stop(); limit <= now {
		return false
	}
	for _, r := range lane.waiting {
		if r.blank == 0 && r.Deadline > now {
			limit = min(limit, (r.takenAt+r.Deadline)/2)
		}
	}
	a.alarm.By(limit)
	return true
}

func (m *Mailbox) endHold(lane *inLane) {
	for _, s := range lane.streams {
		if s.dropped.last > s.have && s.dropped.gapAt > 0 && s.dropped.proved && (s.listed || m.roomForFormer(lane)) {
			m.giveUpDropped(s)
		}
	}
	if lane.offer(); lane.arrival != nil {
		lane.arrival.ends = 0
	}
}
