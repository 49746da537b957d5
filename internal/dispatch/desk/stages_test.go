package desk_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// inStages checks that the load off reaches a new low by at most 10 MW in 30 s. Feeders that are swapped only pass through a high.
func (w *world) inStages() func() {
	_, mw := w.off()
	lows := slices.Repeat([]float64{mw}, 29)
	return func() {
		names, mw := w.off()
		if lows[0]-mw > 10 {
			w.Fatalf("%v MW have come back within 30 s, and %q are open", lows[0]-mw, names)
		}
		lows = append(lows[1:], min(mw, lows[len(lows)-1]))
	}
}

func TestLowerOrderRestoresInStagesAndAsPlannedThoughTheOldFeedersAreDue(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		limitMW uint64
		group   []string
		rotateS uint32
		off     string
	}{
		"another group":            {100, []string{"C"}, 0, "f10 f11"},
		"a group that is off":      {100, []string{"A"}, 0, "f0 f1"},
		"a group that is too weak": {100, []string{"D"}, 0, "f9 f12"},
		"turns that are over":      {100, nil, 1800, "f10 f11"},
		"no room for the next":     {50, []string{"C"}, 0, "f10 f11"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.limitMW, slices.Repeat([]float64{5}, 13)...)
			for at, group := range "AABBBBBBBBCCD" {
				w.body.Feeders[at].Group = string(group)
			}
			w.order(0, 50, 0)
			w.run(time.Hour)
			w.now = w.now.Add(time.Second)
			first, plan, err := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(10.0), Groups: c.group, RotateS: c.rotateS}, w.now)
			if err != nil {
				t.Fatal(err)
			}
			inStages := w.inStages()
			w.propose(0, first)
			w.run(3*time.Minute, inStages)
			w.wantOff(c.off)
			var leaving []string
			for _, f := range plan.GetKeep() {
				if !slices.Contains(strings.Fields(c.off), f.GetName()) {
					leaving = append(leaving, f.GetName())
				}
			}
			if _, named, _ := strings.Cut(strings.Join(plan.GetWarnings(), "\n"), "stay off only until"); !strings.Contains(named, strings.Join(leaving, ", ")) {
				t.Errorf("the plan does not say that %q come back: %v", leaving, plan)
			}
		})
	}
}

func TestOrderKeepsOffTheFailedClosesThatItsPlanKeeps(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.order(0, 30, 0)
	lockOut := func(set bool) {
		for _, b := range w.breakers[:3] {
			b.LockedOut = set
		}
		w.report()
	}
	lockOut(true)
	w.order(0, 0, 0)
	w.run(3 * time.Minute)
	lockOut(false)
	if plan := w.order(0, 40, 0); len(plan.GetKeep()) != 3 || !slices.Equal(w.ledger.Newest().Keep, []int{0, 1, 2}) {
		t.Errorf("the plan is %v, and its step %s", plan, w.ledger.Newest().Body())
	}
	w.run(time.Minute, w.within(40, 40))
	inStages := w.inStages()
	w.order(0, 0, 0)
	w.run(3*time.Minute, inStages)
	w.wantOff("")
}

func TestStagesDoNotPileUpBehindAGatewayThatIsAway(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.order(0, 20, 0)
	inStages := w.inStages()
	w.gateways[0].cut = true
	w.order(0, 0, 0)
	w.run(2 * time.Minute)
	w.gateways[0].cut = false
	w.run(3*time.Minute, inStages)
	w.wantOff("")
}

func TestRepeatedRestoreSkipsNoPause(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 40, 0)
	for range 4 {
		w.order(0, 0, 0)
		w.run(2*time.Second, w.within(30, 30))
	}
}

func TestDeskThatHasLostItsMemorySkipsNoPause(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 40, 0)
	w.run(time.Minute)
	w.order(0, 0, 0)
	w.start(0, desk.Memory{})
	w.run(29*time.Second, w.within(30, 30))
	w.run(2 * time.Minute)
	w.wantOff("")
}
