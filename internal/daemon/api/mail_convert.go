package api

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

var errForeignCursor = errors.New("the cursor belongs to another agent")

var messageStates = [...]qmeshv1.MessageState{
	mailbox.Queued:        qmeshv1.MessageState_MESSAGE_STATE_QUEUED,
	mailbox.Acknowledged:  qmeshv1.MessageState_MESSAGE_STATE_ACKNOWLEDGED,
	mailbox.Consumed:      qmeshv1.MessageState_MESSAGE_STATE_CONSUMED,
	mailbox.Undeliverable: qmeshv1.MessageState_MESSAGE_STATE_UNDELIVERABLE,
	mailbox.Refused:       qmeshv1.MessageState_MESSAGE_STATE_REFUSED,
}

func findAgent(m *manifest.Manifest, name string) (mailbox.AgentID, error) {
	id, ok := m.AgentByName(name)
	if !ok {
		return 0, fmt.Errorf("%w: manifest %d has none named %.*q", mailbox.ErrUnknownAgent, m.Number, manifest.MaxName, name)
	}
	return id, nil
}

// readBatch leaves the receiver to the caller, who has a manifest.
func readBatch(from mailbox.AgentID, b *qmeshv1.Batch) (mailbox.Batch, error) {
	payloads, err := mailbox.Pack(b.GetPayloads())
	expiry := defaultExpiry
	if b.GetExpiry() != nil {
		expiry = b.GetExpiry().AsDuration()
	}
	return mailbox.Batch{
		Stream: mailbox.Stream{From: from, Session: b.GetSession()},
		First:  b.GetFirst(), Skip: b.GetSkip(), Consumed: b.GetConsumed(), Payloads: payloads, Expiry: expiry, Written: b.GetWrittenMs(),
		FirstTry: b.GetFirstTry(), Again: b.GetAgain(), Prompt: b.GetPrompt(), NoLateRepeats: b.GetNoLateRepeats(),
	}, err
}

// readCursor also returns the entries for senders that the manifest lacks: a host restored from a backup may be behind.
func readCursor(m *manifest.Manifest, to mailbox.AgentID, given []*qmeshv1.Position) (cursor []mailbox.Position, unknown []*qmeshv1.Position, err error) {
	cursor = make([]mailbox.Position, 0, len(given))
	for _, p := range given {
		if err := checkOwner(m, to, p.GetTo()); err != nil {
			return nil, nil, err
		}
		from, ok := m.AgentByName(p.GetFrom())
		if !ok {
			unknown = append(unknown, p)
			continue
		}
		cursor = append(cursor, mailbox.Position{Stream: mailbox.Stream{From: from, To: to, Session: p.GetSession()}, Mark: mark.Of(p), Life: p.GetLife()})
	}
	return cursor, unknown, nil
}

// checkOwner refuses another agent's cursor. One session sends to many agents, so it would confirm messages that this one never had.
func checkOwner(m *manifest.Manifest, agent mailbox.AgentID, owner string) error {
	if name := agentName(m, agent); owner != "" && owner != name {
		return fmt.Errorf("%w: it is that of %.*q, and this agent is %q", errForeignCursor, manifest.MaxName, owner, name)
	}
	return nil
}

// confirm returns the entries that wait for a manifest.
func confirm(n *node.Node, agent mailbox.AgentID, given []*qmeshv1.Position) ([]*qmeshv1.Position, error) {
	cursor, unknown, err := readCursor(n.Env.Manifest(), agent, given)
	if err != nil {
		return nil, err
	}
	return unknown, n.Mailbox.Confirm(cursor)
}

func writeCursor(m *manifest.Manifest, cursor []mailbox.Position) []*qmeshv1.Position {
	positions := make([]*qmeshv1.Position, len(cursor))
	for i, p := range cursor {
		positions[i] = p.Position(agentName(m, p.From), p.Session, p.Life)
	}
	if len(cursor) > 0 {
		positions[0].To = agentName(m, cursor[0].To)
	}
	return positions
}

func writeDeliveries(m *manifest.Manifest, deliveries []mailbox.Delivery) []*qmeshv1.Delivery {
	return writeEach(deliveries, func(d *mailbox.Delivery, out *qmeshv1.Delivery) {
		out.From, out.Session, out.First, out.Gap = agentName(m, d.From), d.Session, d.First, d.Gap
		out.Payloads, out.Life, out.MayRepeat = d.Payloads.Unpack(), d.Life, d.MayRepeat
		out.AfterStart, out.MayBeLate = d.AfterStart, d.MayBeLate
	})
}

func writeReceipts(m *manifest.Manifest, receipts []mailbox.Receipt) []*qmeshv1.Receipt {
	return writeEach(receipts, func(r *mailbox.Receipt, out *qmeshv1.Receipt) {
		out.To, out.Session, out.First, out.Last = agentName(m, r.To), r.Session, r.First, r.Last
		out.State, out.MayHaveArrived = messageStates[r.State], r.MayHaveArrived
		if r.Refusal != nil {
			out.Reason, out.OutOfOrder = r.Refusal.Error(), errors.Is(r.Refusal, mailbox.ErrOutOfOrder)
		}
	})
}

// agentName allows for a disk that is newer than the manifests beside it.
func agentName(m *manifest.Manifest, id mailbox.AgentID) string {
	if int(id) >= len(m.Agents) {
		return fmt.Sprintf("#%d", id)
	}
	return m.Agents[id].Name
}

// writeEach converts a list with two allocations in all.
func writeEach[In, Out any](items []In, write func(*In, *Out)) []*Out {
	values, pointers := make([]Out, len(items)), make([]*Out, len(items))
	for i := range items {
		pointers[i] = &values[i]
		write(&items[i], pointers[i])
	}
	return pointers
}
