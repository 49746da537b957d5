package host_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// coldDisk takes two seconds to bring rows into memory.
type coldDisk struct {
	core.Disk
	env *core.Env
}

func (d coldDisk) WhenWarm(_ []core.Stretch, read func()) { d.env.After(2*time.Second, read) }

func TestPollGetsItsBacklogThoughAManifestComesWhileThatIsRead(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.Start(t, sim.Layout("a-b"))
		m.AwaitReady("a", "b")
		hosttest.KeepVoting(t, m.Agent("a"), m.Agent("b"))
		conn, credential := m.Dial("a")
		api := client.Service(conn, credential, qmeshv1connect.NewAgentServiceClient)
		request := &qmeshv1.FollowRequest{Results: true}
		request.Cursor = tooltest.Must(api.Poll(t.Context(), connect.NewRequest(request))).Msg.GetCursor()
		const rounds = 6
		for i := range rounds {
			hosttest.Win(t, m.Agent("a"), &client.Proposal{Authority: "main", Id: fmt.Sprint(i, "/"), Options: []string{"shed", "hold"}})
		}
		m.Do("a", func(n *node.Node) { n.Env.Disk = coldDisk{n.Env.Disk, n.Env} })
		draft := m.Chain.Latest().Next(time.Now(), "no change")
		draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		installed := make(chan error, 1)
		time.AfterFunc(time.Second, func() { installed <- install(t, m, "a", &qmeshv1.InstallManifestRequest{File: draft.Encode()}) })
		answer, err := api.Poll(t.Context(), connect.NewRequest(request))
		must(t, <-installed)
		if must(t, err); len(answer.Msg.GetResults()) != rounds {
			t.Errorf("it got %d results", len(answer.Msg.GetResults()))
		}
	})
}
