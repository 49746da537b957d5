package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var toThere = mailbox.Stream{To: there, Session: 1}

// moveToAHostThatIsDown has "first" consumed and "open" acknowledged at b, and then moves their receiver to c.
func moveToAHostThatIsDown(t *testing.T) (mesh *sim.Mesh, a, b, c *sim.Host) {
	t.Helper()
	mesh = newCrowd()
	a, b, c = mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	read(mesh, b, there)
	mustPost(t, a, toThere, 1, "first")
	mesh.Run(2 * time.Second)
	restart(b, nil)
	mustPost(t, a, toThere, 2, "open")
	mesh.Run(5 * time.Second)
	c.Crash()
	move(t, mesh, there, c)
	return mesh, a, b, c
}

func TestMessageThatAMovedReceiverLeftBehindComesOrIsAGap(t *testing.T) {
	tooltest.Slow(t)
	for name, each := range map[string]struct {
		lost, newKey, restarts, again bool
		want                          string
	}{
		"the sender's host has it":                {want: "open?"},
		"that has lost its disk":                  {lost: true, want: "open?"},
		"and its key":                             {lost: true, newKey: true, want: "gap"},
		"and the old host restarts":               {lost: true, newKey: true, restarts: true, want: "gap"},
		"or only its disk":                        {lost: true, restarts: true, want: "open?"},
		"and its key, but its agent sends it too": {lost: true, newKey: true, again: true, want: "open"},
		"but its agent sends it too":              {lost: true, again: true, want: "open?"},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, a, b, c := moveToAHostThatIsDown(t)
			if each.newKey {
				rotate(t, mesh, a)
			}
			if each.lost {
				restart(a, sim.NewDisk())
			}
			if each.restarts {
				restart(b, nil)
			}
			c.Start()
			r := read(mesh, c, there)
			mesh.Run(5 * time.Second)
			if each.again {
				mustPost(t, a, toThere, 1, "first")
				mustPost(t, a, toThere, 2, "open")
			}
			mesh.Run(40 * time.Second)
			if each.again && each.newKey {
				r.want(t, "first", each.want)
			} else {
				r.want(t, each.want)
			}
		})
	}
}

// postUnnumbered has the host choose the session.
func postUnnumbered(t *testing.T, host *sim.Host, text string) {
	t.Helper()
	mustPost(t, host, mailbox.Stream{To: there}, 0, text)
}

func TestMovedReceiverGetsAGapForASessionlessMessageThatARestoreTook(t *testing.T) {
	for name, each := range map[string]struct {
		restoreFirst, current bool
		want                  string
	}{
		"restored after the move":  {want: "open?"},
		"restored before the move": {restoreFirst: true, want: "gap"},
		"only restarted":           {current: true, want: "open?"},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
			read(mesh, b, there)
			postUnnumbered(t, a, "first")
			mesh.Run(2 * time.Second)
			backup := a.Disk.Copy()
			restart(b, nil)
			postUnnumbered(t, a, "open")
			mesh.Run(5 * time.Second)
			if each.current {
				backup = a.Disk.Copy()
			}
			if each.restoreFirst {
				restart(a, backup)
				mesh.Run(5 * time.Second)
			}
			c.Crash()
			move(t, mesh, there, c)
			if !each.restoreFirst {
				restart(a, backup)
			}
			c.Start()
			r := read(mesh, c, there)
			mesh.Run(40 * time.Second)
			postUnnumbered(t, a, "close")
			mesh.Run(5 * time.Second)
			r.want(t, each.want, "close")
		})
	}
}

func TestFormerHostEndsNoSessionThatMayBeInUse(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	move(t, mesh, there, c)
	r := read(mesh, c, there)
	mustPost(t, a, toThere, 1, "one")
	mesh.Run(2 * time.Second)
	restart(a, nil)
	postUnnumbered(t, a, "two")
	mesh.Run(2 * time.Second)
	var inUse []mailbox.Position
	c.Do(func(n *node.Node) { inUse = n.Mailbox.Attach(there, nil, nil).Cursor() })
	if len(inUse) != 2 {
		t.Fatalf("the cursor is %v", inUse)
	}
	for range 4 {
		for _, position := range inUse {
			b.Do(func(n *node.Node) { n.Mailbox.ClaimDropped(position.Stream, 1) })
		}
		mesh.Run(10 * time.Second)
	}
	mustPost(t, a, toThere, 2, "three")
	postUnnumbered(t, a, "four")
	mesh.Run(2 * time.Second)
	r.want(t, "one", "two", "three", "four")
}

func TestGapBehindAMovedReceiverComesAheadOfLaterMessages(t *testing.T) {
	tooltest.Slow(t)
	for _, disk := range []string{"new", "with the first consumed", "with the first waiting"} {
		for _, expiry := range []time.Duration{long, 2 * time.Second} {
			for _, oldHostRestarts := range []bool{false, true} {
				mesh := newCrowd()
				a, k, backup := mesh.Host("a"), &keeper{host: mesh.Host("c")}, sim.NewDisk()
				mustPost(t, a, toHere(1), 1, "hello")
				if mesh.Run(time.Second); disk == "with the first waiting" {
					backup = a.Disk.Copy()
				}
				if k.pollFor(mesh, 2*time.Second); disk == "with the first consumed" {
					backup = a.Disk.Copy()
				}
				mustPost(t, a, toHere(1), 2, "open")
				mesh.Run(5 * time.Second)
				if restart(a, backup); oldHostRestarts {
					restart(k.host, nil)
				}
				k.host = mesh.Host("b")
				k.host.Crash()
				move(t, mesh, here, k.host)
				k.host.Start()
				mesh.Run(time.Second)
				tooltest.Must(0, post(a, toHere(2), 1, "close", expiry))
				k.pollFor(mesh, 30*time.Second)
				if want := []string{"hello", "gap", "close"}; !slices.Equal(k.story, want) {
					t.Errorf("with a disk that is %s and %v to live, the agent got %q", disk, expiry, k.story)
				}
			}
		}
	}
}

func TestCounterfoilLetsAFormerHostEndOnlyWhatItCovers(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	read(mesh, b, there)
	mustPost(t, a, toThere, 1, "one")
	mesh.Run(2 * time.Second)
	backup := a.Disk.Copy()
	mustPost(t, a, toThere, 2, "two")
	mesh.Run(2 * time.Second)
	move(t, mesh, there, c)
	restart(a, backup)
	r := read(mesh, c, there)
	for range 4 {
		b.Do(func(n *node.Node) { n.Mailbox.ClaimDropped(toThere, 1) })
		mesh.Run(10 * time.Second)
	}
	mustPost(t, a, toThere, 2, "two")
	mustPost(t, a, toThere, 3, "three")
	mesh.Run(2 * time.Second)
	r.want(t, "gap", "three")
}

func TestCounterfoilOutlastsANewKeyAndAMoveOfTheSender(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *sim.Mesh, *sim.Host) *sim.Host{
		"neither": func(_ *testing.T, _ *sim.Mesh, a *sim.Host) *sim.Host { return a },
		"a new key": func(t *testing.T, mesh *sim.Mesh, a *sim.Host) *sim.Host {
			rotate(t, mesh, a)
			a.Start()
			return a
		},
		"a move": func(t *testing.T, mesh *sim.Mesh, _ *sim.Host) *sim.Host {
			move(t, mesh, there, mesh.Host("c"))
			return mesh.Host("c")
		},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := newCrowd()
			a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
			move(t, mesh, there, a)
			mustPost(t, a, fromThere(1), 1, "hello")
			k.pollFor(mesh, 2*time.Second)
			backup := a.Disk.Copy()
			mustPost(t, a, fromThere(1), 2, "open")
			mesh.Run(5 * time.Second)
			restart(a, backup)
			from := change(t, mesh, a)
			k.host = mesh.Host("b")
			move(t, mesh, here, k.host)
			mustPost(t, from, fromThere(2), 1, "close")
			k.pollFor(mesh, 40*time.Second)
			k.want(t, "hello", "gap", "close")
		})
	}
}

// The agent repeats "hello", whose receipt it has missed, and not "open". Its receiver is away for longer than the wait for that.
func TestGapForWhatWasDroppedEndsNoMessageThatTheNewHostHolds(t *testing.T) {
	mesh := newTriangle()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	mustPost(t, a, toHere(1), 2, "open")
	mesh.Run(2 * time.Second)
	restart(a, sim.NewDisk())
	k.host = mesh.Host("b")
	move(t, mesh, here, k.host)
	mustPost(t, a, toHere(1), 1, "hello")
	mesh.Run(30 * time.Second)
	k.pollFor(mesh, 5*time.Second)
	k.want(t, "hello", "gap")
	wantConsumed(t, mesh, []uint64{1})
}
