package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The new first opener has no vote, so it knows of no stop. It wakes while the second drives the handover.
func TestSecondDriverCostsANewTermNoSlot(t *testing.T) {
	tooltest.Slow(t)
	for phase := time.Duration(0); phase < period; phase += period / 8 {
		body := sim.Layout(complete(5))
		a := &body.Authorities[0]
		a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, a.Proposers[:1]
		w := worldOf(t, sim.Options{Body: body, Seed: 1})
		w.dated = true
		w.delayLinks(150 * time.Millisecond)
		w.Run(4*period + phase)
		w.Hosts[4].Pause()
		w.After(period/2+200*time.Millisecond, w.Hosts[4].Resume)
		w.publish(0, func(b *manifest.Body) { b.Authorities[0].Openers = []manifest.HostID{4, 0} })
		for range 4 {
			w.nextSlot()
			if opened, err := w.try(4, w.fresh("motion")); err == nil {
				w.want(round.Saved, opened.Motion.Slot.Number, 3*period, 4)
				w.proposed++
			}
		}
		if w.proposed == 0 {
			t.Fatal("the new opener got no slot")
		}
	}
}
