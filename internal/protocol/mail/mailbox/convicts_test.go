package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// lastResort is a router after a partition, which has left all honest paths suspect. It names another until that has failed too.
type lastResort struct {
	core.Routes
	path core.Path
}

func (r *lastResort) Path(to core.HostID) core.Path {
	if r.path != nil {
		return r.path
	}
	return r.Routes.Path(to)
}

func (r *lastResort) Lost(path core.Path) {
	r.path = nil
	r.Routes.Lost(path)
}

func TestProofsThatKeepComingHoldNoFlowOnADeadPath(t *testing.T) {
	w := newWorld(t, "a-b b-d a-c c-d", 1)
	a, b, d := w.Host("a"), w.Host("b"), w.Host("d")
	w.drops = func(at core.HostID, p core.Packet) bool { return at == d.ID && p.Path[1] == b.ID }
	env := a.Node.Env
	env.Standing, env.Routes = standing{env.Standing, b.ID}, &lastResort{env.Routes, core.Path{a.ID, b.ID, d.ID}}
	m := w.agent("a").send(w.agent("d"), 100, 5*time.Second)
	for range 20 {
		w.Run(300 * time.Millisecond)
		a.Do(func(*node.Node) { env.StandingChanged.Fire() })
	}
	w.await(0, mailbox.Consumed, m)
}
