package mailbox

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A life says when a sender's host took a run. Its high bits are the era: the manifests before the one that gave the
// sender its present host and key. The rest are the number of the incarnation, which is the time of its start, or more if
// its clock was behind. So lives rise under any change of key or disk.
//
// Within a life a host sends a pair's runs in order, with a gap in place of each that it passes over. Only an old disk
// can then send a run after one of a later life, and the highest life is all that the receiver must remember of a pair.
const (
	eraShift        = 44
	incarnationMask = 1<<eraShift - 1
	// restartsAhead is how many further lives a lost disk may have had, each one above the last, of which no run has come.
	restartsAhead = 64
)

// A leap is the lives that a host passed over when it believed other clocks against its own. If those were fast, it starts its
// next disk among them, since only this one knows of the leap. So a life within a run's leap may be later than the run's.
type leap struct{ from, to uint64 }

func (l leap) holds(life uint64) bool { return l.from < life && life < l.to }

// above leaves out the lives up to one that is known to be no later.
func (l leap) above(life uint64) leap {
	if life >= l.to {
		return leap{}
	}
	return leap{max(l.from, life), l.to}
}

func (l leap) put(w *wire.Writer) {
	if l != (leap{}) {
		w.Uint(l.from)
		w.Uint(l.to)
	}
}

// readLeap reads the end of a row or a record.
func readLeap(r *wire.Reader) leap {
	if r.Left() == 0 {
		return leap{}
	}
	return leap{r.Uint(), r.Uint()}
}

// stamp gives a run of an agent's the life of this incarnation.
func (m *Mailbox) stamp(r *run, agent AgentID) {
	r.life, r.leap = m.lifeOf(agent, m.life), leap{}
	if m.leap != (leap{}) {
		r.leap = leap{m.lifeOf(agent, m.leap.from), m.lifeOf(agent, m.leap.to)}
	}
}

// lifeOf returns the life of an incarnation of an agent's present host.
func (m *Mailbox) lifeOf(agent AgentID, incarnation uint64) uint64 {
	era, known := m.eras[agent]
	if host, ok := m.hostOf(agent); ok && !known {
		latest := m.env.Manifest()
		era = uint64(sort.Search(int(latest.Number), func(before int) bool {
			key, _, _ := m.env.Chain.KeyAt(uint64(before)+1, host) // The chain knows every number up to its latest.
			return key == latest.Hosts[host].Key
		}))
		era = max(era+1, m.env.Chain.AgentSince(agent)) - 1
		m.eras[agent] = era
	}
	return min(era, 1<<(64-eraShift)-1)<<eraShift | min(incarnation, incarnationMask)
}

// life returns that of the other host's running incarnation, without an era.
func (p *peer) life() uint64 { return max(p.channel.Life(), p.raised) }

// raiseLife puts this incarnation's life at the time of its start, if other clocks show that its own was behind.
// On a new disk, its messages would otherwise count as older than those of a backup. No time before the manifest's date counts.
func (m *Mailbox) raiseLife() {
	if m.lifeIsSure {
		return
	}
	now, issued := m.env.DateIn(0), m.env.Manifest().Issued.UnixMilli()
	shown := now.Own + min(now.Near, now.Far)
	if shown < issued {
		shown = now.Own + max(now.Near, now.Far)
	}
	if shown < issued || !now.Heard && m.life >= uint64(max(issued, 0)) {
		return
	}
	m.lifeIsSure = now.Own >= issued && m.env.ClockIsBacked()
	if began := uint64(max(shown-m.env.Now().Milliseconds(), 0)); began > m.life+uint64(time.Second.Milliseconds()) {
		was := m.life
		m.life, m.leap = began, leap{}
		if now.Own >= issued { // Otherwise its own clock is wrong for sure.
			m.leap = leap{was, began}
		}
		m.inherit(was)
	}
}

// raise returns the life that runs of the sender's running incarnation count as. They follow all others, even if
// their host has lost count, and nobody has told it.
func (l *inLane) raise(present uint64) uint64 {
	if present < l.newest && present != l.raised {
		l.raised, l.newest = present, max(l.newest, l.newest+restartsAhead)
	}
	return max(present, l.newest)
}

// overtaken reports whether a run of an earlier life comes too late. Within a session the numbers keep the order.
func (s *inStream) overtaken(life uint64, over leap) bool {
	return s.behind(life, over, s.lane.newest, func(o *inStream) uint64 { return o.newest })
}

// overtakenAtAgent is overtaken for a run that has a place in the queue, and so is ahead of all that are unconfirmed.
func (s *inStream) overtakenAtAgent(life uint64, over leap) bool {
	return s.behind(life, over, s.lane.passed, func(o *inStream) uint64 { return o.passed })
}

// behind reports whether another stream has reached a life that is later, or may be. None has reached one above highest.
func (s *inStream) behind(life uint64, over leap, highest uint64, reached func(*inStream) uint64) bool {
	return (life < highest || over != leap{}) && slices.ContainsFunc(s.lane.streams, func(o *inStream) bool {
		return o != s && (reached(o) > life || over.holds(reached(o)))
	})
}

func (s *inStream) noteLife(life uint64) {
	s.newest, s.lane.newest = max(s.newest, life), max(s.lane.newest, life)
}

// pass notes that the agent has had a message of some life.
func (s *inStream) pass(life uint64) {
	s.noteLife(life)
	s.passed = max(s.passed, life)
	if l := s.lane; life > l.passed {
		l.passed, l.passedIn = life, s
	}
}

// dropOvertaken lets go the runs that a confirm shows to be too late. A copy on the disk may be stale,
// and its sender may have taken the messages anew since, so that one is asked for again.
func (m *Mailbox) dropOvertaken(lane *inLane) {
	for _, s := range lane.streams {
		for _, r := range s.runs {
			if r.blank > 0 || r.handed || r.present || !s.overtakenAtAgent(max(r.life, r.heard), r.leap) {
				continue
			}
			if r.heard == 0 {
				m.miss(r)
			} else {
				m.giveUp(r)
			}
		}
	}
	m.boundWait(lane)
}

// queue returns what the lane's reader has yet to be given, in order.
func (l *inLane) queue() (runs []*inRun) {
	for _, s := range l.streams {
		for _, r := range s.runs {
			if r.last() > s.handed.Sequence {
				runs = append(runs, r)
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b *inRun) int { return cmp.Compare(a.place, b.place) })
	return runs
}
