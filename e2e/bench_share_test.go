package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// faultyAgent misuses the acting host until ctx ends.
type faultyAgent struct {
	ctx        context.Context
	host       *harness.Host
	credential string
}

func (f faultyAgent) sessions(count int, reads bool, request func(*qmeshv1.Call)) {
	calls := &qmeshv1.Calls{}
	for id := range uint64(4096) {
		calls.Calls = append(calls.Calls, &qmeshv1.Call{Id: id, Credential: f.credential})
		request(calls.Calls[id])
	}
	for range count {
		stream := client.Service(f.host.Dial(), f.credential, qmeshv1connect.NewAgentServiceClient).Session(f.ctx)
		go f.repeat(func() error { return stream.Send(calls) })
		if reads {
			go f.repeat(func() error {
				_, err := stream.Receive()
				return err
			})
		}
	}
}

func (f faultyAgent) repeat(act func() error) {
	for f.ctx.Err() == nil && act() == nil {
		continue
	}
}

// connections sends the same bytes on each of many connections, and leaves them open.
func (f faultyAgent) connections(count int, request string) {
	request = strings.Replace(request, "\r\n", "\r\nHost: a\r\nAuthorization: Bearer "+f.credential+"\r\n", 1)
	for range count {
		go func() {
			conn, err := new(net.Dialer).DialContext(f.ctx, "unix", strings.TrimPrefix(f.host.API(), "unix:"))
			if err == nil {
				context.AfterFunc(f.ctx, func() { _ = conn.Close() })
				_, _ = io.Copy(conn, strings.NewReader(request)) // The host may well hang up.
			}
		}()
	}
}

var faults = []struct {
	name  string
	start func(faultyAgent)
}{
	{"none", func(faultyAgent) {}},
	{"stale votes", func(f faultyAgent) {
		f.sessions(2, true, func(c *qmeshv1.Call) {
			c.Request = &qmeshv1.Call_Vote{Vote: &qmeshv1.VoteRequest{Authority: "main", Slot: 1, Option: "yes"}}
		})
	}},
	{"unread sessions", func(f faultyAgent) {
		f.sessions(16, false, func(c *qmeshv1.Call) {
			c.Request = &qmeshv1.Call_Follow{Follow: &client.Interest{Results: true, Evidence: true, Authorities: []string{"main"}}}
		})
	}},
	{"oversized JSON", func(f faultyAgent) {
		body := `{"options": [""` + strings.Repeat(`,""`, 1<<20) + `]}`
		for range 4 {
			go f.repeat(func() error {
				f.host.HTTP(http.MethodPost, qmeshv1connect.AgentServiceProposeProcedure, f.credential, body)
				return nil
			})
		}
	}},
	{"unfinished requests", func(f faultyAgent) {
		f.connections(2000, "POST /qmesh.v1.MailService/Send HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 3000001\r\n\r\n"+strings.Repeat(" ", 3_000_000))
	}},
	{"leaked mails", func(f faultyAgent) {
		f.connections(2100, "GET /mail/exchange HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: qmesh-pipe/1\r\n\r\n")
	}},
}

// BenchmarkRoundsBesideAFaultyAgent times rounds, and the operator's call, on a host that one of its agents misuses.
func BenchmarkRoundsBesideAFaultyAgent(b *testing.B) {
	for _, fault := range faults {
		b.Run(fault.name, func(b *testing.B) {
			mesh := harness.New(b, square, "--period", "250ms", "--agents-per-host", "2")
			mesh.Start(fourHosts...)
			a := mesh.Host("a")
			for _, name := range fourHosts {
				hosttest.KeepVoting(b, mesh.Host(name).Agent(1), mesh.Host(name).Agent(2))
			}
			proposer, operator := a.Agent(1), a.Credential()
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			process, err := procfs.NewProc(a.PID())
			if err != nil {
				b.Fatal(err)
			}
			before, _ := process.Stat()
			began := time.Now()
			fault.start(faultyAgent{ctx, a, a.Credential("a.2")})
			var rounds, answers []time.Duration
			for i := 0; b.Loop(); i++ {
				result, err := proposer.Decide(hosttest.Context(b), &client.Proposal{Authority: "main", Id: fmt.Sprint(i), Options: []string{"yes", "no"}, ValidForMs: 60_000})
				asked := time.Now()
				if status, page := a.HTTP(http.MethodGet, "/readyz", operator, ""); err != nil || status != http.StatusOK {
					b.Fatalf("the round gave %v, and the operator got %d %s", err, status, page)
				}
				rounds, answers = append(rounds, result.GetLearned().AsTime().Sub(result.GetMotion().GetOpened().AsTime())), append(answers, time.Since(asked))
			}
			after, _ := process.Stat()
			memory, _ := process.NewStatus()
			slices.Sort(rounds)
			b.ReportMetric(rounds[len(rounds)/2].Seconds()*1000, "round-p50-ms")
			b.ReportMetric(slices.Max(rounds).Seconds()*1000, "round-max-ms")
			b.ReportMetric(slices.Max(answers).Seconds()*1000, "operator-max-ms")
			b.ReportMetric((after.CPUTime()-before.CPUTime())/time.Since(began).Seconds(), "cores")
			b.ReportMetric(float64(memory.VmHWM>>20), "peak-MiB")
		})
	}
}
