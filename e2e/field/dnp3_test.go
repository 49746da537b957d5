package field

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/outstation"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func serveDNP3(t *testing.T, o *outstation.Outstation) (address string) {
	listener := tooltest.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { tooltest.Must(0, o.Serve(t.Context(), listener)) }()
	return listener.Addr().String()
}

// shedAndRestore has a real gateway open breaker 0 of an outstation, and close it again, on an operator's orders.
func shedAndRestore(t *testing.T, address, lockout string) {
	g := newAlone(t)
	g.start(fmt.Sprintf(`
		device.rtu = { protocol = "dnp3", address = %q, outstation = 10, poll = "50ms", timeout = "1m" }
		point.state = { device = "rtu", at = "binary 0", max_age = "1m" }
		point.lockout = { device = "rtu", at = %q, max_age = "1m" }
		question.shed = { options = ["shed", "hold"], otherwise = "hold", valid_for = "2m", open = [{ breaker = "feeder", when = "shed" }] }
		question.restore = { restores = "shed", options = ["restore", "hold"], otherwise = "hold", valid_for = "2m", close = [{ breaker = "feeder", when = "restore" }] }
		[breaker.feeder]
		device = "rtu"
		trip = { at = "trip 0 for 500ms", value = 1 }
		close = { at = "close 0", value = 1 }
		position = { point = "state", open = 0, closed = 1 }
		lockout = "lockout"
		operations = "none"
		confirm_within = "1m"
	`, address, lockout))
	for done, question := range []string{"shed", "restore"} {
		hosttest.Eventually(t, "an order to "+question, func() bool {
			g.asked++
			return tooltest.Must(g.proposer.Decide(hosttest.Context(t), &client.Proposal{
				Authority: "main", Id: fmt.Sprint("test-", g.asked), Body: []byte(question), Options: []string{question, "hold"}, ValidForMs: 120_000,
			})).GetWinner() == question
		})
		hosttest.Eventually(t, "the breaker to follow the "+question, func() bool { return strings.Count(g.Output(), "output confirmed") > done })
	}
}

func TestAGatewayTripsAndClosesOverDNP3(t *testing.T) {
	t.Parallel()
	r := rtu.NewDNP3(1)
	shedAndRestore(t, serveDNP3(t, r.Outstation), "binary 1")
	if done := r.Controls(); len(done) != 2 || done[0].Code != dnp3.Trip || done[1].Code != dnp3.Close || !r.Closed(0) {
		t.Fatalf("%+v", done)
	}
}
