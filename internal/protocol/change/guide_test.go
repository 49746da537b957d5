package change_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// busyWorld has host 0 open a round in every slot while time passes, and wants each saved by the end of its slot.
type busyWorld struct {
	*world
	open *tally.Motion
}

func (w *busyWorld) until(what string, done func() bool) {
	w.t.Helper()
	for limit := w.Now() + time.Minute; !done(); w.Run(2 * time.Millisecond) {
		if w.Now() > limit {
			w.t.Fatalf("gave up waiting for %s", what)
		}
		if w.open != nil && w.open.Slot.Number == w.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now())) {
			continue
		}
		if w.open != nil {
			if record := w.Hosts[0].Node.Rounds.History.Log(0).Record(w.open.Slot.Number); record == nil || !record.Saved() {
				w.t.Errorf("round %d is not saved in time, in the wait for %s", w.rounds, what)
			}
			w.rounds++
		}
		opened, _ := w.Hosts[0].Propose(0, tally.Question{ID: fmt.Sprint("motion ", w.rounds), Options: []string{"yes", "no"}}) // It is tried again, as in the API's queue.
		w.open = opened.Motion
	}
}

// midRound returns just after the next round has opened.
func (w *busyWorld) midRound() {
	w.t.Helper()
	before := w.rounds
	w.until("a round", func() bool { return w.rounds > before && w.open != nil })
}

func (w *busyWorld) change(change func(*manifest.Body)) {
	w.t.Helper()
	w.midRound()
	longer := tooltest.Must(w.sign(w.draft(change)))
	w.until("a manifest to be taken", func() bool { return w.at.Publish(longer) == nil })
	w.Chain = longer
}

func (w *busyWorld) start(h *sim.Host) {
	w.t.Helper()
	h.Chain = w.Chain
	h.Start()
	w.until(fmt.Sprint("host ", h.ID), func() bool { return h.Node.Env.CatchUp.Complete() && !h.Node.Rounds.SitsOut() })
}

// These are the steps of docs/operating.md that touch a voter.
func TestTheStepsOfTheOperatorsGuideMissNoRound(t *testing.T) {
	tooltest.Slow(t)
	w := &busyWorld{world: newWorld(t, voters(0, 1, 2, 3, 4, 5, 6, 7, 8))}
	w.change(voters(0, 1, 2, 3, 4, 5, 6, 7, 8, 9))

	stolen, before := w.Hosts[7], w.draft().Body
	w.change(revoke(7))
	w.midRound()
	stolen.Crash()
	w.change(func(b *manifest.Body) {
		b.Agents, b.Links, b.Authorities = before.Agents, before.Links, before.Authorities
		readmit(7)(b)
	})
	stolen.Signer, stolen.Disk = nextSigner(7), sim.NewDisk()
	w.start(stolen)

	rotated := w.Hosts[5]
	w.change(w.rotate(5))
	rotated.Crash()
	rotated.OldSigners, rotated.Signer = []keys.Signer{rotated.Signer}, nextSigner(5)
	w.start(rotated)

	for _, h := range w.Hosts[1:] {
		h.Crash()
		w.start(h)
	}
	w.change(voters(0, 1, 2, 3, 4, 5, 6, 7, 8))
	w.until("the last term", func() bool { return w.open != nil && w.open.Slot.Term == w.Chain.Latest().Number })
	w.midRound()
	t.Log(w.rounds, "rounds in", w.Now())
}
