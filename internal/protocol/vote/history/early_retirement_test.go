package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOldVotersAreNeededUntilTheNewTermsFirstSlot(t *testing.T) {
	tooltest.Slow(t)
	body := layout(9, 4)
	body.Authorities[0].Period = 20 * period
	w := newWorld(t, body)
	w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{4, 5, 6, 7} })
	for _, begun := range []bool{false, true} {
		answers := 0
		for _, host := range []int{4, 8} {
			w.Hosts[host].Do(func(n *node.Node) {
				n.Rounds.History.Outlives(history.Risk{Term: 1, Handover: true}, n.Env.Manifest(), func(over bool) {
					if answers++; over != begun {
						t.Errorf("host %d calls the handover over: %t; the term has begun: %t", host, over, begun)
					}
				})
			})
		}
		if !w.RunUntil(time.Minute, func() bool { return answers == 2 }) {
			t.Fatal("no answer came")
		}
		w.nextSlot()
	}
}
