package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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

// A host with a new disk holds back other hosts' messages until it has heard of all culprits. Here it never does.
func TestStoredGapHoldsUpNoMessageWithinAHostThatHearsNobody(t *testing.T) {
	w := newWorld(t, "a-b a-c a-d c-d", 1)
	a := w.agent("a")
	for _, h := range w.Hosts[1:] {
		h.Crash()
	}
	restart(a.host, sim.NewDisk())
	a.absent = true
	w.Run(5 * time.Second)
	brief, lasting := a.send(a, 20, 21*time.Millisecond), a.send(a, 20, time.Hour) // The first expires before it leaves.
	w.Run(30 * time.Second)
	restart(a.host, nil)
	a.absent = false
	if w.await(20*time.Second, mailbox.Consumed, lasting); !brief.inGap || a.host.Node.Quarantine.Informed() {
		t.Errorf("the first message is in a gap: %v; the host is informed: %v", brief.inGap, a.host.Node.Quarantine.Informed())
	}
}
