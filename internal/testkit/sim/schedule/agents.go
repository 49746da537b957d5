package schedule

import (
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// howMuch is the text of a question about an amount. Agents go by the text, since the rest of a motion is its opener's word.
const howMuch = "how much?"

func asksAmount(m *tally.Motion) bool { return string(m.Payload) == howMuch }

func (w *world) question() tally.Question {
	q := tally.Question{ID: fmt.Sprintf("%x", w.Rand.Uint32()), Options: []string{"yes", "no"}}
	if w.oneIn(4) {
		q.Ordered, q.Options, q.Payload = true, nil, []byte(howMuch)
		for step := range pick(w.Rand, 5, 40) {
			q.Options = append(q.Options, fmt.Sprint(step))
		}
	}
	return q
}

// choose has agents want much the same amount, around a step at which the high digit changes.
func (w *world) choose(m *tally.Motion) int {
	if !asksAmount(m) {
		return pick(w.Rand, 0, 0, 0, 1, 1, tally.Abstain)
	}
	most := min(tally.MaxOptions, len(m.Options)-2)
	return pick(w.Rand, most-1, most-1, most, most, most, most+1, 0, tally.Abstain)
}

// vote gives a host agents on the plain API: a vote names its slot and not its motion, and may come after
// its host has restarted. They choose afresh each time that they are asked, so a host that asks twice gets two answers.
func (w *world) vote(n *node.Node) {
	clockAtStart, jumpsAtStart := w.Hosts[n.Env.Self].ClockError, w.outcomes.clockJumps[n.Env.Self]
	n.Rounds.Motions.Watch(func(open round.Open) {
		host, slot := n.Env.Self, open.Motion.Slot
		w.ledger.checkShown(host, open.Motion)
		if w.Hosts[host].ClockError == clockAtStart && w.outcomes.clockJumps[host] == jumpsAtStart {
			w.outcomes.noteTimeToVote(n.Env, open.Motion)
		}
		w.ambush(host)
		for _, agent := range open.Agents {
			if w.stormy && w.oneIn(12) {
				continue
			}
			choice, thought := w.choose(open.Motion), w.upTo(10*time.Millisecond)
			if w.stormy && w.oneIn(12) {
				thought = w.upTo(400 * time.Millisecond)
			}
			cast := func(n *node.Node) {
				give := n.Rounds.Vote
				if asksAmount(open.Motion) {
					give = n.Rounds.VoteAmount
				}
				if verdict, _ := give(agent, slot.Authority, slot.Number, choice); verdict == round.Counted {
					w.outcomes.cast[vote{open.Motion.Hash, agent}] = choice
				}
			}
			if w.faulty(host) { // It may have a twin.
				n.Env.After(thought, func() { cast(n) })
			} else {
				w.After(thought, func() { w.Hosts[host].Do(cast) })
			}
		}
	})
}

// proposeAny asks any of the authority's hosts to open a round, whoever's turn it is.
func (a authority) proposeAny() {
	a.Hosts[pick(a.Rand, a.spec().Openers...)].Do(func(n *node.Node) { a.propose(n, a.anyQuestion()) })
}

// propose waits in the host's queue for a third of a period at most. Most proposals find the present slot taken.
func (a authority) propose(n *node.Node, q tally.Question) {
	p := &intake.Proposal{Proposal: round.Proposal{Authority: a.id, Question: q}, Until: n.Env.Now() + a.spec().Period/3, Done: func(round.Opened, error) {}}
	n.Proposals.Add(p)
}

func (w *world) listAny() {
	if h := w.anyHost(); !w.colludes(h.ID) {
		w.anyAuthority().list(h, func([]round.Result) {})
	}
}

// list has an auditor on a host list the run's slots. The operator archives them as far as they have no gap.
func (a authority) list(h *sim.Host, done func([]round.Result)) {
	h.Do(func(n *node.Node) {
		err := n.Rounds.Slots(a.id, a.spec().SlotAt(sim.Epoch), listedSlots, func(results []round.Result) {
			for _, result := range results {
				a.outcomes.judge(n.Env, result)
			}
			a.archive(results)
			done(results)
		})
		if err != nil && (h.Unreadable == 0 || !errors.Is(err, manifest.ErrCannotJudge)) {
			a.broke("T2", "host %d cannot list slots: %v", h.ID, err)
		}
	})
}
