package e2e

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// BenchmarkNeighbours times each interface between two idle neighbours.
func BenchmarkNeighbours(b *testing.B) {
	mesh := harness.FromFile(b, topologyFile("grid30"), "--agents-per-host", "2")
	latest := startAll(b, mesh, "").Latest()
	near, far := mesh.Host(latest.Hosts[0].Name), mesh.Host(latest.Hosts[latest.Neighbours(0)[0]].Name)
	receiver, err := far.Agent(1).Mail(client.MailOptions{Receive: true})
	must(b, err)
	defer receiver.Close()
	go func() {
		for messages, err := receiver.Receive(b.Context()); err == nil; messages, err = receiver.Receive(b.Context()) {
			receiver.Confirm(messages...)
		}
	}()
	finished := make(chan client.Receipt, 1<<16)
	sender, err := near.Agent(1).Mail(client.MailOptions{OnReceipt: func(r client.Receipt) {
		if r.Final() {
			finished <- r
		}
	}})
	must(b, err)
	defer sender.Close()

	// carry sends count messages, at most window of them unconsumed, and returns how long that took.
	carry := func(b *testing.B, count, window uint64, payload []byte) time.Duration {
		began := time.Now()
		for sent, consumed := uint64(0), uint64(0); consumed < count; {
			for ; sent < min(count, consumed+window); sent++ {
				_, err := sender.Send(far.Name+".1", payload, time.Minute)
				must(b, err)
			}
			r := <-finished
			if r.State != client.MessageConsumed {
				b.Fatalf("got the receipt %+v", r)
			}
			consumed += r.Last - r.First + 1
		}
		return time.Since(began)
	}
	for name, pause := range map[string]time.Duration{"lone": 200 * time.Millisecond, "one-after-another": 0} {
		b.Run(name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				time.Sleep(pause)
				times = append(times, carry(b, 1, 1, []byte("open")))
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "ms-to-consumed")
		})
	}
	plainLoneMessages(b, near, far)
	for name, size := range map[string]uint64{"stream-of-160B": 160, "stream-of-64KiB": 64 << 10} {
		b.Run(name, func(b *testing.B) {
			const bytes = 16 << 20
			b.SetBytes(bytes)
			for b.Loop() {
				carry(b, bytes/size, 4<<20/size, make([]byte, size))
			}
		})
	}
}

// plainLoneMessages times one message from the call of Send until Receive has returned it.
func plainLoneMessages(b *testing.B, near, far *harness.Host) {
	sender, receiver := near.Credential(near.Name+".2"), far.Credential(far.Name+".2")
	out := client.Service(near.Dial(), sender, qmeshv1connect.NewMailServiceClient)
	in := client.Service(far.Dial(), receiver, qmeshv1connect.NewMailServiceClient)
	batch := &qmeshv1.Batch{To: far.Name + ".2", Payloads: [][]byte{[]byte("open")}}
	ask := &qmeshv1.ReceiveRequest{Wait: durationpb.New(time.Second)}
	byJSON := func(b *testing.B, host *harness.Host, credential, method string, request proto.Message) []byte {
		return stopwatch(untimed).call(b, host, credential, "MailService/"+method, asJSON(b, request), "{")
	}
	for name, carry := range map[string]func(*testing.B) *qmeshv1.ReceiveResponse{
		"lone-by-gRPC": func(b *testing.B) *qmeshv1.ReceiveResponse {
			_, err := out.Send(b.Context(), connect.NewRequest(batch))
			must(b, err)
			answer, err := in.Receive(b.Context(), connect.NewRequest(ask))
			must(b, err)
			return answer.Msg
		},
		"lone-by-JSON": func(b *testing.B) *qmeshv1.ReceiveResponse {
			byJSON(b, near, sender, "Send", batch)
			answer := &qmeshv1.ReceiveResponse{}
			must(b, protojson.Unmarshal(byJSON(b, far, receiver, "Receive", ask), answer))
			return answer
		},
	} {
		b.Run(name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				time.Sleep(200 * time.Millisecond)
				began := time.Now()
				answer := carry(b)
				times, ask.Cursor = append(times, time.Since(began)), answer.GetCursor()
				if len(answer.GetDeliveries()) != 1 {
					b.Fatalf("received %v", answer)
				}
				_, err := in.Confirm(b.Context(), connect.NewRequest(&qmeshv1.ConfirmRequest{Cursor: ask.GetCursor()})) // Or the next would not be lone.
				must(b, err)
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "ms-to-received")
		})
	}
}
