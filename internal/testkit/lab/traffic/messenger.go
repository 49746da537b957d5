package traffic

import (
	"context"
	"errors"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

const (
	// tick is how long due messages wait to be sent together. It counts in their latency, as the
	// library's own wait would for an agent that sent each at its exact time.
	tick = 35 * time.Millisecond
	// arenaBytes is how much memory is taken for payloads at a time.
	arenaBytes = 16 << 10
)

// messenger is one host's messaging agent.
type messenger struct {
	*Load
	host  int
	mail  *client.Mail
	flows []*flow
	byTo  map[string]*flow
	arena []byte
	// mu keeps a receipt from being read before its message's number is noted.
	mu sync.Mutex
}

type flow struct {
	index int
	to    string
	next  int           // the number of the next message
	due   time.Duration // and its time
	// shifts maps the library's numbers to the plan's, which run ahead by the messages that it turned away.
	shifts []shift
}

// shift says that from sequence on, a message's number in the plan is its sequence plus by.
type shift struct {
	sequence uint64
	by       int
}

func newMessenger(l *Load, host int, flows []int) *messenger {
	m := &messenger{Load: l, host: host, byTo: map[string]*flow{}}
	for _, index := range flows {
		to := l.Plan.Agents[l.Plan.Messengers[l.Plan.Flows[index].To]].Name
		f := &flow{index: index, to: to, due: l.Plan.Due(index, 0)}
		m.flows, m.byTo[to] = append(m.flows, f), f
	}
	return m
}

func (m *messenger) run(ctx context.Context, agent *client.Agent) (err error) {
	m.mail, err = agent.Mail(client.MailOptions{Receive: true, OnReceipt: m.noteReceipt})
	if err != nil {
		return err
	}
	defer m.mail.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		defer m.unfinished.Add(-1)
		m.sendAll(ctx)
	})
	for {
		messages, err := m.mail.Receive(ctx)
		if err != nil {
			return err
		}
		m.noteMessages(messages)
		m.mail.Confirm(messages...)
	}
}

func (m *messenger) sendAll(ctx context.Context) {
	end := m.Plan.Scenario.Duration
	// Hosts tick out of step with each other, as separate programs would.
	phase := tick * time.Duration(m.host*61%97) / 97
	timer := time.NewTimer(0)
	for next := -history.Never; next < end && m.mail.Err() == nil; {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now := m.Time.Now()
		next = end
		for _, f := range m.flows {
			m.sendDue(f, min(now, end))
			next = min(next, f.due)
		}
		m.mail.Flush()
		// The timeline may yet be fixed anew, so no sleep is long.
		wake := min(max(next, now), now+10*tick)
		timer.Reset(wake + tick - ((wake-phase)%tick+tick)%tick - now)
	}
}

func (m *messenger) sendDue(f *flow, now time.Duration) {
	if f.due >= now {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	first, taken := f.next, 0
	for ; f.due < now; f.next, f.due = f.next+1, m.Plan.Due(f.index, f.next+1) {
		sequence, err := m.mail.Send(f.to, m.payload(f), m.Plan.Scenario.Traffic.Expiry)
		if err != nil {
			m.Recorder.Told(f.index, history.Refused, f.next, 1, now)
			if errors.Is(err, client.ErrMailFull) {
				m.Recorder.Told(f.index, history.BoxFull, f.next, 1, now)
			} else if m.mail.Err() == nil {
				m.Fail(err)
			}
			continue
		}
		taken++
		if by := f.next - int(sequence); len(f.shifts) == 0 || f.shifts[len(f.shifts)-1].by != by {
			f.shifts = append(f.shifts, shift{sequence, by})
		}
	}
	m.unfinished.Add(int64(taken))
	m.Recorder.Told(f.index, history.Offered, first, f.next-first, now)
}

func (m *messenger) payload(f *flow) []byte {
	if most := m.Plan.Scenario.Traffic.Size[1] + 16; cap(m.arena) < most {
		m.arena = make([]byte, 0, max(most, arenaBytes))
	}
	payload := m.Plan.AppendPayload(m.arena, f.index, f.next)
	m.arena = payload[len(payload):]
	return payload[:len(payload):len(payload)]
}

func (m *messenger) noteReceipt(r client.Receipt) {
	var fate history.Fate
	switch r.State {
	case client.MessageQueued:
		fate = history.Queued
	case client.MessageAcknowledged:
		fate = history.Acknowledged
	case client.MessageConsumed:
		fate = history.Consumed
	case client.MessageRefused:
		fate = history.Refused
	default:
		fate = history.NeverArrived
		if r.MayHaveArrived {
			fate = history.Undeliverable
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	f, now := m.byTo[r.To], m.Time.Now()
	for first := r.First; first <= r.Last; {
		i, last := sort.Search(len(f.shifts), func(i int) bool { return f.shifts[i].sequence > first }), r.Last
		if i < len(f.shifts) {
			last = min(last, f.shifts[i].sequence-1)
		}
		m.Recorder.Told(f.index, fate, int(first)+f.shifts[i-1].by, int(last-first+1), now)
		if strings.HasPrefix(r.Reason, mailbox.ErrFull.Error()) {
			m.Recorder.Told(f.index, history.BoxFull, int(first)+f.shifts[i-1].by, int(last-first+1), now)
		}
		first = last + 1
	}
	if r.Final() {
		m.unfinished.Add(-int64(r.Last - r.First + 1))
	}
}

func (m *messenger) noteMessages(messages []client.Message) {
	now, name, from := m.Time.Now(), "", -1
	for _, message := range messages {
		if message.Gap > 0 {
			continue
		}
		if message.From != name {
			var known bool
			name = message.From
			from, known = m.hostOf[name]
			if !known {
				from = -1
			}
		}
		m.Recorder.Received(from, m.host, message.Payload, now)
	}
}
