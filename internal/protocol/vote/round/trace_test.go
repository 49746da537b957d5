package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestNewOpenerWithNoVoteCallsNoSavedIDUnsaved(t *testing.T) {
	t.Run("the copy ends before its term begins", func(t *testing.T) { traceAfterAMove(t, time.Millisecond) })
	t.Run("the copy ends after", func(t *testing.T) { traceAfterAMove(t, 300*time.Millisecond) })
}

// traceAfterAMove makes host 5 an opener, behind links with a delay, and asks it about a saved id all the while it copies history.
func traceAfterAMove(t *testing.T, delay time.Duration) {
	body := sim.Layout(complete(6))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:5], []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.dated = true
	saved := w.want(round.Saved, w.propose(0), period, 0).Motion.ID
	for range 20 {
		w.want(round.Saved, w.propose(0), period, 0)
	}
	trace := func(id string) (opened round.Opened, err error) {
		w.Hosts[5].Do(func(n *node.Node) { opened, err = n.Rounds.Trace(0, question(id)) })
		return opened, err
	}
	for _, h := range w.Hosts[:5] {
		w.Link(h.ID, 5).Delay = delay
	}
	w.nextSlot()
	w.amend(0, func(a *manifest.Authority) { a.Openers = []manifest.HostID{0, 5} })
	for end := w.Now() + 10*period; w.Now() < end; w.Run(time.Millisecond) {
		if opened, err := trace(saved); err == nil && !opened.Saved {
			t.Fatalf("at %v the host says that the id has no round", w.Now())
		}
	}
	if opened, err := trace(saved); err != nil || !opened.Saved {
		t.Errorf("the saved id is told %+v, %v", opened, err)
	}
	if opened, err := trace("never opened"); err != nil || opened.Repeated {
		t.Errorf("an id with no round is told %+v, %v", opened, err)
	}
}
