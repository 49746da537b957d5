package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	benchHops = 5
	// maxBatch is the most messages that one call takes.
	maxBatch      = 4096
	largeLogBytes = 16 << 20
	// After lonePause, the hosts on the way count as quiet again.
	lonePause = 1500 * time.Millisecond
)

// mailing is two hosts of an idle mesh. The first agent of far consumes all that it gets, and the second only when a trial does.
type mailing struct {
	near, far                *harness.Host
	sender, second, operator string // Credentials.
}

// BenchmarkMessages times the calls and commands for messages and logs, between two hosts of grid30.
func BenchmarkMessages(b *testing.B) {
	mesh := harness.FromFile(b, topologyFile("grid30"), "--agents-per-host", "2")
	latest := startAll(b, mesh, "").Latest()
	far := slices.Index(latest.Graph().BFS(0).Distance, benchHops)
	m := &mailing{near: mesh.Host(latest.Hosts[0].Name), far: mesh.Host(latest.Hosts[far].Name)}
	m.sender, m.second, m.operator = m.near.Credential(m.near.Name+".1"), m.far.Credential(m.far.Name+".2"), m.near.Credential()
	mail, err := m.far.Agent(1).Mail(client.MailOptions{Receive: true})
	must(b, err)
	defer mail.Close()
	go func() {
		for messages, err := mail.Receive(b.Context()); err == nil; messages, err = mail.Receive(b.Context()) {
			mail.Confirm(messages...)
		}
	}()

	b.Run("new-log", m.logs)
	b.Run("one-short", func(b *testing.B) { m.messages(b, 1, 16) })
	b.Run("many-short", func(b *testing.B) { m.messages(b, 10000, 128) })
	b.Run("one-long", func(b *testing.B) { m.messages(b, 1, client.MaxPayload) })
	b.Run("large-log", func(b *testing.B) {
		m.lengthenLog(b)
		m.logs(b)
	})
}

// send runs `qmesh send`, with a line of its input for each message, to an agent of the far host.
func (m *mailing) send(b *testing.B, timed stopwatch, count, size int, agent, until string) {
	input, err := os.Open(writeFile(b, "input", strings.Repeat(strings.Repeat("x", size)+"\n", count)))
	must(b, err)
	timed(func() {
		harness.QmeshReading(b, input, "send", m.far.Name+agent, "--as", m.near.Name+".1", "--until", until, "--dir", m.near.Dir).
			Want(0, fmt.Sprintf("%d of %d %s", count, count, until))
	})
	must(b, input.Close())
}

func (m *mailing) messages(b *testing.B, count, size int) {
	measure(b, "qmesh-send", func(b *testing.B, timed stopwatch) { m.send(b, timed, count, size, ".1", "consumed") })
	measure(b, "qmesh-send-lone", func(b *testing.B, timed stopwatch) {
		time.Sleep(lonePause)
		m.send(b, timed, count, size, ".1", "consumed")
	})
	measure(b, "library-lone", func(b *testing.B, timed stopwatch) { m.sendByLibrary(b, timed, count, size) })
	measure(b, "qmesh-listen", func(b *testing.B, timed stopwatch) {
		m.send(b, untimed, count, size, ".2", "acknowledged")
		timed.command(b, fmt.Sprintf("#%d: x", count), "listen", "--as", m.far.Name+".2", "--count", fmt.Sprint(count), "--dir", m.far.Dir)
	})
	batchTo := func(agent string) *qmeshv1.Batch {
		payloads := slices.Repeat([][]byte{bytes.Repeat([]byte("x"), size)}, min(count, maxBatch))
		return &qmeshv1.Batch{To: m.far.Name + agent, Session: rand.Uint64() | 1, First: 1, Payloads: payloads}
	}
	for _, method := range []string{"Send", "GetReceipts", "Receive", "Confirm"} {
		measure(b, method, func(b *testing.B, timed stopwatch) { m.carry(b, batchTo(".2"), method, timed) })
	}
	measure(b, "JSON-lone", func(b *testing.B, timed stopwatch) {
		time.Sleep(lonePause)
		batch := batchTo(".2")
		timed(func() { m.carry(b, batch, "", untimed) })
	})
	service := client.Service(m.near.Dial(), m.sender, qmeshv1connect.NewMailServiceClient)
	measure(b, "Exchange", func(b *testing.B, timed stopwatch) {
		stream, batch := service.Exchange(hosttest.Context(b)), batchTo(".1")
		allConsumed := func(r *qmeshv1.Receipt) bool {
			return r.GetState() == client.MessageConsumed && r.GetLast() == uint64(len(batch.GetPayloads()))
		}
		timed(func() {
			must(b, stream.Send(&qmeshv1.ExchangeRequest{Batches: []*qmeshv1.Batch{batch}}))
			for done := false; !done; {
				response, err := stream.Receive()
				must(b, err)
				done = slices.ContainsFunc(response.GetReceipts(), allConsumed)
			}
		})
		must(b, stream.CloseRequest())
	})
}

func (m *mailing) sendByLibrary(b *testing.B, timed stopwatch, count, size int) {
	finished := make(chan client.Receipt, count)
	mail, err := m.near.Agent(1).Mail(client.MailOptions{OnReceipt: func(r client.Receipt) {
		if r.Final() {
			finished <- r
		}
	}})
	must(b, err)
	defer mail.Close()
	payload := make([]byte, size)
	time.Sleep(lonePause)
	timed(func() {
		for range count {
			_, err := mail.Send(m.far.Name+".1", payload, time.Minute)
			must(b, err)
		}
		for left := uint64(count); left > 0; {
			r := <-finished
			if left -= r.Last - r.First + 1; r.State != client.MessageConsumed {
				b.Fatalf("got the receipt %+v", r)
			}
		}
	})
}

// carry takes a batch from its sender to its receiver by JSON calls, and times one of them.
func (m *mailing) carry(b *testing.B, batch *qmeshv1.Batch, timedMethod string, timed stopwatch) {
	call := func(host *harness.Host, credential, method, body, want string) []byte {
		watch := stopwatch(untimed)
		if method == timedMethod {
			watch = timed
		}
		return watch.call(b, host, credential, "MailService/"+method, body, want)
	}
	last, stream := fmt.Sprintf(`"last":"%d"`, len(batch.GetPayloads())), asJSON(b, &qmeshv1.GetReceiptsRequest{To: batch.GetTo(), Session: batch.GetSession()})
	await := func(state string) {
		hosttest.Eventually(b, "the batch to be "+state, func() bool {
			var answer struct{ Receipts []struct{ State string } }
			m.near.Call(m.sender, "MailService/GetReceipts", stream, &answer)
			return len(answer.Receipts) == 1 && answer.Receipts[0].State == "MESSAGE_STATE_"+state
		})
	}
	call(m.near, m.sender, "Send", asJSON(b, batch), last)
	await("ACKNOWLEDGED")
	call(m.near, m.sender, "GetReceipts", stream, last)
	var received qmeshv1.ReceiveResponse
	for left := len(batch.GetPayloads()); left > 0; {
		request := asJSON(b, &qmeshv1.ReceiveRequest{Cursor: received.GetCursor()})
		must(b, protojson.Unmarshal(call(m.far, m.second, "Receive", request, `"payloads"`), &received))
		for _, delivery := range received.GetDeliveries() {
			left -= len(delivery.GetPayloads())
		}
	}
	call(m.far, m.second, "Confirm", asJSON(b, &qmeshv1.ConfirmRequest{Cursor: received.GetCursor()}), "{}")
	await("CONSUMED")
}

// lengthenLog repeats the blocks in the far host's log, which would take many minutes to grow so long.
// A replay checks each copy as it does any other block.
func (m *mailing) lengthenLog(b *testing.B) {
	m.far.Signal(syscall.SIGTERM)
	m.far.Want(0)
	blocks, err := os.ReadFile(m.segment())
	must(b, err)
	must(b, os.WriteFile(m.segment(), bytes.Repeat(blocks, 1+largeLogBytes/len(blocks)), 0o600))
	m.far.Start()
	m.far.AwaitReady()
}

func (m *mailing) segment() string { return filepath.Join(m.far.Dir, "data", "log", "0000000001.log") }

func (m *mailing) logs(b *testing.B) {
	const sound = "These blocks are signed and chained"
	hosttest.Eventually(b, "the log to reach the disk", func() bool {
		info, err := os.Stat(m.segment())
		return err == nil && info.Size() > 0
	})
	for _, args := range [][]string{{"log", "--dir", m.far.Dir}, {"audit", m.far.Name, "--dir", m.near.Dir}} {
		measure(b, "qmesh-"+args[0], func(b *testing.B, timed stopwatch) { timed.command(b, sound, args...) })
	}
	measure(b, "ReadLog", func(b *testing.B, timed stopwatch) {
		timed.call(b, m.near, m.operator, "AuditService/ReadLog", fmt.Sprintf(`{"host": %q}`, m.far.Name), `"data"`)
	})
}
