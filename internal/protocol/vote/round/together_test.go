package round_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Gateways on three of an authority's hosts see each sag within a poll of each other, and withdraw once it has a tally.
func TestHostsThatProposeTogetherDoNotHoldEachOtherUp(t *testing.T) {
	tooltest.Slow(t)
	const poll, prompt = 200 * time.Millisecond, 100 * time.Millisecond
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 1, 2, 5, 6}, nil
	w, random := worldOf(t, sim.Options{Body: body, Seed: 1}), rand.New(rand.NewPCG(1, 1))
	for sag := range 80 {
		w.nextSlot()
		w.Run(time.Duration(1+sag%3)*period + period*time.Duration(sag%40)/40)
		began, before := w.Now(), len(w.outcomes)
		for host := range 3 {
			var try func()
			n := w.Hosts[host].Node
			try = func() {
				if len(w.outcomes) > before {
					n.Rounds.Release(0)
					return
				}
				_, err := n.Rounds.Propose(0, question(fmt.Sprint("sag ", sag, " at ", host)))
				if busy, ok := errors.AsType[*round.BusyError](err); ok {
					n.Env.After(min(busy.RetryAfter, prompt/2), try)
				}
			}
			w.Hosts[host].Do(func(n *node.Node) { n.Env.After(time.Duration(random.Int64N(int64(poll))), try) })
		}
		if w.RunUntil(3*period, func() bool { return len(w.outcomes) > before }); w.Now()-began > poll+prompt {
			t.Errorf("a sag %v into its slot waited %v for its tally", began%period, w.Now()-began)
		}
	}
}
