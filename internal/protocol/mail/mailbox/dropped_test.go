package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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
	for name, each := range map[string]struct {
		lost, restarts, again bool
		want                  string
	}{
		"the sender's host has it":   {want: "open?"},
		"that has lost its disk":     {lost: true, want: "gap"},
		"and the old host restarts":  {lost: true, restarts: true, want: "gap"},
		"but its agent sends it too": {lost: true, again: true, want: "open"},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, a, b, c := moveToAHostThatIsDown(t)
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
			if each.again {
				r.want(t, "first", each.want)
			} else {
				r.want(t, each.want)
			}
		})
	}
}
