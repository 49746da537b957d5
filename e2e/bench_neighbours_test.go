package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
)

// BenchmarkNeighbours times the client library between two idle neighbours.
func BenchmarkNeighbours(b *testing.B) {
	mesh := harness.FromFile(b, topologyFile("grid30"))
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
