package schedule

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

func (s *session) stream() mailbox.Stream {
	return mailbox.Stream{From: writer, To: reader, Session: s.id}
}

// send returns once the message is queued, as a plain call does.
func (r *removals) send(expiry time.Duration) {
	h := r.hostOf(writer)
	if h.Node == nil {
		return
	}
	if r.session == nil {
		r.session = &session{id: uint64(len(r.sessions) + 1)}
		r.sessions = append(r.sessions, r.session)
	}
	s, sent := r.session, &note{id: len(r.notes), deadline: r.Now() + expiry, lasting: expiry == longExpiry, moves: r.moves[writer]}
	batch := mailbox.Batch{Stream: s.stream(), First: uint64(len(s.notes) + 1), Consumed: s.consumed, Expiry: expiry, FirstTry: true, NoLateRepeats: true}
	for _, earlier := range slices.Backward(s.notes) {
		if earlier.state < mailbox.Consumed && earlier.deadline > r.Now() {
			break
		}
		batch.Skip++
	}
	batch.Payloads, _ = mailbox.Pack([][]byte{strconv.AppendInt(nil, int64(sent.id), 10)}) // One short payload is valid.
	h.Do(func(n *node.Node) {
		if _, _, err := n.Mailbox.Send(batch); errors.Is(err, mailbox.ErrFull) && len(s.notes) > 0 {
			r.session = nil // It has too many different receipts.
			return
		} else if err != nil {
			r.broke("L1", "host %d refused a message: %v", h.ID, err)
		}
		r.w.tell("%v: host %d takes message %d as number %d of session %d, for %v", r.Now(), h.ID, sent.id, batch.First, s.id, expiry)
		r.notes, s.notes = append(r.notes, sent), append(s.notes, sent)
		n.Mailbox.Sync(func(err error) { sent.queued = err == nil })
	})
	r.RunUntil(time.Second, func() bool { return sent.queued || r.session == nil })
}

// ask has the writer hold every receipt against what the reader has had.
func (r *removals) ask() {
	r.hostOf(writer).Do(func(n *node.Node) {
		for _, s := range r.sessions {
			n.Mailbox.Receipts(s.stream(), func(receipts []mailbox.Receipt, _ error) {
				for _, receipt := range receipts {
					for number := receipt.First; number <= receipt.Last; number++ {
						r.told(s, number, receipt.State)
					}
				}
			})
		}
	})
	r.Run(20 * time.Millisecond)
}

func (r *removals) told(s *session, number uint64, state mailbox.State) {
	n := s.notes[number-1]
	switch {
	case n.state >= mailbox.Consumed && state != n.state:
		r.broke("M2", "message %d is in state %d after state %d", n.id, state, n.state)
	case state == mailbox.Consumed && !n.arrived:
		r.broke("M2", "message %d is called consumed, and never arrived", n.id)
	case state == mailbox.Undeliverable && n.lasting && n.moves == r.moves[writer]:
		r.broke("M2", "message %d is called undeliverable long before its expiry; arrived: %t", n.id, n.arrived)
	case state == mailbox.Consumed:
		s.consumed = max(s.consumed, number)
	}
	n.state = max(n.state, state)
}

func (r *removals) detach() {
	for _, h := range r.Hosts {
		if h.Node != nil && h.Node == r.node {
			h.Do(func(*node.Node) { r.port.Close() })
		}
	}
	r.node = nil
}

// attach has the reader receive at its host, unless it is away.
func (r *removals) attach() {
	h := r.hostOf(reader)
	if r.away {
		r.detach()
	}
	if r.away || h.Node == r.node {
		return
	}
	machine := h.ID
	if r.carries {
		machine = nobody
	}
	h.Do(func(n *node.Node) {
		confirm := func(cursor []mailbox.Position) {
			if err := n.Mailbox.Confirm(cursor); err != nil {
				r.broke("M2", "host %d refused its agent's cursor: %v", h.ID, err)
			}
		}
		r.node, r.port = n, n.Mailbox.Attach(reader, func(u mailbox.Update) bool {
			if r.stalled {
				r.w.count("updates turned down")
				return false
			}
			for _, d := range u.Deliveries {
				r.take(machine, d)
			}
			r.cursors[machine] = slices.DeleteFunc(r.port.Cursor(), func(at mailbox.Position) bool { return slices.Contains(u.Forget, at.Stream) })
			cursor := slices.Clone(r.cursors[machine])
			for i := range cursor {
				// A joined gap is no word against a message that its host knows to be fresh.
				if r.coarse && !slices.ContainsFunc(u.Deliveries, func(d mailbox.Delivery) bool { return d.MayRepeat }) {
					cursor[i].Mark = cursor[i].Keep(mark.FewGaps)
				}
			}
			n.Env.After(0, func() { confirm(cursor) })
			return true
		}, func(err error) { r.broke("M2", "host %d ended its agent's connection: %v", h.ID, err) })
		confirm(r.cursors[machine])
		r.port.Receive()
	})
}

func (r *removals) take(machine core.HostID, d mailbox.Delivery) {
	r.w.tell("%v: session %d is delivered from number %d: %d messages, gap %d, marked %t", r.Now(), d.Session, d.First, d.Payloads.Count(), d.Gap, d.MayRepeat)
	notes := r.sessions[d.Session-1].notes[d.First-1:]
	for _, n := range notes[:d.Gap] {
		switch {
		case n.state == mailbox.Consumed && r.moves[reader] == 0:
			r.broke("M1", "a gap came for message %d, which was consumed", n.id)
		case !n.arrived && !n.missed && n.moves == r.moves[writer] && r.moves[reader] == 0 && r.overtaken(n):
			r.broke("M1", "the gap for message %d came behind a later message", n.id)
		}
		n.missed = true
	}
	for i, payload := range d.Payloads.Unpack() {
		switch n := notes[i]; {
		case string(payload) != strconv.Itoa(n.id):
			r.broke("M1", "%q came in the place of message %d", payload, n.id)
		case r.Now() > n.deadline+lateAllowance:
			r.broke("M1", "message %d was handed over %v after its expiry", n.id, r.Now()-n.deadline)
		case n.arrived && (!d.MayRepeat || machine == nobody):
			r.broke("M1", "message %d came again, with no mark or in spite of the cursor", n.id)
		case !n.arrived && r.overtaken(n):
			r.broke("M1", "message %d came after a later one", n.id)
		default:
			n.arrived = true
		}
	}
}

func (r *removals) overtaken(n *note) bool {
	return slices.ContainsFunc(r.notes[n.id+1:], func(later *note) bool { return later.arrived })
}
