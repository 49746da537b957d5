package mailbox_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The relay b keeps one of the sender's packets for ten minutes, and drops the others. The message has 2 s to live.
func TestOneRelayDeliversNoExpiredMessage(t *testing.T) {
	tooltest.Slow(t)
	for name, before := range map[string]func(w *world, a, c *agent){
		"in a flow": func(w *world, a, c *agent) {
			w.await(5*time.Second, mailbox.Consumed, a.send(c, 10, time.Minute))
		},
		"the first that two hosts exchange":               func(*world, *agent, *agent) {},
		"the first, with the sender's clock as far ahead": func(_ *world, a, _ *agent) { a.host.ClockError = 10 * time.Minute },
		"the first since the sender's start": func(w *world, a, _ *agent) {
			w.Run(time.Minute)
			restart(a.host, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "a-b b-c", 1)
			a, c := w.agent("a"), w.agent("c")
			before(w, a, c)
			w.Run(time.Second)
			var held []core.Packet
			w.drops = func(at core.HostID, p core.Packet) bool {
				if at == c.host.ID && len(held) == 0 {
					p.Payload, p.Path = slices.Clone(p.Payload), slices.Clone(p.Path)
					held = append(held, p)
				}
				return true
			}
			m := a.send(c, 10, 2*time.Second)
			w.Run(10 * time.Minute)
			w.drops = nil
			c.host.Do(func(n *node.Node) { n.Env.Ports[core.PortMail](held[0]) })
			w.Run(time.Second)
			if m.delivered != 0 || !m.inGap {
				t.Errorf("delivered at %v, due by %v; in a gap: %v", m.delivered, m.deadline, m.inGap)
			}
		})
	}
}

// Until the receiver's host has asked, it cannot tell these packets from some that a relay has held.
func TestUrgentMessageArrivesThoughItsHostsKnowLittleOfEachOthersClocks(t *testing.T) {
	tooltest.Slow(t)
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Run(time.Minute)
	restart(a, nil)
	mesh.Run(time.Second)
	postBrief(t, a, toHere(1), 1, "after a start")
	mesh.Run(4 * time.Hour)
	postBrief(t, a, toHere(1), 2, "after a long silence")
	mesh.Run(time.Second)
	r.want(t, "after a start", "after a long silence")
}

func TestClockThatWentBackAtTheReceiversRestartRevivesNothing(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	postBrief(t, a, toHere(1), 1, "open")
	mesh.Run(500 * time.Millisecond)
	c.Crash()
	mesh.Run(time.Minute)
	c.ClockError = -time.Minute
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "gap")
}

func TestFlowWhosePathSlowsDownWaitsForNoFurtherRoundTrip(t *testing.T) {
	const delay = 2 * time.Second
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	w.await(time.Second, mailbox.Consumed, a.send(c, 10, long))
	w.Run(time.Second)
	w.Link(w.Host("b").ID, c.host.ID).Delay = delay
	m := a.send(c, 10, long)
	w.Run(delay + 200*time.Millisecond)
	if m.delivered == 0 {
		t.Error("the message has not been delivered")
	}
}

// A machine with no battery for its clock goes on from the time at which it stopped.
func TestClockThatStoodStillWhileTheSenderWasDownRevivesNothing(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	mesh.Partition(a.ID)
	if err := post(a, toHere(1), 1, "open", 20*time.Second); err != nil {
		t.Fatal(err)
	}
	mesh.Run(time.Second)
	a.Crash()
	mesh.Heal()
	mesh.Run(10 * time.Minute)
	a.ClockError = -10 * time.Minute
	a.Start()
	r := read(mesh, c, here)
	mesh.Run(15 * time.Second)
	r.want(t, "gap")
}

// One clock is wrong, before or after an outage of ten minutes. "brief" has 20 s to live, and "lasting" outlives the outage.
func TestOneWrongClockNeitherRevivesNorEndsAWaitingMessage(t *testing.T) {
	tooltest.Heavy(t)
	const off = time.Hour
	for _, edges := range []string{"a-b b-c a-d d-c b-d", "a-b b-c c-d d-b"} {
		for _, restarts := range []string{"a", "c"} {
			for _, wrong := range []string{restarts, "b"} {
				for _, errs := range [][2]time.Duration{{off, 0}, {0, -off}, {-off, 0}, {0, off}, {off, off}, {-off, -off}, {off, -off}, {-off, off}} {
					// A host with one neighbour cannot tell whose clock has jumped, and takes no risk.
					evenSplit := edges == "a-b b-c c-d d-b" && restarts == "a" && errs[1] > errs[0]
					t.Run(fmt.Sprint(edges, restarts, wrong, errs), func(t *testing.T) {
						r := waitThroughAnOutage(t, edges, restarts, wrong, errs)
						if slices.Contains(r.texts, "brief") || !evenSplit && !slices.Contains(r.texts, "lasting") {
							t.Errorf("the agent got %q", r.story)
						}
					})
				}
			}
		}
	}
}

// waitThroughAnOutage leaves the only copies of two messages with the host that restarts.
func waitThroughAnOutage(t *testing.T, edges, restarts, wrong string, clockErrors [2]time.Duration) *reader {
	t.Helper()
	mesh := sim.New(sim.Options{Body: sim.Layout(edges), Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		env.Started.Watch(func() { n.Watch.Start() })
		return n
	}})
	a, c, keeps := mesh.Host("a"), mesh.Host("c"), mesh.Host(restarts)
	mesh.Run(time.Second)
	mesh.Host(wrong).ClockError = clockErrors[0]
	if keeps == a {
		c.Crash()
	}
	mesh.Run(10 * time.Second)
	stream := mailbox.Stream{To: mailbox.AgentID(c.ID), Session: 1}
	if err := errors.Join(post(a, stream, 1, "brief", 20*time.Second), post(a, stream, 2, "lasting", 20*time.Minute)); err != nil {
		t.Fatal(err)
	}
	mesh.Run(3 * time.Second)
	a.Crash()
	c.Crash()
	mesh.Run(10 * time.Minute)
	mesh.Host(wrong).ClockError = clockErrors[1]
	c.Start()
	if keeps == a {
		a.Start()
	}
	var r *reader
	for node, end := (*node.Node)(nil), mesh.Now()+15*time.Second; mesh.Now() < end; mesh.Run(10 * time.Millisecond) {
		if c.Node != node && (r == nil || len(r.story) == 0) { // A wrong clock can make the host start again.
			node, r = c.Node, read(mesh, c, stream.To)
		}
	}
	return r
}

// The sender's host sends a gap for the row, with the latest deadline that its running time allows.
func TestRowThatTheSenderHasLostPutsOffNoExpiry(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	if err := post(a, toHere(1), 1, "open", 20*time.Second); err != nil {
		t.Fatal(err)
	}
	mesh.Run(3 * time.Second)
	a.Crash()
	c.Crash()
	var row []byte
	a.Disk.Scan("mail-outbox", nil, func(key, _ []byte) bool {
		row = key
		return true
	})
	a.Disk.Put("mail-outbox", row, []byte{0xff})
	a.Disk = a.Disk.Copy()
	mesh.Run(10 * time.Minute)
	a.Start()
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "gap")
}

// The clocks are right when the host starts, and all step back before it next looks at the message.
func TestClocksThatStepBackJustAfterARestartPutOffNoExpiry(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	if err := post(a, toHere(1), 1, "open", 20*time.Second); err != nil {
		t.Fatal(err)
	}
	mesh.Run(3 * time.Second)
	a.Crash()
	c.Crash()
	mesh.Run(time.Minute)
	c.Start()
	mesh.Run(100 * time.Millisecond)
	mesh.Host("b").ClockError, c.ClockError = -time.Minute, -time.Minute
	restart(mesh.Host("b"), nil) // Its greeting tells its clock.
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "gap")
}
