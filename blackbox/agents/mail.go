package agents

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
)

// Each sender has a stream whose messages expire during most faults, and one whose messages outlast them.
const (
	shortExpiry = 6 * time.Second
	longExpiry  = 30 * time.Second
	// receiverLife is about how long a receiver runs before it starts again from its cursor.
	receiverLife = 20 * time.Second
)

func (l *Load) startMail(rate int) error {
	honest := l.honest()
	for i, h := range honest {
		streams := map[string]*record.Stream{}
		mail, err := h.first(h.mail).Mail(client.MailOptions{OnReceipt: func(receipt client.Receipt) {
			l.note(func(*record.Record) { l.addReceipt(h, streams[receipt.To], receipt) })
		}})
		if err != nil {
			return err
		}
		l.note(func(r *record.Record) {
			for n, expiry := range []time.Duration{shortExpiry, longExpiry} {
				to := honest[(i+(n+1)*len(honest)/3)%len(honest)]
				stream := &record.Stream{From: h.index, To: to.index, Session: mail.Session(), Expiry: expiry}
				r.Streams = append(r.Streams, stream)
				streams[to.Agents[0].Name], l.streams[[2]int{h.index, to.index}] = stream, stream
			}
		})
		for to, stream := range streams {
			l.workers.Go(func() { l.send(h, mail, to, stream, 2*time.Second/time.Duration(rate)) })
		}
		l.listeners.Go(func() {
			select {
			case <-mail.Done():
				l.refused(h, "Mail", mail.Err())
			case <-l.listening.Done():
			}
			mail.Close()
		})
		l.listeners.Go(func() { l.receive(h) })
	}
	return nil
}

func (l *Load) addReceipt(h *host, stream *record.Stream, receipt client.Receipt) {
	if stream == nil {
		l.record.Errors = append(l.record.Errors, fmt.Sprintf("%s got a receipt for %s, to which it sent nothing", h.Name, receipt.To))
		return
	}
	stream.Receipts = append(stream.Receipts, record.Receipt{Receipt: receipt, At: l.now()})
	if receipt.Final() {
		l.unfinished -= int(receipt.Last - receipt.First + 1)
	}
}

func (l *Load) send(h *host, mail *client.Mail, to string, stream *record.Stream, meanGap time.Duration) {
	dice := l.site.Dice("send", h.index, to)
	for sleep(l.working, dice.Below(2*meanGap)) {
		payload := make([]byte, 8+dice.IntN(200))
		if dice.IntN(1000) == 0 { // Several packets long.
			payload = make([]byte, 100<<10)
		}
		dice.Fill(payload)
		sent := record.Sent{At: l.now(), Checksum: crc32.ChecksumIEEE(payload)}
		number, err := mail.Send(to, payload, stream.Expiry)
		if errors.Is(err, client.ErrMailFull) {
			continue
		}
		if err == nil && number != uint64(len(stream.Sent)+1) {
			err = fmt.Errorf("message %d got the number %d", len(stream.Sent)+1, number)
		}
		if err != nil {
			l.refused(h, "Send", err)
			return
		}
		l.note(func(*record.Record) {
			stream.Sent = append(stream.Sent, sent)
			l.unfinished++
		})
	}
}

// receive plays an agent that stores its cursor with the effects of its messages, and restarts now and then.
func (l *Load) receive(h *host) {
	var cursor []byte
	dice := l.site.Dice("receive", h.index)
	for l.listening.Err() == nil {
		mail, err := h.first(h.mail).Mail(client.MailOptions{Receive: true, Cursor: cursor})
		if err == nil {
			cursor, err = l.receiveAWhile(h, mail, receiverLife/2+dice.Below(receiverLife))
			mail.Close()
		}
		if err != nil {
			l.refused(h, "Receive", err)
			return
		}
	}
}

func (l *Load) receiveAWhile(h *host, mail *client.Mail, life time.Duration) (cursor []byte, err error) {
	ctx, cancel := context.WithTimeout(l.listening, life)
	defer cancel()
	for ctx.Err() == nil {
		messages, err := mail.Receive(ctx)
		if err != nil && ctx.Err() == nil {
			return nil, err
		}
		l.note(func(*record.Record) {
			for _, m := range messages {
				l.addDelivery(h, m)
			}
		})
		mail.Confirm(messages...)
	}
	return mail.Cursor()
}

// addDelivery files a message from a stranger under a stream in which nothing was sent.
func (l *Load) addDelivery(h *host, m client.Message) {
	from := slices.IndexFunc(l.hosts, func(other *host) bool { return other.Agents[0].Name == m.From })
	stream := l.streams[[2]int{from, h.index}]
	if stream == nil {
		stream = &record.Stream{From: from, To: h.index}
		l.record.Streams, l.streams[[2]int{from, h.index}] = append(l.record.Streams, stream), stream
	}
	stream.Deliveries = append(stream.Deliveries, record.Delivery{
		At: l.now(), Session: m.Session, Number: m.Sequence, Gap: m.Gap, Checksum: crc32.ChecksumIEEE(m.Payload),
	})
}
