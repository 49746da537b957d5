package machines

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

func TestDealIsEvenAndKeepsMostLinksInside(t *testing.T) {
	for _, c := range []struct {
		file     string
		machines int
	}{{"grid800", 2}, {"grid800", 16}, {"grid800", 50}, {"grid1951", 50}} {
		mesh, err := topology.Read("../../../../topologies/" + c.file + ".csv")
		if err != nil {
			t.Fatal(err)
		}
		g := mesh.Graph()
		load := make([]int64, g.Len())
		var total int64
		for h := range load {
			load[h] = int64(2 + len(g.Neighbours(h)))
			total += load[h]
		}
		machineOf := Deal(g, load, c.machines)
		loads := make([]int64, c.machines)
		for h, m := range machineOf {
			loads[m] += load[h]
		}
		crossing := 0
		for _, e := range g.Edges() {
			if machineOf[e[0]] != machineOf[e[1]] {
				crossing++
			}
		}
		busiest := float64(slices.Max(loads)) * float64(c.machines) / float64(total)
		t.Logf("%s on %d: %d of %d links cross; busiest machine %.2f of the mean", c.file, c.machines, crossing, len(g.Edges()), busiest)
		if busiest > 1.15 || slices.Min(loads) == 0 || crossing > len(g.Edges())/3 {
			t.Errorf("%s on %d machines is badly dealt: loads %v, %d links cross", c.file, c.machines, loads, crossing)
		}
	}
}

func TestEveryMachineGetsAHostHoweverUnevenTheLoad(t *testing.T) {
	got := Deal(graph.New(3, [][2]int{{0, 1}, {1, 2}}), []int64{1, 1000, 1}, 3)
	slices.Sort(got)
	if !slices.Equal(got, []int{0, 1, 2}) {
		t.Errorf("dealt to %v", got)
	}
}

// labs starts an exchange for each run name, and returns what each hears.
func labs(t *testing.T, runs ...string) (all []*Exchange[int], heard []chan int) {
	var listeners []net.Listener
	var addresses []string
	for range runs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	for m, run := range runs {
		notes := make(chan int, 16)
		e := Join(run, m, addresses, listeners[m], func(n int) { notes <- n })
		t.Cleanup(func() { _ = e.Close() })
		all, heard = append(all, e), append(heard, notes)
	}
	return all, heard
}

func TestMain(m *testing.M) {
	requestTimeout = time.Minute
	m.Run()
}

func TestADeadMachineHoldsNobodyUp(t *testing.T) {
	all, heard := labs(t, "a", "a", "a")
	if err := all[1].Close(); err != nil {
		t.Fatal(err)
	}
	for n := range 5 {
		all[0].Share(n)
	}
	for want := range 5 {
		if got := <-heard[2]; got != want {
			t.Fatalf("heard note %d, want %d", got, want)
		}
	}
	offset, margin, err := all[2].Offset(t.Context(), 0)
	if err != nil || offset.Abs() > margin {
		t.Errorf("one clock is %v ± %v from itself: %v", offset, margin, err)
	}
}

func TestALabOfAnotherRunIsNamed(t *testing.T) {
	all, _ := labs(t, "a", "b")
	if _, _, err := all[0].Offset(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "another scenario") {
		t.Errorf("got %v", err)
	}
}
