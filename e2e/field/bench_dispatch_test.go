package field

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/grid"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func startUtility(b *testing.B, sizes utility.Utility) (u *grid.Utility, gateways []*harness.Process) {
	sizes.LimitMW, sizes.Period, sizes.ShortestRotation = 10_000, 2*time.Second, time.Second
	u, dir := &grid.Utility{Utility: sizes}, tooltest.Must(os.MkdirTemp("", "qm"))
	b.Cleanup(func() { _, _ = u.Close(), os.RemoveAll(dir) })
	tooltest.Must(0, u.Start(b.Context(), dir))
	for i := range u.Substations {
		gateways = append(gateways, harness.Start(b, nil, harness.Build(b, "cmd/qmesh-gateway"), "run", u.Folder(i).Path("gateway.toml")))
	}
	tooltest.Must(u.Await(b.Context(), 0, grid.AllOn))
	return u, gateways
}

func tripsSince(u *grid.Utility, began time.Time) (last time.Time, trips int) {
	for _, station := range u.RTUs {
		for _, c := range station.Controls() {
			if c.At.After(began) && c.Code == dnp3.Trip {
				if trips++; c.At.After(last) {
					last = c.At
				}
			}
		}
	}
	return last, trips
}

// BenchmarkSag times a lone decision, from the fall of the frequency to the last trip, with the default settings. It gives the means of its runs.
func BenchmarkSag(b *testing.B) {
	for _, size := range [][2]int{{5, 1}, {5, 3}, {100, 3}} {
		b.Run(fmt.Sprintf("substations=%d/proposers=%d", size[0], size[1]), func(b *testing.B) {
			u, _ := startUtility(b, utility.Utility{Substations: size[0], Breakers: 2, Proposing: size[1]})
			var sums [3]time.Duration
			for b.Loop() {
				time.Sleep(14*time.Second + rand.N(u.Period)) // The last event ends, and so does the slot of its restore.
				moments := sag(b, u)
				for i := range sums {
					sums[i] += moments[i+1].Sub(moments[i])
				}
				b.Logf("%v to the opening, and %v to the last trip", moments[1].Sub(moments[0]), moments[3].Sub(moments[0]))
			}
			b.ReportMetric(0, "ns/op")
			for i, unit := range []string{"sag-to-opening-ms", "opening-to-tally-ms", "tally-to-last-trip-ms"} {
				b.ReportMetric(float64(sums[i].Milliseconds())/float64(b.N), unit)
			}
		})
	}
}

// sag returns when the frequency fell, the first round opened, its tally was saved, and the last trip came. A crew then closes the breakers.
func sag(b *testing.B, u *grid.Utility) [4]time.Time {
	ctx, began, reader := b.Context(), time.Now(), u.Dispatchers[0]
	slot := tooltest.Must(reader.Describe(ctx)).GetPresentSlots()[utility.Authority]
	for _, station := range u.RTUs {
		station.SetFrequency(59.2)
	}
	time.Sleep(3 * u.Period)
	last, trips := tripsSince(u, began)
	for _, station := range u.RTUs {
		station.SetFrequency(60)
		station.Move(1, true)
	}
	rounds := slices.DeleteFunc(tooltest.Must(reader.SlotsWithEvidence(ctx, utility.Authority, slot, 3)), func(r *client.Result) bool { return r.GetWinner() == "" })
	if trips != u.Substations || len(rounds) == 0 {
		b.Fatalf("%d trips in %d substations, after %d tallies", trips, u.Substations, len(rounds))
	}
	if m := rounds[0].GetMotion(); string(m.GetBody()) != "shed" {
		b.Fatalf("the decision was not alone: %s came before it", m.GetId())
	}
	return [4]time.Time{began, rounds[0].GetMotion().GetOpened().AsTime(), rounds[0].GetLearned().AsTime(), last}
}

// BenchmarkOrder sheds every feeder but the hospitals in one step, and restores them. Hosts and gateways are processes. It gives the worst of its runs.
func BenchmarkOrder(b *testing.B) {
	for _, size := range [][2]int{{5, 2}, {5, 50}, {20, 11}, {100, 11}, {300, 2}} {
		b.Run(fmt.Sprintf("substations=%d/breakers=%d", size[0], size[0]*size[1]), func(b *testing.B) {
			u, gateways := startUtility(b, utility.Utility{Substations: size[0], Breakers: size[1]})
			var trip, result, restore time.Duration
			for b.Loop() {
				time.Sleep(5 * time.Second)
				tripped, known := shedAll(b, u)
				time.Sleep(5 * time.Second) // Slots with no round follow, as between any two steps.
				closed := restoreAll(b, u)
				trip, result, restore = max(trip, tripped), max(result, known), max(restore, closed)
				b.Logf("%v to the last trip, %v more to the result, and %v to restore", tripped, known, closed)
			}
			var peak uint64
			for _, gateway := range gateways {
				peak = max(peak, tooltest.Must(tooltest.Must(procfs.NewProc(gateway.PID())).NewStatus()).VmHWM)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(trip.Milliseconds()), "tally-to-last-trip-ms")
			b.ReportMetric(float64(result.Milliseconds()), "last-position-to-result-ms")
			b.ReportMetric(float64(restore.Milliseconds()), "tally-to-all-restored-ms")
			b.ReportMetric(float64(peak)/(1<<20), "gateway-MiB")
		})
	}
}

func shedAll(b *testing.B, u *grid.Utility) (toLastTrip, toResult time.Duration) {
	ctx, cancel := context.WithTimeout(b.Context(), 45*time.Second)
	defer cancel()
	began, feeders := time.Now(), u.Substations*(u.Breakers-1)
	slot := tooltest.Must(u.Order(ctx, 0, &qmeshv1.OrderRequest{Mw: new(float64(u.LimitMW))}))
	view := tooltest.Must(u.Await(ctx, 0, (*qmeshv1.SheddingView).GetSettled))
	whole := time.Now()
	last, trips := tripsSince(u, began)
	if open, mw := u.Open(); len(open) != feeders || trips != feeders || fmt.Sprintf("%.1f", mw) != fmt.Sprintf("%.1f", view.GetOffMw()) {
		b.Fatalf("%d trips have opened %d of %d feeders with %.1f MW, and the desk says %v MW, %q", trips, len(open), feeders, mw, view.GetOffMw(), view.GetConcerns())
	}
	saved := tooltest.Must(u.Dispatchers[0].Result(ctx, utility.Authority, slot)).GetLearned().AsTime()
	return last.Sub(saved), whole.Sub(last)
}

// restoreAll has every gateway close at once. Each first asks all voters for a newer order.
func restoreAll(b *testing.B, u *grid.Utility) time.Duration {
	ctx, cancel := context.WithTimeout(b.Context(), 45*time.Second)
	defer cancel()
	tooltest.Must(u.Order(ctx, 0, &qmeshv1.OrderRequest{Mw: new(0.0), StageMw: float64(u.LimitMW)}))
	saved := time.Now()
	_, err := u.Await(ctx, 0, grid.AllOn)
	if open, _ := u.Open(); len(open) > 0 || err != nil {
		b.Fatalf("%d are open after the restore: %v", len(open), err)
	}
	return time.Since(saved)
}
