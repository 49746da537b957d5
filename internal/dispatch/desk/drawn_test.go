package desk_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first drawn story's seed")
	stories   = flag.Uint64("stories", 50, "how many stories to draw")
)

func TestDrawnOrdersKeepTheirLimitAndForgetNoFeeder(t *testing.T) {
	tooltest.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+*stories; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			playDrawn(t, rand.New(rand.NewPCG(seed, 0)), false)
			playDrawn(t, rand.New(rand.NewPCG(seed, 0)), true)
		})
	}
}

// playDrawn judges by the breakers. Each feeder carries its usual load, so the limit holds for true MW.
func playDrawn(t *testing.T, draw *rand.Rand, crosses bool) {
	const largest, rotation = 9, 2 * time.Minute
	loads := make([]float64, 30)
	for i := range loads {
		if i%5 != 0 {
			loads[i] = float64(3 + draw.IntN(largest-2))
		}
	}
	limit, ordered := float64(50+draw.IntN(30)), 0.0
	w := newWorld(t, uint64(limit), loads...)
	give := func(mw float64) {
		if i := draw.IntN(2); w.desks[i] != nil {
			ordered = mw
			w.order(i, mw, rotation)
		}
	}
	var backups [2]desk.Memory
	give(30)
	for range 60 {
		i, g, b := draw.IntN(2), w.gateways[draw.IntN(len(w.gateways))], w.breakers[draw.IntN(len(loads))]
		[]func(){
			func() { give(float64(10 * draw.IntN(5))) },
			func() { w.desks[i] = nil },
			func() { w.start(i, desk.Memory{}) },
			func() { w.start(i, backups[i]) },
			func() {
				if w.desks[i] != nil {
					backups[i] = stored(w.desks[i].Memory)
				}
			},
			func() { g.cut = !g.cut },
			func() { g.cut = false },
			func() { b.stuck = !b.stuck },
			func() { w.sag = draw.IntN(3) == 0 },
			func() { w.stopped = draw.IntN(4) == 0 },
		}[draw.IntN(10)]()
		w.run(time.Duration(draw.IntN(40))*time.Second, w.within(0, limit))
		// A slow tally can find a rotation's next feeders open already, so only a restore has one here.
		mayCross := crosses && len(w.running()) == 2 && !w.stopped && !w.sag
		if mayCross && draw.IntN(2) == 0 {
			mw := float64(20 * draw.IntN(3))
			if w.cross(mw, rotation, mw == 0 && draw.IntN(2) == 0) {
				w.run(desk.TakeOverAfter, w.within(0, limit), func() {
					for i, d := range w.desks {
						if v := d.View(w.now, false); v.GetOrderedMw() != mw {
							t.Fatalf("%v MW were ordered last, and desk %d shows %v", mw, i, v)
						}
					}
				})
			}
		}
	}

	w.sag, w.stopped = false, false
	for at, b := range w.breakers {
		b.stuck, w.gateways[at/perGateway].cut = false, false
	}
	for i, d := range w.desks {
		if d == nil {
			w.start(i, backups[i])
		}
	}
	give(30)
	w.run(2*rotation, w.within(0, limit))
	w.run(3*rotation, w.within(ordered, limit), func() {
		for _, b := range w.breakers {
			if n := len(b.moves); n%2 == 1 && w.now.Sub(b.moves[n-1]) > rotation+time.Minute {
				t.Fatalf("%s has been off since %v, and it is %v", b.Name, b.moves[n-1], w.now)
			}
		}
		for i, d := range w.desks {
			if _, mw := w.off(); d.View(w.now, false).GetOffMw() != mw {
				t.Fatalf("%v MW are off, and desk %d shows %v", mw, i, d.View(w.now, false))
			}
		}
	})
	give(0)
	w.run(10 * time.Minute)
	w.wantOff("")
	w.wantView(0, 0, 0)
	for at, b := range w.breakers {
		if loads[at] == 0 && b.Order != nil {
			t.Errorf("%s is exempt, and got an order", b.Name)
		}
	}
}
