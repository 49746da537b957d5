package api_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const openPipe = "GET /mail/exchange HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer TOKEN\r\nConnection: Upgrade\r\nUpgrade: qmesh-pipe/1\r\n\r\n"

// buggy is an agent on host a, beside the one that proposes and votes there.
type buggy struct {
	*testing.T
	mesh       *hosttest.Mesh
	conn       *client.Conn
	credential string
}

func (b buggy) rpc() qmeshv1connect.AgentServiceClient {
	return client.Service(b.conn, b.credential, qmeshv1connect.NewAgentServiceClient)
}

// begin writes the start of an HTTP/1.1 request on a connection of its own.
func (b buggy) begin(request string) net.Conn {
	conn := checked(hosttest.Dial(b.Context(), b.mesh.Socket("a")))(b)
	b.Cleanup(func() { _ = conn.Close() })
	checked(io.WriteString(conn, strings.ReplaceAll(request, "TOKEN", b.credential)))(b)
	return conn
}

func (b buggy) status(conn net.Conn) int {
	_ = conn.SetDeadline(time.Now().Add(hosttest.WaitLimit))
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		b.Fatal(err)
	}
	_ = answer.Body.Close()
	return answer.StatusCode
}

func (b buggy) wantRefusal(err error, says string) {
	b.Helper()
	if connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), says) {
		b.Errorf("got %v, want a refusal that says %q", err, says)
	}
}

func (b buggy) batch(count int, request func(*qmeshv1.Call)) *qmeshv1.Calls {
	calls := &qmeshv1.Calls{}
	for id := range uint64(count) {
		call := &qmeshv1.Call{Id: id, Credential: b.credential}
		request(call)
		calls.Calls = append(calls.Calls, call)
	}
	return calls
}

// Each case leaves its abuse going while the host's other users are tried.
var abuses = map[string]func(buggy){
	"stale votes are slowed": func(b buggy) {
		votes := b.batch(4096, func(c *qmeshv1.Call) {
			c.Request = &qmeshv1.Call_Vote{Vote: &qmeshv1.VoteRequest{Authority: "main", Slot: 1, Option: "shed"}}
		})
		stream, began := b.rpc().Session(b.Context()), time.Now()
		go func() {
			for stream.Send(votes) == nil {
				continue
			}
		}()
		// A call is priced at 4 µs before any is timed, so 13 batches cost 0.2 s or more. Half of that is the burst.
		for answered := 0; answered < 14*4096; {
			answered += len(checked(stream.Receive())(b).GetReplies())
		}
		if took := time.Since(began); took < 400*time.Millisecond {
			b.Errorf("they took only %v", took)
		}
	},
	"sessions that are never read": func(b buggy) {
		follows := b.batch(4096, func(c *qmeshv1.Call) {
			c.Request = &qmeshv1.Call_Follow{Follow: &client.Interest{Results: true, Evidence: true, Authorities: []string{"main"}}}
		})
		for range 32 {
			stream := b.rpc().Session(b.Context())
			_ = stream.Send(nil) // Receive gives the cause of any error.
			checked(stream.Receive())(b)
			go func() { _ = stream.Send(follows) }()
		}
		conn, _ := b.mesh.Dial("a")
		stream := client.Service(conn, b.credential, qmeshv1connect.NewAgentServiceClient).Session(b.Context())
		_ = stream.Send(nil)
		_, err := stream.Receive()
		b.wantRefusal(err, "32 sessions")
	},
	"follows that are leaked": func(b buggy) {
		stream := b.rpc().Session(b.Context())
		_ = stream.Send(b.batch(257, func(c *qmeshv1.Call) { c.Request = &qmeshv1.Call_Follow{Follow: &client.Interest{Alarms: true}} }))
		var replies []*qmeshv1.Reply
		for len(replies) < 257 {
			replies = append(replies, checked(stream.Receive())(b).GetReplies()...)
		}
		if replies[255].GetEvents() == nil || !strings.Contains(replies[256].GetFailure().GetMessage(), "256 follows") {
			b.Errorf("the last two got %v", replies[255:])
		}
	},
	"a batch of empty calls is counted first": func(b buggy) {
		stream := b.rpc().Session(b.Context())
		_ = stream.Send(&qmeshv1.Calls{Calls: slices.Repeat([]*qmeshv1.Call{{}}, 500_000)})
		checked(stream.Receive())(b)
		if _, err := stream.Receive(); err == nil || !strings.HasSuffix(err.Error(), "at most 4096 calls") {
			b.Errorf("got %v", err)
		}
	},
	"oversized JSON": func(b buggy) {
		conn := b.begin("POST /qmesh.v1.AgentService/Propose HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer TOKEN\r\nContent-Type: application/json\r\nContent-Length: 3000000\r\n\r\n")
		if status := b.status(conn); status != http.StatusTooManyRequests {
			b.Errorf("with none of the body sent, the status is %d", status)
		}
	},
	"requests that are never finished": func(b buggy) {
		for range 3 {
			conn := b.begin("POST /qmesh.v1.MailService/Send HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer TOKEN\r\nContent-Type: application/json\r\nContent-Length: 3000000\r\n\r\n")
			checked(conn.Write(bytes.Repeat([]byte(" "), 2_900_000)))(b)
		}
		_, err := b.rpc().Propose(b.Context(), connect.NewRequest(&client.Proposal{Body: make([]byte, 8000)}))
		b.wantRefusal(err, "bytes of unfinished calls")
		checked(b.rpc().Vote(b.Context(), connect.NewRequest(&qmeshv1.VoteRequest{})))(b)
	},
	"frames that are never finished": func(b buggy) {
		for range 3 {
			conn := b.begin(openPipe + "\x00\x00\x30\x00\x00")
			checked(conn.Write(make([]byte, 2_900_000)))(b)
		}
		_, err := b.rpc().Propose(b.Context(), connect.NewRequest(&client.Proposal{Body: make([]byte, 8000)}))
		b.wantRefusal(err, "bytes of unfinished calls")
	},
	"calls that are never finished": func(b buggy) {
		// With no connection yet, each call would dial its own, and meet the limit on connections first.
		checked(b.rpc().Vote(b.Context(), connect.NewRequest(&qmeshv1.VoteRequest{})))(b)
		refusals := make(chan error, 600)
		for range cap(refusals) {
			go func() {
				stream := client.Service(b.conn, b.credential, qmeshv1connect.NewMailServiceClient).Exchange(b.Context())
				_ = stream.Send(nil)
				_, err := stream.Receive()
				refusals <- err
			}()
		}
		b.wantRefusal(<-refusals, "512 calls in progress")
	},
	"connections that are leaked": func(b buggy) {
		opened := 0
		for range 150 {
			conn := b.begin(openPipe)
			if b.status(conn) == http.StatusSwitchingProtocols {
				opened++
			}
		}
		if opened != 128 {
			b.Errorf("it holds %d connections", opened)
		}
	},
	"connections without a credential": func(b buggy) {
		first := b.begin("GET /")
		for range 300 {
			b.begin("GET /")
		}
		_ = first.SetDeadline(time.Now().Add(5 * time.Second))                              // Sooner than its probation would end it.
		if _, err := io.ReadAll(first); err != nil && !errors.Is(err, syscall.ECONNRESET) { // That is a close with its request unread.
			b.Errorf("the oldest is still open: %v", err)
		}
	},
}

// This runs on the real clock, since net/http's writers wait for a full connection under a mutex.
func TestOneAgentUsesUpOnlyItsOwnShareAndTheOperatorStillGetsAnAnswer(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := squareBody()
	body.Authorities[0].Deadline = hosttest.LongDeadline
	for name := range abuses {
		body.Agents = append(body.Agents, manifest.Agent{Name: name})
	}
	mesh, stalls := hosttest.Start(t, body), tooltest.WatchStalls(t)
	mesh.AwaitReady(fourHosts...)
	keepQuorumVoting(t, mesh)
	for name, abuse := range abuses {
		t.Run(name, func(t *testing.T) {
			conn, credential := mesh.Dial(name)
			defer conn.Close()
			abuse(buggy{t, mesh, conn, credential})
			decide(t, mesh, name, 2)
			// Each request must get its answer. All hosts share this process, so after a stall that may truly be that the neighbours are silent.
			hosttest.Eventually(t, "the host to be ready", func() bool {
				status, page := hosttest.HTTP(mesh.Socket("a"), http.MethodGet, "/readyz", mesh.Secrets[0].OperatorCredential(), "")
				stalled := status == http.StatusServiceUnavailable && string(page) == "no neighbour is connected\n" &&
					stalls.Excuse(time.Now().Add(-tooltest.Aftermath), time.Now())
				if status != http.StatusOK && !stalled {
					t.Fatalf("the operator got %d %s", status, page)
				}
				return !stalled
			})
		})
	}
}

func TestProposalsOpenInOrderWithUrgentOnesFirstAndTheQueueIsBounded(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities[0].Period = 100 * time.Millisecond
		body.Authorities[0].Proposers = append(body.Authorities[0].Proposers, manifest.AgentID(len(body.Agents)))
		body.Agents = append(body.Agents, manifest.Agent{Name: "hasty"}) // What an agent's own urgent proposal passes is refused.
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady(fourHosts...)
		keepQuorumVoting(t, mesh)
		conn, credential := mesh.Dial("a")
		_, hasty := mesh.Dial("hasty")
		ctx, cancel := context.WithCancel(hosttest.Context(t))
		defer cancel()
		stream, calls := client.Service(conn, credential, qmeshv1connect.NewAgentServiceClient).Session(ctx), &qmeshv1.Calls{}
		// Even if a slow host opens some while the rest come in, more than 64 are left to wait.
		const ordinary, firstUrgent, secondUrgent, marker = 200, 200, 201, 202
		for id := range uint64(marker) {
			p := proposal(fmt.Sprint("motion ", id))
			call := &qmeshv1.Call{Id: id, Credential: credential, Request: &qmeshv1.Call_Propose{Propose: p}}
			if id >= ordinary {
				p.Urgent, call.Credential = true, hasty
			}
			calls.Calls = append(calls.Calls, call)
		}
		// The marker is refused at once, which shows that all proposals have come.
		calls.Calls = append(calls.Calls, &qmeshv1.Call{Id: marker, Credential: credential, Request: &qmeshv1.Call_Vote{Vote: &qmeshv1.VoteRequest{}}})
		_ = stream.Send(calls) // Receive gives the cause of any error.
		var opened, refused []uint64
		early := -1
		for early < 0 || len(opened) < early+12 {
			for _, reply := range checked(stream.Receive())(t).GetReplies() {
				switch {
				case reply.GetId() == marker:
					early = len(opened)
				case reply.GetPropose() != nil:
					opened = append(opened, reply.GetId())
				case reply.GetFailure().GetCode() == uint32(connect.CodeResourceExhausted):
					refused = append(refused, reply.GetId())
				}
			}
		}
		urgent, second := slices.Index(opened, firstUrgent), slices.Index(opened, secondUrgent)
		rest := slices.DeleteFunc(slices.Clone(opened), func(id uint64) bool { return id >= ordinary })
		if urgent < 0 || second < urgent || second > early+5 || !slices.IsSorted(rest) || rest[9] != 9 { // A few may have been opening.
			t.Errorf("%d opened before all had come, and the order was %v", early, opened)
		}
		if len(refused) < ordinary-64-early-1 || refused[0] < 64 {
			t.Errorf("of %d proposals, these were refused: %v", ordinary, refused)
		}
	})
}
