package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// loseQuorum crashes four of five voters, and returns a slot that they have saved without the fifth.
func loseQuorum(t *testing.T) (*world, uint64) {
	w := newWorld(t, layout(6, 5))
	w.save()
	w.Hosts[4].Crash()
	slot := w.save()
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	w.Hosts[4].Start()
	w.Run(10 * period)
	return w, slot
}

// readmitQuorum gives those four new machines, in a manifest that has another change too.
func (w *world) readmitQuorum(change func(*manifest.Body)) {
	w.installAt(5, func(b *manifest.Body) {
		readmit(b, 0, 1, 2, 3)
		change(b)
	})
	for _, h := range w.Hosts[:4] {
		h.Unmake()
		h.Signer, h.Chain = sim.Cheap.NewSigner(keys.Seed{100, byte(h.ID)}), w.Hosts[5].Chain
		h.Start()
	}
}

func (w *world) forceSoon(b *manifest.Body) { b.Authorities[0].ForcedFrom = w.slot() + 2 }

func (w *world) wantUnknownEverywhere(slot uint64) {
	w.t.Helper()
	w.Run(time.Minute)
	for host := range w.Hosts {
		if got := w.read(host, slot); got.State != history.CatchingUp || got.Unused {
			w.t.Errorf("host %d reads the saved slot as %v (unused: %v)", host, got.State, got.Unused)
		}
	}
}

// wantVotingAgain also checks that the new machines vouch for the slots of their own term.
func (w *world) wantVotingAgain() {
	w.t.Helper()
	w.dated = true
	next := w.saveAt(0, "next")
	w.Run(time.Minute)
	w.want(history.Empty, next+2, 0, 4, 5)
}

func TestReadmittedQuorumCallsNoSlotEmptyAfterAnOverride(t *testing.T) {
	w, slot := loseQuorum(t)
	w.readmitQuorum(w.forceSoon)
	w.wantUnknownEverywhere(slot)
	w.wantVotingAgain()
}

func TestReadmittedQuorumCallsNoSlotEmptyWhileItWaitsForAnOverride(t *testing.T) {
	w, slot := loseQuorum(t)
	w.readmitQuorum(func(*manifest.Body) {})
	w.wantUnknownEverywhere(slot)
	w.installAt(5, w.forceSoon)
	w.wantUnknownEverywhere(slot)
	w.wantVotingAgain()
}

func TestReadmittedQuorumCallsNoSlotOfARetiredAuthorityEmpty(t *testing.T) {
	w, slot := loseQuorum(t)
	w.installAt(5, func(b *manifest.Body) { b.Authorities[0].Retired = true })
	w.readmitQuorum(func(*manifest.Body) {})
	w.wantUnknownEverywhere(slot)
}
