package mailbox_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// drawLines returns a world of thin, slow and lossy links. The manifest is right about half of them.
func drawLines(t *testing.T, random *rand.Rand, seed uint64) *world {
	rates := []int64{64_000, 256_000, 256_000, 1_000_000, 1_500_000, 10_000_000}
	delays := []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond}
	draw := func() manifest.Line {
		return manifest.Line{Rate: rates[random.IntN(len(rates))], Delay: delays[random.IntN(len(delays))], HasDelay: true}
	}
	body := sim.Layout(diamond + " d-e b-f f-g g-e c-g")
	var lines []manifest.Line
	for _, link := range body.Links {
		line := draw()
		lines = append(lines, line)
		body.Declare(link, []manifest.Line{line, line, draw(), {}}[random.IntN(4)])
	}
	w := newWorldOf(t, body, seed)
	for i, link := range body.Links {
		wire := w.Link(link.A, link.B)
		wire.BytesPerSecond, wire.Delay, wire.Loss = int(lines[i].Rate/8), lines[i].Delay, []float64{0, 0.01, 0.05}[random.IntN(3)]
	}
	return w
}

// As in TestRandomFaultsLoseAndRepeatNothing, even seeds add short expiries and wrong clocks. One relay never stops dropping what is routed.
func TestRandomFaultsOnThinLossyLinesLoseAndRepeatNothing(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, harsh := rand.New(rand.NewPCG(seed, 1)), seed%2 == 0
			w := drawLines(t, random, seed)
			dropper := core.HostID(random.IntN(len(w.Hosts)))
			drop := func() {
				others := w.drops
				w.drops = func(at core.HostID, p core.Packet) bool {
					return !p.Flooded && len(p.Path) > 2 && slices.Contains(p.Path[1:len(p.Path)-1], dropper) || others != nil && others(at, p)
				}
			}
			backups := make([]*sim.Disk, len(w.Hosts))
			for range 60 {
				for range random.IntN(4) {
					expiry := long
					if harsh && random.IntN(2) == 0 {
						expiry = time.Duration(200+random.IntN(15_000)) * time.Millisecond
					}
					w.agents[random.IntN(3)].sendMany(w.agents[2+random.IntN(3)], 1+random.IntN(5), 1<<random.IntN(14), expiry)
				}
				w.Run(time.Duration(random.IntN(300)) * time.Millisecond)
				w.randomFault(random, backups, harsh)
				drop()
				w.Run(time.Duration(random.IntN(2000)) * time.Millisecond)
			}
			w.repair()
			drop()
			for end := w.Now() + 5*time.Minute; w.Now() < end && slices.ContainsFunc(w.all(), func(m *message) bool { return !m.final() }); {
				w.Run(time.Second)
			}
			w.Run(10 * time.Second) // A repeat may still be on its way.
			w.checkReceipts()
			for _, m := range w.all() {
				if !m.final() || !harsh && m.state != mailbox.Consumed && m.state != mailbox.Refused {
					t.Fatalf("message %d to agent %d ended in state %d, delivered at %v", m.sequence, m.to, m.state, m.delivered)
				}
			}
		})
	}
}
