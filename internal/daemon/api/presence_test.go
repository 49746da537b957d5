package api_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// line is a kept-alive connection on which a test writes a call and reads its answer as two steps.
type line struct {
	net.Conn
	t *testing.T
}

func dialLine(t *testing.T, mesh *hosttest.Mesh) line {
	return line{checked(hosttest.Dial(t.Context(), mesh.Socket("a")))(t), t}
}

func (l line) ask(credential, method, body string) line {
	checked(fmt.Fprintf(l, "POST /qmesh.v1.%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		method, credential, len(body), body))(l.t)
	return l
}

func (l line) awaitAnswer() {
	response := checked(http.ReadResponse(bufio.NewReader(l), nil))(l.t) //nolint:bodyclose // The connection is closed instead.
	checked(io.ReadAll(response.Body))(l.t)
}

// stall keeps host a's loop busy for a second from now.
func stall(mesh *hosttest.Mesh) {
	go mesh.Do("a", func(*node.Node) { time.Sleep(time.Second) })
	time.Sleep(10 * time.Millisecond)
}

func TestSendOrReceiveThatWasGivenUpInAStallTakesNoEffect(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		mail := checked(mesh.Agent("a").Mail(client.MailOptions{Receive: true}))(t)
		defer mail.Close()
		time.Sleep(time.Second)
		stall(mesh)
		for method, body := range map[string]string{"Send": `{"to": "a", "payloads": ["b3Blbg=="]}`, "Receive": `{}`} {
			l := dialLine(t, mesh).ask(mesh.Credential(0), "MailService/"+method, body)
			time.Sleep(100 * time.Millisecond)
			tooltest.Must(0, l.Close())
		}
		time.Sleep(2 * time.Second)
		checked(mail.Send("a", []byte("close"), time.Minute))(t)
		if got := checked(mail.Receive(hosttest.Context(t)))(t); string(got[0].Payload) != "close" {
			t.Errorf("the receiver got %q", got[0].Payload)
		}
	})
}

// Each program sends on a new connection, or on one that any credential has opened, and may end before its answer.
func TestProgramsThatGiveUpTheirSendsOnSharedConnectionsKeepTheirOrder(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, random := startPair(t), rand.New(rand.NewPCG(1, 1))
		credentials := []string{mesh.Credential(0), mesh.Secrets[0].OperatorCredential()}
		const programs, pool = 300, 4
		var lines []line
		for session := 1; session <= programs; session++ {
			for i := 0; session%pool == 1 && i < pool; i++ {
				if lines = append(lines, dialLine(t, mesh)); random.IntN(3) > 0 {
					lines[i].ask(credentials[random.IntN(2)], "AgentService/Describe", "{}").awaitAnswer()
				}
			}
			random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
			// A long call takes longer to read, so the next can pass it.
			payload := strings.Repeat("AAAA", 1<<random.IntN(13))
			lines[0].ask(credentials[0], "MailService/Send", fmt.Sprintf(`{"to": "a", "session": %d, "first": 1, "expiry": "600s", "payloads": [%q]}`, session, payload))
			if session%pool == 0 || random.IntN(2) == 0 {
				lines[0].awaitAnswer()
			}
			tooltest.Must(0, lines[0].Close())
			lines = lines[1:]
		}
		mail := checked(mesh.Agent("a").Mail(client.MailOptions{Receive: true}))(t)
		defer mail.Close()
		for last := uint64(0); last < programs; {
			for _, m := range checked(mail.Receive(hosttest.Context(t)))(t) {
				if m.Session < last {
					t.Fatalf("the message of program %d came after that of program %d", m.Session, last)
				}
				mail.Confirm(m)
				last = m.Session
			}
		}
	})
}

// The host sees no difference between the first caller, which is behind a dead line, and the others, which go on waiting.
func TestProposalOpensAfterItsAgentsNextDescribeOnlyIfItsCallerIsStillThere(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	source := certified()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities[0].Period = 2 * time.Second
		mesh := hosttest.New(t, body)
		ip, trust := putUnderTLS(t, mesh, source)
		for _, name := range fourHosts {
			mesh.Start(name)
		}
		mesh.AwaitReady(fourHosts...)
		program := func() *client.Agent {
			conn := client.DialTLS(ip+":7381", trust.Clone())
			t.Cleanup(conn.Close)
			return conn.Agent(mesh.Credential(0))
		}
		ctx, waiting := hosttest.Context(t), program()
		checked(waiting.Propose(ctx, proposal("first")))(t)
		taken := checked(waiting.Propose(ctx, proposal("at the start of a slot")))(t).GetSlot()
		dead := line{tls.Client(checked(endpoint.Endpoint{Network: "tcp", Address: ip + ":7381"}.Dial(ctx))(t), trust), t}
		defer func() { _ = dead.Close() }()
		dead.ask(mesh.Credential(0), "AgentService/Propose", `{"authority": "main", "id": "given up", "options": ["shed", "hold"]}`)
		var live sync.WaitGroup
		for i := range uint64(3) {
			time.Sleep(100 * time.Millisecond)
			live.Go(func() {
				if opening, err := waiting.Propose(ctx, proposal(i)); opening.GetSlot() != taken+1+i {
					t.Errorf("proposal %d opened in slot %d, want %d: %v", i, opening.GetSlot(), taken+1+i, err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		checked(program().Describe(ctx))(t)
		live.Wait()
	})
}

func TestRoutineCheckOnAnotherConnectionSendsNoProposalBack(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	source := certified()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities[0].Period = 2 * time.Second
		mesh := hosttest.New(t, body)
		ip, trust := putUnderTLS(t, mesh, source)
		for _, name := range fourHosts {
			mesh.Start(name)
		}
		mesh.AwaitReady(fourHosts...)
		conn := client.DialTLS(ip+":7381", trust.Clone())
		defer conn.Close()
		ctx, checker := hosttest.Context(t), conn.Agent(mesh.Credential(0))
		checked(checker.Propose(ctx, proposal("first")))(t)
		checked(checker.Propose(ctx, proposal("at the start of a slot")))(t)
		waiting := line{tls.Client(checked(endpoint.Endpoint{Network: "tcp", Address: ip + ":7381"}.Dial(ctx))(t), trust), t}
		defer func() { _ = waiting.Close() }()
		waiting.ask(mesh.Credential(0), "AgentService/Propose", `{"authority": "main", "id": "shed", "options": ["shed", "hold"]}`)
		time.Sleep(500 * time.Millisecond)
		if slots := checked(checker.Glance(ctx))(t).GetPresentSlots(); len(slots) > 0 {
			t.Errorf("it names the slots %v, after which a proposal may yet open", slots)
		}
		if status := (buggy{T: t}).status(waiting); status != http.StatusOK {
			t.Errorf("the proposal got %d", status)
		}
	})
}

func TestBatchOnASlowLineIsTakenThoughItsAgentHasSentAnotherMeanwhile(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	source := certified()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities = nil
		mesh := hosttest.New(t, body)
		ip, trust := putUnderTLS(t, mesh, source)
		for _, name := range fourHosts {
			mesh.Start(name)
		}
		conn := client.DialTLS(ip+":7381", trust.Clone())
		defer conn.Close()
		stream := client.Service(conn, mesh.Credential(0), qmeshv1connect.NewMailServiceClient).Exchange(hosttest.Context(t))
		defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
		time.Sleep(2 * time.Second)
		tooltest.Must(0, stream.Send(new(qmeshv1.ExchangeRequest)))
		slow := &qmeshv1.Batch{To: "b", Session: 1, First: 1, Payloads: [][]byte{nil}, WrittenMs: checked(stream.Receive())(t).GetClockMs()}
		time.Sleep(2 * time.Second)
		heartbeat := line{tls.Client(checked(endpoint.Endpoint{Network: "tcp", Address: ip + ":7381"}.Dial(t.Context()))(t), trust), t}
		defer func() { _ = heartbeat.Close() }()
		heartbeat.ask(mesh.Credential(0), "MailService/Send", `{"to": "c", "payloads": [""]}`).awaitAnswer()
		tooltest.Must(0, stream.Send(&qmeshv1.ExchangeRequest{Batches: []*qmeshv1.Batch{slow}}))
		if got := checked(stream.Receive())(t).GetReceipts(); len(got) == 0 || got[0].GetState() > client.MessageAcknowledged {
			t.Errorf("the receipts are %v", got)
		}
	})
}

// The network holds "open" up until the next program has sent "close", and lets the end of its connection follow.
func TestSendThatANetworkHeldUpDoesNotFollowItsSuccessors(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	holdUpASend(t, 10*time.Millisecond)
}

// The proxy acknowledges the host's knock in place of the program that has ended.
func TestSendThatAProxyHeldUpDoesNotFollowItsSuccessors(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	holdUpASend(t, time.Second)
}

func holdUpASend(t *testing.T, closeLag time.Duration) {
	source := certified()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities = nil
		mesh := hosttest.New(t, body)
		ip, trust := putUnderTLS(t, mesh, source)
		for _, name := range fourHosts {
			mesh.Start(name)
		}
		time.Sleep(2 * time.Second)
		receiver := checked(mesh.Agent("b").Mail(client.MailOptions{Receive: true}))(t)
		defer receiver.Close()
		conn := client.DialTLS(ip+":7381", trust.Clone())
		defer conn.Close()
		for _, piped := range []bool{false, true} {
			held := line{tls.Client(checked(endpoint.Endpoint{Network: "tcp", Address: ip + ":7381"}.Dial(t.Context()))(t), trust), t}
			held.ask(mesh.Credential(0), "AgentService/Describe", "{}").awaitAnswer()
			arrive := func() { held.ask(mesh.Credential(0), "MailService/Send", `{"to": "b", "payloads": ["b3Blbg=="]}`) }
			if piped {
				checked(fmt.Fprintf(held, "GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nUpgrade: %s\r\n\r\n", pipe.MailPath, mesh.Credential(0), pipe.Protocol))(t)
				arrive = func() {
					open := &qmeshv1.Batch{To: "b", Session: 1, First: 1, Payloads: [][]byte{[]byte("open")}}
					tooltest.Must(0, pipe.New(held, held, 1<<10).Send(&qmeshv1.ExchangeRequest{Batches: []*qmeshv1.Batch{open}}))
				}
			}
			time.Sleep(time.Second)
			successor := checked(conn.Agent(mesh.Credential(0)).Mail(client.MailOptions{}))(t)
			checked(successor.Send("b", []byte("close"), time.Minute))(t)
			time.Sleep(time.Second)
			arrive()
			time.Sleep(closeLag)
			_ = held.Close()
			time.Sleep(time.Second)
			successor.Close()
			got := checked(receiver.Receive(hosttest.Context(t)))(t)
			if receiver.Confirm(got...); len(got) != 1 || string(got[0].Payload) != "close" {
				t.Errorf("on a pipe: %v, the receiver got %d messages, and %q last", piped, len(got), got[len(got)-1].Payload)
			}
		}
	})
}
