package round_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestClaimOfAReplacedKeyStarvesNoHost(t *testing.T) {
	tooltest.Slow(t)
	w := worldWithOpeners(t, 0, 1)
	w.Hosts[1].Do(func(n *node.Node) {
		c := standby.Claim{Incarnation: core.Incarnation{Number: math.MaxUint32 << 20}, Serial: 1}
		n.Env.Net.Flood(nil, core.PortClaim, core.ClassRound, c.Encode())
	})
	w.Run(period)
	w.rekey(0, true, 1)
	w.Run(10 * period)
	w.nextSlot()
	first, saved := w.slot(), 0
	for i := 0; w.slot() < first+20; i++ {
		for host, h := range w.Hosts[:2] {
			h.Do(func(n *node.Node) { _, _ = n.Rounds.Propose(0, question(fmt.Sprint(host, " ", i))) })
		}
		w.Run(tick)
	}
	for slot := first; slot < first+20; slot++ {
		if r := w.known(3, slot); r.State == round.Saved && r.Motion.Opener() == 1 {
			saved++
		}
	}
	if saved < 5 {
		t.Errorf("the cleaned host saved %d of 20 slots", saved)
	}
}

// Each false certificate costs its sender a minute in which the others do nothing for it.
func TestDebtEndsWithTheKeyThatRanItUp(t *testing.T) {
	w := newWorld(t, 4)
	w.guilty[0] = true
	lie := &quorum.Call{Kind: quorum.CallTerms, Slot: tally.Slot{Term: 1}, Boundaries: &tally.Boundaries{Starts: []tally.Boundary{{Term: 1}}}}
	w.tell(0, lie, 1, 2, 3)
	w.Run(period)
	answers := func(term uint64) int {
		return len(w.rogue().at(term, w.slot()).signedShares(&quorum.Call{Kind: quorum.CallMayStart}, 1, 2, 3))
	}
	if got := answers(1); got != 0 {
		t.Fatalf("%d hosts still work for the liar", got)
	}
	w.rekey(1, true, 0)
	w.Run(3 * period)
	if got := answers(2); got != 3 {
		t.Errorf("%d of 3 hosts work for the cleaned host", got)
	}
}
