package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// closeUnseen has a crew close a feeder in an order while its gateway loses its state. Something may then happen to the leading desk.
func closeUnseen(t *testing.T, then func(*nightEvent)) {
	onNight(t, 1, nil, func(n *night) {
		b := n.breakers[2]
		n.crewSwitches(b)
		time.Sleep(5 * second)
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW), RotateS: 30}))
		time.Sleep(5 * second)
		n.doings.Go((&nightEvent{night: n, breaker: b, lasts: 8 * second}).loseAState)
		time.Sleep(2 * second)
		n.crewSwitches(b)
		then(&nightEvent{night: n, centre: n.centres[0], lasts: second})
		time.Sleep(80 * second)
	})
}

func TestOrderLeavesAFeederThatACrewHasClosedWhileItsGatewayLostItsState(t *testing.T) {
	tooltest.Slow(t)
	closeUnseen(t, func(*nightEvent) {})
}

func TestOrderLeavesAFeederThatACrewHasClosedThoughItsGatewayForgetsAndItsDeskRestarts(t *testing.T) {
	tooltest.Slow(t)
	closeUnseen(t, func(e *nightEvent) { e.stopACentre(func() {}) })
}

func TestOrderLeavesAFeederThatACrewHasClosedBeforeItsGatewayLostItsState(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		b := n.breakers[2]
		n.crewSwitches(b)
		time.Sleep(5 * second)
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW), RotateS: 30}))
		time.Sleep(5 * second)
		n.crewSwitches(b)
		time.Sleep(5 * second)
		(&nightEvent{night: n, breaker: b, lasts: 8 * second}).loseAState()
		time.Sleep(80 * second)
	})
}

func TestStepsCloseIsItsOwnThoughTheContactIsReadOnlyMuchLater(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		first := b.stepOf(1, []int{ours}, nil)
		b.give(first)
		b.want(5*second, "trip=1", "")
		b.give(b.stepAfter(first, nil, nil))
		for len(b.sent()) == 0 {
			time.Sleep(time.Millisecond)
		}
		b.with(func() { b.mute = "position" })
		time.Sleep(15 * second)
		b.with(func() { b.mute = "" })
		time.Sleep(5 * second)
		if r := b.reported(); r.Position != report.Closed || r.Mover.By != report.ByStep {
			t.Errorf("it reads %s, by %q", r.Position, r.Mover.By)
		}
	})
}

func TestOrderLeavesAFeederThatACrewHasClosedThoughItsGatewayAndItsDeskForget(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "ZN3", "an order trips what a person has closed since it began")
	closeUnseen(t, func(e *nightEvent) { e.stopACentre(func() { e.with(e.blankDisk) }) })
}
