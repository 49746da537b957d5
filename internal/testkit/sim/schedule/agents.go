package schedule

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func (w *world) question() tally.Question {
	return tally.Question{ID: fmt.Sprintf("%x", w.Rand.Uint32()), Options: []string{"yes", "no"}}
}

// vote gives a host agents that choose afresh each time that they are asked, so a
// host that asks twice after a restart gets two answers.
func (w *world) vote(n *node.Node) {
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			if w.stormy && w.oneIn(12) {
				continue
			}
			choice := pick(w.Rand, 0, 0, 0, 1, 1, tally.Abstain)
			n.Env.After(w.upTo(10*time.Millisecond), func() {
				if verdict, _ := n.Rounds.Vote(agent, 0, open.Motion.Slot.Number, choice); verdict == round.Counted {
					w.outcomes.cast[vote{open.Motion.Hash, agent}] = choice
				}
			})
		}
	})
}

// proposeAny asks any of the authority's hosts to open a round, whoever's turn it is.
func (w *world) proposeAny() {
	w.Hosts[pick(w.Rand, w.spec().Openers...)].Do(func(n *node.Node) {
		_, _ = n.Rounds.Propose(0, w.question()) // Most find the slot taken.
	})
}

func (w *world) listAny() {
	if h := w.anyHost(); !w.colludes(h.ID) {
		w.list(h, func([]round.Result) {})
	}
}

// list has an auditor on a host list the run's slots.
func (w *world) list(h *sim.Host, done func([]round.Result)) {
	h.Do(func(n *node.Node) {
		err := n.Rounds.Slots(0, w.spec().SlotAt(sim.Epoch), listedSlots, func(results []round.Result) {
			for _, result := range results {
				w.outcomes.judge(n.Env, result)
			}
			done(results)
		})
		if err != nil {
			w.broke("T2", "host %d cannot list slots: %v", h.ID, err)
		}
	})
}
