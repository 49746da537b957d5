package desk_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// publish gives everybody the table of the body as it is now.
func (w *world) publish() {
	w.table = step.NewTable(&w.body, "north")
	for _, d := range w.running() {
		d.Table = w.table
	}
}

func TestFeederThatHasLeftTheTableIsNotReleasedAndHoldsUpNoShedInASag(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.body.Feeders[0].Retired, w.sag = true, true
	w.publish()
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.wantOff("f0 f1")
	if w.wantView(0, 20, 20, "f0 has left the table while it was off"); w.ledger.Newest().Action(0) == step.Release {
		t.Error("a gateway that still has the old table would close f0")
	}
	w.byHand(0, report.Closed)
	w.run(5 * time.Second)
	w.wantOff("f1 f2")
	w.wantView(0, 20, 20)
}

func TestRenamedFeederCountsUntilItIsSeenClosedUnderItsNewName(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.body.Feeders[0].Points = []manifest.Point{{Key: "position", Value: "3"}}
	w.order(0, 10, 0)
	renamed := w.body.Feeders[0]
	renamed.Name, renamed.Priority, w.breakers[0].Name, w.body.Feeders[0].Retired = "f9", 9, "f9", true
	w.breakers[0].Order, w.breakers[0].Permit, w.body.Feeders = nil, false, append(w.body.Feeders, renamed)
	w.publish()
	w.run(time.Minute, w.within(10, 10))
	renamed.Name, w.body.Feeders[4].Retired = "f10", true // Its gateway's file lags.
	w.body.Feeders = append(w.body.Feeders, renamed)
	w.publish()
	w.order(0, 10, 0)
	w.run(time.Minute, w.within(10, 10))
	w.byHand(0, report.Closed)
	w.run(5 * time.Second)
	w.wantOff("f1")
	w.wantView(0, 10, 10, "silent: f10")
}

func TestFeederThatHasLeftTheTableCountsForAnOrderThatHasSeenItOpen(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.body.Feeders[0].Retired = true
	w.publish()
	w.order(0, 10, 0)
	w.run(time.Minute)
	w.gateways[0].cut = true
	w.run(time.Minute, w.within(10, 10))
}

// moveDispatcher gives d0 another host, and starts it there with nothing.
func (w *world) moveDispatcher() {
	w.body.Hosts, w.body.Agents, w.desks[1] = slices.Clone(w.body.Hosts), slices.Clone(w.body.Agents), nil
	w.body.Hosts = append(w.body.Hosts, manifest.Host{Name: "spare"})
	w.body.Agents[0].Host = manifest.HostID(len(w.body.Hosts) - 1)
	w.table = step.NewTable(&w.body, "north")
	w.start(0, desk.Memory{})
}

func TestMovedDispatcherRestoresInStagesWhatItsOldHostHadShed(t *testing.T) {
	for name, dated := range map[string]bool{"the table of its date allows the step": true, "no table does": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, tens(4)...)
			w.order(0, 30, 0)
			for _, b := range w.breakers[:3] { // A sag has passed over them.
				b.Order = &report.Order{Authority: "north", ID: "restore/1", Wants: report.Closed, Stage: report.Barred}
			}
			if before := w.body; dated {
				w.tableBefore = step.NewTable(&before, "north")
			}
			w.moveDispatcher()
			w.report()
			first, plan, err := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(0.0)}, w.now)
			if err != nil || len(first.Keep) < 2 || dated && len(plan.GetRestore()) != 3 {
				t.Errorf("the restore begins with %s, by the plan %v, %v", first.Body(), plan, err)
			}
		})
	}
}

func TestFeederThatBecomesExemptWhileOffIsNamed(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.order(0, 20, 0)
	w.body.Feeders[0].Ordered = false
	w.run(time.Minute)
	w.wantConcern(0, "off, though the table no longer lets orders shed it: f0")
}

func TestBlankDeskShowsWhatAStepHasOpenedThatTodaysTableForbids(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.order(0, 40, 0)
	w.body.Feeders[2].Ordered, w.body.Feeders[3].Ordered = false, false
	w.start(1, desk.Memory{})
	if w.report(); w.view(1).GetOffMw() != 40 || w.view(1).GetOrderedMw() != 40 {
		t.Error(w.view(1))
	}
	w.run(time.Minute)
	w.gateways[1].cut = true
	w.start(1, desk.Memory{})
	w.report()
	w.wantConcern(1, "not heard yet, since this host has just started: f2, f3")
	w.group("AABB")
	w.desks[0], w.body.Grants[1].Groups = nil, []string{"A"}
	w.run(time.Minute) // The voters would hold each step that left those out.
}

func TestBlankDeskCountsASilentFeederThatHasBecomeExemptAgainstTheLimit(t *testing.T) {
	w := newWorld(t, 20, tens(6)...)
	w.order(0, 20, 0)
	w.run(time.Minute)
	w.body.Feeders[0].Ordered, w.gateways[0].cut, w.desks[1] = false, true, nil
	w.start(0, desk.Memory{})
	w.run(3*time.Minute, w.within(20, 20))
	w.wantConcern(0, "silent: f0, f1")
}
