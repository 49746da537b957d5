//go:build open_bugs

package field

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestProposalThatTimedOutAtAPausedHostNeverOpens(t *testing.T) {
	g := newAlone(t)
	host := g.mesh.Host("a")
	for try := range 3 {
		first := g.order("warm", time.Second).GetSlot()
		time.Sleep(time.Second)
		host.Pause()
		brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		id := fmt.Sprint("abandoned-", try)
		_, _ = g.proposer.Propose(brief, &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}}) // It times out.
		cancel()
		time.Sleep(time.Second)
		host.Signal(syscall.SIGCONT)
		time.Sleep(3 * time.Second)
		for _, r := range tooltest.Must(g.proposer.Slots(hosttest.Context(t), "main", first, 512)) {
			if r.GetMotion().GetId() == id {
				t.Fatalf("it has opened in slot %d", r.GetSlot())
			}
		}
	}
}
