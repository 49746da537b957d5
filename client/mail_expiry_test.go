package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func wantGapAndThenSecond(t *testing.T, from *sender, to *client.Mail) {
	t.Helper()
	got := receive(t, to, 2)
	if got[0].Gap != 1 || got[0].Payload != nil || !got[1].AfterStart || got[1].MayBeLate {
		t.Errorf("the receiver got %+v", got)
	}
	wantNumbered(t, got[1:], 2, 2)
	to.Confirm(got...)
	from.await(client.MessageUndeliverable, 1, 1)
	from.await(client.MessageConsumed, 2, 2)
}

func TestMessageThatExpiresBeforeItsProgramAsksIsAGap(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		from, to := newSender(t, mesh.Agent("a")), startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true})
		from.send("b", numbered(1), 2*time.Second)
		from.send("b", numbered(2), time.Minute)
		time.Sleep(3 * time.Second)
		wantGapAndThenSecond(t, from, to)
	})
}

// While OnReceipt runs, the library reads nothing, just as on a line that has stalled.
func TestMessageThatExpiresOnItsWayFromTheHostIsAGap(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		from := newSender(t, mesh.Agent("a"))
		to := startMail(t, mesh.Agent("b"), client.MailOptions{Receive: true, OnReceipt: func(client.Receipt) { time.Sleep(4 * time.Second) }})
		tooltest.Must(to.Send("nobody", nil, time.Minute))
		time.Sleep(time.Second)
		from.send("b", numbered(1), 2*time.Second)
		from.send("b", numbered(2), time.Minute)
		wantGapAndThenSecond(t, from, to)
	})
}

func TestVerySlowGreetingPutsNoExpiryInDoubt(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		_, credential := mesh.Dial("b")
		address, _ := holdFirstGreeting(t, mesh.Socket("b"), 5*time.Second)
		conn := tooltest.Must(client.Dial(address))
		defer conn.Close()
		from, to := newSender(t, mesh.Agent("a")), startMail(t, conn.Agent(credential), client.MailOptions{Receive: true})
		from.send("b", numbered(1), 3*time.Second)
		from.send("b", numbered(2), 7*time.Second)
		wantGapAndThenSecond(t, from, to)
	})
}

func TestMailCanBeClosedInAReceipt(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		agent, closed := hosttest.Start(t, sim.Layout("a-b")).Agent("a"), make(chan struct{})
		var mail *client.Mail
		mail = tooltest.Must(agent.Mail(client.MailOptions{OnReceipt: func(client.Receipt) {
			mail.Close()
			close(closed)
		}}))
		tooltest.Must(mail.Send("nobody", nil, time.Minute))
		tooltest.Must(mail.Send("nor this one", nil, time.Minute))
		select {
		case <-closed:
			time.Sleep(5 * time.Second) // A further call would close the channel again.
		case <-time.After(5 * time.Second):
			t.Error("Close has not returned")
		}
	})
}

func TestClosingAConnEndsAReadOfAStalledHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		conn, credential := mesh.Dial("a")
		go mesh.Do("a", func(*node.Node) { time.Sleep(3 * time.Second) })
		time.Sleep(10 * time.Millisecond)
		time.AfterFunc(time.Second, conn.Close)
		if _, err := conn.Agent(credential).Describe(t.Context()); !errors.Is(err, client.ErrClosed) {
			t.Errorf("the read ended with %v", err)
		}
	})
}
