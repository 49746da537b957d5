package field

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Three gateways may propose, and all see the sag at once. It outlasts its order, and a restart of them all.
// That must take less than clear_for, or a gateway may have missed the calm, and rightly begins another event.
func TestOneEventMovesEachBreakerOnce(t *testing.T) {
	t.Parallel()
	hosts := []string{"a", "b", "c", "d"}
	mesh := harness.New(t, "a-b b-c c-d d-a a-c", "--period", "500ms", "--deadline", "3s")
	mesh.Start(hosts...)
	var stations []*station
	var gateways []*victim
	for _, host := range hosts {
		s := newStation(t, mesh, 50_000, 0)
		g := &victim{name: host, down: true, start: configure(t, mesh, host, s.tables()+`
			[question.shed]
			point = "frequency"
			amounts = [0, 100, 10]
			vote = [{ below = 49.5, choose = 30 }]
			valid_for = "3s"
			propose = { below = 49.5, for = "300ms", retry = "1s" }
			write = [{ device = "rtu", at = "coil 0", at_least = 30, value = 1 }, { device = "rtu", at = "coil 1", at_least = 40, value = 1 }]
		`)}
		g.toggle(t)
		g.lives[0].Await("ready")
		stations, gateways = append(stations, s), append(gateways, g)
	}
	set := func(millihertz uint32, stations ...*station) {
		for _, s := range stations {
			s.millihertz.Store(millihertz)
		}
	}
	want := func(commands int) {
		t.Helper()
		for i, s := range stations {
			hosttest.Eventually(t, "the breaker to open", func() bool { return s.commandsTo(0) >= commands })
			if s.commandsTo(0) != commands || s.commandsTo(1) != 0 {
				t.Fatalf("the breakers of %s got %d and %d commands, want %d and 0", hosts[i], s.commandsTo(0), s.commandsTo(1), commands)
			}
		}
	}

	// One wrong meter is outvoted, and asks once a second.
	began := time.Now()
	set(48_000, stations[0])
	proposals := func() int { return strings.Count(gateways[0].lives[0].Output(), "proposing") }
	hosttest.Eventually(t, "three proposals", func() bool { return proposals() >= 3 })
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("three proposals in %v", took)
	}
	want(0)

	set(49_000, stations...)
	want(1)
	time.Sleep(18 * time.Second) // The order has then expired, longer ago than clear_for.
	for _, g := range gateways {
		g.toggle(t)
		g.toggle(t)
	}
	tooltest.LetRun(2 * time.Second)
	want(1)

	set(50_000, stations...)
	for _, g := range gateways {
		g.lives[1].Await("the event is over")
	}
	set(49_000, stations...)
	want(2)
}
