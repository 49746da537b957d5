package api_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// The loop is kept busy until the exchange has refused its batches and its agent has gone.
func TestRefusedBatchesOfAnExchangeDoNotHoldUpTheLoop(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		conn, credential := mesh.Dial("a")
		ctx, hangUp := context.WithCancel(hosttest.Context(t))
		defer hangUp()
		checked(conn.Agent(credential).Describe(ctx))(t) // The API needs the loop in order to start.
		mesh.Do("a", func(*node.Node) {
			stream := client.Service(conn, credential, qmeshv1connect.NewMailServiceClient).Exchange(ctx)
			// These refusals are more than the connection takes unread, so the rest pile up behind them.
			_ = stream.Send(&qmeshv1.ExchangeRequest{Batches: slices.Repeat([]*qmeshv1.Batch{{}}, 100_000)})
			for range 8 {
				_ = stream.Send(&qmeshv1.ExchangeRequest{Batches: []*qmeshv1.Batch{{}}})
			}
			time.Sleep(time.Second)
			hangUp()
			time.Sleep(100 * time.Millisecond)
		})
		if _, err := mesh.Agent("a").Describe(hosttest.Context(t)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRequestThatIsDearToDecodeIsRefusedFirst(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		conn, credential := mesh.Dial("a")
		ctx, calls := hosttest.Context(t), client.Service(conn, credential, qmeshv1connect.NewMailServiceClient)
		gaps := []*qmeshv1.Position{{From: "b", Gaps: slices.Repeat([]*qmeshv1.Gap{{}}, 1_000_000)}}
		exchange := func(request *qmeshv1.ExchangeRequest) error {
			stream := calls.Exchange(ctx)
			_ = stream.Send(request) // Receive has the cause of a failure.
			_, err := stream.Receive()
			return err
		}
		plain := func(method, list, entry string) error {
			_, answer := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, "/qmesh.v1.MailService/"+method, credential,
				fmt.Sprintf(`{"%s": [%s%s]}`, list, strings.Repeat(entry+",", 1_000_000), entry))
			return pipe.Refusal(answer)
		}
		_, p := upgrade(t, mesh, credential, pipe.Protocol, "")
		_ = p.Send(&qmeshv1.ExchangeRequest{Confirm: gaps})
		_, confirmed := calls.Confirm(ctx, connect.NewRequest(&qmeshv1.ConfirmRequest{Cursor: gaps}))
		_, sent := calls.Send(ctx, connect.NewRequest(&qmeshv1.Batch{Payloads: make([][]byte, 1_000_000)}))
		for name, err := range map[string]error{
			"Confirm": confirmed, "Send": sent, "a pipe": p.Receive(new(qmeshv1.ExchangeResponse)),
			"Exchange":        exchange(&qmeshv1.ExchangeRequest{Batches: slices.Repeat([]*qmeshv1.Batch{{}}, 1_000_000)}),
			"Confirm as JSON": plain("Confirm", "cursor", "{}"), "Send as JSON": plain("Send", "payloads", `""`),
		} {
			if connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), "to decode") {
				t.Errorf("%s gave %v", name, err)
			}
		}
	})
}

func TestDecodedCallsThatWaitCountAgainstTheirAgent(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		conn, credential := mesh.Dial("a")
		ctx, calls := hosttest.Context(t), client.Service(conn, credential, qmeshv1connect.NewMailServiceClient)
		request := &qmeshv1.ConfirmRequest{Cursor: []*qmeshv1.Position{{From: "b", Gaps: slices.Repeat([]*qmeshv1.Gap{{}}, 200_000)}}}
		answers := make(chan error, 2)
		checked(conn.Agent(credential).Describe(ctx))(t) // The API needs the loop in order to start.
		mesh.Do("a", func(*node.Node) {
			for range cap(answers) {
				go func() {
					_, err := calls.Confirm(ctx, connect.NewRequest(request))
					answers <- err
				}()
			}
			if err := <-answers; connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), "decoded calls") {
				t.Errorf("while the loop was busy, one call gave %v", err)
			}
		})
		if err := <-answers; err != nil {
			t.Errorf("the other gave %v", err)
		}
	})
}

func TestAgentsTogetherHoldOnlyTheHostsShareOfUnfinishedCalls(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b")
		for i := range 8 {
			body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("agent-", i)})
		}
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b")
		answers := make(chan []byte, 16)
		for i := range cap(answers) {
			conn, credential := mesh.Dial(fmt.Sprint("agent-", i/2))
			call := buggy{t, mesh, conn, credential}.begin(openPipe + "\x00\x00\x40\x00\x00")
			go func() {
				var answer []byte
				for buffer := make([]byte, 1024); !bytes.Contains(answer, []byte("}")); {
					n, err := io.ReadAtLeast(call, buffer, 1)
					if answer = append(answer, buffer[:n]...); err != nil {
						return
					}
				}
				answers <- answer
			}()
		}
		select {
		case answer := <-answers:
			wantInAnswer(t, string(answer), "resource_exhausted", "this host's agents")
		case <-time.After(hosttest.WaitLimit):
			t.Error("the host holds 64 MiB for them")
		}
	})
}
