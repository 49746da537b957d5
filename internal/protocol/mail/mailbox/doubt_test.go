package mailbox_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestReceiverWithoutACursorIsServedAtOnceAndToldOfPossibleRepeats(t *testing.T) {
	stream := mailbox.Stream{To: here, Session: 1}
	for name, c := range map[string]struct {
		fault func(mesh *sim.Mesh, a, c *sim.Host)
		want  []string
	}{
		"no fault": {func(*sim.Mesh, *sim.Host, *sim.Host) {}, []string{"open"}},
		"a reader went without confirming": {func(mesh *sim.Mesh, _, c *sim.Host) {
			port := holdUnconfirmed(mesh, c)
			c.Do(func(*node.Node) { port.Close() })
		}, []string{"open?"}},
		"a restart, with the sender's host down": {func(_ *sim.Mesh, a, c *sim.Host) {
			a.Crash()
			restart(c, nil)
		}, []string{"open?"}},
		"an old disk, with the sender's host down": {func(mesh *sim.Mesh, a, c *sim.Host) {
			backup := c.Disk.Copy()
			read(mesh, c, here)
			mesh.Run(time.Second)
			a.Crash()
			restart(c, backup)
		}, []string{"open?"}},
		"an old disk, and the sender's host knows better": {func(mesh *sim.Mesh, _, c *sim.Host) {
			backup := c.Disk.Copy()
			read(mesh, c, here)
			mesh.Run(time.Second)
			restart(c, backup)
		}, nil},
		"a lost disk, before the sender's host has heard": {func(mesh *sim.Mesh, a, c *sim.Host) {
			mesh.Partition(a.ID)
			read(mesh, c, here)
			mesh.Run(time.Second)
			restart(c, sim.NewDisk())
			mesh.Heal()
		}, []string{"open?"}},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			sender, receiver := mesh.Host("a"), mesh.Host("c")
			mustPost(t, sender, stream, 1, "open")
			mesh.Run(3 * time.Second)
			c.fault(mesh, sender, receiver)
			r := read(mesh, receiver, here)
			mesh.Run(mailbox.StartGrace + 100*time.Millisecond)
			r.want(t, c.want...)
		})
	}
}

func TestAgentWithACursorIsServedSoonWithoutTheSendersHost(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	w.await(time.Second, mailbox.Consumed, a.send(c, 100, long))
	c.absent = true
	c.reconnect()
	m := a.send(c, 100, long)
	w.await(time.Second, mailbox.Acknowledged, m)
	a.host.Crash()
	c.absent = false
	restart(c.host, nil)
	w.Run(mailbox.StartGrace + time.Second)
	if m.delivered == 0 {
		t.Fatal("the message was not delivered")
	}
}

func mustPost(t *testing.T, h *sim.Host, stream mailbox.Stream, first uint64, text string) {
	t.Helper()
	if err := post(h, stream, first, text, long); err != nil {
		t.Fatal(err)
	}
}

// rotate stops a host and has the others take a new key for it.
func rotate(t *testing.T, mesh *sim.Mesh, h *sim.Host) {
	t.Helper()
	h.Crash()
	h.Signer = sim.Cheap.NewSigner(keys.Seed{9})
	amend(t, mesh, func(draft *manifest.Draft) {
		draft.Hosts[h.ID] = setup.Enrol(h.Name, draft.Hosts[h.ID].Address, h.Signer, len(draft.Hosts[h.ID].Seats))
	})
}

// amend gives every host the next manifest, but for those that are left out.
func amend(t *testing.T, mesh *sim.Mesh, change func(*manifest.Draft), leftOut ...*sim.Host) {
	t.Helper()
	draft := mesh.Chain.Latest().Next(sim.Epoch, "a change")
	change(draft)
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(mesh.Operator.Signing))
	chain, err := mesh.Chain.Extend(draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	mesh.Chain = chain
	for _, host := range mesh.Hosts {
		if !slices.Contains(leftOut, host) {
			host.Install(chain)
		}
	}
}

func TestMessagesOutliveTheKeyOfTheirSendersHost(t *testing.T) {
	stream := mailbox.Stream{To: here, Session: 1}
	for name, between := range map[string]func(*testing.T, *sim.Mesh, *sim.Host, *sim.Host){
		"only the agent has them, and is slow to attach": func(t *testing.T, mesh *sim.Mesh, a, _ *sim.Host) {
			rotate(t, mesh, a)
			a.Disk = sim.NewDisk()
			a.Start()
			mesh.Run(10 * time.Second)
			mustPost(t, a, stream, 1, "open")
			mustPost(t, a, stream, 2, "close")
		},
		"the receiver's host restarts while the sender's is down": func(t *testing.T, mesh *sim.Mesh, a, c *sim.Host) {
			rotate(t, mesh, a)
			mesh.Run(time.Second)
			c.Do(func(n *node.Node) { n.Mailbox.Sync(func(error) {}) })
			mesh.Run(time.Second)
			restart(c, nil)
			mesh.Run(10 * time.Second)
			a.Start()
			mustPost(t, a, stream, 2, "close")
		},
		"a reader has them, and goes without confirming": func(t *testing.T, mesh *sim.Mesh, a, c *sim.Host) {
			port := holdUnconfirmed(mesh, c)
			rotate(t, mesh, a)
			a.Start()
			mesh.Run(10 * time.Second)
			c.Do(func(*node.Node) { port.Close() })
			mustPost(t, a, stream, 2, "close")
		},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			a, c := mesh.Host("a"), mesh.Host("c")
			mustPost(t, a, stream, 1, "open")
			mesh.Run(3 * time.Second)
			between(t, mesh, a, c)
			mesh.Run(10 * time.Second)
			r := read(mesh, c, here)
			mesh.Run(5 * time.Second)
			if !slices.Equal(r.texts, []string{"open", "close"}) {
				t.Errorf("the agent got %q", r.texts)
			}
		})
	}
}

func TestNewKeyVouchesOnlyForWhatItSendsAgain(t *testing.T) {
	mesh := newCrowd()
	a, c, stream := mesh.Host("a"), mesh.Host("c"), mailbox.Stream{To: here, Session: 1}
	mustPost(t, a, stream, 1, "from a thief")
	port := holdUnconfirmed(mesh, c)
	rotate(t, mesh, a)
	a.Disk = sim.NewDisk()
	a.Start()
	mustPost(t, a, stream, 1, "open")
	mustPost(t, a, stream, 2, "close")
	mesh.Run(10 * time.Second)
	c.Do(func(*node.Node) { port.Close() })
	r := read(mesh, c, here)
	mesh.Run(time.Second)
	if !slices.Contains(r.texts, "close") || slices.Contains(r.texts, "from a thief") {
		t.Errorf("the agent got %q", r.texts)
	}
}

func holdUnconfirmed(mesh *sim.Mesh, h *sim.Host) (port *mailbox.Port) {
	h.Do(func(n *node.Node) {
		port = n.Mailbox.Attach(here, func(mailbox.Update) bool { return true }, func(error) {})
		port.Receive()
	})
	mesh.Run(time.Second)
	return port
}

// The receiver's host starts while the sender's is revoked, and so has nobody to ask whether its disk is old.
func TestReadmittedHostIsAskedAboutRestoredSessions(t *testing.T) {
	body := sim.Layout("a-b b-c")
	body.Authorities = nil
	mesh := sim.New(sim.Options{Body: body})
	mesh.Run(time.Second)
	a, c, stream, first := mesh.Host("a"), mesh.Host("c"), mailbox.Stream{To: 2, Session: 1}, mesh.Chain.Latest()
	mustPost(t, a, stream, 1, "open")
	mesh.Run(3 * time.Second)
	a.Crash()
	amend(t, mesh, func(draft *manifest.Draft) {
		draft.Hosts[a.ID].Retired, draft.Hosts[a.ID].Revoked, draft.Agents[0].Retired = true, true, true
		draft.Links = slices.DeleteFunc(draft.Links, func(l manifest.Link) bool { return l.A == a.ID })
	})
	mesh.Run(time.Second)
	restart(c, nil)
	a.Signer = sim.Cheap.NewSigner(keys.Seed{9})
	amend(t, mesh, func(draft *manifest.Draft) {
		draft.Hosts[a.ID] = setup.Enrol(a.Name, first.Hosts[a.ID].Address, a.Signer, len(first.Hosts[a.ID].Seats))
		draft.Agents[0].Retired, draft.Links = false, first.Links
	})
	a.Start()
	mustPost(t, a, stream, 2, "close")
	mesh.Run(time.Second)
	r := read(mesh, c, stream.To)
	mesh.Run(5 * time.Second)
	if !slices.Contains(r.texts, "close") {
		t.Errorf("the agent got %q", r.texts)
	}
}

// The sender's host has lost its disk too, and one agent's session is slower than another to send again.
func TestRestartMakesNoGapOfMessagesThatAwaitANewKey(t *testing.T) {
	mesh := newCrowd()
	a, c, slow := mesh.Host("a"), mesh.Host("c"), mailbox.Stream{To: here, Session: 1}
	mustPost(t, a, slow, 1, "open")
	mesh.Run(3 * time.Second)
	rotate(t, mesh, a)
	restart(a, sim.NewDisk())
	mustPost(t, a, mailbox.Stream{To: here, Session: 2}, 1, "status")
	mesh.Run(3 * time.Second)
	restart(c, nil)
	mesh.Run(time.Second)
	mustPost(t, a, slow, 1, "open")
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	if !slices.Equal(r.texts, []string{"open", "status"}) {
		t.Errorf("the agent got %q", r.texts)
	}
}

// Its host has lost them, and says that it has nothing unfinished.
func TestMessagesThatNobodySendsAgainBecomeAGapBeforeTheyExpire(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	c.absent = true
	c.reconnect()
	m := a.send(c, 100, long)
	w.await(time.Second, mailbox.Acknowledged, m)
	m.state, m.mayHave = mailbox.Undeliverable, true // The agent will not send it again.
	rotate(t, w.Mesh, a.host)
	restart(a.host, sim.NewDisk())
	c.absent = false
	c.reconnect()
	w.Run(15 * time.Second)
	if !m.inGap {
		t.Error("the receiver has been told of no gap")
	}
}

// The restart finds one session waiting for its messages under a new key, and another that a reader had, still on the disk.
func TestRestartMakesNoGapBehindMessagesThatAReaderHad(t *testing.T) {
	tooltest.Slow(t)
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	holdUnconfirmed(mesh, c)
	for n := range uint64(4) { // These fill the reader's window.
		mustPost(t, a, mailbox.Stream{To: here, Session: 1}, n+1, strings.Repeat("x", 1<<20))
	}
	mustPost(t, a, mailbox.Stream{To: here, Session: 2}, 1, "open")
	mesh.Run(10 * time.Second)
	rotate(t, mesh, a)
	mesh.Run(3 * time.Second)
	restart(c, nil)
	a.Start()
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	if !slices.Contains(r.texts, "open") {
		t.Errorf("the agent got %d messages, but not the one that waited", len(r.texts))
	}
}

// The backup has only the first message, so the sender's first word is that it has more to send.
func TestMessagesThatAnOldDiskLacksBecomeAGapAfterThoseThatItHas(t *testing.T) {
	w := newWorld(t, "a-b b-c", 1)
	a, c := w.agent("a"), w.agent("c")
	c.absent = true
	c.reconnect()
	kept := a.send(c, 100, long)
	w.await(time.Second, mailbox.Acknowledged, kept)
	backup := a.host.Disk.Copy()
	lost := a.send(c, 100, long)
	w.await(time.Second, mailbox.Acknowledged, lost)
	lost.state, lost.mayHave = mailbox.Undeliverable, true // The agent will not send it again.
	rotate(t, w.Mesh, a.host)
	restart(a.host, backup)
	w.Run(5 * time.Second)
	c.absent = false
	c.reconnect()
	w.Run(15 * time.Second)
	if kept.delivered == 0 || !lost.inGap {
		t.Errorf("the first was delivered at %v, and the second is in a gap: %v", kept.delivered, lost.inGap)
	}
}
