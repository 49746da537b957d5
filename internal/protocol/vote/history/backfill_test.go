package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Host 2 is a standby. Once it is removed, it invents a motion for each past slot, which some host shows to the others.
func TestRemovedOpenerWritesNoHistory(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct{ sender, most int }{
		"by itself":                       {2, 0},
		"through a host that has no vote": {9, 0},
		"through a voter":                 {8, 70},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, layout(10, 9))
			unused := w.slot()
			w.Hosts[0].Do(func(n *node.Node) { n.Env.Standing.Report(prooftest.Guilt(w.Hosts[2])) })
			w.Run(5 * period)
			w.want(history.Empty, unused, 5)
			culprit, sender := w.Hosts[2].Node.Env, w.Hosts[c.sender]
			for i := range uint64(600) {
				a, _ := tally.Of(w.Chain, tally.Slot{Term: 1, Number: unused - i})
				m := &tally.Motion{Slot: a.Slot, Question: question("never proposed"), Opened: a.Start(), VoteWithin: period / 2}
				m.Sign(culprit.Sign)
				notice := quorum.Notice(sender.Node.Env, &quorum.Call{Kind: quorum.CallOverdue, Slot: a.Slot, Value: &tally.Value{Slot: a.Slot, Motion: m}})
				sender.Do(func(n *node.Node) {
					for _, to := range []core.HostID{3, 4, 5} {
						n.Env.Net.Send(core.Path{sender.ID, to}, core.PortRound, core.ClassProof, notice)
					}
				})
				w.Run(50 * time.Millisecond)
			}
			w.Run(10 * period)
			if count := w.count(5); count > c.most {
				t.Errorf("a voter holds %d invented rounds", count)
			}
			w.save()
		})
	}
}
