package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// mailWaitLimit is far beyond what any step needs.
const mailWaitLimit = time.Minute

func startMail(t *testing.T, agent *client.Agent, options client.MailOptions) *client.Mail {
	t.Helper()
	mail, err := agent.Mail(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(mail.Close)
	return mail
}

// sender keeps each message's latest receipt.
type sender struct {
	*client.Mail
	t        *testing.T
	receipts chan client.Receipt
	latest   map[uint64]client.Receipt
}

func newSender(t *testing.T, agent *client.Agent) *sender {
	s := &sender{t: t, receipts: make(chan client.Receipt, 1<<16), latest: map[uint64]client.Receipt{}}
	s.Mail = startMail(t, agent, client.MailOptions{OnReceipt: func(r client.Receipt) { s.receipts <- r }})
	return s
}

func (s *sender) send(to string, payload []byte, expiry time.Duration) uint64 {
	s.t.Helper()
	sequence, err := s.Send(to, payload, expiry)
	if err != nil {
		s.t.Fatal(err)
	}
	return sequence
}

// await waits for the messages first to last to reach a state, and returns the last one's receipt.
func (s *sender) await(state client.MessageState, first, last uint64) client.Receipt {
	s.t.Helper()
	timeout := time.After(mailWaitLimit)
	for n := first; n <= last; n++ {
		for s.latest[n].State < state {
			select {
			case r := <-s.receipts:
				for i := r.First; i <= r.Last; i++ {
					if before := s.latest[i]; before.Final() || before.State >= r.State {
						s.t.Fatalf("message %d was reported %v after %v", i, r.State, before.State)
					}
					s.latest[i] = r
				}
			case <-timeout:
				s.t.Fatalf("message %d is %v, want %v", n, s.latest[n].State, state)
			}
		}
		if s.latest[n].State != state {
			s.t.Fatalf("message %d has the receipt %+v, want %v", n, s.latest[n], state)
		}
	}
	return s.latest[last]
}

func receive(t *testing.T, mail *client.Mail, count int) (all []client.Message) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), mailWaitLimit)
	defer cancel()
	for len(all) < count {
		messages, err := mail.Receive(ctx)
		if err != nil {
			t.Fatalf("after %d of %d messages: %v", len(all), count, err)
		}
		all = append(all, messages...)
	}
	return all
}

func numbered(n uint64) []byte { return fmt.Appendf(nil, "message %d", n) }

func wantNumbered(t *testing.T, messages []client.Message, first, last uint64) {
	t.Helper()
	if len(messages) != int(last-first+1) {
		t.Fatalf("got %d messages, want %d to %d", len(messages), first, last)
	}
	for i, message := range messages {
		if n := first + uint64(i); message.From != "a" || message.Sequence != n || !bytes.Equal(message.Payload, numbered(n)) {
			t.Fatalf("in place of message %d came %+v", n, message)
		}
	}
}

func TestMailSurvivesTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b b-c"))
	from, to := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("c"), client.MailOptions{Receive: true})
	sent := uint64(0)
	for _, wiped := range [][]string{{"a"}, {"c"}, {"a", "c"}} {
		// Of each 30 messages, 10 are consumed, 10 are read but not confirmed, and 10 find the host down.
		send := func() {
			for range 10 {
				sent++
				from.send("c", numbered(sent), time.Hour)
			}
		}
		first := sent + 1
		send()
		send()
		got := receive(t, to, 20)
		to.Confirm(got[9])
		from.await(client.MessageConsumed, first, first+9)
		from.await(client.MessageAcknowledged, first+10, sent)
		for _, name := range wiped {
			mesh.Stop(name)
			mesh.Wipe(name)
		}
		send()
		for _, name := range wiped {
			mesh.Start(name)
		}
		got = append(got, receive(t, to, 10)...)
		wantNumbered(t, got, first, sent)
		to.Confirm(got...)
		from.await(client.MessageConsumed, first, sent)
	}
}

func TestReceiverResumesFromItsCursor(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	from, to := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
	for n := range uint64(6) {
		from.send("b", numbered(n+1), time.Hour)
	}
	got := receive(t, to, 6)
	mesh.Stop("b") // So no host ever hears of this confirm.
	to.Confirm(got[:4]...)
	cursor, err := to.Cursor()
	if err != nil {
		t.Fatal(err)
	}
	to.Close()
	mesh.Start("b")
	wantNumbered(t, receive(t, startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true, Cursor: cursor}), 2), 5, 6)
	from.await(client.MessageConsumed, 1, 4)
}

func TestLargestPayloadsArriveAndLargerAreRefused(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	from, to := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
	payload := bytes.Repeat([]byte("0123456789abcdef"), client.MaxPayload/16)
	if _, err := from.Send("b", append(payload, 0), time.Hour); err == nil {
		t.Error("a payload past the limit was taken")
	}
	const count = 6 // more than the host delivers ahead of confirms
	for range count {
		from.send("b", payload, time.Hour)
	}
	for got := 0; got < count; {
		for _, message := range receive(t, to, 1) {
			got++
			if !bytes.Equal(message.Payload, payload) {
				t.Fatalf("message %d was altered", message.Sequence)
			}
			to.Confirm(message)
		}
	}
	from.await(client.MessageConsumed, 1, count)
}

func TestMessagesThatCannotArriveAreReported(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	stranger := newSender(t, mesh.Agent("a"))
	stranger.send("nobody", nil, time.Hour)
	if r := stranger.await(client.MessageRefused, 1, 1); !strings.Contains(r.Reason, `"nobody"`) {
		t.Errorf("the refusal does not name the receiver: %q", r.Reason)
	}

	mesh.Stop("a")
	from := newSender(t, mesh.Agent("a"))
	from.send("b", numbered(1), time.Millisecond)
	if from.await(client.MessageUndeliverable, 1, 1).MayHaveArrived {
		t.Error("a message that no host ever saw may have arrived")
	}
	mesh.Start("a")
	from.send("b", numbered(2), time.Hour)
	got := receive(t, startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true}), 2)
	if got[0].Gap != 1 || got[0].Sequence != 1 {
		t.Errorf("in place of a gap came %+v", got[0])
	}
	wantNumbered(t, got[1:], 2, 2)
}

func TestFullOutboxRefusesNewMessagesAndKeepsOldOnes(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	mesh.Stop("b")
	from, payload := newSender(t, mesh.Agent("a")), make([]byte, client.MaxPayload)
	for range 20 {
		from.send("b", payload, time.Hour)
	}
	if r := from.await(client.MessageRefused, 20, 20); !strings.Contains(r.Reason, "full") {
		t.Errorf("refused with %q", r.Reason)
	}
	from.await(client.MessageQueued, 1, 16)

	mesh.Stop("a")
	var err error
	for i := 0; i < 64 && err == nil; i++ {
		_, err = from.Send("b", payload, time.Hour)
	}
	if !errors.Is(err, client.ErrMailFull) {
		t.Errorf("with the host down, the library's answer to 64 MiB is %v", err)
	}
}

func TestNewerReceiverEndsTheOlder(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	from, older := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("a"), client.MailOptions{Receive: true})
	from.send("a", numbered(1), time.Hour)
	receive(t, older, 1)
	wantNumbered(t, receive(t, startMail(t, mesh.Agent("a"), client.MailOptions{Receive: true}), 1), 1, 1)
	if _, err := older.Receive(t.Context()); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("the older receiver got %v", err)
	}
}

func TestMailEndsOnAWrongCredential(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	conn, _ := mesh.Dial("a")
	_, others := mesh.Dial("b")
	mail := startMail(t, conn.Agent(others), client.MailOptions{Receive: true})
	if _, err := mail.Receive(t.Context()); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("another host's agent got %v", err)
	}
}

func TestMessageThatWaitsForAPausedHostGainsNoTime(t *testing.T) {
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	from, to := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
	from.send("b", numbered(1), time.Hour)
	to.Confirm(receive(t, to, 1)...)
	from.await(client.MessageConsumed, 1, 1)
	mesh.Do("a", func(*node.Node) {
		from.send("b", numbered(2), time.Second)
		from.Flush()
		from.await(client.MessageUndeliverable, 2, 2)
	})
	from.send("b", numbered(3), time.Hour)
	got := receive(t, to, 2)
	if got[0].Gap != 1 {
		t.Errorf("after its sender was told that it had expired, came %+v", got[0])
	}
	wantNumbered(t, got[1:], 3, 3)
}
