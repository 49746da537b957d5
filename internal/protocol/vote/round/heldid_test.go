package round_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// The rogue has read the id and the text in a relayed motion, and takes the id again whenever it comes free.
func TestProposerIsToldOfAHostThatKeepsItsIDTaken(t *testing.T) {
	for name, slotOf := range map[string]func(present, taken uint64) uint64{
		"in past slots":       func(present, taken uint64) uint64 { return present - 3 - 2*taken },
		"in the present slot": func(present, _ uint64) uint64 { return present },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOpeners(t, 1, 0)
			w.Run(40 * period)
			r, q, rounds := w.rogue(), question("shed-41"), uint64(0)
			for end := w.Now() + 6*period; w.Now() < end; w.Run(tick) {
				if _, taken := w.Hosts[1].Node.Rounds.History.Log(0).RoundOf(q.ID); !taken {
					call := r.madeUp(slotOf(w.slot(), rounds), q.ID)
					call.Kind = quorum.CallOverdue
					w.tell(0, call, 1)
					w.Run(10 * time.Millisecond)
					rounds++
				}
				opened, err := w.try(1, q)
				if errors.Is(err, round.ErrIDInUse) && rounds > 2 {
					return
				}
				if err != nil || !opened.Repeated {
					t.Fatalf("in the other host's round %d, the proposer was not asked to wait: %v", rounds, err)
				}
			}
			t.Errorf("after %d rounds the proposer has not been told", rounds)
		})
	}
}

func TestProposerIsToldOfARoundThatNobodyCanClose(t *testing.T) {
	body := sim.Layout(complete(8))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{4, 0}, nil
	w := worldOf(t, sim.Options{Body: body})
	old := w.slot()
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(15 * period)
	w.Partition(1, 2, 3)
	w.want(round.Saved, w.propose(4), period, 4)
	call := w.rogue().madeUp(old, "shed-41")
	call.Kind = quorum.CallOverdue
	w.tell(0, call, core.HostID(4))
	w.Run(tick)
	if _, err := w.try(4, question("shed-41")); !errors.Is(err, round.ErrIDInUse) {
		t.Errorf("got %v", err)
	}
}
