package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

func TestHostTakesItsOwnStallForNoOtherHostsSilence(t *testing.T) {
	for _, stall := range []time.Duration{3 * time.Second, 5 * time.Second, 8 * time.Second} {
		mesh := newCrowd()
		a, b := mesh.Host("a"), mesh.Host("b")
		mesh.Host("c").Crash()
		mustPost(t, a, toHere(1), 1, "open")
		mesh.Run(time.Second)
		next := nextManifest(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
		var found []mailbox.Leftovers
		b.Do(func(n *node.Node) { n.Mailbox.Leftovers(next, func(all []mailbox.Leftovers) { found = all }) })
		b.Pause()
		mesh.Run(stall)
		b.Resume()
		mesh.Run(5 * time.Second)
		if len(found) != 1 || found[0].Silent || !slices.Equal(found[0].Receivers, []mailbox.AgentID{here}) {
			t.Errorf("after a stall of %v, the inquiry found %+v", stall, found)
		}
	}
}
