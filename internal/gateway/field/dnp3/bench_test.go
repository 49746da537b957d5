package dnp3

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// BenchmarkLoopback times both ends, over TCP.
func BenchmarkLoopback(b *testing.B) {
	for _, points := range []int{1, 1000} {
		r, listener := rtu.NewDNP3(points), tooltest.Must(net.Listen("tcp", "127.0.0.1:0"))
		go func() { tooltest.Must(0, r.Serve(b.Context(), listener)) }()
		d := tooltest.Must(new(Masters).New(settingsOf(fmt.Sprintf("address = %q\noutstation = 10\npoll = '1ns'", listener.Addr())))).(*device)
		for i := range points {
			r.SetLoad(i, float64(i))
			tooltest.Must(0, d.Input(field.Address{At: fmt.Sprint("analog ", i)}, func(s field.Sample) {
				if s.Err == nil && s.Value != float64(i) {
					b.Error(i, s)
				}
			}))
		}
		trip := tooltest.Must(d.Output(field.Address{At: "trip 0"}))
		operate := func(b *testing.B) {
			before := len(r.Controls())
			for b.Loop() {
				tooltest.Must(0, trip.Write(b.Context(), order(1)))
			}
			if done := len(r.Controls()) - before; done != b.N {
				b.Fatal(done, "of", b.N)
			}
		}
		b.Run(fmt.Sprint("poll/", points), func(b *testing.B) {
			for b.Loop() {
				if !d.poll(b.Context()) {
					b.Fatal(d.why)
				}
			}
		})
		b.Run(fmt.Sprint("operate/", points), operate)
		ctx, stop := context.WithCancel(b.Context())
		go func() { tooltest.Must(0, d.Run(ctx)) }()
		b.Run(fmt.Sprint("operate-among-polls/", points), operate)
		stop()
	}
}
