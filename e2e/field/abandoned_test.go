package field

import (
	"context"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestProposalThatTimedOutAtAPausedHostNeverOpens(t *testing.T) {
	t.Parallel()
	g := newAlone(t)
	host := g.mesh.Host("a")
	identity := tooltest.Must(g.proposer.Describe(hosttest.Context(t)))
	credential := host.Credential(identity.GetAgent())
	byLibrary := func(id string) {
		brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, _ = g.proposer.Propose(brief, &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}}) // It times out.
	}
	byJSON := func(id string) {
		conn := tooltest.Must(net.Dial("unix", strings.TrimPrefix(host.API(), "unix:")))
		body := fmt.Sprintf(`{"authority": "main", "id": %q, "options": ["shed", "hold"]}`, id)
		tooltest.Must(fmt.Fprintf(conn, "POST /qmesh.v1.AgentService/Propose HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n"+
			"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", credential, len(body), body))
		tooltest.Must(0, conn.Close())
	}
	for try := range 3 {
		first := g.order("warm", time.Second).GetSlot()
		tooltest.LetRun(time.Second)
		host.Pause()
		byLibrary(fmt.Sprint("abandoned-", try))
		byJSON(fmt.Sprint("abandoned-plain-", try))
		tooltest.LetRun(time.Second)
		host.Signal(syscall.SIGCONT)
		tooltest.LetRun(3 * time.Second)
		for _, r := range tooltest.Must(g.proposer.Slots(hosttest.Context(t), "main", first, 512)) {
			if id := r.GetMotion().GetId(); strings.HasPrefix(id, "abandoned-") {
				t.Fatalf("%s has opened in slot %d", id, r.GetSlot())
			}
		}
	}
}
