package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// tickWait is how long work that is due waits for a tick, before it wakes the host itself.
	tickWait = core.TickGap * 5 / 4
	// answerAfter is how long an acknowledgement waits to ride on data, or to take the agent's confirm along.
	answerAfter = 100 * time.Millisecond
	workCost    = 60 * time.Microsecond // of telling an agent, or of a save
)

// followTick must come before the channels are made, so that what work wakes is sent in the same Post.
func (m *Mailbox) followTick() {
	m.alarm = core.NewAlarm(m.env, func() { m.due = true })
	m.env.Tick.Watch(func() { m.due = true })
	m.env.Post.Watch(m.work)
	m.rested = core.NewAlarm(m.env, func() {})
	m.env.Idle.Watch(func() {
		if m.starting = false; m.due || m.outboxDue() {
			m.env.WantPost()
		}
	})
	m.env.Ticked.Watch(func() {
		if m.wanted {
			m.env.WantTick()
		}
	})
}

// soon asks for work on the next tick. A host that is short of time has long gaps between ticks, so it spends none
// on this: the next packet would then have to wait for a whole gap.
func (m *Mailbox) soon() {
	if hold := m.hold(); hold > 0 {
		m.later(m.env.Now() + hold)
		return
	}
	m.wanted = true
	m.env.WantTick()
}

// hurry asks for work after this batch of events, for an agent that awaits it.
func (m *Mailbox) hurry() {
	m.due = true
	m.alarm.By(m.env.Now()) // In case this batch has had its turn.
}

// OnHurry calls f as the mailbox takes a lone message or confirm, whose agent awaits each answer.
func (m *Mailbox) OnHurry(f func()) { m.channels.Hurried.Watch(f) }

// later asks for work on the first tick after some time, and for no tick.
func (m *Mailbox) later(at time.Duration) { m.alarm.By(at + tickWait) }

// work saves, answers senders' hosts and tells agents. Each step asks again for what it leaves.
func (m *Mailbox) work() {
	if m.due && m.env.Affords(workCost) {
		m.due, m.wanted = false, false
		m.alarm.Stop()
		m.saveIfDue()
		m.answer()
		m.unblock()
		m.tell()
	}
	if m.outboxDue() && m.env.Affords(workCost) {
		m.save(-1, nil)
	}
}

// answer sends the statuses and acknowledgements that are owed, and have found nothing to ride on.
func (m *Mailbox) answer() {
	owedBy := m.env.Now() - answerAfter
	m.duePeers = slices.DeleteFunc(m.duePeers, func(p *peer) bool {
		if p.dueSince > owedBy && !p.hurried {
			return false
		}
		p.due, p.hurried = false, false
		p.channel.Wake()
		return true
	})
	if len(m.duePeers) > 0 {
		m.later(m.duePeers[0].dueSince + answerAfter)
	}
}

// hurryAnswer is for a stream whose status is about to be due.
func (m *Mailbox) hurryAnswer(s *inStream) {
	if p := m.peerOf(s.From); p != nil {
		p.hurried = true
		m.hurry()
		p.channel.Hurry()
	}
}

func (m *Mailbox) tell() {
	ports := len(m.duePorts)
	for i := range ports {
		m.duePorts[i].due = false
		m.duePorts[i].Tell()
	}
	m.duePorts = slices.Delete(m.duePorts, 0, ports)
}
