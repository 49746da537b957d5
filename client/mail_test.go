package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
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
	})
}

func TestReceiverResumesFromItsCursor(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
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
	})
}

// Their stored networks have no cursor, as those of the later releases do. These have the fields that the two knew.
func TestCursorsOfTheFirstTwoReleasesAreTaken(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	for _, life := range []string{"", `,"life":"1893456012897"`} {
		hosttest.Test(t, func(t *testing.T) {
			mesh := hosttest.Start(t, sim.Layout("a-b"))
			from, to := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
			for n := range uint64(3) {
				from.send("b", numbered(n+1), time.Hour)
			}
			cursor := fmt.Appendf(nil, `{"cursor":[{"from":"a","session":"%d","sequence":"2"%s}]}`, receive(t, to, 3)[0].Session, life)
			to.Close()
			wantNumbered(t, receive(t, startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true, Cursor: cursor}), 1), 3, 3)
			from.await(client.MessageConsumed, 1, 2)
		})
	}
}

func TestReceiverThatStoresItsCursorBeforeItConfirmsLosesAndRepeatsNothing(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		from := newSender(t, mesh.Agent("a"))
		for n := range uint64(6) {
			from.send("b", numbered(n+1), time.Hour)
		}
		var stored []byte
		// Each run dies before it confirms: the first before it has stored anything, and the second just after.
		for run, first := range []uint64{1, 1, 5} {
			to := startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true, Cursor: stored})
			got := receive(t, to, int(7-first))
			wantNumbered(t, got, first, 6)
			cursor, err := to.CursorAfter(got[:len(got)-2]...)
			if err != nil {
				t.Fatal(err)
			}
			if run > 0 {
				stored = cursor
			}
			to.Close()
		}
		from.await(client.MessageConsumed, 1, 4)
	})
}

func TestLargestPayloadsArriveAndLargerAreRefused(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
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
	})
}

func TestMessagesThatCannotArriveAreReported(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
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
	})
}

func TestFullOutboxRefusesNewMessagesAndKeepsOldOnes(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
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
	})
}

func TestNewerReceiverEndsTheOlder(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		from, older := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("a"), client.MailOptions{Receive: true})
		from.send("a", numbered(1), time.Hour)
		receive(t, older, 1)
		wantNumbered(t, receive(t, startMail(t, mesh.Agent("a"), client.MailOptions{Receive: true}), 1), 1, 1)
		if _, err := older.Receive(t.Context()); connect.CodeOf(err) != connect.CodeAborted {
			t.Errorf("the older receiver got %v", err)
		}
	})
}

func TestMailEndsOnAWrongCredential(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		conn, _ := mesh.Dial("a")
		_, others := mesh.Dial("b")
		mail := startMail(t, conn.Agent(others), client.MailOptions{Receive: true})
		if _, err := mail.Receive(t.Context()); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("another host's agent got %v", err)
		}
	})
}

func TestMessageThatWaitsForAPausedHostGainsNoTime(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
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
	})
}

// holdFirstGreeting returns an address of a host, at which its first exchange's greeting takes some time. The channel closes then.
func holdFirstGreeting(t *testing.T, socket string, hold time.Duration) (address string, released <-chan struct{}) {
	t.Helper()
	listener, err := memnet.Listen(socket + "2")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	done := make(chan struct{})
	relay := func(agent net.Conn, first bool) {
		defer func() { _ = agent.Close() }()
		host, err := hosttest.Dial(t.Context(), socket)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(host, agent)
			_ = host.Close()
		}()
		answers := bufio.NewReader(host)
		if first {
			for line := ""; line != "\r\n" && err == nil; {
				line, err = answers.ReadString('\n')
				_, _ = io.WriteString(agent, line)
			}
			_, _ = answers.Peek(1)
			time.Sleep(hold)
			close(done)
		}
		_, _ = io.Copy(agent, answers)
	}
	go func() {
		for first := true; ; first = false {
			agent, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(agent, first)
		}
	}()
	return "unix:" + socket + "2", done
}

func TestVerySlowGreetingEndsNoBatchEarly(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		const expiry = 10 * time.Second
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		mesh.AwaitReady("a", "b")
		_, credential := mesh.Dial("a")
		address, released := holdFirstGreeting(t, mesh.Socket("a"), expiry+time.Second)
		conn, err := client.Dial(address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		from := newSender(t, conn.Agent(credential))
		<-released
		from.send("b", numbered(1), expiry)
		from.await(client.MessageAcknowledged, 1, 1)
		wantNumbered(t, receive(t, startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true}), 1), 1, 1)
	})
}

func TestNameThatIsNotTextIsRefusedAndStopsNoOtherMessage(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		s := newSender(t, mesh.Agent("a"))
		for _, name := range []string{"caf\xe9", strings.Repeat("b", 5<<20)} {
			if _, err := s.Send(name, nil, time.Hour); err == nil {
				t.Errorf("%.10q was taken", name)
			}
		}
		s.await(client.MessageQueued, 1, s.send("b", nil, time.Hour))
	})
}

func TestMailWaitsWhileItsAgentsOtherCallsHoldTheHostsRoom(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		mesh.AwaitReady("a")
		_, credential := mesh.Dial("a")
		var unfinished []net.Conn
		for range 2 {
			conn, err := hosttest.Dial(t.Context(), mesh.Socket("a"))
			if err != nil {
				t.Fatal(err)
			}
			unfinished = append(unfinished, conn)
			_, err = fmt.Fprintf(conn, "POST /qmesh.v1.MailService/Send HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n"+
				"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", credential, 4<<20, strings.Repeat(" ", 3<<20))
			if err != nil {
				t.Fatal(err)
			}
		}
		s := newSender(t, mesh.Agent("a"))
		s.send("b", make([]byte, client.MaxPayload), time.Hour)
		hosttest.Eventually(t, "a refusal", func() bool {
			_, page := hosttest.HTTP(mesh.Socket("a"), "GET", "/metrics", mesh.Secrets[0].OperatorCredential(), "")
			return bytes.Contains(page, []byte("\nqmesh_api_over_share_total ")) && !bytes.Contains(page, []byte("\nqmesh_api_over_share_total 0\n"))
		})
		for _, conn := range unfinished {
			_ = conn.Close()
		}
		s.await(client.MessageQueued, 1, 1)
	})
}

func TestHostThatHasHeardNoNeighbourEndsNoMailForAnUnknownCredential(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b"))
		mesh.Start("a")
		conn, _ := mesh.Dial("a")
		if _, err := mesh.Agent("a").Describe(hosttest.Context(t)); err != nil {
			t.Fatal(err)
		}
		mail := startMail(t, conn.Agent("that of a newer agent"), client.MailOptions{Receive: true})
		select {
		case <-mail.Done():
			t.Fatalf("it ended with %v", mail.Err())
		case <-time.After(time.Second):
		}
		mesh.Start("b")
		if _, err := mail.Receive(hosttest.Context(t)); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("once the host had heard, it ended with %v", err)
		}
	})
}

func TestCursorOfAnotherAgentIsRefused(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		s, b := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
		s.send("b", nil, time.Hour)
		got, err := b.Receive(hosttest.Context(t))
		b.Confirm(got...)
		cursor, cursorErr := b.Cursor()
		if err != nil || cursorErr != nil {
			t.Fatal(err, cursorErr)
		}
		other := startMail(t, mesh.Agent("a"), client.MailOptions{Receive: true, Cursor: cursor})
		if _, err := other.Receive(hosttest.Context(t)); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "another agent") {
			t.Errorf("got %v", err)
		}
	})
}

// The older reaches its host through a link, which is gone while the host restarts and the newer attaches.
func TestOlderReceiverThatConnectsAgainDoesNotEndTheNewer(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh := hosttest.Start(t, sim.Layout("a-b"))
	_, credential := mesh.Dial("b")
	path := mesh.Socket("b") + "2"
	link := func() {
		if err := os.Symlink(mesh.Socket("b"), path); err != nil {
			t.Fatal(err)
		}
	}
	link()
	conn, err := client.Dial("unix:" + path)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	s, ctx := newSender(t, mesh.Agent("a")), hosttest.Context(t)
	receive := func(mail *client.Mail) {
		t.Helper()
		s.send("b", nil, time.Hour)
		if _, err := mail.Receive(ctx); err != nil {
			t.Fatal(err)
		}
	}
	older := startMail(t, conn.Agent(credential), client.MailOptions{Receive: true})
	receive(older)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	mesh.Stop("b")
	mesh.Start("b")
	newer := startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
	receive(newer)
	link()
	select {
	case <-older.Done():
	case <-newer.Done():
	}
	if newer.Err() != nil || connect.CodeOf(older.Err()) != connect.CodeAborted {
		t.Errorf("the older ended with %v, and the newer with %v", older.Err(), newer.Err())
	}
}

func TestCallThatCannotBeSentIsRefusedAtOnce(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		agent := hosttest.Start(t, sim.Layout("a-b")).Agent("a")
		for _, p := range []*client.Proposal{{Id: "caf\xe9"}, {Id: "large", Body: make([]byte, 3<<20)}} {
			p.Authority, p.Options = "main", []string{"shed", "hold"}
			if _, err := agent.Decide(hosttest.Context(t), p); connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("%q gave %v", p.GetId(), err)
			}
		}
	})
}
