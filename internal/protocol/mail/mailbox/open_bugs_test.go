package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Only the answers are slow, so the receiver's host knows the sender's clock to within 2.2 s.
func TestNoGapComesEarlyThoughAnswersAreSlow(t *testing.T) {
	tooltest.ExpectFailure(t, "SC5", "a gap came")
	expireBehindSlowAnswers(t, 2200*time.Millisecond)
}

func TestNoGapComesEarlyThoughAnswersTakeASecond(t *testing.T) {
	expireBehindSlowAnswers(t, time.Second)
}

func expireBehindSlowAnswers(t *testing.T, delay time.Duration) {
	mesh := newCrowd()
	b, c := mesh.Host("b"), mesh.Host("c")
	env := b.Node.Env
	for port, receive := range env.Ports {
		if receive != nil {
			env.Ports[port] = func(p core.Packet) { env.After(delay, func() { receive(p) }) }
		}
	}
	restart(c, nil)
	mesh.Run(6 * time.Second)
	var deadlines []time.Duration
	c.Do(func(n *node.Node) {
		var port *mailbox.Port
		port = n.Mailbox.Attach(here, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				for _, deadline := range deadlines[d.First-1:][:d.Gap] {
					if early := deadline - mesh.Now(); early > time.Second {
						t.Errorf("a gap came %v before the expiry", early)
					}
				}
			}
			n.Env.After(0, func() { _ = n.Mailbox.Confirm(port.Cursor()) })
			return true
		}, func(error) {})
		port.Receive()
	})
	for n := range uint64(60) {
		expiry := time.Duration([]int{2, 4, 30, 3, 1}[n%5]) * time.Second
		deadlines = append(deadlines, mesh.Now()+expiry)
		if err := post(b, fromThere(1), n+1, "open", expiry); err != nil {
			t.Fatal(err)
		}
		mesh.Run(300 * time.Millisecond)
	}
	mesh.Run(8 * time.Second)
}

// With so many flows and droppers, over half of the seeds fail. The sweep begins with one that has, and stops at the first.
func TestFlowsCrossRingsInTimeWhateverTheSeed(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	tooltest.ExpectFailure(t, "KL3", "a message from host")
	for seed := uint64(4); seed < 64 && !t.Failed(); seed++ {
		crossRings(t, 100, 14, seed)
	}
}
